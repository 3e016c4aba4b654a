"""Checks identity on running nodes against pyais, libasterix and pytak.

Usage: check_transponders.py BINARY [--recording FILE.csv]. All traffic stays on loopback.
"""

import argparse
import asyncio
import csv
import io
import socket
import tempfile
from datetime import datetime
from pathlib import Path
from typing import Any

import pyais
from check_formats import (
    API_PORT,
    FEED_PORT,
    NETWORK,
    get_host,
    get_url,
    get_value,
    receive_batch,
    receive_event,
)
from deployment import (
    HANG_TIMEOUT_S,
    KNOT_MPS,
    Deployment,
    Json,
    Vessel,
    build_track_items,
    convert_to_polar,
    encode_cat062,
)

ROOT, RADAR = 1, 2
AIS_PORT, ADS_B_PORT = 10110, 30003
FOOT_M = 0.3048
RECORDING_WINDOW_S = 20

SITE = Vessel(41.0, 17.0)
TANKER = Vessel(41.03, 16.98, -5, 2)
"""Radar and class A."""
YACHT = Vessel(41.05, 17.05, 2, 1)
"""Class B only, within the range of the radar."""
AIRLINER = Vessel(40.95, 17.1, 60, 3)
"""Radar and ADS-B."""
TRAINER = Vessel(41.06, 16.85, 45, 0)
"""Radar only, which states its callsign and squawk."""
TANKER_NAME = '=1&"<B>'
EXPECTED_IDENTITIES: list[tuple[Vessel, Json]] = [
    (
        TANKER,
        {"mmsi": "247000001", "transponder": "confirmed", "name": TANKER_NAME}
        | {"callsign": "IBCD", "ship_type": 80, "length_m": 183},
    ),
    (
        YACHT,
        {"mmsi": "247000002", "transponder": "unseen", "name": "VENTO"}
        | {"callsign": "IZ12", "ship_type": 36, "length_m": 12},
    ),
    (
        AIRLINER,
        {"icao": "4CA2D6", "transponder": "confirmed", "callsign": "RYR12", "squawk": "0271"},
    ),
    (TRAINER, {"callsign": "IABCD", "squawk": "7000"}),
]


def encode_ais(*messages: Json) -> bytes:
    sentences = [s for m in messages for s in pyais.encode_dict(m, sentence_type="VDM")]
    return "".join(f"{sentence}\r\n" for sentence in sentences).encode()


def describe_motion(target: Vessel, unix_time: float) -> Json:
    lat_deg, lon_deg = target.compute_position(unix_time)
    speed_mps, course_deg = convert_to_polar(target.east_mps, target.north_mps)
    return {"lat": lat_deg, "lon": lon_deg, "speed": speed_mps / KNOT_MPS, "course": course_deg}


def encode_airliner(unix_time: float) -> bytes:
    motion = describe_motion(AIRLINER, unix_time)
    bodies = [
        "4,1,1,4CA2D6,1,,,,,,,{speed:.0f},{course:.0f},,,0,,,,,",
        "3,1,1,4CA2D6,1,,,,,,3000,,,{lat:.5f},{lon:.5f},,,0,0,0,0",
        "1,1,1,4CA2D6,1,,,,,RYR12   ,,,,,,,,,,,",
        "6,1,1,4CA2D6,1,,,,,,,,,,,,0271,0,0,0,0",
    ]
    return "".join(f"MSG,{body.format(**motion)}\r\n" for body in bodies).encode()


def start_feeds(deployment: Deployment, server: socket.socket) -> None:
    sender = deployment.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    send_lines = deployment.accept_node(server)
    tanker, yacht = {"mmsi": 247_000_001}, {"mmsi": 247_000_002}
    descriptions = encode_ais(
        tanker
        | {"type": 5, "shipname": TANKER_NAME, "callsign": "IBCD", "ship_type": 80}
        | {"to_bow": 150, "to_stern": 33},
        yacht | {"type": 24, "partno": 0, "shipname": "VENTO"},
        yacht | {"type": 24, "partno": 1, "callsign": "IZ12", "ship_type": 36, "to_bow": 12},
    )

    def send_scan(now: float) -> None:
        altitude = {"130": (3000.0, "ft")}
        trainer = {
            "060": (("V", 0), ("G", 0), ("CH", 0), 0, ("MODE3A", "7000")),
            "245": (("STI", 0), 0, ("CHR", "IABCD")),
        }
        records = [
            build_track_items(1, TANKER, now),
            build_track_items(2, AIRLINER, now) | altitude,
            build_track_items(3, TRAINER, now) | altitude | trainer,
        ]
        sender.sendto(encode_cat062(records), (get_host(RADAR), FEED_PORT))
        positions = encode_ais(
            tanker | {"type": 1} | describe_motion(TANKER, now),
            yacht | {"type": 18} | describe_motion(YACHT, now),
        )
        for node_id in [ROOT, RADAR]:
            sender.sendto(positions + descriptions, (get_host(node_id), AIS_PORT))
        send_lines(encode_airliner(now))

    deployment.start_feeder(send_scan)


