"""A crew's mark is saved on its own vessel, or is refused or unmatched.

A skiff lies beside a ship, and radars 11 and 12 report them as one track. Radar 11 is isolated and
follows the skiff for 700 m, while radar 12 holds the ship. The crew of radar 11 marks the skiff as
hostile, and the partition heals.
"""

import math
import time

from deployment import Json
from feeder.track_lists import LocalTrack

from regressions.rig import (
    ANCHORED_SHIPS,
    Fleet,
    build_track,
    check_precondition,
    find_track,
    run_script,
    wait_until,
)

SKIFF_SPEED_MPS = 12


def check_crew_mark(fleet: Fleet) -> None:
    departure_time = math.inf

    def list_tracks(radar_id: int, unix_second: int) -> list[LocalTrack]:
        speed_mps = SKIFF_SPEED_MPS * (radar_id == 11 and unix_second >= departure_time)
        east_m = speed_mps * max(0, unix_second - departure_time)
        return [build_track(1, east_m, 0, speed_mps), *ANCHORED_SHIPS]

    def find_finished_change() -> Json | None:
        changes = fleet.get_json(11, "/v1/outbox").get("changes", [])
        return next((change for change in changes if change["state"] != "pending"), None)

    fleet.list_tracks = list_tracks
    fleet.deploy_nodes([1, 2, 3], [11, 12])
    time.sleep(10)
    source_count = len(fleet.wait_for_track(11, 11, 1)["sources"])
    check_precondition(source_count == 2, f"expected a track with 2 sources, got {source_count}")
    fleet.set_partition([11])
    departure_time = int(time.time()) + 5
    time.sleep(55)
    fleet.get_global_picture(11)
    time.sleep(10)
    skiff = wait_until(lambda: find_track(fleet.get_json(11, "/v1/picture"), 11, 1), "the skiff")
    mark = {"name": "Skiff", "classification": "hostile"}
    status, body = fleet.send_request(11, "PATCH", f"/v1/marks/{skiff['id']}", mark)
    check_precondition(status == 202, f"expected 202, got {status}: {body}")
    time.sleep(5)
    fleet.set_partition([])
    time.sleep(25)

    state = wait_until(find_finished_change, "the outcome of the change")["state"]
    skiff_id, ship_id = (fleet.wait_for_track(1, radar_id, 1)["id"] for radar_id in (11, 12))
    check_precondition(skiff_id != ship_id, "the skiff and the ship are still one track")
    marked_ids = [saved["track"] for saved in fleet.list_marks(1) if not saved.get("end")]
    summary = f"the change is {state}; marked: {marked_ids}; skiff: {skiff_id}; ship: {ship_id}"
    print(summary)
    assert marked_ids == ([skiff_id] if state == "saved" else []), summary


if __name__ == "__main__":
    run_script(check_crew_mark)
