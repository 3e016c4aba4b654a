import assert from "node:assert/strict";
import { test } from "node:test";

import type { Track, TrackEnd } from "../src/api";
import { traceOutline } from "../src/chart/outline";
import { View } from "../src/chart/view";
import { readCoastline } from "../src/coastline";
import { findSuccessor, findTrack, packFrame } from "../src/feed/frame";
import { parseDistance, parsePosition, parseQuery, parseSpeed, parseTime } from "../src/parse";
import { computeClosestApproach } from "../src/ruler";
import { SliderScale } from "../src/slider-scale";
import { formatAngle, formatBearing, formatDuration, measureLine } from "../src/units";
import { buildPicture, buildTrack } from "./support/pictures";

function buildFrame(tracks: Track[], ended: TrackEnd[] = []) {
  return packFrame({ ...buildPicture(1), tracks, ended });
}

void test("a frame returns its tracks unchanged", () => {
  const tracks = [
    buildTrack("7", {
      sources: [
        [1, 1, 5],
        [2, 4_000_000_000, 6],
      ],
    }),
    buildTrack("p65535-70368744177663", { sources: [] }),
  ];
  for (const track of tracks) assert.deepEqual(findTrack(buildFrame(tracks), track.id), track);
  assert.equal(findTrack(buildFrame(tracks), "70368744177663"), undefined);
});

void test("a selection follows merges, replacements and sources, but not an end", () => {
  const [selected, survivor] = [
    buildTrack("9", { sources: [[1, 1, 5]] }),
    buildTrack("3", { sources: [[2, 1, 8]] }),
  ];
  const merges: TrackEnd[] = [
    { id: "5", reason: "merged", into: "3" },
    { id: "9", reason: "merged", into: "5" },
  ];
  assert.equal(findSuccessor(buildFrame([survivor], merges), selected)?.id, "3");
  const replacing = buildFrame([{ ...survivor, replaces: "p4-1" }]);
  assert.equal(findSuccessor(replacing, { ...selected, id: "p4-1" })?.id, "3");
  const sharing = [
    survivor,
    buildTrack("4", {
      sources: [
        [2, 1, 5],
        [1, 1, 5],
      ],
    }),
  ];
  assert.equal(findSuccessor(buildFrame(sharing), selected)?.id, "4");
  assert.equal(
    findSuccessor(buildFrame(sharing, [{ id: "9", reason: "lost" }]), selected),
    undefined,
  );
});

void test("a reused source does not lead a selection to a distant track", () => {
  const selected = buildTrack("9", { sources: [[1, 1, 5]], speed_mps: 10 });
  const findAt = (lat: number) =>
    findSuccessor(buildFrame([{ ...selected, id: "4", lat }]), selected, 5)?.id;
  assert.deepEqual([findAt(63.0005), findAt(63.01)], ["4", undefined]);
});

