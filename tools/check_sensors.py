"""Sends one helicopter to running nodes in every sensor format, and expects one track.

Usage: check_sensors.py BINARY [--gpsd PROGRAM]. The messages come from libasterix, pynmea2, pyais
and pymavlink, but for TTD, which no library encodes. All traffic stays on loopback.
"""

import argparse
import os
import socket
import subprocess
import tempfile
from contextlib import suppress
from functools import reduce
from operator import xor
from pathlib import Path
from typing import Any

import pyais
import pymap3d
import pynmea2
from asterix import generated
from check_formats import API_PORT, FEED_PORT, FOOT_M, NAVIGATION_PORT, NETWORK, get_host, get_url
from deployment import (
    HANG_TIMEOUT_S,
    KNOT_MPS,
    NAUTICAL_MILE_M,
    SECONDS_PER_DAY,
    Deployment,
    Json,
    Vessel,
    convert_to_polar,
    encode_navigation,
    format_time,
)
from pymavlink.dialects.v20 import common as mavlink

ROOT, CAT048_RADAR, CAT010_RADAR, TLL_RADAR, TTD_RADAR, AIS_NODE, PLOT_RADAR = range(1, 8)
ICAO_ADDRESS, MMSI = 0x47_8A31, 257_123_450
SITE, SITE_HEIGHT_M = Vessel(63.0, 7.0), 400
HARBOUR = Vessel(63.06, 7.1)
SHIP = Vessel(63.02, 7.15, 4, -3)
DRONE = Vessel(63.08, 7.0, 15, 5)
AIS_BOAT = Vessel(62.95, 6.9, -5, 2)
FERRY = Vessel(62.93, 6.8, 6, 1)
HELICOPTER, HELICOPTER_FLIGHT_LEVEL = Vessel(63.04, 7.05, 20, -10), 20.0
# Its slant range exceeds its ground range by 3 km.
AIRLINER, AIRLINER_FLIGHT_LEVEL = Vessel(62.9, 7.2, 30, 0), 330.0


def encode_block(edition: Any, *records: Json) -> bytes:
    source = {"010": (("SAC", 7), ("SIC", 9))}
    block = edition.create([edition.cv_record.create(source | items) for items in records])
    return bytes(block.unparse().to_bytes())


def build_ground_vector(target: Vessel) -> tuple[Any, Any]:
    speed_mps, course_deg = convert_to_polar(target.east_mps, target.north_mps)
    return (speed_mps / NAUTICAL_MILE_M, "NM/s"), (course_deg, "°")


def build_cat048_plot(target: Vessel, flight_level: float, now: float) -> Json:
    position = *target.compute_position(now), flight_level * 100 * FOOT_M
    antenna = SITE.lat_deg, SITE.lon_deg, SITE_HEIGHT_M
    azimuth_deg, _, range_m = map(float, pymap3d.geodetic2aer(*position, *antenna))
    return {
        "140": (now % SECONDS_PER_DAY, "s"),
        "020": ((("TYP", 5), 0, 0, 0, 0, None),),
        "040": (("RHO", (range_m / NAUTICAL_MILE_M, "NM")), ("THETA", (azimuth_deg, "°"))),
        "090": (0, 0, ("FL", (flight_level, "FL"))),
    }


def encode_cat048(now: float, has_tracks: bool) -> bytes:
    targets = [(HELICOPTER, HELICOPTER_FLIGHT_LEVEL), (AIRLINER, AIRLINER_FLIGHT_LEVEL)]
    records = [
        build_cat048_plot(target, flight_level, now)
        | ({"161": number, "200": build_ground_vector(target), "170": (0,)} if has_tracks else {})
        for number, (target, flight_level) in enumerate(targets)
    ]
    site = SITE_HEIGHT_M, (SITE.lat_deg, "°"), (SITE.lon_deg, "°")
    north_marker = encode_block(generated.Cat_034_1_29, {"000": 1, "120": site})
    return north_marker + encode_block(generated.Cat_048_1_31, *records)


def encode_cat010(now: float) -> bytes:
    harbour = HARBOUR.lat_deg, HARBOUR.lon_deg, 0
    east_m, north_m, _ = pymap3d.geodetic2enu(*HELICOPTER.compute_position(now), 0, *harbour)
    items = {
        "000": 1,
        "140": (now % SECONDS_PER_DAY, "s"),
        "042": ((float(east_m), "m"), (float(north_m), "m")),
        "200": build_ground_vector(HELICOPTER),
        "161": 10,
        "170": (0,),
    }
    return encode_block(generated.Cat_010_1_1, items)


