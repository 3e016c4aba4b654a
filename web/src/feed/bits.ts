/** The codes of the picture encoding. docs/archive-format.md specifies them. */

const RICE_ESCAPE_QUOTIENT = 12;
const RICE_PARAMETER_WIDTH = 6;
const MAX_LIST_LENGTH = 2 ** 21;

/** Reads bytes, and bits from the least significant on. Throws a `RangeError` past the end. */
export class BitReader {
  private bitOffset = 0;

  constructor(private readonly bytes: Uint8Array) {}

  isAtEnd(): boolean {
    return this.bitOffset >= 8 * this.bytes.length;
  }

  readBit(): number {
    const offset = this.bitOffset++;
    if (offset >= 8 * this.bytes.length) throw new RangeError("the frame is truncated");
    return (this.bytes[offset >>> 3] >>> (offset & 7)) & 1;
  }

  /** The result is exact for a `width` up to 53. */
  readBits(width: number): number {
    let value = 0;
    for (let weight = 1; width-- > 0; weight *= 2) value += this.readBit() * weight;
    return value;
  }

  /** Returns a reader of the next `length` bytes. This reader must be at the start of a byte. */
  readSection(length = this.readBits(32)): BitReader {
    const start = this.bitOffset / 8;
    this.bitOffset += 8 * length;
    return new BitReader(this.bytes.subarray(start, start + length));
  }

  /** Reads an integer of the postcard encoding. */
  readVarint(): bigint {
    let value = 0n;
    for (let shift = 0n, hasMore = 1; hasMore; shift += 7n, hasMore = this.readBit()) {
      value |= BigInt(this.readBits(7)) << shift;
    }
    return value;
  }

  readInteger(): number {
    const width = this.readUnary(Infinity);
    return width === 0 ? 0 : 2 ** (width - 1) + this.readBits(width - 1);
  }

  /** Equals `readInteger` for values that need all 64 bits, such as track IDs. */
  readBigInteger(): bigint {
    const width = this.readUnary(Infinity);
    if (width === 0) return 0n;
    const lowWidth = Math.min(width - 1, 32);
    const [low, high] = [this.readBits(lowWidth), this.readBits(width - 1 - lowWidth)];
    return (1n << BigInt(width - 1)) | (BigInt(high) << 32n) | BigInt(low);
  }

  readList<T>(readItem: () => T, length = this.readInteger()): T[] {
    return Array.from({ length: checkLength(length) }, readItem);
  }

  readColumn(length: number): Float64Array {
    const values = new Float64Array(checkLength(length));
    const mode = length === 0 ? 1 : this.readInteger();
    if (mode === 1) return values;
    const parameter = this.readBits(RICE_PARAMETER_WIDTH);
    if (mode === 0) return values.map(() => this.readRice(parameter));
    const gapParameter = 32 - Math.clz32(length / (mode - 1) / 2);
    for (let count = 1, index = 0; count < mode; count++, index++) {
      index += this.readRice(gapParameter);
      values[index] = this.readRice(parameter) + 1;
    }
    return values;
  }

  /** Reads a column of differences from a prediction. */
  readResiduals(length: number): Float64Array {
    return this.readColumn(length).map((value) => (value % 2 ? -(value + 1) / 2 : value / 2));
  }

  /** Reads an edit, and returns the items of `base` that it keeps with those that it inserts. */
  readEditedList<T>(base: T[], createItem: (id: bigint) => T): T[] {
    if (this.readInteger() !== base.length) throw new RangeError("the base has another length");
    const [removedGaps, insertedGaps] = [0, 1].map(() => this.readList(() => this.readInteger()));
    let id = -1n;
    const items = insertedGaps.map(() => {
      id = BigInt.asUintN(64, id + 1n + this.readBigInteger());
      return createItem(id);
    });
    return applyEdit(base, removedGaps, insertedGaps, items);
  }

  private readUnary(limit: number): number {
    let zeroCount = 0;
    while (zeroCount < limit && !this.readBit()) zeroCount++;
    return zeroCount;
  }

  private readRice(parameter: number): number {
    const prefix = this.readUnary(RICE_ESCAPE_QUOTIENT);
    const quotient = prefix < RICE_ESCAPE_QUOTIENT ? prefix : this.readInteger();
    return quotient * 2 ** parameter + this.readBits(parameter);
  }
}

/** A gap is the number of indexes since the previous one: in `base`, or in the result. */
export function applyEdit<T>(
  base: T[],
  removedGaps: Iterable<number>,
  insertedGaps: Iterable<number>,
  items: T[],
): T[] {
  const removed = new Set(convertGapsToIndexes(removedGaps));
  const kept = base.filter((_, index) => !removed.has(index));
  const inserted = convertGapsToIndexes(insertedGaps);
  let insertedCount = 0;
  return Array.from({ length: kept.length + items.length }, (_, index) =>
    index === inserted[insertedCount] ? items[insertedCount++] : kept[index - insertedCount],
  );
}

function convertGapsToIndexes(gaps: Iterable<number>): number[] {
  let index = -1;
  return Array.from(gaps, (gap) => (index += gap + 1));
}

function checkLength(length: number): number {
  if (length > MAX_LIST_LENGTH) throw new RangeError(`a list has ${length} items`);
  return length;
}
