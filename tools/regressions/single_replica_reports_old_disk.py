"""A single replica on a rolled-back disk states which saved cycles it lacks.

A restart on its present disk comes first, and must end with a complete history.
"""

import re
import subprocess
import time

from regressions.rig import Fleet, check_precondition, poll_until, run_script, wait_until

LOST_RANGE_PATTERN = r"disk is old: it lacks the saved cycles after (\d+), up to at least (\d+)"


def check_rollback(fleet: Fleet) -> None:
    def get_newest_cycle() -> int:
        return int(wait_until(lambda: fleet.get_global_picture(1), "a global picture")["cycle"])

    def find_lost_range() -> re.Match[str] | None:
        return re.search(LOST_RANGE_PATTERN, str(fleet.get_replica_status(1).get("waiting_for")))

    fleet.deploy_nodes([1], [11])
    data_directory, image_directory = fleet.get_data_directory(1), fleet.directory / "image"
    kept_cycle = get_newest_cycle()
    time.sleep(2)
    fleet.kill_nodes([1])
    subprocess.run(["cp", "--archive", data_directory, image_directory], check=True)
    fleet.start_nodes([1])
    fleet.wait_for_history([1])
    time.sleep(8)
    assert not find_lost_range(), "the replica reports its present disk as old"
    fleet.save_mark(1, fleet.wait_for_track(1, 11, 100)["id"], {"name": "Trawler"})
    mark_cycle = get_newest_cycle()
    time.sleep(5)

    fleet.destroy_nodes([1])
    image_directory.rename(data_directory)
    time.sleep(2)
    fleet.start_nodes([1])
    fleet.wait_for_radars(1, [11])
    check_precondition(not fleet.list_marks(1), "the image contains the later mark")
    lost_range = poll_until(find_lost_range, 30)
    status = fleet.get_replica_status(1)
    assert lost_range, f"the mark is lost, and waiting_for is {status.get('waiting_for')}"
    assert kept_cycle <= int(lost_range[1]) < mark_cycle <= int(lost_range[2]), (
        f"expected a range that has {mark_cycle} and not {kept_cycle}: {lost_range[0]}"
    )
    assert not status["history_complete"], "history_complete is true although cycles are lost"


if __name__ == "__main__":
    run_script(check_rollback)
