"""Runs deployed nodes and feeds them, for the check_*.py scripts.

Sensor messages come from libasterix and pynmea2, and their geometry from pymap3d. Timeouts only
stop a hang: nothing here measures speed.
"""

import argparse
import json
import math
import os
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import pymap3d
import pynmea2
from asterix.generated import Cat_062_1_21

HANG_TIMEOUT_S = 180.0
MAX_RECONNECT_COUNT = 3
SECONDS_PER_DAY = 86_400
NAUTICAL_MILE_M = 1852.0
KNOT_MPS = NAUTICAL_MILE_M / 3600
START_TIME = time.time()

Json = dict[str, Any]


@dataclass(frozen=True)
class Vessel:
    """Moves in a straight line from its position at START_TIME."""

    lat_deg: float
    lon_deg: float
    east_mps: float = 0.0
    north_mps: float = 0.0

    def compute_position(self, unix_time: float) -> tuple[float, float]:
        elapsed_s = unix_time - START_TIME
        offset_m = self.east_mps * elapsed_s, self.north_mps * elapsed_s, 0
        lat_deg, lon_deg, _ = pymap3d.enu2geodetic(*offset_m, self.lat_deg, self.lon_deg, 0)
        return float(lat_deg), float(lon_deg)

    def find_tracks(self, picture: Json, radius_m: float) -> list[Json]:
        position = self.compute_position(picture["cycle"])
        return [
            track
            for track in picture["tracks"]
            if pymap3d.geodetic2aer(track["lat"], track["lon"], 0, *position, 0)[2] < radius_m
        ]


def convert_to_polar(east: float, north: float) -> tuple[float, float]:
    return math.hypot(east, north), math.degrees(math.atan2(east, north)) % 360


def build_track_items(number: int, target: Vessel, unix_time: float) -> Json:
    lat_deg, lon_deg = target.compute_position(unix_time)
    return {
        "010": (("SAC", 7), ("SIC", 9)),
        "070": (unix_time % SECONDS_PER_DAY, "s"),
        "105": (("LAT", (lat_deg, "°")), ("LON", (lon_deg, "°"))),
        "185": (("VX", (float(target.east_mps), "m/s")), ("VY", (float(target.north_mps), "m/s"))),
        "040": number,
        "080": (0,),
    }


def encode_cat062(records: Sequence[Json], edition: Any = Cat_062_1_21) -> bytes:
    block = edition.create([edition.cv_record.create(items) for items in records])
    return bytes(block.unparse().to_bytes())


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).strftime("%H%M%S.%f")[:-4]


def encode_navigation(ship: Vessel, heading_deg: float, unix_time: float) -> bytes:
    lat_deg, lon_deg = ship.compute_position(unix_time)
    speed_mps, course_deg = convert_to_polar(ship.east_mps, ship.north_mps)
    lat = f"{int(abs(lat_deg)):02}{abs(lat_deg) % 1 * 60:08.5f}", "NS"[lat_deg < 0]
    lon = f"{int(abs(lon_deg)):03}{abs(lon_deg) % 1 * 60:08.5f}", "EW"[lon_deg < 0]
    motion = f"{speed_mps / KNOT_MPS:.2f}", f"{course_deg:.1f}"
    fix = pynmea2.RMC("GP", "RMC", (format_time(unix_time), "A", *lat, *lon, *motion, "", "", ""))
    heading = pynmea2.HDT("HE", "HDT", (f"{heading_deg:.1f}", "T"))
    return f"{fix}\r\n{heading}\r\n".encode()


