"""The 1,001st mark is refused, and the confirmed mark of an ended track remains."""

from concurrent.futures import ThreadPoolExecutor

from regressions.rig import Fleet, build_track, run_script, wait_until

MAX_MARK_COUNT = 1000


def check_mark_limit(fleet: Fleet) -> None:
    def wait_for_track_ids(track_count: int) -> list[str]:
        def list_track_ids() -> list[str]:
            tracks = fleet.get_global_picture(1).get("tracks", [])
            return [track["id"] for track in tracks] if len(tracks) == track_count else []

        return wait_until(list_track_ids, f"{track_count} tracks")

    local_tracks = [
        build_track(number, number % 40 * 900 - 18_000, number // 40 * 900)
        for number in range(MAX_MARK_COUNT + 1)
    ]
    fleet.list_tracks = lambda *_: local_tracks
    fleet.deploy_nodes([1, 2, 3], [11])
    wait_for_track_ids(MAX_MARK_COUNT + 1)
    ended_id = fleet.wait_for_track(1, 11, MAX_MARK_COUNT)["id"]
    fleet.save_mark(1, ended_id, {"classification": "hostile"})
    local_tracks.pop()
    *track_ids, excess_id = wait_for_track_ids(MAX_MARK_COUNT)
    wait_until(lambda: fleet.list_marks(1)[0].get("end"), "the end of the marked track")
    mark = {"name": "Trawler"}
    with ThreadPoolExecutor(12) as executor:
        list(executor.map(lambda track_id: fleet.save_mark(1, track_id, mark), track_ids))

    status, body = fleet.send_request(1, "PATCH", f"/v1/marks/{excess_id}", mark)
    marked_ids = {saved_mark["track"] for saved_mark in fleet.list_marks(1)}
    difference = marked_ids ^ {ended_id, *track_ids}
    assert not difference, f"status {status}; the marks of the tracks {difference} have changed"
    assert status == 409, f"expected 409 for the mark beyond the limit, got {status}: {body}"


if __name__ == "__main__":
    run_script(check_mark_limit)
