"""Pairs the tracks of a picture with targets, one to one."""

Candidates = dict[int, list[str]]
"""For each target, the IDs of the tracks that it may be paired with, nearest first."""


def match_targets(candidates: Candidates, previous: dict[int, str]) -> dict[int, str]:
    """Keeps the `previous` pairs that are still allowed, and pairs as many others as possible."""
    kept = {
        target: track_id
        for target, track_id in previous.items()
        if track_id in candidates.get(target, ())
    }
    kept_ids = set(kept.values())
    owners: dict[str, int] = {}

    def augment_path(target: int, visited: set[str]) -> bool:
        for track_id in sorted(candidates[target], key=lambda track_id: track_id in owners):
            if track_id not in kept_ids and track_id not in visited:
                visited.add(track_id)
                if track_id not in owners or augment_path(owners[track_id], visited):
                    owners[track_id] = target
                    return True
        return False

    for target in candidates:
        if target not in kept:
            augment_path(target, set())
    return kept | {target: track_id for track_id, target in owners.items()}
