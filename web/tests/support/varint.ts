/** The integer codes that the encoders of pictures and of annotations share. */

export function encodeZigzag(value: number): number {
  const integer = Math.round(value);
  return integer < 0 ? -2 * integer - 1 : 2 * integer;
}

export function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}