def encode_ttm(
    number: int, target: Vessel, ship: Vessel, unix_time: float, heading_deg: float | None = None
) -> bytes:
    """With heading_deg, the bearing and the motion are relative."""
    positions = (*target.compute_position(unix_time), 0, *ship.compute_position(unix_time), 0)
    bearing_deg, _, range_m = pymap3d.geodetic2aer(*positions)
    east_mps, north_mps, reference = target.east_mps, target.north_mps, "T"
    if heading_deg is not None:
        bearing_deg = (bearing_deg - heading_deg) % 360
        east_mps, north_mps, reference = east_mps - ship.east_mps, north_mps - ship.north_mps, "R"
    speed_mps, course_deg = convert_to_polar(east_mps, north_mps)
    values = {
        "target_number": f"{number:02}",
        "distance": f"{range_m / NAUTICAL_MILE_M:.3f}",
        "bearing": f"{bearing_deg:.1f}",
        "brg_ref": reference,
        "speed": f"{speed_mps / KNOT_MPS:.2f}",
        "cog": f"{course_deg:.1f}",
        "cog_unit": reference,
        "dist_unit": "N",
        "status": "T",
        "timestamp": format_time(unix_time),
    }
    fields = [values.get(field[1], "") for field in pynmea2.TTM.fields]
    return f"{pynmea2.TTM('RA', 'TTM', fields)}\r\n".encode()


def run_tool(command: str, text: str = "") -> str:
    return subprocess.check_output(command.split(), input=text, text=True)


def enter_namespaces(description: str) -> Path:
    """Restarts this script as process 1 of new namespaces, and returns its BINARY argument."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--inside-namespaces", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.inside_namespaces:
        options = ["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        options += ["--map-root-user"] if os.geteuid() != 0 else []
        command = [sys.executable, *sys.argv, "--inside-namespaces"]
        os.execvp("unshare", ["unshare", *options, *command])
    run_tool("mount -t tmpfs tmpfs /run")
    return Path(arguments.binary)


class Deployment(ExitStack):
    """The files, processes and feeder threads of one fleet. Leaving it stops all of them."""

    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__()
        self.binary = binary.resolve()
        self.directory = directory

    def run_command(self, arguments: str, prefix: str = "") -> bytes:
        command = [*prefix.split(), str(self.binary), *arguments.split()]
        return subprocess.check_output(command, cwd=self.directory, timeout=HANG_TIMEOUT_S)

    def start_command(self, arguments: str, prefix: str = "") -> subprocess.Popen[bytes]:
        command = [*prefix.split(), str(self.binary), "--log-level=warn", *arguments.split()]
        process = self.enter_context(subprocess.Popen(command, cwd=self.directory))
        self.callback(process.kill)
        return process

    def create_fleet(self, rows: Sequence[Json], radio_arguments: str) -> None:
        """Generates the configurations and the key, and initializes root 1."""
        rows = [{**row, "data_directory": f"data-{row['id']}"} for row in rows]
        columns = list(dict.fromkeys(column for row in rows for column in row))
        lines = [columns, *([str(row.get(column, "")) for column in columns] for row in rows)]
        (self.directory / "fleet.csv").write_text("\n".join(",".join(line) for line in lines))
        self.run_command(f"fleet fleet.csv --out . --rate-mbit-s 10 {radio_arguments}")
        self.run_command("keygen network.key")
        self.run_command("root init --config root-1.toml")

    def accept_node(self, server: socket.socket) -> Callable[[bytes], None]:
        """Waits for a node to connect, and returns a function that sends on its newest connection.

        A node reconnects after a pause of its process, which a busy host can cause.
        """
        connections = [self.enter_context(server.accept()[0])]

        def send_lines(lines: bytes) -> None:
            while len(connections) <= MAX_RECONNECT_COUNT and select.select([server], [], [], 0)[0]:
                connections.append(self.enter_context(server.accept()[0]))
            with suppress(ConnectionError):
                connections[-1].sendall(lines)

        return send_lines

    def start_feeder(self, send_scan: Callable[[float], None]) -> None:
        """Calls send_scan with the Unix time, once a second."""
        stop = threading.Event()

        def send_scans() -> None:
            while not stop.wait(1.0):
                send_scan(time.time())

        thread = threading.Thread(target=send_scans)
        thread.start()
        self.callback(thread.join)
        self.callback(stop.set)

    def wait_for_picture(
        self, url: str, condition: str, predicate: Callable[[Json], bool], prefix: str = ""
    ) -> Json:
        deadline = time.monotonic() + HANG_TIMEOUT_S
        while True:
            picture: Json = json.loads(
                self.run_command(f"watch {url} --format json --count 1", prefix)
            )
            if predicate(picture):
                print(f"ok: {condition}", flush=True)
                return picture
            assert time.monotonic() < deadline, f"timed out waiting until {condition}: {picture}"
            time.sleep(0.5)
