"""Times each sensor format on running nodes, from a new target's first message to an HTTP client.

Usage: time_sensors.py BINARY TRACK_COUNT [FORMAT...]. One root and one radar node for each 1,000
targets run on loopback. The targets are at rest and the time stamps are ignored, so that one
process can send them all. It needs only the standard library.
"""

import argparse
import json
import math
import os
import random
import socket
import struct
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import reduce
from operator import xor
from pathlib import Path
from typing import Any

TARGETS_PER_RADAR, PROBE_COUNT, RECORDS_PER_DATAGRAM = 1000, 5, 20
SCAN_PERIOD_S, TIMEOUT_S, DEGREE_M, NAUTICAL_MILE_M = 2.0, 60.0, 111_000.0, 1852.0
FEED_PORT, ROOT_URL = 8600, "http://127.79.0.1:7480"


@dataclass(frozen=True)
class Target:
    radar_index: int
    number: int
    east_m: float
    north_m: float

    def compute_position(self) -> tuple[float, float]:
        lat_deg, lon_deg = locate_site(self.radar_index)
        return lat_deg + self.north_m / DEGREE_M, lon_deg + self.east_m / DEGREE_M

    def compute_polar(self) -> tuple[float, float]:
        """Returns the range in nautical miles, and the bearing in degrees."""
        bearing_deg = math.degrees(math.atan2(self.east_m, self.north_m)) % 360
        return math.hypot(self.east_m, self.north_m) / NAUTICAL_MILE_M, bearing_deg

    def compute_address(self) -> int:
        return 2 * TARGETS_PER_RADAR * self.radar_index + self.number


def locate_site(radar_index: int) -> tuple[float, float]:
    return 0.2 + radar_index // 10 * 0.2, 0.2 + radar_index % 10 * 0.2


def encode_sentence(start: str, body: str) -> bytes:
    return f"{start}{body}*{reduce(xor, body.encode()):02X}\r\n".encode()


def encode_payload(fields: list[tuple[float, int]]) -> str:
    bits = "".join(f"{round(value):0{width}b}" for value, width in fields)
    codes = [int(bits[start : start + 6], 2) for start in range(0, len(bits), 6)]
    return "".join(chr(code + (48 if code < 40 else 56)) for code in codes)


def encode_cat062(target: Target) -> bytes:
    position = [round(degrees * 2**25 / 180) for degrees in target.compute_position()]
    return struct.pack(">2B5x2i4xHx", 0x9B, 0x0C, *position, target.number)


def encode_cat048(target: Target) -> bytes:
    range_nm, bearing_deg = target.compute_polar()
    polar = round(range_nm * 256), int(bearing_deg * 2**16 / 360)
    return struct.pack(">2B5xB3H5x", 0xF1, 0x16, 0x20, *polar, target.number)


def encode_cat010(target: Target) -> bytes:
    offset_m = round(target.east_m), round(target.north_m)
    return struct.pack(">2B2xB3x2h4xHx", 0xD3, 0xB0, 1, *offset_m, target.number)


def encode_cat021(target: Target) -> bytes:
    position = [round(degrees * 2**30 / 180) for degrees in target.compute_position()]
    address = (0x40_0000 + target.compute_address()).to_bytes(3)
    return struct.pack(">4B6x2i3sH4x", 0xCB, 0x11, 0x03, 0x08, *position, address, 80)


def encode_ttm(target: Target) -> bytes:
    polar = "{:.3f},{:.1f}".format(*target.compute_polar())
    return encode_sentence("$", f"RATTM,{target.number},{polar},T,0,0,T,,,N,,T")


def encode_tll(target: Target) -> bytes:
    lat, lon = (f"{int(it):02}{it % 1 * 60:07.4f}" for it in target.compute_position())
    return encode_sentence("$", f"RATLL,{target.number},{lat},N,0{lon},E,,,T,")


