/** Decodes the binary frames of docs/api.md into pictures like those of its JSON form. */

import type { Domain, Picture, Radar, RadarState, Track, TrackEnd } from "../api";
import { BitReader } from "./bits";
import { decodePicture } from "./delta";
import type { EncodedPicture, EncodedRadar, EncodedTrack } from "./delta";
import { formatTrackId } from "./track-id";

const VERSION = 2;
const LENGTH_BYTES = 4;
/** Every frame of a picture is longer, and every heartbeat is shorter. */
const MAX_HEARTBEAT_BYTES = 40;
const HEARTBEAT_KIND = 0;
const END_REASONS = ["merged", "lost", "expired"] as const;
const ORIGIN_NAMES = ["split_from", "replaces"] as const;
const RADAR_FLAG = { noSurface: 1, noAir: 2, offDuty: 4, noPosition: 8, unitTrack: 32 };
const UNIT_TRACK_NUMBER = 65_535;
const REMAINDER_STEPS_PER_DM_S = 20;
const UNKNOWN_AGE_S = 2 ** 32 - 1;
const NEVER_HEARD_AGE = 2 ** 32 - 1;

export interface DecodedFrame {
  picture: Picture;
  encoded: EncodedPicture;
  /** Resumes a stream after this picture. */
  cursor?: string;
}

type Origin = Pick<Track, (typeof ORIGIN_NAMES)[number]>;

export class FrameDecoder {
  private chunks: Uint8Array[] = [];
  private byteCount = 0;
  /** Fewer bytes than this cannot complete a frame. */
  private requiredByteCount = LENGTH_BYTES;

  /** `base` is the picture that the request named as its base. */
  constructor(private base?: EncodedPicture) {}

  /** Whether a part of a picture has arrived. */
  isReceiving(): boolean {
    return this.requiredByteCount > MAX_HEARTBEAT_BYTES;
  }

  /** Returns the pictures that `chunk` completes. Throws a `RangeError` on an invalid frame. */
  decodeChunk(chunk: Uint8Array): DecodedFrame[] {
    this.chunks.push(chunk);
    this.byteCount += chunk.length;
    if (this.byteCount < this.requiredByteCount) return [];
    let bytes = new Uint8Array(this.byteCount);
    this.chunks.reduce((offset, part) => (bytes.set(part, offset), offset + part.length), 0);
    const frames = [];
    for (; ; bytes = bytes.subarray(this.requiredByteCount)) {
      const reader = new BitReader(bytes);
      const length = bytes.length < LENGTH_BYTES ? 0 : reader.readBits(8 * LENGTH_BYTES);
      this.requiredByteCount = LENGTH_BYTES + length;
      if (bytes.length < this.requiredByteCount) break;
      const frame = decodeFrame(reader.readSection(length), this.base);
      if (frame) frames.push(frame);
      this.base = frame?.encoded ?? this.base;
    }
    [this.chunks, this.byteCount] = [[bytes], bytes.length];
    return frames;
  }
}

