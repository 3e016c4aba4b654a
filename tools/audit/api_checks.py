"""The guarantees of docs/api.md beyond the seven promises, held against the saved pictures."""

import itertools
from collections import defaultdict

from .findings import Findings
from .recording import (
    BoundingBox,
    End,
    Exchange,
    Origin,
    Picture,
    Recording,
    Source,
    Track,
    TrackHistory,
    get_radar,
)
from .topology import Topology
from .truth import compute_distance_m

EDGE_TOLERANCE_DEG = 1e-6
"""JSON rounds positions, so a track this near an edge of a box may be on either side."""
MAX_RADAR_AGE_CYCLES = 3
MAX_RADAR_ERROR_M = 1000
SETTLED_PICTURE_COUNT = 4


def is_inside(track: Track, bbox: BoundingBox, margin_deg: float) -> bool:
    west, south, east, north = bbox
    is_east_of_west, is_west_of_east = (
        track.lon >= west - margin_deg,
        track.lon <= east + margin_deg,
    )
    return south - margin_deg <= track.lat <= north + margin_deg and (
        is_east_of_west or is_west_of_east if west > east else is_east_of_west and is_west_of_east
    )


class ApiChecks:
    def __init__(
        self,
        recording: Recording,
        topology: Topology,
        findings: Findings,
        global_pictures: list[Picture],
    ) -> None:
        self.recording, self.topology, self.findings = recording, topology, findings
        self.truth, self.global_pictures = topology.truth, global_pictures
        archived = {picture.cycle: picture for _, picture in recording.list_answers("saved")}
        read_backs = [
            exchange.requested_cycle or 0
            for exchange in recording.exchanges
            if exchange.kind == "saved" and exchange.client != "archive"
        ]
        self.last_cycle = max(read_backs, default=0) - 1
        """Up to this cycle, `archived` holds every saved picture."""
        self.archived = {c: archived[c] for c in sorted(archived) if c <= self.last_cycle}
        self.archived_tracks = {
            cycle: {track.id: track for track in picture.tracks}
            for cycle, picture in self.archived.items()
        }

    def run_checks(self) -> None:
        for exchange, picture in self.recording.list_answers("poll", "area"):
            if picture.partition is None and picture.cycle in self.archived:
                self.check_changes(exchange, picture)
                if exchange.bbox is not None:
                    self.check_area(exchange, picture, exchange.bbox)
        self.check_absent_cycles()
        self.check_histories()
        self.check_partition_ids()
        for picture in self.global_pictures:
            self.check_radars(picture)

    def check_condition(self, kind: str, is_met: bool, exchange: Exchange, detail: str) -> None:
        step = exchange.received_at - self.truth.first_cycle
        detail = f"{exchange.client} from node {exchange.node} at {step:.3f}: {detail}"
        self.findings.check_condition("api", kind, is_met, detail)

    def check_area(self, exchange: Exchange, picture: Picture, bbox: BoundingBox) -> None:
        whole, actual = self.archived[picture.cycle], set(picture.tracks)
        required = {t for t in whole.tracks if is_inside(t, bbox, -EDGE_TOLERANCE_DEG)}
        allowed = {t for t in whole.tracks if is_inside(t, bbox, EDGE_TOLERANCE_DEG)}
        has_same_radars = picture.radars == whole.radars
        detail = (
            f"bbox {bbox} lacks {len(required - actual)} tracks and has {len(actual - allowed)} "
            f"others; {len(picture.radars)} of {len(whole.radars)} radars"
        )
        is_met = required <= actual <= allowed and has_same_radars
        self.check_condition("wrong_area", is_met, exchange, detail)

    def check_changes(self, exchange: Exchange, picture: Picture) -> None:
        """Without a reset, an answer holds the saved ends and origins since its `after`."""
        after = exchange.requested_cycle or 0
        if picture.reset or after not in self.archived:
            return
        ends: dict[str, End] = {}
        origins: dict[str, Origin] = {}
        for cycle in range(after + 1, picture.cycle + 1):
            if cycle in self.archived:
                ends |= self.archived[cycle].ended
                origins |= self.archived[cycle].origins
        origins = {track.id: origins[track.id] for track in picture.tracks if track.id in origins}
        prefix = f"after step {after - self.truth.first_cycle}"
        for kind, missing, untrue in (
            (
                "wrong_ends",
                ends.items() - picture.ended.items(),
                picture.ended.items() - ends.items(),
            ),
            (
                "wrong_origins",
                origins.items() - picture.origins.items(),
                picture.origins.items() - origins.items(),
            ),
        ):
            detail = f"{prefix}, lacks {list(missing)[:3]}, and adds {list(untrue)[:3]}"
            self.check_condition(kind, not missing and not untrue, exchange, detail)

    def check_absent_cycles(self) -> None:
        """A replica never answers 404 for a cycle that a client had when the request left."""
        first_receipts: dict[int, float] = {}
        for exchange, picture in self.recording.list_answers("poll"):
            if picture.partition is None:
                first_receipts.setdefault(picture.cycle, exchange.received_at)
        for exchange in self.recording.exchanges:
            cycle = exchange.requested_cycle or 0
            receipt = first_receipts.get(cycle)
            if exchange.kind == "saved" and receipt is not None and receipt < exchange.sent_at:
                detail = f"404 for step {cycle - self.truth.first_cycle}"
                self.check_condition("saved_cycle_absent", exchange.status != 404, exchange, detail)

    def build_history(self, track_id: str, last_cycle: int) -> TrackHistory:
        history = TrackHistory([], [])
        for cycle, picture in self.archived.items():
            if cycle > last_cycle:
                break
            for _ in picture.ended:
                if (end := picture.ended.get(track_id)) is None:
                    break
                history.ends.append((cycle, track_id, end))
                track_id = end.into or ""
            if track := self.archived_tracks[cycle].get(track_id):
                history.points.append((cycle, track))
        return history

    def check_histories(self) -> None:
        for exchange in self.recording.exchanges:
            last_cycle = exchange.requested_cycle or 0
            if not (exchange.track_id and exchange.body_digest) or last_cycle > self.last_cycle:
                continue
            actual = self.recording.histories[exchange.body_digest]
            expected = self.build_history(exchange.track_id, last_cycle)
            detail = (
                f"track {exchange.track_id} to step {last_cycle - self.truth.first_cycle} has "
                f"{len(actual.points)} points and {len(actual.ends)} ends; "
                f"the saved pictures have {len(expected.points)} and {len(expected.ends)}"
            )
            self.check_condition("wrong_history", actual == expected, exchange, detail)

    def check_partition_ids(self) -> None:
        """A source keeps its global ID in a partition, and `replaces` names a partition's ID."""
        polls: dict[str, list[tuple[Exchange, Picture]]] = defaultdict(list)
        for exchange, picture in self.recording.list_answers("poll"):
            polls[exchange.client].append((exchange, picture))
        for answers in polls.values():
            for partition, group in itertools.groupby(answers, lambda answer: answer[1].partition):
                run = list(group)
                if partition is not None and len(run) >= SETTLED_PICTURE_COUNT:
                    self.check_inherited_ids(partition[1], *run[SETTLED_PICTURE_COUNT - 1])
                    self.check_replaced_ids(run[-SETTLED_PICTURE_COUNT:])

    def list_settled_ids(self, pictures: list[Picture]) -> dict[Source, str]:
        """Returns the ID of each source that has the same one in all `pictures`."""
        listings = [
            {(source, track.id) for track in picture.tracks for source in track.sources}
            for picture in pictures
        ]
        return dict(set.intersection(*listings)) if len(pictures) == SETTLED_PICTURE_COUNT else {}

    def check_inherited_ids(self, since: int, exchange: Exchange, picture: Picture) -> None:
        # The cut precedes `since` by the time that the nodes need to detect it.
        cycles = [
            cycle
            for cycle, saved in self.archived.items()
            if exchange.node in self.topology.connected[saved.time] and cycle < since
        ]
        pictures = [self.archived[cycle] for cycle in cycles[-2 * SETTLED_PICTURE_COUNT :: 2]]
        established = self.topology.get_established(
            self.archived[cycles[-1]].time if cycles else 0, None
        )
        global_ids = self.list_settled_ids(pictures)
        for track in picture.tracks:
            known = {
                global_ids[s]
                for s in track.sources
                if s in global_ids and get_radar(s) in established
            }
            if known:
                detail = f"track {track.id} has sources of the global tracks {sorted(known)}"
                self.check_condition("id_not_inherited", track.id[0] != "p", exchange, detail)

    def check_replaced_ids(self, answers: list[tuple[Exchange, Picture]]) -> None:
        exchange, last = answers[-1]
        partial_ids = self.list_settled_ids([picture for _, picture in answers])
        start = last.cycle - SETTLED_PICTURE_COUNT
        known_ids = {i for c, tracks in self.archived_tracks.items() if c <= start for i in tracks}
        for cycle in range(start + 1, last.cycle + SETTLED_PICTURE_COUNT):
            for track in self.archived_tracks.get(cycle, {}).values():
                if track.id in known_ids:
                    continue
                known_ids.add(track.id)
                old_ids = {partial_ids.get(source, "") for source in track.sources}
                if old_ids and all(old_id.startswith("p") for old_id in old_ids):
                    origin = self.archived[cycle].origins.get(track.id)
                    detail = f"track {track.id} of step {cycle - self.truth.first_cycle} "
                    detail += f"was {sorted(old_ids)}, and has the origin {origin}"
                    self.check_condition("origin_missing", origin is not None, exchange, detail)

    def check_radars(self, picture: Picture) -> None:
        """`radars` shows each established radar where it is, and no silent one as heard."""
        cycle, entries = picture.time, {entry["id"]: entry for entry in picture.radars}
        step, check = cycle - self.truth.first_cycle, self.findings.check_condition
        if not self.truth.is_excused(cycle):
            for radar in self.topology.get_established(cycle, None) - self.truth.roots:
                entry, position = entries.get(radar), self.truth.cycles[cycle].positions[radar]
                is_listed = (
                    entry is not None
                    and entry["age_cycles"] <= MAX_RADAR_AGE_CYCLES
                    and compute_distance_m((entry["lat"], entry["lon"]), position)
                    <= MAX_RADAR_ERROR_M
                )
                check("api", "radar_unlisted", is_listed, f"step {step}: radar {radar}: {entry}")
                if entry is not None and entry["feed_ok"]:
                    is_same = set(entry["domains"]) == set(
                        self.truth.radar_groups[radar]["domains"]
                    )
                    check("api", "wrong_domains", is_same, f"step {step}: {entry}")
        for radar, entry in entries.items():
            # The age counts whole seconds, and the tables mark a whole cycle for a shorter fault.
            could_report = any(
                self.topology.can_deliver(radar, root, past)
                for past in range(
                    max(cycle - entry["age_cycles"], self.truth.first_cycle) - 2, cycle + 2
                )
                for root in self.truth.roots
            )
            check(
                "api",
                "wrong_radar_age",
                could_report or entry.get("never_heard", False),
                f"step {step}: {entry}",
            )
