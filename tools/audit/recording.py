"""What the audit's clients sent and received, and its files in DIR/audit."""

import hashlib
import json
import threading
import zlib
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

Source = tuple[int, int, int]
"""Radar, boot and track number."""

RequestKind = Literal["poll", "area", "read", "saved", "history", "status"]
"""A line of the stream counts as a `poll`. An `area` is a long poll with a `bbox`."""

BoundingBox = tuple[float, float, float, float]
"""West, south, east and north in degrees."""


class Track(NamedTuple):
    """Every member of a track except its origin, which depends on the request's `after`."""

    id: str
    lat: float
    lon: float
    age_cycles: int
    stale: bool
    sources: tuple[Source, ...]
    other_members: tuple[object, ...] = ()


class End(NamedTuple):
    reason: str
    into: str | None = None


class Origin(NamedTuple):
    member: str
    """`split_from` or `replaces`."""
    id: str


@dataclass
class TrackHistory:
    points: list[tuple[int, Track]]
    ends: list[tuple[int, str, End]]


@dataclass
class Picture:
    cycle: int
    tracks: list[Track]
    ended: dict[str, End] = field(default_factory=dict)
    partition: tuple[int, int] | None = None
    """The partition's root and first cycle; None for a global picture."""
    reset: bool = False
    radars: list[Any] = field(default_factory=list)
    origins: dict[str, Origin] = field(default_factory=dict)

    def has_same_content(self, other: "Picture") -> bool:
        return self is other or (self.tracks == other.tracks and self.radars == other.radars)


@dataclass
class Exchange:
    """One request and its answer. Times are Unix seconds; status 0 means no answer."""

    client: str
    kind: RequestKind
    node: int
    sent_at: float
    received_at: float
    status: int
    requested_cycle: int | None = None
    """The `after` of a poll, the cycle of a read-back, or the `to` of a history."""
    body_digest: str | None = None
    head_load: int | None = None
    bbox: BoundingBox | None = None
    track_id: str | None = None


@dataclass
class Recording:
    exchanges: list[Exchange]
    pictures: dict[str, Picture]
    """By the digest of the body."""
    histories: dict[str, TrackHistory] = field(default_factory=dict)

    def list_answers(self, *kinds: RequestKind) -> list[tuple[Exchange, Picture]]:
        """Returns the exchanges that carried a picture, in the order of their receipt."""
        answers = [
            (exchange, self.pictures[exchange.body_digest])
            for exchange in self.exchanges
            if exchange.kind in kinds and exchange.body_digest is not None
        ]
        return sorted(answers, key=lambda answer: answer[0].received_at)


class RecordingWriter:
    """Stores each distinct body once. Safe to share between threads."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self._directory = directory
        self._lock = threading.Lock()
        self._digests: set[str] = set()
        self._exchanges: list[Exchange] = []

    def add_exchange(self, exchange: Exchange, body: bytes | None = None) -> None:
        self._exchanges.append(exchange)
        if body is None:
            return
        digest = exchange.body_digest = hashlib.sha256(body).hexdigest()
        with self._lock:
            is_new = digest not in self._digests
            self._digests.add(digest)
        if is_new:
            (self._directory / f"{digest}.z").write_bytes(zlib.compress(body, 1))

    def write_index(self) -> None:
        lines = (json.dumps(asdict(exchange)) + "\n" for exchange in self._exchanges)
        (self._directory / "exchanges.jsonl").write_text("".join(lines))


def parse_track(track: dict[str, Any]) -> Track:
    other_names = ("domain", "alt_m", "speed_mps", "course_deg", "accuracy_m")
    return Track(
        track["id"],
        track["lat"],
        track["lon"],
        track["age_cycles"],
        track["stale"],
        tuple(map(tuple, track["sources"])),
        tuple(track[name] for name in other_names),
    )


def parse_end(end: dict[str, Any]) -> End:
    return End(end["reason"], end.get("into"))


def parse_picture(document: dict[str, Any]) -> Picture:
    partition = None
    if document["scope"] != "global":
        partition = (document["partition"]["root"], document["partition"]["since"])
    return Picture(
        document["cycle"],
        [parse_track(track) for track in document["tracks"]],
        {end["id"]: parse_end(end) for end in document["ended"]},
        partition,
        document["reset"],
        document["radars"],
        {
            track["id"]: Origin(member, track[member])
            for track in document["tracks"]
            for member in ("split_from", "replaces")
            if member in track
        },
    )


def parse_history(document: dict[str, Any]) -> TrackHistory:
    return TrackHistory(
        [(point["cycle"], parse_track(point)) for point in document["points"]],
        [(end["cycle"], end["id"], parse_end(end)) for end in document["ended"]],
    )


def read_recording(directory: Path) -> Recording:
    with (directory / "exchanges.jsonl").open() as lines:
        recording = Recording([Exchange(**json.loads(line)) for line in lines], {})
    for path in directory.glob("*.z"):
        document = json.loads(zlib.decompress(path.read_bytes()))
        if "points" in document:
            recording.histories[path.stem] = parse_history(document)
        else:
            recording.pictures[path.stem] = parse_picture(document)
    return recording
