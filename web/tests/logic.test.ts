import assert from "node:assert/strict";
import { test } from "node:test";

import type { Source, Track, TrackEnd } from "../src/api";
import { traceOutline } from "../src/chart/outline";
import { View } from "../src/chart/view";
import { findSuccessor, findTrack, packFrame } from "../src/feed/frame";
import { formatAngle, formatBearing, measureLine } from "../src/units";

function buildTrack(id: string, sources: Source[]): Track {
  const motion = { lat: 63.5, lon: 4.25, alt_m: null, speed_mps: 5.5, course_deg: 87.1 };
  return { id, domain: "surface", ...motion, accuracy_m: 11, age_cycles: 0, sources };
}

function buildFrame(tracks: Track[], ended: TrackEnd[] = []) {
  return packFrame({ cycle: 1, scope: "global", tracks, ended, radars: [] });
}

void test("a frame returns its tracks unchanged", () => {
  const tracks = [
    buildTrack("7", [
      [1, 1, 5],
      [2, 4_000_000_000, 6],
    ]),
    buildTrack("p65535-70368744177663", []),
  ];
  for (const track of tracks) assert.deepEqual(findTrack(buildFrame(tracks), track.id), track);
  assert.equal(findTrack(buildFrame(tracks), "70368744177663"), undefined);
});

void test("a selection follows merges, replacements and sources, but not an end", () => {
  const [selected, survivor] = [buildTrack("9", [[1, 1, 5]]), buildTrack("3", [[2, 1, 8]])];
  const merges: TrackEnd[] = [
    { id: "5", reason: "merged", into: "3" },
    { id: "9", reason: "merged", into: "5" },
  ];
  assert.equal(findSuccessor(buildFrame([survivor], merges), selected)?.id, "3");
  const replacing = buildFrame([{ ...survivor, replaces: "p4-1" }]);
  assert.equal(findSuccessor(replacing, { ...selected, id: "p4-1" })?.id, "3");
  const sharing = [
    survivor,
    buildTrack("4", [
      [2, 1, 5],
      [1, 1, 5],
    ]),
  ];
  assert.equal(findSuccessor(buildFrame(sharing), selected)?.id, "4");
  assert.equal(
    findSuccessor(buildFrame(sharing, [{ id: "9", reason: "lost" }]), selected),
    undefined,
  );
});

void test("range and bearing agree with GeographicLib", () => {
  const cases = [
    [63, 4, 63.01, 4.02, 1506.36, 42.265],
    [63, 4, 65, 10, 368403.66, 50.116],
    [-40, 179.5, -41, -178, 239236.32, 118.462],
    [1, 0, 0, -1, 156899.57, 225.197],
  ];
  for (const [lat1, lon1, lat2, lon2, expectedRangeM, expectedBearingDeg] of cases) {
    const { rangeM, bearingDeg } = measureLine({ lat: lat1, lon: lon1 }, { lat: lat2, lon: lon2 });
    assert.ok(Math.abs(rangeM / expectedRangeM - 1) < 1e-4, `range ${rangeM}`);
    assert.ok(Math.abs(bearingDeg - expectedBearingDeg) < 0.01, `bearing ${bearingDeg}`);
  }
});

void test("the projection is continuous across the antimeridian", () => {
  const view = new View(800, 600, 179.5, { k: 10_000, x: 400, y: 300 });
  const [west, east] = [179.9, -179.9].map((lon) => view.project({ lat: -40, lon }));
  assert.ok(Math.abs(east[0] - west[0] - 34.9) < 0.1);
  const { lat, lon } = view.unproject(east);
  assert.ok(Math.hypot(lat + 40, lon + 179.9) < 1e-9);
});

void test("the outline of adjacent rectangles omits their shared edge", () => {
  const segments = traceOutline([
    [
      [0, 0],
      [10, 10],
    ],
    [
      [10, 0],
      [20, 4],
    ],
  ]);
  const length = segments.reduce((sum, [a, b]) => sum + Math.hypot(a[0] - b[0], a[1] - b[1]), 0);
  assert.equal(length, 60);
});

void test("rounding carries into degrees", () => {
  assert.equal(formatAngle(63.999_999, "NS", 2), "64°00.00′N");
  assert.equal(formatAngle(-4.1, "EW", 0), "004°06′W");
  assert.equal(formatBearing(359.7), "000°");
});
