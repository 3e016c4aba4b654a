/** Reads the node's coastline file. */

import type { GeoJSON } from "geojson";

/** The rings of the polygons and the lines of a file, as longitude and latitude. */
export interface Coastline {
  areas: number[][][];
  lines: number[][][];
}

/** Throws an error that names the cause if `file` is not GeoJSON with land in degrees. */
export function readCoastline(file: GeoJSON): Coastline {
  const coastline: Coastline = { areas: [], lines: [] };
  const { areas, lines } = coastline;
  const addObject = (object: GeoJSON | null): void => {
    switch (object?.type) {
      case "FeatureCollection":
        return object.features.forEach(addObject);
      case "GeometryCollection":
        return object.geometries.forEach(addObject);
      case "Feature":
        return addObject(object.geometry);
      case "MultiPolygon":
        return object.coordinates.flat().forEach((ring) => areas.push(ring));
      case "Polygon":
        return object.coordinates.forEach((ring) => areas.push(ring));
      case "MultiLineString":
        return object.coordinates.forEach((line) => lines.push(line));
      case "LineString":
        lines.push(object.coordinates);
    }
  };
  addObject(file);
  const paths = [...areas, ...lines];
  if (paths.length === 0) throw new Error("it has no GeoJSON polygon or line");
  // Rounding can put a pole slightly beyond 90°.
  const isInDegrees = ([lon, lat]: number[]) => Math.abs(lon) <= 360 && Math.abs(lat) < 91;
  if (!paths.every((path) => path.every(isInDegrees)))
    throw new Error("its coordinates are not longitude and latitude in degrees");
  return coastline;
}
