"""Plays track lists in real time into a deployment on loopback, and records its pictures."""

import itertools
import os
import socket
import subprocess
import time
from pathlib import Path

from deployment import Deployment, Json

from .simulation import ROOT_IDS
from .track_lists import TrackList, describe_sensor, encode_datagrams

FEED_PORT, BACKBONE_PORT, API_PORT = 7410, 7402, 7480
START_DELAY_S = 3
DRAIN_DELAY_S = 2
NETWORK = f"{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
"""The middle octets of this run's addresses, so that concurrent runs do not collide."""


def get_host(node_id: int) -> str:
    return f"127.{NETWORK}.{node_id}"


def list_fleet_rows(track_lists: list[TrackList], declares_sensors: bool) -> list[Json]:
    radars = list({item["radar"]: item for item in track_lists}.values())
    rows: list[Json] = [
        {
            "id": root,
            "role": "root",
            "lat": site["lat"],
            "lon": site["lon"],
            "backbone": f"{get_host(root)}:{BACKBONE_PORT}",
        }
        for root, site in zip(ROOT_IDS, itertools.cycle(radars))
    ]
    for radar in radars:
        address, profile = f"{get_host(radar['radar'])}:{FEED_PORT}", radar["profile"]
        row = {"id": radar["radar"], "role": "radar", "format": "native", "input": address}
        for key, value in describe_sensor(profile).items() if declares_sensors else ():
            row[f"feed.sensor.{key}"] = str(value).lower()
        rows.append(row)
    return [row | {"api_listen": f"{get_host(row['id'])}:{API_PORT}"} for row in rows]


def play_track_lists(
    track_lists: list[TrackList], binary: Path, directory: Path, declares_sensors: bool
) -> None:
    """Shifts each `cycle` of `track_lists` to the present, and writes pictures.jsonl."""
    with Deployment(binary, directory) as deployment:
        rows = list_fleet_rows(track_lists, declares_sensors)
        deployment.create_fleet(
            rows, f"--subnet {get_host(0)}/24 --multicast-group 239.{NETWORK}.1"
        )
        for root in ROOT_IDS[1:]:
            deployment.run_command(f"root init --config root-{root}.toml")
        processes = [
            deployment.start_command("{role} --config {role}-{id}.toml".format(**row))
            for row in rows
        ]
        urls = [f"http://{get_host(root)}:{API_PORT}" for root in ROOT_IDS]
        deployment.wait_for_picture(urls[0], "the roots serve", lambda it: it["scope"] == "global")
        output = deployment.enter_context((directory / "pictures.jsonl").open("wb"))
        command = [str(deployment.binary), "watch", *urls, "--format", "json"]
        client = deployment.enter_context(subprocess.Popen(command, stdout=output))
        deployment.callback(client.terminate)
        shift_s = int(time.time()) + START_DELAY_S - track_lists[0]["cycle"]
        for track_list in track_lists:
            track_list["cycle"] += shift_s
        send_track_lists(track_lists)
        # Stopping between two pictures leaves no incomplete line.
        time.sleep(DRAIN_DELAY_S + 0.7)
        for process in [*processes, client]:
            if process.poll() is not None:
                raise subprocess.CalledProcessError(process.returncode, process.args)


def send_track_lists(track_lists: list[TrackList]) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for cycle, group in itertools.groupby(track_lists, lambda item: item["cycle"]):
            datagrams = [(data, item["radar"]) for item in group for data in encode_datagrams(item)]
            time.sleep(max(0, cycle - time.time()))
            for data, radar in datagrams:
                sender.sendto(data, (get_host(radar), FEED_PORT))
