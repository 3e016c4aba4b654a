/** Land: the coastline file of the node if it has one, or else the tiles of build-land.js. */

import type { Coastline } from "../coastline";
import { fetchJson } from "../request";
import * as state from "../state";
import { RADIANS_PER_DEGREE } from "../units";
import tiling from "./land-tiling.json";
import { addLine, COLOR, type Context } from "./paint";
import { projectToWorld, type View } from "./view";

/** Canvas paths have 32-bit coordinates, which must not be tiny. */
const LAND_SCALE = 1e5;
const TILE_TIMEOUT_MS = 20_000;
const TILE_RETRY_DELAY_MS = 5000;

interface Land {
  areas: Path2D;
  lines?: Path2D;
}

export class LandLayer {
  /** A tile that has been requested and has not arrived is `undefined`. */
  private readonly tiles = new Map<string, Land | undefined>();
  private fileLand?: Land;

  constructor(private readonly onLoad: () => void) {}

  /** Draws beneath what `context` already holds. */
  drawBeneath(context: Context, view: View) {
    const [coastline, { k, x, y }] = [state.coastline.value, view.transform];
    if (coastline) {
      this.fileLand ??= projectLand(coastline, view.originLon);
      return drawLand(context, this.fileLand, k / LAND_SCALE, x, y);
    }
    const worldPixels = 2 * Math.PI * k;
    const isSharp = (zoom: number) => worldPixels / 2 ** zoom <= tiling.maxPixels;
    const zoom = tiling.zooms.find(isSharp) ?? Math.max(...tiling.zooms);
    const [tileCount, size] = [2 ** zoom, worldPixels / 2 ** zoom];
    const west = x - view.originLon * RADIANS_PER_DEGREE * k - worldPixels / 2;
    const north = y - worldPixels / 2;
    const rowEnd = Math.min(tileCount, (view.height - north) / size);
    for (let row = Math.max(0, Math.floor(-north / size)); row < rowEnd; row++) {
      for (let column = Math.floor(-west / size); west + column * size < view.width; column++) {
        const tile = this.loadTile(`${zoom}-${column & (tileCount - 1)}-${row}`);
        if (tile) drawTile(context, tile, west + column * size, north + row * size, size);
      }
    }
  }

  /** Returns the tile if it has arrived, and requests it the first time. */
  private loadTile(name: string): Land | undefined {
    if (this.tiles.has(name)) return this.tiles.get(name);
    this.tiles.set(name, undefined);
    const urls = [...new Set([location.origin, ...state.listReplicaUrls()])];
    fetchJson<number[][]>({ urls, token: "" }, `/land/${name}.json`, TILE_TIMEOUT_MS).then(
      (rings) => {
        this.tiles.set(name, decodeTile(rings));
        this.onLoad();
      },
      () => setTimeout(() => this.tiles.delete(name), TILE_RETRY_DELAY_MS),
    );
    return undefined;
  }
}

function decodeTile(rings: number[][]): Land {
  const areas = new Path2D();
  for (const deltas of rings) {
    let [x, y] = deltas;
    areas.moveTo(x, y);
    for (let index = 2; index < deltas.length; index += 2) {
      areas.lineTo((x += deltas[index]), (y += deltas[index + 1]));
    }
  }
  return { areas };
}

/** Polygons are cut just outside their tile. Clipping at whole pixels hides the cut and the seam. */
function drawTile(context: Context, tile: Land, left: number, top: number, size: number) {
  const snap = (pixel: number) => Math.round(pixel * devicePixelRatio) / devicePixelRatio;
  context.save();
  context.beginPath();
  context.rect(snap(left), snap(top), snap(left + size) - snap(left), snap(top + size) - snap(top));
  context.clip();
  drawLand(context, tile, size / tiling.extent, left, top);
  context.restore();
}

function drawLand(context: Context, land: Land, scale: number, left: number, top: number) {
  context.save();
  context.transform(scale, 0, 0, scale, left, top);
  context.globalCompositeOperation = "destination-over";
  // A line of under one device pixel is drawn as a hairline, which needs no outline computed.
  const lineWidth = 0.99 / devicePixelRatio / scale;
  Object.assign(context, { fillStyle: COLOR.land, strokeStyle: COLOR.coast, lineWidth });
  if (land.lines) context.stroke(land.lines);
  context.stroke(land.areas);
  context.fill(land.areas, "evenodd");
  context.restore();
}

function projectLand(coastline: Coastline, originLon: number): Land {
  const land = { areas: new Path2D(), lines: new Path2D() };
  const addRing = (path: Path2D, ring: number[][]) => {
    let previousX: number | undefined;
    const points = ring.map(([lon, lat]): [number, number] => {
      const [x, y] = projectToWorld({ lat, lon }, originLon);
      // A ring stays continuous where it crosses the far side of the earth.
      previousX = x + 2 * Math.PI * Math.round(((previousX ?? x) - x) / (2 * Math.PI));
      return [previousX * LAND_SCALE, y * LAND_SCALE];
    });
    addLine(path, points);
  };
  coastline.areas.forEach((ring) => addRing(land.areas, ring));
  coastline.lines.forEach((line) => addRing(land.lines, line));
  return land;
}