def encode_cat021(now: float) -> bytes:
    items = {
        "040": (0,),
        "071": (now % SECONDS_PER_DAY, "s"),
        "131": tuple((degrees, "°") for degrees in HELICOPTER.compute_position(now)),
        "080": ICAO_ADDRESS,
        "145": (HELICOPTER_FLIGHT_LEVEL, "FL"),
        "160": (0, *build_ground_vector(HELICOPTER)),
        "170": "SAVER40 ",
    }
    return encode_block(generated.Cat_021_2_6, items)


def encode_tll(now: float) -> bytes:
    position = encode_navigation(HELICOPTER, 0, now).decode().split(",")[3:7]
    return (
        f"{pynmea2.TLL('RA', 'TLL', ('11', *position, '', format_time(now), 'T', ''))}\r\n".encode()
    )


def encode_ttd(now: float) -> bytes:
    positions = (*HELICOPTER.compute_position(now), 0, *DRONE.compute_position(now), 0)
    bearing_deg, _, range_m = pymap3d.geodetic2aer(*positions)
    speed_mps, course_deg = convert_to_polar(HELICOPTER.east_mps, HELICOPTER.north_mps)
    fields = [(0, 2), (12, 10), (bearing_deg * 10, 12), (speed_mps / KNOT_MPS * 10, 12)]
    fields += [(course_deg * 10, 12), (4095, 12), (4, 3), (0, 1)]
    fields += [(range_m / NAUTICAL_MILE_M * 100, 14), (0, 12)]
    bits = "".join(f"{round(value):0{width}b}" for value, width in fields)
    codes = [int(bits[start : start + 6], 2) for start in range(0, len(bits), 6)]
    body = f"RATTD,01,01,,{''.join(chr(code + (48 if code < 40 else 56)) for code in codes)},0"
    return f"!{body}*{reduce(xor, body.encode()):02X}\r\n".encode()


def encode_mavlink(now: float) -> bytes:
    encoder = mavlink.MAVLink(None, srcSystem=1, srcComponent=1)
    position = [round(degrees * 1e7) for degrees in DRONE.compute_position(now)]
    velocity = [round(speed_mps * 100) for speed_mps in [DRONE.north_mps, DRONE.east_mps, 0]]
    messages = [
        encoder.heartbeat_encode(2, 3, 0, 0, 4),
        encoder.global_position_int_encode(1000, *position, 120_000, 120_000, *velocity, 0),
    ]
    return b"".join(message.pack(encoder) for message in messages)


def encode_ais(now: float) -> bytes:
    lat_deg, lon_deg = FERRY.compute_position(now)
    speed_mps, course_deg = convert_to_polar(FERRY.east_mps, FERRY.north_mps)
    motion = {"speed": speed_mps / KNOT_MPS, "course": course_deg}
    fields: Json = {"type": 1, "mmsi": MMSI, "lat": lat_deg, "lon": lon_deg} | motion
    return f"{pyais.encode_dict(fields, sentence_type='VDM')[0]}\r\n".encode()


class SerialCable:
    """A pseudo-terminal behind a symbolic link, as udev creates one for a USB adapter."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.descriptors = self.open_terminal()

    def open_terminal(self) -> tuple[int, int]:
        descriptors = os.openpty()
        os.set_blocking(descriptors[0], False)
        self.path.unlink(missing_ok=True)
        self.path.symlink_to(os.ttyname(descriptors[1]))
        return descriptors

    def replug_adapter(self) -> None:
        old_descriptors, self.descriptors = self.descriptors, self.open_terminal()
        for descriptor in old_descriptors:
            os.close(descriptor)

    def write_bytes(self, data: bytes) -> None:
        # The write fails while nothing reads, and during a replug.
        with suppress(OSError):
            os.write(self.descriptors[0], data)


def list_rows(cables: dict[str, SerialCable], tll_port: int, ship_navigation: str) -> list[Json]:
    def build_radar(node_id: int, feed_format: str, **columns: Any) -> Json:
        feed = {"format": feed_format, "input": f"udp://{get_host(node_id)}:{FEED_PORT}"}
        sensor = {"range_km": 40, "scan_period_s": 2, "domain": "air", "velocity_sigma_mps": 3}
        return {"id": node_id, "role": "radar"} | feed | sensor | columns

    ttd, autopilot, ais = (f"serial://{cables[n].path}?baud=38400" for n in ["TTD", "FC", "AIS"])
    rows = [
        {"id": ROOT, "role": "root", "lat": SITE.lat_deg, "lon": SITE.lon_deg},
        build_radar(CAT048_RADAR, "cat048"),
        build_radar(PLOT_RADAR, "cat048"),
        build_radar(CAT010_RADAR, "cat010", lat=HARBOUR.lat_deg, lon=HARBOUR.lon_deg),
        build_radar(
            TLL_RADAR, "tll", input=f"tcp://localhost:{tll_port}", navigation=ship_navigation
        ),
        build_radar(TTD_RADAR, "ttd", input=ttd, navigation=autopilot, navigation_format="MAVLink"),
        {"id": AIS_NODE, "role": "radar", "format": "none", "navigation": ais, "ais_input": ais},
    ]
    return [row | {"api_listen": f"{get_host(row['id'])}:{API_PORT}"} for row in rows]


def start_gpsd(deployment: Deployment, program: Path, source: str) -> str:
    """Returns the endpoint of a gpsd that reads from source."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    process = deployment.enter_context(subprocess.Popen([program, "-Nn", "-S", str(port), source]))
    deployment.callback(process.kill)
    return f"tcp://localhost:{port}"


