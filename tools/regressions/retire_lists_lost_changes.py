"""`root retire` lists the marks that only the retired epoch has confirmed.

Root 1 is isolated with radar 11 and recovers, while roots 2 and 3 continue the first epoch. Each
epoch confirms a mark. The recovered epoch is retired.
"""

import time

from regressions.rig import FIRST_EPOCH, Fleet, run_script, wait_until

MARK_NAMES = {1: "OnlyInRecoveredEpoch", 2: "OnlyInFirstEpoch"}


def check_retirement(fleet: Fleet, retired_root_id: int = 1) -> None:
    """Retires the epoch of retired_root_id, which is 1 or 2."""
    fleet.deploy_nodes([1, 2, 3], [11, 12])
    fleet.save_mark(1, fleet.wait_for_track(1, 11, 100)["id"], {"name": "InBothEpochs"})
    time.sleep(5)
    fleet.set_partition([1, 11])
    time.sleep(5)
    epochs = {1: fleet.recover_epoch(1)[0], 2: FIRST_EPOCH}
    # The recovery suspends the token files. c7adeaa has neither that nor this command.
    fleet.try_on_node(1, "user confirm")
    for root_id, radar_id in ((1, 11), (2, 12)):
        track = fleet.wait_for_track(root_id, radar_id, 101)
        fleet.save_mark(root_id, track["id"], {"name": MARK_NAMES[root_id]})
    fleet.set_partition([])
    wait_until(
        lambda: all(fleet.get_global_picture(root_id).get("epoch_conflict") for root_id in epochs),
        "epoch_conflict in both epochs",
    )

    output = fleet.run_on_node(retired_root_id, f"root retire --epoch {epochs[retired_root_id]}")
    assert MARK_NAMES[retired_root_id] in output, "`root retire` does not list the lost mark"
    assert "InBothEpochs" not in output, "`root retire` lists a mark that both epochs have"
    (kept_root_id,) = set(epochs) - {retired_root_id}
    fleet.wait_for_radars(kept_root_id, [11, 12])
    names = {mark["name"] for mark in fleet.list_marks(kept_root_id)}
    assert names >= {"InBothEpochs", MARK_NAMES[kept_root_id]}, f"the kept epoch has only {names}"


if __name__ == "__main__":
    run_script(check_retirement)
