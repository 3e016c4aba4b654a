/** The text of an encoded track ID. */

export function formatTrackId(id: bigint): string {
  if (id >> 63n === 0n) return String(id);
  return `p${BigInt.asUintN(16, id >> 46n)}-${BigInt.asUintN(46, id)}`;
}

/** Inverts `formatTrackId`. */
export function parseTrackId(text: string): bigint {
  if (!text.startsWith("p")) return BigInt(text);
  const [node, sequence] = text.slice(1).split("-").map(BigInt);
  return (1n << 63n) | (node << 46n) | sequence;
}