def encode_ttd(target: Target) -> bytes:
    range_nm, bearing_deg = target.compute_polar()
    fields: list[tuple[float, int]] = [(target.number, 12), (int(bearing_deg * 10), 12), (0, 24)]
    fields += [(4095, 12), (8, 4), (range_nm * 100, 14), (0, 12)]
    return encode_sentence("!", f"RATTD,01,01,,{encode_payload(fields)},0")


def encode_ais(target: Target) -> bytes:
    lat, lon = (degrees * 600_000 for degrees in target.compute_position())
    mmsi = 257_000_000 + target.compute_address()
    payload = encode_payload([(4, 8), (mmsi, 30), (0, 23), (lon, 28), (lat, 27), (0, 52)])
    return encode_sentence("!", f"AIVDM,1,1,,A,{payload},0")


ENCODERS: dict[str, Callable[[Target], bytes]] = {
    "cat062": encode_cat062,
    "cat048": encode_cat048,
    "cat010": encode_cat010,
    "ttm": encode_ttm,
    "ttd": encode_ttd,
    "tll": encode_tll,
    "cat021": encode_cat021,
    "ais": encode_ais,
}


def get_host(node_id: int) -> str:
    return f"127.79.0.{node_id}"


def build_datagram(name: str, targets: list[Target]) -> tuple[bytes, tuple[str, int]]:
    """`targets` are of one radar."""
    body = b"".join(map(ENCODERS[name], targets))
    header = struct.pack(">BH", int(name[3:]), len(body) + 3) if name.startswith("cat") else b""
    return header + body, (get_host(targets[0].radar_index + 2), FEED_PORT)


def build_config(name: str, node_id: int) -> str:
    position, endpoint = list(locate_site(max(node_id - 2, 0))), f"{get_host(node_id)}:{FEED_PORT}"
    text = f"id = {node_id}\nkey_file = 'network.key'\ndata_directory = 'data-{node_id}'\n"
    if node_id == 1:
        text += f"replicas = [1]\nposition = {position}\n"
    elif name in ["ais", "cat021"]:
        text += f"[feed]\nformat = 'none'\nsensor.position = {position}\n[[transponders]]\n"
        text += f"format = '{name}'\ninput = 'udp://{endpoint}'\nclock = 'arrival'\n"
    else:
        text += f"[feed]\nformat = '{name}'\ninput = 'udp://{endpoint}'\n[feed.sensor]\n"
        text += f"range_km = 12\nscan_period_s = 2\nposition = {position}\nclock = 'arrival'\n"
    text += "[radio]\nsubnet = '127.79.0.0/16'\nmulticast_group = '239.79.0.1'\nrate_mbit_s = 100\n"
    return text + f"[api]\nlisten = '{get_host(node_id)}:7480'\n"


def start_nodes(stack: ExitStack, binary: Path, name: str, radar_count: int) -> list[int]:
    """Returns the process IDs, that of the root first."""
    directory, process_ids = Path(stack.enter_context(tempfile.TemporaryDirectory())), []
    for node_id in range(1, radar_count + 2):
        (directory / f"{node_id}.toml").write_text(build_config(name, node_id))
    for command in ["keygen network.key", "root init --config 1.toml"]:
        subprocess.check_output([binary, *command.split()], cwd=directory, stderr=subprocess.STDOUT)
    for node_id in range(1, radar_count + 2):
        role = "root" if node_id == 1 else "radar"
        arguments = ["--log-level=error", role, "--config", f"{node_id}.toml"]
        process = stack.enter_context(subprocess.Popen([binary, *arguments], cwd=directory))
        stack.callback(process.kill)
        process_ids.append(process.pid)
    return process_ids


def start_feeder(stack: ExitStack, name: str, targets: list[Target]) -> None:
    """Sends `targets` once a scan, spread evenly. A ship under way reports every 10 s."""
    starts = list(range(0, len(targets), RECORDS_PER_DATAGRAM))
    datagrams = [build_datagram(name, targets[it : it + RECORDS_PER_DATAGRAM]) for it in starts]
    random.shuffle(datagrams)
    interval_s = (10.0 if name == "ais" else SCAN_PERIOD_S) / len(datagrams)
    sender, stop = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)), threading.Event()

    def send_datagrams() -> None:
        start_time, index = time.monotonic(), 0
        while not stop.wait(start_time + index * interval_s - time.monotonic()):
            sender.sendto(*datagrams[index % len(datagrams)])
            index += 1

    thread = threading.Thread(target=send_datagrams)
    thread.start()
    stack.callback(thread.join)
    stack.callback(stop.set)