def start_feeds(
    deployment: Deployment, server: socket.socket, cables: dict[str, SerialCable]
) -> None:
    sender = deployment.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    send_lines = deployment.accept_node(server)

    def send_scan(now: float) -> None:
        sender.sendto(encode_navigation(SHIP, 0, now), (get_host(TLL_RADAR), NAVIGATION_PORT))
        cables["FC"].write_bytes(encode_mavlink(now))
        cables["TTD"].write_bytes(encode_ttd(now))
        cables["AIS"].write_bytes(encode_navigation(AIS_BOAT, 0, now) + encode_ais(now))
        send_lines(encode_tll(now))
        for node_id, datagram in [
            (CAT048_RADAR, encode_cat048(now, has_tracks=True)),
            (PLOT_RADAR, encode_cat048(now, has_tracks=False)),
            (CAT010_RADAR, encode_cat010(now)),
            (ROOT, encode_cat021(now)),
        ]:
            sender.sendto(datagram, (get_host(node_id), FEED_PORT))

    deployment.start_feeder(send_scan)


def is_complete(picture: Json, first_cycle: int = 0) -> bool:
    def summarize_tracks(target: Vessel) -> list[tuple[list[int], Any]]:
        return [
            ([source[0] for source in track["sources"]], identity.get("icao", identity.get("mmsi")))
            for track in target.find_tracks(picture, 30)
            for identity in [track.get("identity", {})]
            if not track["stale"]
        ]

    radars = [CAT048_RADAR, CAT010_RADAR, TLL_RADAR, TTD_RADAR]
    faults = {radar["id"]: radar.get("feed_fault") for radar in picture["radars"]}
    return (
        picture["cycle"] >= first_cycle
        and len(picture["tracks"]) == 3
        and summarize_tracks(HELICOPTER) == [(radars, f"{ICAO_ADDRESS:06X}")]
        and summarize_tracks(AIRLINER) == [([CAT048_RADAR], None)]
        and summarize_tracks(FERRY) == [([], str(MMSI))]
        and faults == dict.fromkeys([*radars, AIS_NODE]) | {PLOT_RADAR: "plots_without_tracks"}
    )


def check_sensors(deployment: Deployment, cables: dict[str, SerialCable]) -> None:
    condition = "CAT048, CAT010, CAT021, TLL and TTD are one track, and plots are refused"
    picture = deployment.wait_for_picture(get_url(ROOT), condition, is_complete)
    radars = {radar["id"]: radar for radar in picture["radars"]}
    for node_id, platform in [(TLL_RADAR, SHIP), (TTD_RADAR, DRONE), (AIS_NODE, AIS_BOAT)]:
        assert platform.find_tracks(picture | {"tracks": [radars[node_id]]}, 200), radars[node_id]
    for cable in cables.values():
        cable.replug_adapter()
    # By then, the data from before the replug has timed out.
    first_cycle = picture["cycle"] + 10
    condition = "the serial ports are read again after a replug"
    deployment.wait_for_picture(get_url(ROOT), condition, lambda p: is_complete(p, first_cycle))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--gpsd", type=Path, help="pass the position of one ship through this gpsd")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(("127.0.0.1", 0)) as server,
        Deployment(arguments.binary, Path(directory)) as deployment,
    ):
        server.settimeout(HANG_TIMEOUT_S)
        cables = {name: SerialCable(Path(directory, f"tty{name}")) for name in ["TTD", "FC", "AIS"]}
        navigation = f"udp://{get_host(TLL_RADAR)}:{NAVIGATION_PORT}"
        if arguments.gpsd:
            navigation = start_gpsd(deployment, arguments.gpsd, navigation)
        rows = list_rows(cables, server.getsockname()[1], navigation)
        deployment.create_fleet(
            rows, f"--subnet {get_host(0)}/24 --multicast-group 239.{NETWORK}.1"
        )
        with Path(directory, f"root-{ROOT}.toml").open("a") as file:
            endpoint = f"udp://{get_host(ROOT)}:{FEED_PORT}"
            file.write(f'\n[[transponders]]\nformat = "cat021"\ninput = "{endpoint}"\n')
        for row in rows:
            deployment.start_command("{role} --config {role}-{id}.toml".format(**row))
        start_feeds(deployment, server, cables)
        check_sensors(deployment, cables)


if __name__ == "__main__":
    main()
