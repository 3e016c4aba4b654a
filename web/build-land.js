// Cuts the 1:10 million land polygons of Natural Earth (public domain) into Web Mercator tiles.
import { createRequire } from "node:module";

import GeoJsonTiles from "geojson-vt";
import { feature } from "topojson-client";

const require = createRequire(import.meta.url);
const { zooms, extent, maxPixels } = require("./src/chart/land-tiling.json");

/** Returns every tile. A ring is `[x, y, x, y, …]`, each point relative to the previous one. */
export function buildLandTiles() {
  const topology = require("world-atlas/land-10m.json");
  const { features } = feature(topology, topology.objects.land);
  // The console fills by the even-odd rule, so a hole can be a polygon of its own.
  const rings = features.flatMap(({ geometry }) => geometry.coordinates.flat());
  const index = new GeoJsonTiles(
    { type: "MultiPolygon", coordinates: rings.map((ring) => [unwrapRing(ring)]) },
    { maxZoom: zooms.at(-1), extent, tolerance: (2 * extent) / maxPixels },
  );
  return zooms.flatMap((zoom) =>
    Array.from({ length: 4 ** zoom }, (_, tileIndex) => {
      const [x, y] = [tileIndex % 2 ** zoom, tileIndex >> zoom];
      const tileRings = index.getTile(zoom, x, y)?.features.flatMap(({ geometry }) => geometry);
      return { name: `${zoom}-${x}-${y}`, rings: (tileRings ?? []).map(encodeRing) };
    }),
  );
}

/** Turns a ring on the sphere into one in the plane, whose longitudes may pass ±180°. */
function unwrapRing(ring) {
  const [[firstLon]] = ring;
  let lastLon = firstLon;
  const points = ring.map(([lon, lat]) => {
    lastLon = lon + 360 * Math.round((lastLon - lon) / 360);
    return [lastLon, lat];
  });
  const enclosesSouthPole = Math.abs(lastLon - firstLon) > 180;
  return enclosesSouthPole ? [...points, [lastLon, -90], [firstLon, -90], points[0]] : points;
}

function encodeRing(ring) {
  return ring.flatMap(([x, y], index) => {
    const [previousX, previousY] = ring[index - 1] ?? [0, 0];
    return [x - previousX, y - previousY];
  });
}
