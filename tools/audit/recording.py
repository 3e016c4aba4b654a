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

RequestKind = Literal["poll", "read", "saved", "status"]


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


@dataclass
class Picture:
    cycle: int
    tracks: list[Track]
    ended: dict[str, End] = field(default_factory=dict)
    partition: tuple[int, int] | None = None
    """The partition's root and first cycle; None for a global picture."""
    reset: bool = False
    radars: list[Any] = field(default_factory=list)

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
    """The `after` of a poll, or the cycle of a read-back."""
    body_digest: str | None = None
    head_load: int | None = None


@dataclass
class Recording:
    exchanges: list[Exchange]
    pictures: dict[str, Picture]
    """By the digest of the body."""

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

    def add_exchange(self, exchange: Exchange, picture_body: bytes | None = None) -> None:
        self._exchanges.append(exchange)
        if picture_body is None:
            return
        digest = exchange.body_digest = hashlib.sha256(picture_body).hexdigest()
        with self._lock:
            is_new = digest not in self._digests
            self._digests.add(digest)
        if is_new:
            (self._directory / f"{digest}.z").write_bytes(zlib.compress(picture_body, 1))

    def write_index(self) -> None:
        lines = (json.dumps(asdict(exchange)) + "\n" for exchange in self._exchanges)
        (self._directory / "exchanges.jsonl").write_text("".join(lines))


def parse_picture(body: bytes) -> Picture:
    document = json.loads(body)
    other_names = ("domain", "alt_m", "speed_mps", "course_deg", "accuracy_m")
    tracks = [
        Track(
            track["id"],
            track["lat"],
            track["lon"],
            track["age_cycles"],
            track["stale"],
            tuple(map(tuple, track["sources"])),
            tuple(track[name] for name in other_names),
        )
        for track in document["tracks"]
    ]
    partition = None
    if document["scope"] != "global":
        partition = (document["partition"]["root"], document["partition"]["since"])
    ended = {end["id"]: End(end["reason"], end.get("into")) for end in document["ended"]}
    return Picture(
        document["cycle"], tracks, ended, partition, document["reset"], document["radars"]
    )


def read_recording(directory: Path) -> Recording:
    with (directory / "exchanges.jsonl").open() as lines:
        exchanges = [Exchange(**json.loads(line)) for line in lines]
    pictures = {
        path.stem: parse_picture(zlib.decompress(path.read_bytes()))
        for path in directory.glob("*.z")
    }
    return Recording(exchanges, pictures)