def has_identities(picture: Json) -> bool:
    return len(picture["tracks"]) == len(EXPECTED_IDENTITIES) and all(
        [track.get("identity") for track in target.find_tracks(picture, 100)] == [identity]
        for target, identity in EXPECTED_IDENTITIES
    )


def check_outputs(deployment: Deployment, cycle: int) -> None:
    def get_text(record: Any, path: str) -> str:
        item, name = path.split("/")
        return str(record.get_item(item).variation.get_item(name).variation.content.as_string())

    records, _ = receive_batch(deployment, ROOT, lambda records, _: len(records) == 4)
    by_callsign = {get_text(record, "245/CHR").strip(): record for record in records}
    assert by_callsign.keys() == {"IBCD", "IZ12", "RYR12", "IABCD"}, by_callsign.keys()
    assert get_text(by_callsign["RYR12"], "060/MODE3A") == "0271"
    assert get_value(by_callsign["RYR12"], "380/ADR") == 0x4CA2D6
    expected = b"\0" + (247_000_001).to_bytes(4) + bytes([80, 0, 183]) + TANKER_NAME.encode()
    assert by_callsign["IBCD"].get_item("SP").variation.get_bytes() == expected
    event = asyncio.run(receive_event(deployment, ROOT, TANKER_NAME))
    assert "mmsi 247000001" in event.findtext("detail/remarks")
    table = deployment.run_command(f"export {get_url(ROOT)} --from {cycle} --to {cycle}")
    names = {row["mmsi"]: row["name"] for row in csv.DictReader(io.StringIO(table.decode()))}
    assert (names["247000001"], names["247000002"]) == (f"'{TANKER_NAME}", "VENTO"), names
    print("ok: CAT062, Cursor on Target and an export of the archive carry the identities")


def check_recording(deployment: Deployment, path: Path) -> None:
    """Sends the first reports of a recording with the columns of the Solent one."""
    with path.open() as file:
        rows = list(csv.DictReader(file))
    times = [datetime.fromisoformat(row["Time"]).timestamp() for row in rows]
    latest = {
        row["MMSI"].zfill(9): row
        for row, unix_time in zip(rows, times, strict=True)
        if unix_time < times[0] + RECORDING_WINDOW_S
    }
    columns = {"lat": "Latitude_degrees", "lon": "Longitude_degrees"}
    columns |= {"course": "COG_degrees", "speed": "SOG_knots"}
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for mmsi, row in latest.items():
            message = {key: float(row[column]) for key, column in columns.items()}
            datagram = encode_ais({"type": 1, "mmsi": mmsi} | message)
            sender.sendto(datagram, (get_host(RADAR), AIS_PORT))

    def is_shown(picture: Json, mmsi: str) -> bool:
        vessel = Vessel(float(latest[mmsi][columns["lat"]]), float(latest[mmsi][columns["lon"]]))
        tracks = vessel.find_tracks(picture, 300)
        return [track["identity"]["mmsi"] for track in tracks].count(mmsi) == 1

    condition = f"each of the {len(latest)} ships of a real recording has one track"
    deployment.wait_for_picture(
        get_url(ROOT), condition, lambda picture: all(is_shown(picture, m) for m in latest)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--recording", type=Path, help="the Solent AIS recording of Stone Soup")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server((get_host(RADAR), ADS_B_PORT)) as server,
        Deployment(arguments.binary, Path(directory)) as deployment,
    ):
        server.settimeout(HANG_TIMEOUT_S)
        radar = {"format": "cat062", "input": f"udp://{get_host(RADAR)}:{FEED_PORT}"}
        rows: list[Json] = [
            {"id": ROOT, "role": "root"},
            {"id": RADAR, "role": "radar", "range_km": 30, "scan_period_s": 2} | radar,
        ]
        for row in rows:
            host = get_host(row["id"])
            row |= {"lat": SITE.lat_deg, "lon": SITE.lon_deg, "api_listen": f"{host}:{API_PORT}"}
            row["ais_input"] = f"udp://{host}:{AIS_PORT}"
        rows[1]["adsb_input"] = f"tcp://{get_host(RADAR)}:{ADS_B_PORT}"
        radio_arguments = f"--subnet {get_host(0)}/24 --multicast-group 239.{NETWORK}.1"
        deployment.create_fleet(rows, radio_arguments)
        root, _ = [
            deployment.start_command("{role} --config {role}-{id}.toml".format(**row))
            for row in rows
        ]
        start_feeds(deployment, server)
        condition = "AIS of classes A and B, ADS-B and CAT062 give each target its identity"
        picture = deployment.wait_for_picture(get_url(ROOT), condition, has_identities)
        check_outputs(deployment, picture["cycle"])
        root.kill()
        deployment.wait_for_picture(
            get_url(RADAR),
            "a partial picture has the identities",
            lambda picture: picture["scope"] == "partial" and has_identities(picture),
        )
        root.wait()
        deployment.start_command("root --config root-1.toml")
        deployment.wait_for_picture(get_url(ROOT), "so has a restarted root", has_identities)
        if arguments.recording:
            check_recording(deployment, arguments.recording)


if __name__ == "__main__":
    main()
