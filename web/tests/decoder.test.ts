/** Checks the decoder against the Rust encoder, through the example that `cargo test` builds. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { resolve } from "node:path";
import { test } from "node:test";

import { type DecodedFrame, FrameDecoder } from "../src/feed/stream";
import type { Annotations } from "../src/marks/api";
import { HEARTBEAT_FRAME } from "./support/encoder";

/** The console does not read these members, or reads them in another form. */
const IGNORED_MEMBERS = [
  "stale",
  "reset",
  "partition",
  "feed_fault",
  "feed_fault_code",
  "suppressed",
];

const binaryPath = process.env.TRACKMESH ?? "../target/debug/trackmesh";
const examplePath = resolve(binaryPath, "../examples/sample_stream");
const output = execFileSync(examplePath, { maxBuffer: 1 << 28 }).toString();
const samples = parseJson(output) as {
  frame: number[];
  scope_name: string;
  picture: object;
  annotations: Annotations;
}[];
const stream = Buffer.concat(samples.flatMap(({ frame }) => [HEARTBEAT_FRAME, Buffer.from(frame)]));

function parseJson(text: string): unknown {
  return JSON.parse(text, (key, value: unknown) =>
    IGNORED_MEMBERS.includes(key) ? undefined : value,
  );
}

for (const chunkLength of [3, 5000, stream.length]) {
  void test(`frames in chunks of ${chunkLength} bytes decode to their JSON form`, () => {
    const decoder = new FrameDecoder();
    const frames: DecodedFrame[] = [];
    for (let start = 0; start < stream.length; start += chunkLength) {
      frames.push(...decoder.decodeChunk(stream.subarray(start, start + chunkLength)));
    }
    assert.ok(samples.length > 10 && frames.length === samples.length);
    frames.forEach(({ picture, encoded, cursor }, index) => {
      const { revision, marks, zones, alarms, corrections } = samples[index].annotations;
      const annotations = { revision, marks, zones, alarms, ...(corrections && { corrections }) };
      const expected = { unlocated_radars: [], annotations, ...samples[index].picture };
      assert.deepEqual(parseJson(JSON.stringify({ ...picture, cursor })), expected);
      assert.equal(encoded.scopeName, samples[index].scope_name);
    });
    assert.ok(frames.some(({ picture }) => picture.radars.some((r) => r.feed_fault_code === 5)));
  });
}

void test("a delta without its base is refused", () => {
  assert.throws(() => new FrameDecoder().decodeChunk(Buffer.from(samples[1].frame)), /base cycle/);
});