/** Returns nothing for a heartbeat. */
function decodeFrame(reader: BitReader, base?: EncodedPicture): DecodedFrame | undefined {
  const readByte = () => reader.readBits(8);
  const readId = () => formatTrackId(reader.readVarint());
  const readList = <T>(readItem: () => T) => reader.readList(readItem, Number(reader.readVarint()));
  const version = readByte();
  if (version !== VERSION) throw new RangeError(`frame version ${version} is not supported`);
  if (readByte() === HEARTBEAT_KIND) return undefined;
  // The picture names its base again, and the console needs no reset: it keeps only this picture.
  if (readByte()) reader.readVarint();
  readByte();
  const ended = readList((): TrackEnd => {
    const [id, reason] = [readId(), END_REASONS[readByte()]];
    return reason === "merged" ? { id, reason, into: readId() } : { id, reason };
  });
  const origins = new Map(
    readList((): [string, Origin] => [readId(), { [ORIGIN_NAMES[readByte()]]: readId() }]),
  );
  const cursor = readByte() ? readCursor(reader) : undefined;
  const encoded = decodePicture(reader, base);
  const { cycle, time, scopeName, radars, annotations } = encoded;
  const picture: Picture = {
    cycle,
    time,
    time_confirmed: encoded.isTimeConfirmed,
    epoch: encoded.epoch,
    epoch_conflict: encoded.hasEpochConflict || undefined,
    scope: scopeName === "global" ? "global" : "partial",
    tracks: encoded.tracks.map((track) => convertTrack(track, origins.get(track.id))),
    ended,
    annotations,
    radars: radars.filter(({ flags }) => !(flags & RADAR_FLAG.noPosition)).map(convertRadar),
    unlocated_radars: radars.filter(({ flags }) => flags & RADAR_FLAG.noPosition).map(convertState),
  };
  markUnits(picture.tracks, radars);
  return { picture, encoded, cursor };
}

/** Equals `Picture::find_unit`. */
function markUnits(tracks: Track[], radars: EncodedRadar[]) {
  const ids = new Set(
    radars.filter(({ flags }) => flags & RADAR_FLAG.unitTrack).map(({ id }) => id),
  );
  if (ids.size === 0) return;
  for (const track of tracks) {
    const source = track.sources.find(
      ([id, , number]) => number === UNIT_TRACK_NUMBER && ids.has(id),
    );
    if (source) track.unit = source[0];
  }
}

/** Skips the cycle that the node gives this client, since the console orders each scope by itself. */
function readCursor(reader: BitReader): string {
  reader.readVarint();
  const length = Number(reader.readVarint());
  return reader.readList(() => String.fromCharCode(reader.readBits(8)), length).join("");
}

function convertTrack(track: EncodedTrack, origin?: Origin): Track {
  const eastMps = (track.eastDmS + track.eastRemainder / REMAINDER_STEPS_PER_DM_S) / 10;
  const northMps = (track.northDmS + track.northRemainder / REMAINDER_STEPS_PER_DM_S) / 10;
  const observationAgeS = track.age + track.observationLagS;
  const courseDeg = (Math.atan2(eastMps, northMps) * 180) / Math.PI;
  return {
    id: track.id,
    domain: track.isDomainUnknown ? "unknown" : track.isAir ? "air" : "surface",
    lat: track.latE5 / 1e5,
    lon: track.lonE5 / 1e5,
    alt_m: track.altitudeM,
    speed_mps: Math.round(Math.sqrt(eastMps ** 2 + northMps ** 2) * 100) / 100,
    course_deg: (Math.round(courseDeg * 10 + 3600) % 3600) / 10,
    accuracy_m: track.accuracyM,
    age_cycles: track.age,
    observation_age_s: observationAgeS === UNKNOWN_AGE_S ? null : observationAgeS,
    sources: track.sources,
    possibly: track.possibly,
    identity: track.identity,
    ...origin,
  };
}

function convertRadar(radar: EncodedRadar): Radar {
  const { latE5, lonE5, rangeM } = radar;
  return { ...convertState(radar), lat: latE5 / 1e5, lon: lonE5 / 1e5, range_km: rangeM / 1000 };
}

function convertState({ id, flags, age, feedOk, faultCode }: EncodedRadar): RadarState {
  const domains: Domain[] = [];
  if (!(flags & RADAR_FLAG.noAir)) domains.push("air");
  if (!(flags & RADAR_FLAG.noSurface)) domains.push("surface");
  return {
    id,
    domains,
    age_cycles: age,
    ...(age === NEVER_HEARD_AGE && { never_heard: true }),
    feed_ok: feedOk !== 0,
    ...(faultCode !== 0 && { feed_fault_code: faultCode }),
    duty: flags & RADAR_FLAG.offDuty ? "off_duty" : "on_duty",
  };
}
