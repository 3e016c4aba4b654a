"""A station on an image from when it was the only member starts no second history.

The image includes the pin. The other two members of the resized tier keep saving. The station may
rejoin them, or wait and answer 503.
"""

import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from regressions.rig import Fleet, check_precondition, run_script, wait_until


def resize_to_three_members(fleet: Fleet) -> None:
    arguments = f"root resize --replicas 1,2,3 --config {fleet.get_config_name(1)}"
    with subprocess.Popen(
        [fleet.binary, *arguments.split()],
        cwd=fleet.directory,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        has_joined = False
        for line in process.stdout or ():
            print(line, end="")
            if not has_joined and (match := re.search(r"root join --epoch \w{16}", line)):
                has_joined = True
                for root_id in (2, 3):
                    fleet.run_on_node(root_id, match[0])
    check_precondition(process.returncode == 0, f"`root resize` exited with {process.returncode}")


def check_old_image(fleet: Fleet) -> None:
    fleet.deploy_nodes([1, 2, 3], [11])
    fleet.destroy_nodes([2, 3])
    time.sleep(4)
    fleet.recover_epoch(1)
    # The recovery suspends the token files. c7adeaa has neither that nor this command.
    fleet.try_on_node(1, "user confirm")
    time.sleep(3)
    archive_directory = fleet.get_data_directory(1) / "archive"
    image_directory, pin_path = fleet.directory / "image", fleet.directory / "root-1.epoch"
    shutil.copytree(archive_directory, image_directory)
    old_pin = pin_path.read_bytes()
    fleet.start_nodes([2, 3])
    wait_until(lambda: all(map(fleet.get_replica_status, (2, 3))), "the start of roots 2 and 3")
    resize_to_three_members(fleet)
    fleet.wait_for_history([1, 2, 3])
    first_cycle = fleet.get_replica_status(2)["newest_saved_cycle"]
    time.sleep(8)

    fleet.destroy_nodes([1])
    time.sleep(3)
    shutil.copytree(image_directory, archive_directory)
    pin_path.write_bytes(old_pin)
    fleet.start_nodes([1])
    wait_until(lambda: fleet.get_replica_status(1), "the start of root 1")
    time.sleep(12)
    status, live_status = fleet.get_replica_status(1), fleet.get_replica_status(2)
    if status["epoch"]["id"] != live_status["epoch"]["id"]:
        assert status["newest_saved_cycle"] < first_cycle, f"root 1 saves its old epoch: {status}"
        assert "root join" in str(status["waiting_for"]), f"root 1 names no remedy: {status}"
    cycles = range(first_cycle, live_status["newest_saved_cycle"])
    pictures = {cycle: fleet.get_json(2, f"/v1/pictures/{cycle}") for cycle in cycles}
    saved_pictures = {cycle: picture for cycle, picture in pictures.items() if picture}
    check_precondition(len(saved_pictures) >= 15, f"root 2 has {len(saved_pictures)} new cycles")
    # A waiting root can need 5 s for each 503.
    with ThreadPoolExecutor(8) as executor:
        paths = [f"/v1/pictures/{cycle}" for cycle in saved_pictures]
        responses = list(executor.map(lambda path: fleet.send_request(1, "GET", path), paths))
    for (cycle, picture), (http_status, body) in zip(
        saved_pictures.items(), responses, strict=True
    ):
        assert http_status == 503 or body == picture, (
            f"root 1 answers {http_status} for cycle {cycle}, and not the saved picture"
        )


if __name__ == "__main__":
    run_script(check_old_image)