def fetch_body(query: str) -> bytes:
    with urllib.request.urlopen(f"{ROOT_URL}/v1/picture?{query}", timeout=TIMEOUT_S) as response:
        return bytes(response.read())


def count_fresh_tracks() -> int:
    """It does not parse the JSON, which would stall the feeder's thread."""
    with suppress(OSError):
        body = fetch_body("")
        return body.count(b'"stale":false') if b'"scope":"global"' in body else 0
    return 0


def time_probe(name: str, index: int) -> float:
    """Returns the seconds from the first message of a new target until a client has its track."""
    target = Target(0, TARGETS_PER_RADAR + 1 + index, 1000.0 * index, -10_000.0)
    lat_deg, lon_deg = target.compute_position()
    query = f"bbox={lon_deg - 0.003},{lat_deg - 0.003},{lon_deg + 0.003},{lat_deg + 0.003}"
    time.sleep(random.random())
    picture: dict[str, Any] = json.loads(fetch_body(query))
    start_time, scan_count = time.monotonic(), 0
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while not picture["tracks"] and time.monotonic() < start_time + TIMEOUT_S / 4:
            if time.monotonic() >= start_time + scan_count * SCAN_PERIOD_S:
                sender.sendto(*build_datagram(name, [target]))
                scan_count += 1
            picture = json.loads(fetch_body(f"{query}&after={picture['cycle']}"))
    return time.monotonic() - start_time if picture["tracks"] else math.inf


def read_cpu_times_s(process_ids: list[int]) -> list[float]:
    rows = [Path(f"/proc/{it}/stat").read_text().split() for it in process_ids]
    return [(int(row[13]) + int(row[14])) / os.sysconf("SC_CLK_TCK") for row in rows]


def time_format(binary: Path, name: str, track_count: int) -> None:
    def create_target(index: int) -> Target:
        radar_index, number = divmod(index, TARGETS_PER_RADAR)
        east_m, north_m = (500 * it - 7750 + random.uniform(-99, 99) for it in divmod(number, 32))
        return Target(radar_index, number + 1, east_m, north_m)

    with ExitStack() as stack:
        radar_count = math.ceil(track_count / TARGETS_PER_RADAR)
        process_ids = start_nodes(stack, binary, name, radar_count)
        start_feeder(stack, name, [create_target(index) for index in range(track_count)])
        start_time = time.monotonic()
        while count_fresh_tracks() < track_count and time.monotonic() < start_time + TIMEOUT_S:
            time.sleep(1)
        fresh_count = count_fresh_tracks()
        formed_time, before_s = time.monotonic(), read_cpu_times_s(process_ids)
        delays_s = sorted(time_probe(name, index) for index in range(PROBE_COUNT))
        elapsed_s, after_s = time.monotonic() - formed_time, read_cpu_times_s(process_ids)
        cores = [(end - start) / elapsed_s for start, end in zip(before_s, after_s, strict=True)]
        print(
            f"{name} {track_count}: formed in {formed_time - start_time:.0f} s, "
            f"{fresh_count} fresh, new target {delays_s[0]:.1f}-{delays_s[-1]:.1f} s, "
            f"cores of root {cores[0]:.2f}, of a radar {sum(cores[1:]) / radar_count:.3f}",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("track_count", type=int, help="a multiple of 20")
    parser.add_argument("formats", nargs="*", default=list(ENCODERS))
    arguments = parser.parse_args()
    for name in arguments.formats:
        time_format(arguments.binary.resolve(), name, arguments.track_count)


if __name__ == "__main__":
    main()
