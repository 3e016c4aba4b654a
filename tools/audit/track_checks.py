"""Applies the promises about tracks to the successive pictures of one scope."""

from collections.abc import Iterable

from .freshness import FreshnessChecks
from .listing import Listing
from .matching import Matching
from .recording import End, Picture
from .scene import Scene
from .source_checks import SourceChecks
from .target_checks import TargetChecks
from .true_picture import CoverageChecks, ErrorStatistics, check_altitudes

PARTITION_SETTLING_CYCLES = 5


def check_tracks(scene: Scene, pictures: Iterable[Picture]) -> None:
    """`pictures` are the global ones, or those of one partition from `scene.serving_node`."""
    ends: dict[str, End] = {}
    target_checks, coverage_checks = TargetChecks(scene, ends), CoverageChecks(scene)
    freshness_checks, statistics = FreshnessChecks(), ErrorStatistics()
    listing = matching = None
    for picture in pictures:
        if (
            not max(scene.cycle + 1, scene.truth.first_cycle)
            <= picture.time
            < scene.truth.end_cycle
        ):
            ends.update(picture.ended)
            continue
        scene.advance_to(picture)
        previous_listing, listing = listing, Listing(picture.tracks, scene, listing)
        previous_matching, matching = matching, Matching(scene, listing, matching)
        reused_ids = list(listing.indices.keys() & ends.keys())
        ends.update(picture.ended)
        coverage_checks.check_claimed_coverage(listing)
        check_altitudes(scene, listing)
        if scene.serving_node is not None and not scene.topology.is_partition_settled(
            scene.serving_node, scene.cycle, PARTITION_SETTLING_CYCLES
        ):
            target_checks, coverage_checks = TargetChecks(scene, ends), CoverageChecks(scene)
            continue
        if reused_ids or len(listing.indices) < len(listing.tracks):
            scene.add_violation(
                "stable_ids", "id_reused", f"ended or repeated IDs {reused_ids[:5]}"
            )
        source_checks = SourceChecks(scene, listing, previous_listing)
        source_checks.run_checks()
        # After a reset, the ends may be in pictures that no client received.
        is_successor = previous_listing is not None and previous_listing.cycle == picture.time - 1
        if not picture.reset or (is_successor and scene.serving_node is None):
            source_checks.check_ends(ends)
        target_checks.check_picture(matching, previous_matching)
        coverage_checks.check_denied_coverage()
        freshness_checks.check_picture(scene, listing, previous_listing)
        statistics.add_picture(scene, matching)
    freshness_checks.check_run(scene.findings)
    statistics.check_run(scene.findings)
