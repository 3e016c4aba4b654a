"""After a restore and a recovery, credentials work only once the station has confirmed them.

A user is revoked after the backup, and the disks of all three roots are then lost.
"""

import time
from collections.abc import Sequence

from regressions.rig import Fleet, check_precondition, poll_until, run_script, wait_until

USER_NAMES = ("anna", "bjorn")


def check_suspension(fleet: Fleet, root_ids: Sequence[int] = (1, 2, 3)) -> None:
    def list_statuses(name: str) -> set[int]:
        """Returns the HTTP statuses of the password and the personal token, on every root."""
        statuses = {fleet.send_login(root_id, name)[0] for root_id in root_ids}
        token = fleet.read_token(name)
        return statuses | {
            fleet.send_request(root_id, "GET", "/v1/picture", token=token)[0]
            for root_id in root_ids
        }

    def has_saved_after(cycle: float) -> bool:
        return bool((fleet.get_replica_status(1).get("newest_saved_cycle") or 0) > cycle)

    fleet.deploy_nodes(root_ids, [11])
    for name in USER_NAMES:
        fleet.add_user(name)
        fleet.run_on_node(1, f"user add-token {name} laptop --out {name}.token")
    time.sleep(4)
    fleet.run_on_node(1, "root backup --to backup")
    fleet.run_on_node(1, "user revoke bjorn")
    time.sleep(2)
    check_precondition(list_statuses("bjorn") == {401}, "the revocation has no effect")
    fleet.destroy_nodes(root_ids)
    loss_time = time.time()
    outputs = {"restore": fleet.run_on_node(1, "root restore --from backup")}
    fleet.start_nodes(root_ids)
    if len(root_ids) > 1:
        time.sleep(8)
        epoch, outputs["recover"] = fleet.recover_epoch(1)
        for root_id in root_ids[1:]:
            fleet.run_on_node(root_id, f"root join --epoch {epoch}")
    wait_until(lambda: has_saved_after(loss_time + 1), "a saved cycle without a confirmation")
    fleet.wait_for_history(root_ids)

    for name in reversed(USER_NAMES):
        statuses = list_statuses(name)
        assert statuses == {503}, f"before `user confirm`, {name} got {statuses}"
        for command, output in outputs.items():
            assert name in output, f"`root {command}` does not list {name}"
    fleet.run_on_node(1, "user revoke bjorn")
    fleet.run_on_node(1, "user confirm")
    assert poll_until(lambda: list_statuses("anna") == {200}, 30), "anna remains suspended"
    statuses = list_statuses("bjorn")
    assert statuses == {401}, f"after the repeated revocation, bjorn got {statuses}"


if __name__ == "__main__":
    run_script(check_suspension)
