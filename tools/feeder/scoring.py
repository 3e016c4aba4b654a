"""Scores global pictures against the truth, as journal/independent-feeder.md defines."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from scipy.optimize import linear_sum_assignment

from .report import Report
from .track_lists import LocalTrack, TargetTruth, TrackList

METRES_PER_DEGREE = 111_250
WARMUP_CYCLES = 10
LASTING_CYCLES = 4
MATCH_SIGMAS = 6
AMBIGUOUS_SIGMAS = 5
MIN_ACCURACY_RADARS = 3

Json = dict[str, Any]
Source = tuple[int, int]
"""Radar and track number. No radar restarts, so the boot is ignored."""


def compute_distance_m(first: Mapping[str, Any], second: Mapping[str, Any]) -> float:
    east_deg = math.remainder(first["lon"] - second["lon"], 360) * math.cos(
        math.radians(first["lat"])
    )
    return METRES_PER_DEGREE * math.hypot(east_deg, first["lat"] - second["lat"])


def compute_local_error_m(track: LocalTrack, truth: TargetTruth) -> float:
    """The error of `track` after extrapolation to the start of the cycle."""
    scale = -track["time_offset_us"] / 1e6 / METRES_PER_DEGREE
    lon = track["lon"] + scale * track["east_mps"] / math.cos(math.radians(track["lat"]))
    return compute_distance_m({"lat": track["lat"] + scale * track["north_mps"], "lon": lon}, truth)


def list_sources(track: Json) -> list[Source]:
    return [(radar, number) for radar, _, number in track["sources"]]


@dataclass
class HeldTarget:
    """A target that at least one radar holds in the cycle."""

    truth: TargetTruth
    domain: str
    sigma_m: float = 0
    errors_m: dict[Source, float] = field(default_factory=dict)
    current_ranks: dict[Source, tuple[bool, float]] = field(default_factory=dict)
    """Of the sources that are not coasting. The smallest is that of the best radar."""


class Scorer:
    def __init__(self) -> None:
        self.report = Report()
        self.step, self.cycle = -1, 0
        self.labels: dict[Source, str | None] = {}
        """The last target of every source, ended ones included."""
        self.held_counts: dict[tuple[Source, str], int] = {}
        self.targets: dict[str, HeldTarget] = {}
        self.last_ambiguous_steps: dict[str, int] = {}
        self.pairs: dict[str, Json] = {}
        self.target_ids: dict[str, str] = {}
        self.id_targets: dict[str, tuple[str, list[Source]]] = {}
        self.survivors: dict[str, str] = {}
        self.fault_durations: dict[tuple[str, str], int] = {}

    def advance_truth(self, cycle: int, track_lists: list[TrackList]) -> None:
        self.step, self.cycle, self.targets = self.step + 1, cycle, {}
        held_counts = {}
        for track_list in track_lists:
            profile = track_list["profile"]
            coasting_s = max(1.5, 1.5 * profile["scan_period_s"] + profile["latency_s"])
            for track in track_list["tracks"]:
                source, name = (track_list["radar"], track["number"]), track["target"]
                self.labels[source] = name
                if name is None or (truth := track["truth"]) is None:
                    continue
                target = self.targets.setdefault(name, HeldTarget(truth, track["domain"]))
                target.sigma_m = max(target.sigma_m, truth["sigma_m"])
                target.errors_m[source] = compute_local_error_m(track, truth)
                if -track["time_offset_us"] <= coasting_s * 1e6:
                    target.current_ranks[source] = track["alt_m"] is None, truth["sigma_m"]
                    held_counts[source, name] = self.held_counts.get((source, name), 0) + 1
        self.held_counts = held_counts
        self.target_ids = {name: i for name, i in self.target_ids.items() if name in self.targets}
        for name, target in self.targets.items():
            has_local_duplicate = len({radar for radar, _ in target.errors_m}) < len(
                target.errors_m
            )
            if has_local_duplicate or any(
                other is not target and are_confusable(target, other)
                for other in self.targets.values()
            ):
                self.last_ambiguous_steps[name] = self.step

    def is_ambiguous(self, name: str) -> bool:
        """A local tracker needs several scans to recover from a confusion, hence the margin."""
        return self.step - self.last_ambiguous_steps.get(name, -math.inf) <= WARMUP_CYCLES

    def count_votes(self, track: Json) -> Counter[str | None]:
        return Counter(self.labels.get(source) for source in list_sources(track))

    def match_tracks(self, tracks: list[Json]) -> dict[str, Json]:
        """Maximizes the number of pairs, then the agreeing sources, then the unchanged pairs."""
        names = list(self.targets)
        weights = np.zeros((len(names), len(tracks)))
        for column, track in enumerate(tracks):
            for name, vote_count in self.count_votes(track).items():
                if name is None or (target := self.targets.get(name)) is None:
                    continue
                gate_m = MATCH_SIGMAS * target.sigma_m + max(target.errors_m.values())
                if compute_distance_m(track, target.truth) <= gate_m:
                    is_unchanged = self.target_ids.get(name) == track["id"]
                    weights[names.index(name), column] = 1e4 + vote_count + 1.5 * is_unchanged
        pairs = zip(*linear_sum_assignment(weights, maximize=True), strict=True)
        return {names[row]: tracks[column] for row, column in pairs if weights[row, column]}

    def score_picture(self, picture: Json | None) -> None:
        if picture is not None:
            self.survivors |= {end["id"]: end["into"] for end in picture["ended"] if "into" in end}
        if self.step < WARMUP_CYCLES:
            return
        self.report.counts["cycles"] += 1
        if picture is None:
            self.report.add_fault("missing_picture", "client", self.cycle, False, "")
            return
        due = {name for (_, name), count in self.held_counts.items() if count >= LASTING_CYCLES}
        self.pairs = self.match_tracks(picture["tracks"])
        for name in sorted(due):
            self.report.counts["due"] += 1
            self.report.counts["due_unambiguous"] += not self.is_ambiguous(name)
            if name in self.pairs:
                self.score_identity(name, self.pairs[name])
                self.score_accuracy(self.targets[name], self.pairs[name])
            else:
                self.add_fault(
                    "missing_target", name, f"held by {list(self.targets[name].errors_m)}"
                )
        faults = self.find_duplicates(picture["tracks"], due) | self.find_false_merges(
            picture["tracks"]
        )
        self.fault_durations = {key: self.fault_durations.get(key, 0) + 1 for key in faults}
        for (kind, name), detail in faults.items():
            if self.fault_durations[kind, name] >= LASTING_CYCLES:
                self.add_fault(kind, name, detail)

    def add_fault(self, kind: str, name: str, detail: str) -> None:
        truth = self.targets[name].truth
        detail += f"; {self.targets[name].domain} at {truth['lat']:.5f},{truth['lon']:.5f}"
        self.report.add_fault(kind, name, self.cycle, self.is_ambiguous(name), detail)

    def describe_track(self, track: Json) -> str:
        return f"track {track['id']} {list_sources(track)}"

    def find_duplicates(self, tracks: list[Json], due: set[str]) -> dict[tuple[str, str], str]:
        paired_ids = {track["id"] for track in self.pairs.values()}
        return {
            ("duplicate", name): f"{self.describe_track(track)} is "
            f"{compute_distance_m(track, self.pairs[name]):.0f} m from "
            f"{self.describe_track(self.pairs[name])}"
            for track in tracks
            if track["id"] not in paired_ids
            for name, _ in self.count_votes(track).most_common(1)
            if name in due and name in self.pairs
        }

    def find_false_merges(self, tracks: list[Json]) -> dict[tuple[str, str], str]:
        """Finds tracks with current sources of two targets that the sensors can tell apart."""
        current_labels = dict(self.held_counts.keys())
        faults = {}
        for track in tracks:
            votes = Counter(current_labels[s] for s in list_sources(track) if s in current_labels)
            names = [name for name, _ in votes.most_common()]
            for name in names[1:]:
                first, second = self.targets[names[0]], self.targets[name]
                if not are_confusable(first, second):
                    distance_m = compute_distance_m(first.truth, second.truth)
                    detail = f"{self.describe_track(track)} also holds {names[0]}"
                    faults["false_merge", name] = f"{detail}, {distance_m:.0f} m away"
        return faults

    def score_identity(self, name: str, track: Json) -> None:
        old_id, new_id = self.target_ids.get(name), track["id"]
        # A target keeps its ID if one of its two tracks was merged into the older one.
        is_merged = old_id and self.survivors.get(old_id) == new_id and int(new_id) < int(old_id)
        if old_id not in (None, new_id) and not is_merged:
            self.add_fault(
                "id_change", name, f"from track {old_id} to {self.describe_track(track)}"
            )
        self.target_ids[name] = new_id
        old_name, old_sources = self.id_targets.get(new_id, (name, []))
        if old_name != name:
            # If a local track changed its target, the network is right to follow it.
            is_ambiguous = any(self.labels[source] == name for source in old_sources)
            is_ambiguous |= self.is_ambiguous(name) and self.is_ambiguous(old_name)
            detail = f"{self.describe_track(track)} was {old_name} {old_sources}"
            self.report.add_fault("id_moved", name, self.cycle, is_ambiguous, detail)
        own_sources = [source for source in list_sources(track) if self.labels.get(source) == name]
        self.id_targets[new_id] = name, own_sources

    def score_accuracy(self, target: HeldTarget, track: Json) -> None:
        if track["stale"]:
            return
        error_m, sums = compute_distance_m(track, target.truth), self.report.sums
        normalized_error = error_m / max(track["accuracy_m"], 1)
        self.report.counts["fresh"] += 1
        self.report.counts["outliers"] += normalized_error > 3
        sums["normalized_error"] += normalized_error**2
        if len(ranks := target.current_ranks) >= MIN_ACCURACY_RADARS:
            sums[f"{target.domain}_error"] += error_m**2
            best = min(ranks, key=ranks.__getitem__)
            sums[f"{target.domain}_best_radar_error"] += target.errors_m[best] ** 2


def are_confusable(first: HeldTarget, second: HeldTarget) -> bool:
    limit_m = AMBIGUOUS_SIGMAS * max(first.sigma_m, second.sigma_m)
    return first.domain == second.domain and compute_distance_m(first.truth, second.truth) < limit_m


def score_pictures(track_lists: Iterable[TrackList], pictures: Iterable[Json]) -> Report:
    lists_by_cycle = defaultdict(list)
    for track_list in track_lists:
        lists_by_cycle[track_list["cycle"]].append(track_list)
    global_pictures = {
        picture.get("time", picture["cycle"]): picture
        for picture in pictures
        if picture["scope"] == "global"
    }
    scorer = Scorer()
    for cycle in sorted(lists_by_cycle):
        scorer.advance_truth(cycle, lists_by_cycle[cycle])
        scorer.score_picture(global_pictures.get(cycle))
    return scorer.report
