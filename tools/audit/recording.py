"""What the audit's clients sent and received, and its files in DIR/audit."""

import hashlib
import itertools
import json
import operator
import threading
import zlib
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

Source = int
"""Radar, boot and track number, from `pack_source`."""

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
    domain: str = "surface"
    alt_m: float | None = None
    speed_mps: float = 0
    course_deg: float = 0
    accuracy_m: float = 0
    observation_age_s: int = 0
    identity: tuple[tuple[str, object], ...] = ()

    def is_self_reported(self) -> bool:
        """Returns whether its position and its ages are those of a transponder."""
        status = dict(self.identity).get("transponder")
        return status in ("unverified", "unseen") or (status is not None and not self.sources)


get_track_members = operator.itemgetter(*Track._fields)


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
    cycle_offset: int = 0

    @property
    def time(self) -> int:
        return self.cycle - self.cycle_offset

    def collect_ids(self) -> set[str]:
        return set(map(operator.attrgetter("id"), self.tracks))

    def has_same_content(self, other: "Picture") -> bool:
        return (self.time, self.tracks, self.radars) == (other.time, other.tracks, other.radars)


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


def pack_source(radar: Any, boot: Any, number: Any) -> Any:
    """Takes integers, or arrays of 64-bit integers."""
    return radar << 48 | boot << 16 | number


def get_radar(source: Source) -> int:
    return source >> 48


def format_source(source: Source) -> str:
    return f"{get_radar(source)}/{source >> 16 & 0xFFFF_FFFF}/{source & 0xFFFF}"


def describe_track(track: Track) -> str:
    return (
        f"track {track.id} with age_cycles={track.age_cycles}, stale={track.stale}, "
        f"observation_age_s={track.observation_age_s} and the sources "
        + " ".join(map(format_source, track.sources))
    )


def parse_end(end: dict[str, Any]) -> End:
    return End(end["reason"], end.get("into"))


class BodyParser:
    """Shares equal parts between answers, most of which repeat the tracks of another."""

    def __init__(self) -> None:
        self._source_lists: dict[tuple[Source, ...], tuple[Source, ...]] = {}
        self._tracks: dict[Track, Track] = {}
        self._track_lists: dict[bytes, tuple[list[Track], dict[str, Origin]]] = {}

    def parse_track(self, document: dict[str, Any]) -> Track:
        sources = tuple(itertools.starmap(pack_source, document["sources"]))
        document["sources"] = self._source_lists.setdefault(sources, sources)
        document["identity"] = tuple(document.get("identity", {}).items())
        track = Track._make(get_track_members(document))
        return self._tracks.setdefault(track, track)

    def parse_tracks(self, text: msgspec.Raw) -> tuple[list[Track], dict[str, Origin]]:
        digest = hashlib.sha256(text).digest()
        if digest not in self._track_lists:
            documents = msgspec.json.decode(text)
            self._track_lists[digest] = (
                [self.parse_track(document) for document in documents],
                {
                    document["id"]: Origin(member, document[member])
                    for member in ("split_from", "replaces")
                    for document in documents
                    if member in document
                },
            )
        return self._track_lists[digest]

    def parse_body(self, body: bytes) -> Picture | TrackHistory:
        members = msgspec.json.decode(body, type=dict[str, msgspec.Raw])
        tracks_text = members.pop("tracks", None)
        document = {name: msgspec.json.decode(text) for name, text in members.items()}
        if tracks_text is None:
            return TrackHistory(
                [(point["cycle"], self.parse_track(point)) for point in document["points"]],
                [(end["cycle"], end["id"], parse_end(end)) for end in document["ended"]],
            )
        partition = None
        if document["scope"] != "global":
            partition = (document["partition"]["root"], document["partition"]["since"])
        tracks, origins = self.parse_tracks(tracks_text)
        return Picture(
            document["cycle"],
            tracks,
            {end["id"]: parse_end(end) for end in document["ended"]},
            partition,
            document["reset"],
            document["radars"],
            origins,
            document["cycle"] - document["time"],
        )


def read_recording(directory: Path) -> Recording:
    with (directory / "exchanges.jsonl").open() as lines:
        recording = Recording([Exchange(**json.loads(line)) for line in lines], {})
    parser = BodyParser()
    for path in directory.glob("*.z"):
        answer = parser.parse_body(zlib.decompress(path.read_bytes()))
        if isinstance(answer, Picture):
            recording.pictures[path.stem] = answer
        else:
            recording.histories[path.stem] = answer
    return recording
