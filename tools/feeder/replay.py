"""Plays track lists into simulated nodes, whose pictures do not depend on the host."""

import json
import subprocess
from pathlib import Path

from deployment import Json

from .simulation import FIRST_CYCLE
from .track_lists import TrackList, describe_sensor, encode_datagrams


def replay_track_lists(track_lists: list[TrackList], binary: Path) -> list[Json]:
    """Returns the pictures of one client. `binary` is the example `replay_feed`."""
    scans = [
        {
            "radar": track_list["radar"],
            "step": track_list["cycle"] - FIRST_CYCLE,
            "cycle": track_list["cycle"],
            "sensor": describe_sensor(track_list["profile"]),
            "datagrams": [list(datagram) for datagram in encode_datagrams(track_list)],
        }
        for track_list in track_lists
    ]
    output = subprocess.check_output([binary], input=json.dumps(scans), text=True)
    return [json.loads(line) for line in output.splitlines()]
