"""The tally of checks and violations for each promise."""

from collections import Counter
from dataclasses import dataclass, field

PROMISES = (
    "saved_cycles",
    "exactly_once",
    "stable_ids",
    "no_silent_drop",
    "partial_label",
    "true_picture",
    "balance",
    "api",
)
"""The seven promises, and the further guarantees of docs/api.md."""
MAX_AMBIGUOUS_SHARE = 5 / 10_000
MAX_EXAMPLES_PER_KIND = 8


@dataclass
class Findings:
    """Counts by promise. A promise with no checks fails."""

    promises: tuple[str, ...] = PROMISES
    """Those that the recording can show."""
    checked: Counter[str] = field(default_factory=Counter)
    ambiguous: Counter[str] = field(default_factory=Counter)
    violations: Counter[tuple[str, str]] = field(default_factory=Counter)
    unrecognized: int = 0
    examples: dict[tuple[str, str], list[str]] = field(default_factory=dict)

    def add_violation(self, promise: str, kind: str, detail: str) -> None:
        self.violations[promise, kind] += 1
        examples = self.examples.setdefault((promise, kind), [])
        if len(examples) < MAX_EXAMPLES_PER_KIND:
            examples.append(detail)

    def check_condition(self, promise: str, kind: str, is_met: bool, detail: str) -> None:
        self.checked[promise] += 1
        if not is_met:
            self.add_violation(promise, kind, detail)

    def count_violations(self, promise: str) -> int:
        return sum(count for (key, _), count in self.violations.items() if key == promise)

    def is_held(self, promise: str) -> bool:
        return (
            self.checked[promise] > 0
            and self.count_violations(promise) == 0
            and self.ambiguous[promise] <= MAX_AMBIGUOUS_SHARE * self.checked[promise]
        )

    def format_summary(self) -> str:
        lines = [f"{'promise':16}{'result':8}{'checked':>10}{'violations':>12}{'ambiguous':>11}"]
        for promise in self.promises:
            lines.append(
                f"{promise:16}{'held' if self.is_held(promise) else 'BROKEN':8}"
                f"{self.checked[promise]:10}{self.count_violations(promise):12}"
                f"{self.ambiguous[promise]:11}"
            )
        lines.append(f"unrecognized targets: {self.unrecognized}")
        for (promise, kind), examples in sorted(self.examples.items()):
            lines.append(f"{promise}: {self.violations[promise, kind]} of {kind}")
            lines.extend(f"    {example}" for example in examples)
        return "\n".join(lines)
