/** The text of an encoded track ID. */

export function formatTrackId(id: bigint): string {
  if (id >> 63n === 0n) return String(id);
  return `p${BigInt.asUintN(16, id >> 46n)}-${BigInt.asUintN(46, id)}`;
}
