"""The tracks of one picture as columns, with their sources resolved against the truth."""

import itertools
import math

import numpy as np

from .recording import Source, Track
from .scene import Scene
from .truth import Array

TRACK_COLUMNS = np.dtype(
    [(name, "f8") for name in ("lat", "lon", "alt_m", "east_mps", "north_mps", "accuracy_m")]
    + [("age_cycles", "i8"), ("observation_age_s", "i8"), ("stale", "?"), ("self_reported", "?")]
)


def build_record(track: Track) -> tuple[float, ...]:
    course_rad = math.radians(track.course_deg)
    return (
        track.lat,
        track.lon,
        math.nan if track.alt_m is None else track.alt_m,
        track.speed_mps * math.sin(course_rad),
        track.speed_mps * math.cos(course_rad),
        track.accuracy_m,
        track.age_cycles,
        track.observation_age_s,
        track.stale,
        track.is_self_reported(),
    )


class Listing:
    """`owners`, `sources`, `targets` and `rows` have one element for each source of each track."""

    def __init__(self, tracks: list[Track], scene: Scene, previous: "Listing | None") -> None:
        self.tracks, self.cycle = tracks, scene.cycle
        self.indices = {track.id: index for index, track in enumerate(tracks)}
        self.columns = np.array([build_record(track) for track in tracks], TRACK_COLUMNS)
        previous_indices = previous.indices if previous else {}
        self.predecessors = np.array([previous_indices.get(track.id, -1) for track in tracks], int)
        """The index of each track in the previous picture, or -1."""
        self.is_fresh: Array = (self.columns["age_cycles"] == 0) & ~self.columns["self_reported"]
        """It claims radar data of this cycle."""
        self.source_lists: list[tuple[Source, ...]] = [
            previous.source_lists[index]
            if previous and index >= 0 and not (track.sources or track.is_self_reported())
            else track.sources
            for track, index in zip(tracks, self.predecessors.tolist(), strict=True)
        ]
        """A track without sources keeps its last ones here, unless a transponder carries it."""
        self.source_counts = np.array([len(sources) for sources in self.source_lists], int)
        self.owners = np.repeat(np.arange(len(tracks)), self.source_counts)
        self.is_listed = np.array([bool(track.sources) for track in tracks], bool)[self.owners]
        keys = np.fromiter(itertools.chain.from_iterable(self.source_lists), np.int64)
        self.sources = scene.index.find_sources(keys)
        self.radars = scene.index.source_radars[self.sources]
        self.targets = scene.source_targets[self.sources]
        self.rows = scene.source_rows[self.sources]
        self.is_replaced: Array = self.find_replaced_sources(scene, previous)
        """By source index: its number now names a later local track than the listed one."""
        self.observation_times_s: Array = self.carry_values(
            previous.observation_times_s if previous else np.zeros(0), 0
        )
        """The newest observation of any source that the track lists, or has listed."""
        np.maximum.at(
            self.observation_times_s, self.owners, scene.observation_times_s[self.sources]
        )

    def find_replaced_sources(self, scene: Scene, previous: "Listing | None") -> Array:
        """Only a radar that is not established can reuse a number while a picture lists it."""
        is_replaced = np.zeros(scene.index.source_count, bool)
        if previous is not None:
            is_new = scene.holdings.held_counts <= self.cycle - previous.cycle
            is_replaced[scene.holdings.sources[is_new]] = True
            is_replaced |= previous.is_replaced
            is_replaced &= np.bincount(previous.sources, minlength=len(is_replaced)) > 0
        return np.asarray(is_replaced & ~scene.is_established[scene.index.source_radars])

    def count_sources(self, mask: Array) -> Array:
        """Returns for each track the number of its sources that `mask` selects."""
        return np.bincount(self.owners[mask], minlength=len(self.tracks))

    def get_span(self, index: int) -> slice:
        """Returns the elements of the sources of track `index`."""
        return slice(*np.searchsorted(self.owners, [index, index + 1]))

    def carry_values(self, previous_values: Array, default: float) -> Array:
        """Reorders values by track of the previous picture into values by track of this one."""
        padded = np.append(previous_values, np.array(default, previous_values.dtype))
        return np.asarray(padded[self.predecessors])
