"""The track lists with their truth, as JSON Lines and as datagrams of the native feed."""

import json
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypedDict

from .trajectories import Domain

TRACKS_PER_DATAGRAM = 30
UNITS_PER_DEGREE = 1e7


class TargetTruth(TypedDict):
    """The target at the start of the cycle."""

    lat: float
    lon: float
    alt_m: float
    east_mps: float
    north_mps: float
    length_m: float
    sigma_m: float
    """The true error of one plot of this radar."""


class LocalTrack(TypedDict):
    number: int
    domain: Domain
    time_offset_us: int
    lat: float
    lon: float
    east_mps: float
    north_mps: float
    alt_m: float | None
    covariance_m2: list[float]
    velocity_sigma_mps: float
    altitude_sigma_m: float | None
    target: str | None
    """The origin of most of the last plots; None for clutter."""
    truth: TargetTruth | None
    """None for clutter, and for a target that has vanished."""


class TrackList(TypedDict):
    radar: int
    cycle: int
    lat: float
    lon: float
    range_m: float
    profile: dict[str, Any]
    tracks: list[LocalTrack]


def describe_sensor(profile: dict[str, Any]) -> dict[str, Any]:
    """Returns the `[feed.sensor]` table that an operator copies from the data sheet."""
    return {
        "domains": [profile["domain"]],
        "scan_period_s": profile["scan_period_s"],
        "latency_s": profile["latency_s"],
        "measures_altitude": profile["altitude_sigma_m"] is not None,
    }


def write_json_lines(path: Path, documents: Iterable[object]) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(item, separators=(",", ":")) + "\n" for item in documents)


def read_json_lines(path: Path) -> list[Any]:
    with path.open() as file:
        return [json.loads(line) for line in file if line.strip()]


def encode_track(track: LocalTrack) -> bytes:
    return struct.pack(
        ">HBiii8f",
        track["number"],
        0 if track["domain"] == "surface" else 1 if track["alt_m"] is None else 3,
        track["time_offset_us"],
        round(track["lat"] * UNITS_PER_DEGREE),
        round(track["lon"] * UNITS_PER_DEGREE),
        track["east_mps"],
        track["north_mps"],
        track["alt_m"] or 0,
        *track["covariance_m2"],
        track["velocity_sigma_mps"],
        track["altitude_sigma_m"] or 0,
    )


def encode_datagrams(track_list: TrackList) -> list[bytes]:
    tracks = [encode_track(track) for track in track_list["tracks"]]
    starts = range(0, max(len(tracks), 1), TRACKS_PER_DATAGRAM)
    sensor = [
        round(degrees * UNITS_PER_DEGREE) for degrees in (track_list["lat"], track_list["lon"])
    ]
    fields = len(starts), track_list["cycle"] * 1_000_000, *sensor, track_list["range_m"]
    return [
        struct.pack(">3sBHHqiif", b"TMF", 1, index, *fields)
        + b"".join(tracks[start : start + TRACKS_PER_DATAGRAM])
        for index, start in enumerate(starts)
    ]
