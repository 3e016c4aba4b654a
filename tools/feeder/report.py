"""The figures of a scored run, their limits, and examples of each fault."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

MAX_EXAMPLES_PER_KIND = 6
Limits = dict[str, tuple[float, float]]
LIMITS: Limits = {
    "picture_share": (0.98, 1),
    "completeness": (0.999, 1),
    "completeness_with_ambiguous": (0.95, 1),
    "duplicate_share": (0, 0.005),
    "false_merge_share": (0, 0.001),
    "id_changes_per_target_hour": (0, 1),
    "ids_moved": (0, 0),
    "surface_accuracy_ratio": (0, 1),
    "air_accuracy_ratio": (0, 1),
    "accuracy_honesty": (0.5, 1.5),
    "outlier_share": (0, 0.01),
}
LIVENESS_LIMITS: Limits = {"picture_share": (0.5, 1), "completeness": (0.5, 1)}


@dataclass
class Episode:
    """The cycles in which one target had one kind of fault, with the detail of the first."""

    detail: str
    cycles: list[int] = field(default_factory=list)


@dataclass
class Report:
    counts: Counter[str] = field(default_factory=Counter)
    ambiguous: Counter[str] = field(default_factory=Counter)
    sums: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    """Sums of squares."""
    episodes: dict[str, dict[str, Episode]] = field(default_factory=dict)
    """By kind of fault and target."""

    def add_fault(
        self, kind: str, target: str, cycle: int, is_ambiguous: bool, detail: str
    ) -> None:
        if is_ambiguous:
            self.ambiguous[kind] += 1
            return
        self.counts[kind] += 1
        self.episodes.setdefault(kind, {}).setdefault(target, Episode(detail)).cycles.append(cycle)

    def compute_figures(self) -> dict[str, float]:
        """A figure without samples is NaN, except that an accuracy ratio is then absent."""
        counts, sums = self.counts, self.sums
        cycle_count, due_count, unambiguous_count, fresh_count = (
            counts[key] or math.nan for key in ("cycles", "due", "due_unambiguous", "fresh")
        )
        missing_count = counts["missing_target"] + self.ambiguous["missing_target"]
        return {
            "picture_share": 1 - counts["missing_picture"] / cycle_count,
            "completeness": 1 - counts["missing_target"] / unambiguous_count,
            "completeness_with_ambiguous": 1 - missing_count / due_count,
            "duplicate_share": counts["duplicate"] / unambiguous_count,
            "false_merge_share": counts["false_merge"] / unambiguous_count,
            "id_changes_per_target_hour": 3600 * counts["id_change"] / unambiguous_count,
            "ids_moved": counts["id_moved"],
            **{
                f"{domain}_accuracy_ratio": math.sqrt(sums[f"{domain}_error"] / best_sum)
                for domain in ("surface", "air")
                if (best_sum := sums[f"{domain}_best_radar_error"])
            },
            "accuracy_honesty": math.sqrt(sums["normalized_error"] / fresh_count),
            "outlier_share": counts["outliers"] / fresh_count,
        }

    def list_failures(self, limits: Limits = LIMITS) -> list[str]:
        return [
            name
            for name, value in self.compute_figures().items()
            if name in limits and not limits[name][0] <= value <= limits[name][1]
        ]

    def format_summary(self) -> str:
        failures, counts = self.list_failures(), self.counts
        lines = [
            f"{name:30}{value:9.4f}  {'FAILED' if name in failures else 'ok':8}"
            f"limits {LIMITS[name][0]} to {LIMITS[name][1]}"
            for name, value in self.compute_figures().items()
        ]
        lines.append(
            f"due target cycles: {counts['due']}, unambiguous: {counts['due_unambiguous']}"
        )
        lines.append(f"ambiguous cases: {dict(sorted(self.ambiguous.items()))}")
        for kind, episodes in sorted(self.episodes.items()):
            lines.append(f"{kind}: {counts[kind]} cases on {len(episodes)} targets")
            longest = sorted(episodes.items(), key=lambda item: -len(item[1].cycles))
            lines.extend(
                f"    {target}, {len(item.cycles)} from cycle {item.cycles[0]}: {item.detail}"
                for target, item in longest[:MAX_EXAMPLES_PER_KIND]
            )
        return "\n".join(lines)
