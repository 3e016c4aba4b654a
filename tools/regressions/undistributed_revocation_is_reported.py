"""A revocation that no radar has received is not confirmed, and `root restore` lists the radar.

The only root revokes radar 13 while both radars are isolated, and is restored from an older backup.
"""

import re

from regressions.rig import Fleet, run_script, wait_until


def restore_before_revocation(fleet: Fleet) -> tuple[int, str]:
    """Returns the exit code of `units revoke`, and the output of `root restore`."""
    fleet.deploy_nodes([1], [11, 13])
    wait_until(
        lambda: len(fleet.get_json(1, "/v1/status").get("fleet", {}).get("units", [])) == 3,
        "the unit reports of all nodes",
    )
    fleet.run_on_node(1, "root backup --to backup")
    fleet.set_partition([11, 13])
    exit_code, _ = fleet.try_on_node(1, "units revoke 13 --within-s 4")
    fleet.destroy_nodes([1])
    return exit_code, fleet.run_on_node(1, "root restore --from backup")


def check_reports(fleet: Fleet) -> None:
    exit_code, output = restore_before_revocation(fleet)
    assert exit_code == 1, f"`units revoke` exited with {exit_code}, and no radar has received it"
    assert re.search(r"radars.*\b13\b", output), "`root restore` does not list radar 13"


if __name__ == "__main__":
    run_script(check_reports)
