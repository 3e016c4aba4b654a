/** Reads the primitive values of the postcard encoding. */

import type { BitReader } from "./bits";
import { formatTrackId } from "./track-id";

const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export function readTrackId(reader: BitReader): string {
  return formatTrackId(reader.readVarint());
}

export function readText(reader: BitReader): string {
  return textDecoder.decode(Uint8Array.from(readList(reader, () => reader.readBits(8))));
}

export function readList<T>(reader: BitReader, readItem: (reader: BitReader) => T): T[] {
  return reader.readList(() => readItem(reader), readUnsigned(reader));
}

export function readOption<T>(reader: BitReader, readValue: (reader: BitReader) => T): T | null {
  return readBoolean(reader) ? readValue(reader) : null;
}

export function readBoolean(reader: BitReader): boolean {
  return reader.readBits(8) !== 0;
}

export function readUnsigned(reader: BitReader): number {
  return Number(reader.readVarint());
}

export function readSigned(reader: BitReader): number {
  const value = readUnsigned(reader);
  return value % 2 ? -(value + 1) / 2 : value / 2;
}