void test("a coastline file in metres or in TopoJSON is refused with its cause", () => {
  const read = (file: object) => readCoastline(file as Parameters<typeof readCoastline>[0]);
  const readPolygon = (point: number[]) => read({ type: "Polygon", coordinates: [[point]] });
  assert.deepEqual(readPolygon([4, 63]), { areas: [[[4, 63]]], lines: [] });
  assert.throws(() => readPolygon([550_000, 6_990_000]), /in degrees/);
  assert.throws(() => read({ type: "Topology", arcs: [] }), /no GeoJSON polygon/);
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

void test("the slider reaches every saved second, also after a gap of decades", () => {
  const start = 1_800_000_000;
  const gaps = [
    { first: 10, last: start - 1 },
    { first: start + 100, last: start + 100 },
    { first: start + 200, last: start + 229 },
  ];
  const scale = new SliderScale({ first: 0, last: start + 1000, gaps });
  assert.ok(scale.toPosition(start) < 0.25 * scale.toPosition(start + 1000));
  const times = [0, 9, 10, ...Array.from({ length: 1002 }, (_, index) => start - 1 + index)];
  for (const time of times) assert.equal(scale.toTime(scale.toPosition(time)), time);
});

void test("a duration has its two largest units", () => {
  const texts = [0.4, 59, 60, 125, 3600, 7325, 90_000].map(formatDuration);
  assert.deepEqual(texts, ["0 s", "59 s", "1 min", "2 min 5 s", "1 h", "2 h 2 min", "1 d 1 h"]);
});

void test("a time is read in its usual spellings, and an impossible one is refused", () => {
  const expected = Date.UTC(2027, 0, 15, 8, 5) / 1000;
  const parseAtNoon = (text: string) => parseTime(text, expected + 14_100, expected + 14_100);
  const spellings = [
    "2027-01-15 08:05:00Z",
    "2027-01-15t08:05:00.000z",
    " 2027/1/15\u00a08:05 UTC",
  ];
  spellings.push("08:05:00Z", "8:05", "08.05", "2027-01-15T10:05:00+02:00", "02:35-0530");
  for (const text of spellings) assert.equal(parseAtNoon(text), expected, text);
  assert.equal(parseAtNoon("23:05"), expected - 9 * 3600);
  const invalid = ["", "2027-02-30 08:00", "24:00", "08:61", "01/02/2027 08:00", "8:05 PM", "0805"];
  for (const text of invalid) assert.equal(parseAtNoon(text), undefined, text);
});

void test("a time of day is the near one across midnight", () => {
  const midnight = Date.parse("2027-01-15T00:00Z") / 1000;
  assert.equal(parseTime("00:05", midnight - 600, midnight + 7200), midnight + 300);
  assert.equal(parseTime("23:50", midnight + 300, midnight + 200_000), midnight - 600);
});

void test("a position can be pasted from an NMEA sentence", () => {
  for (const text of ["6342.600,N,00415.000,W", "$GPGGA,101010.00,6342.600,N,00415.000,W,1,08*5B"])
    assert.deepEqual(parsePosition(text), { lat: 63.71, lon: -4.25 });
});

void test("a speed takes either decimal separator, and refuses other text", () => {
  const texts = ["", "12.5", "12,5", "12.", ".5", " 12.50 kn", "0"];
  assert.deepEqual(texts.map(parseSpeed), [0, 12.5, 12.5, 12, 0.5, 12.5, 0]);
  for (const text of ["-3", "1,000", "1e3", "12 m/s", "1.2.3", "1 2"]) {
    assert.equal(parseSpeed(text), undefined, text);
  }
});

void test("a query is an ID only if it is spelled as one", () => {
  for (const text of ["63", "#63", " Track 63 "]) {
    assert.deepEqual(parseQuery(text), { kind: "track", id: "63" });
  }
  assert.deepEqual(parseQuery("P17-4"), { kind: "track", id: "p17-4" });
  assert.deepEqual(parseQuery("Radar 17"), { kind: "radar", id: "17" });
  for (const text of ["63.0", "6.3e1", "0x3f", "+63", "63 4", "root 1", "p17-4-1", "#"]) {
    assert.equal(parseQuery(text), undefined, text);
  }
});

void test("a position is read in the usual spellings", () => {
  const spellings = [
    [
      63.71,
      4.25,
      ["63.71, 4.25", "63.71,4.25", "63.71 4.25", "63,71 4,25", "63,71; 4,25", "(63.71, +4.25)"],
    ],
    [63.71, 4.25, ["63°42.60′N 004°15.00′E", "n63 42.6 e4 15", "63-42.6N 004-15E", "63 42.6 4 15"]],
    [
      63.71,
      4.25,
      [`63°42'36"N, 4°15'0"E`, "63º42′36″ N 4º15′ E", "4.25E 63.71N", "63 42,6N 4 15E"],
    ],
    [63.71, 4.25, ["6342.6N 00415.0E", "634236N0041500E", "63.71°N/4.25°E"]],
    [-0.5, -0.25, ["-0.5, −0.25", "0°30′S 0°15′W", "-0 30, -0 15", "S0.5 W0.25"]],
    [63, 4, ["63.0, 4.0", "63N 4E", "63, 4", "63° 4°"]],
  ] as const;
  for (const [lat, lon, texts] of spellings) {
    for (const text of texts) {
      const position = parsePosition(text);
      assert.ok(position && Math.hypot(position.lat - lat, position.lon - lon) < 1e-9, text);
    }
  }
  const incomplete = [
    "",
    "63",
    "63.0",
    "63,5",
    "63 4",
    "63 42.6",
    "63° 42.6′",
    "63.7N",
    "63.7N 4.2",
  ];
  const invalid = [
    "91N 4E",
    "63N 181E",
    "63N 4S",
    "63 61N 4 15E",
    "-63N 4E",
    "63.5 30N 4E",
    "1, 2, 3",
  ];
  for (const text of [...incomplete, ...invalid])
    assert.equal(parsePosition(text), undefined, text);
});

void test("the closest approach is that of the relative motion", () => {
  // One minute of latitude is 1,842.9 m at the equator, and one of longitude 1,855.3 m.
  const buildEnd = (course_deg: number) => ({
    time: 0,
    track: buildTrack("1", { lat: 0, lon: 0, speed_mps: 10, course_deg }),
  });
  const buoy = { position: { lat: 1 / 60, lon: 1 / 60 } };
  const { timeS = NaN, rangeM = NaN } = computeClosestApproach(buildEnd(0), buoy) ?? {};
  assert.ok(Math.abs(timeS - 184.29) < 0.1 && Math.abs(rangeM - 1855.3) < 1, `${timeS} ${rangeM}`);
  assert.equal(computeClosestApproach(buildEnd(180), buoy), undefined);
  assert.equal(computeClosestApproach(buoy, buoy), undefined);
});

void test("a distance is in NM unless it has a unit", () => {
  const texts = ["2", "0,5", "0.125 nm", "2 km", "500m", "1,000 m", "2 miles"];
  assert.deepEqual(texts.map(parseDistance), [3704, 926, 231.5, 2000, 500, undefined, undefined]);
});
