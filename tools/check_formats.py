"""Checks the inputs and outputs of running nodes against libasterix, pynmea2 and pytak.

Usage: check_formats.py BINARY [--capture FILE.pcap]. All traffic stays on loopback.
"""

import argparse
import asyncio
import os
import socket
import tempfile
import time
from collections.abc import Callable, Iterator
from datetime import datetime
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import dpkt
import pytak
from asterix import base, generated
from deployment import (
    HANG_TIMEOUT_S,
    SECONDS_PER_DAY,
    Deployment,
    Json,
    Vessel,
    build_track_items,
    convert_to_polar,
    encode_cat062,
    encode_navigation,
    encode_ttm,
)

# The process ID keeps these addresses apart from those of other runs.
NETWORK = f"{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
ROOT, ASTERIX_RADAR, UDP_RADAR, TCP_RADAR, CAPTURE_RADAR, MODE_C_RADAR, DISPLAY = range(1, 8)
FEED_PORT, NAVIGATION_PORT, API_PORT = 8600, 8601, 7480
EDITIONS = [getattr(generated, f"Cat_062_1_{minor}") for minor in range(16, 22)]
FOOT_M = 0.3048
# The radio encoding rounds an altitude to a fraction of its sigma, which is 150 m by default.
ALTITUDE_TOLERANCE_M = 50

# Near the aircraft of the capture, because one network spans some hundreds of kilometres.
SITE = Vessel(41.0, 17.0)
SHIP = Vessel(41.05, 16.9, 4, -3)
SHIP_HEADING_DEG = 130.0
SHARED_TARGET = Vessel(41.03, 16.98, -5, 2)
AIRCRAFT = Vessel(40.95, 17.1, 40, 3)
# Only a radar of its own reports it, with a flight level.
AIRLINER = Vessel(41.08, 17.4, 30, 0)
EDITION_TARGETS = [Vessel(40.9, 17.0 - 0.05 * index) for index in range(len(EDITIONS))]
AREA = "16.7,40.92,18.0,41.1"


def get_host(node_id: int) -> str:
    return f"127.{NETWORK}.{node_id}"


def get_url(node_id: int) -> str:
    return f"http://{get_host(node_id)}:{API_PORT}"


def build_filler(specification: Any) -> Any:
    """Returns the argument that creates an item with every subfield and extension."""
    rule = specification.cv_rule
    variation = getattr(rule, "cv_variation", None) or rule.cv_default_variation
    if issubclass(variation, base.Compound):
        subfields = filter(None, variation.cv_items_list)
        return {subfield.cv_name: build_filler(subfield) for subfield in subfields}
    if issubclass(variation, base.Extended):
        return tuple(0 for _ in variation.cv_items_list)
    if issubclass(variation, base.Repetitive):
        return [0x55, 0x55]
    return b"abc" if issubclass(variation, base.Explicit) else 0x55


def encode_editions(unix_time: float) -> bytes:
    """Returns one data block for each edition, with a record that has every item."""
    blocks = []
    for index, (edition, target) in enumerate(zip(EDITIONS, EDITION_TARGETS, strict=True)):
        specifications = edition.cv_record.cv_items_dict
        items = {name: build_filler(item) for name, item in specifications.items()}
        items |= build_track_items(100 + index, target, unix_time) | {"080": items["080"]}
        items["290"] |= {"PSR": 0}
        blocks.append(encode_cat062([items], edition))
    return b"".join(blocks)


def decode_records(datagram: bytes, category: int) -> Iterator[Any]:
    edition: Any = {62: generated.Cat_062_1_21, 65: generated.Cat_065_1_6}[category]
    blocks = base.RawDatablock.parse(base.Bits.from_bytes(datagram))
    assert not isinstance(blocks, ValueError), blocks
    for block in blocks:
        if block.get_category() == category:
            records = edition.cv_uap.parse(block.get_raw_records())
            assert not isinstance(records, ValueError), records
            yield from records


def get_value(record: Any, path: str) -> float:
    """Returns a quantity in the unit of the specification, or a code. An absent item gives 0."""
    item, *names = path.split("/")
    field = record.get_item(item)
    for name in names:
        field = field and field.variation.get_item(name)
    if field is None:
        return 0
    content = field.variation.content
    return float(content.as_quantity() if hasattr(content, "as_quantity") else field.as_uint())


def read_capture(path: Path | None) -> bytes | None:
    if path is None:
        return None
    with path.open("rb") as file:
        _, frame = next(iter(dpkt.pcap.Reader(file)))
    return bytes(dpkt.ethernet.Ethernet(frame).data.data.data)


def list_rows() -> list[Json]:
    def build_radar(node_id: int, feed_format: str, scheme: str, **columns: Any) -> Json:
        feed = {"format": feed_format, "input": f"{scheme}://{get_host(node_id)}:{FEED_PORT}"}
        return {"id": node_id, "role": "radar", "range_km": 30, "scan_period_s": 2} | feed | columns

    site: Json = {"lat": SITE.lat_deg, "lon": SITE.lon_deg}
    navigation = f"udp://{get_host(TCP_RADAR)}:{NAVIGATION_PORT}"
    rows = [
        {"id": ROOT, "role": "root"} | site,
        build_radar(ASTERIX_RADAR, "cat062", "udp", **site),
        build_radar(MODE_C_RADAR, "cat062", "udp", lat=41.2, lon=17.4),
        build_radar(UDP_RADAR, "ttm", "udp"),
        build_radar(TCP_RADAR, "ttm", "tcp", navigation=navigation),
        build_radar(CAPTURE_RADAR, "cat062", "udp", lat=41.3, lon=17.5, clock="arrival"),
    ]
    return [row | {"api_listen": f"{get_host(row['id'])}:{API_PORT}"} for row in rows]


def start_feeds(deployment: Deployment, server: socket.socket, capture: bytes | None) -> None:
    sender = deployment.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    send_lines = deployment.accept_node(server)

    def send_scan(now: float) -> None:
        aircraft = build_track_items(2, AIRCRAFT, now) | {"130": (3000.0, "ft")}
        airliner = build_track_items(3, AIRLINER, now) | {"136": (100.0, "FL")}
        navigation = encode_navigation(SHIP, SHIP_HEADING_DEG, now)
        datagrams = [
            (ASTERIX_RADAR, encode_cat062([build_track_items(1, SHARED_TARGET, now), aircraft])),
            (ASTERIX_RADAR, encode_editions(now)),
            (MODE_C_RADAR, encode_cat062([airliner])),
            (UDP_RADAR, navigation + encode_ttm(5, SHARED_TARGET, SHIP, now)),
            *([(CAPTURE_RADAR, capture)] if capture else []),
        ]
        for node_id, datagram in datagrams:
            sender.sendto(datagram, (get_host(node_id), FEED_PORT))
        sender.sendto(navigation, (get_host(TCP_RADAR), NAVIGATION_PORT))
        send_lines(encode_ttm(117, SHARED_TARGET, SHIP, now, SHIP_HEADING_DEG))

    deployment.start_feeder(send_scan)


def is_complete(picture: Json) -> bool:
    shared = SHARED_TARGET.find_tracks(picture, 500)
    others = [target.find_tracks(picture, 20) for target in [AIRCRAFT, AIRLINER, *EDITION_TARGETS]]
    return [len(track["sources"]) for track in shared] == [3] and all(others)


def check_input(deployment: Deployment) -> Json:
    condition = "CAT062 of every edition, true TTM and relative TTM are in the picture"
    picture = deployment.wait_for_picture(get_url(ROOT), condition, is_complete)
    [track] = SHARED_TARGET.find_tracks(picture, 20)
    speed_mps, course_deg = convert_to_polar(SHARED_TARGET.east_mps, SHARED_TARGET.north_mps)
    assert abs(track["speed_mps"] - speed_mps) < 0.5, track
    assert abs(track["course_deg"] - course_deg) < 5, track
    [aircraft] = AIRCRAFT.find_tracks(picture, 20)
    assert aircraft["domain"] == "air", aircraft
    assert abs(aircraft["alt_m"] - 3000 * FOOT_M) < ALTITUDE_TOLERANCE_M, aircraft
    return picture


def check_capture(deployment: Deployment, capture: bytes) -> None:
    """The packet is repeated, so each aircraft is at most three scans past its position."""
    records = list(decode_records(capture, 62))
    assert records

    def is_shown(picture: Json, record: Any) -> bool:
        speed_mps, course_deg = convert_to_polar(*(get_value(record, f"185/V{a}") for a in "XY"))
        position = Vessel(get_value(record, "105/LAT"), get_value(record, "105/LON"))
        # SRC marks each I062/130 of the capture as not measured.
        altitude_m = get_value(record, "135/CTB") * 100 * FOOT_M
        return any(
            track["sources"][0][2] == get_value(record, "040")
            and abs(track["alt_m"] - altitude_m) < ALTITUDE_TOLERANCE_M
            and abs(track["speed_mps"] - speed_mps) < 3
            and abs(track["course_deg"] - course_deg) < 1
            for track in position.find_tracks(picture, 6 * speed_mps)
        )

    condition = f"the {len(records)} tracks of the real capture are as libasterix reads them"
    deployment.wait_for_picture(
        get_url(ROOT), condition, lambda picture: all(is_shown(picture, r) for r in records)
    )


def receive_batch(
    deployment: Deployment, node_id: int, predicate: Callable[[list[Any], Any], bool]
) -> tuple[list[Any], Any]:
    """Returns the CAT062 records and the CAT065 status of the first batch that satisfies it."""
    deadline = time.monotonic() + HANG_TIMEOUT_S
    with socket.socket(type=socket.SOCK_DGRAM) as display:
        display.bind((get_host(DISPLAY), 0))
        display.settimeout(HANG_TIMEOUT_S)
        target = "udp://{}:{}".format(*display.getsockname())
        options = f"--format cat062 --to {target} --bbox {AREA} --sac 3 --sic 40"
        publisher = deployment.start_command(f"publish {get_url(node_id)} {options}")
        records: list[Any] = []
        while time.monotonic() < deadline:
            datagram = display.recv(65_536)
            records += decode_records(datagram, 62)
            service = list(decode_records(datagram, 65))
            if service and predicate(records, service[0]):
                publisher.kill()
                assert [get_value(message, "000") for message in service] in ([1, 2], [1])
                return records, service[0]
            records = [] if service else records
    raise TimeoutError("no batch satisfied the predicate")


def check_asterix_output(deployment: Deployment) -> None:
    records, status = receive_batch(deployment, ROOT, lambda records, _: len(records) == 3)
    assert [get_value(status, path) for path in ["010/SAC", "010/SIC", "040/NOGO"]] == [3, 40, 0]
    assert get_value(status, "040/STTN") == 1
    ship, airliner, aircraft = sorted(
        records, key=lambda record: (get_value(record, "130"), get_value(record, "135/CTB"))
    )
    assert [get_value(record, "080/MRH") for record in [airliner, aircraft]] == [0, 1]
    assert airliner.get_item("130") is None and aircraft.get_item("135") is None
    assert abs(get_value(airliner, "135/CTB") - 100) * 100 * FOOT_M < ALTITUDE_TOLERANCE_M
    assert [get_value(ship, f"080/{flag}") for flag in ["SFC", "MON", "TSE"]] == [1, 0, 0]
    assert [get_value(aircraft, f"080/{flag}") for flag in ["SFC", "MON"]] == [0, 1]
    assert abs(get_value(aircraft, "130") - 3000) * FOOT_M < ALTITUDE_TOLERANCE_M
    for record, target in [(ship, SHARED_TARGET), (aircraft, AIRCRAFT)]:
        cycle = time.time() - (time.time() - get_value(record, "070")) % SECONDS_PER_DAY
        track = {"lat": get_value(record, "105/LAT"), "lon": get_value(record, "105/LON")}
        assert target.find_tracks({"cycle": cycle, "tracks": [track]}, 50), track
        assert abs(get_value(record, "185/VX") - target.east_mps) < 1
        assert abs(get_value(record, "185/VY") - target.north_mps) < 1
        assert 0 < get_value(record, "500/APC/X") < 1000
    print("ok: libasterix reads the three tracks of the area from CAT062 and CAT065")


async def receive_event(deployment: Deployment, node_id: int, callsign: str) -> Any:
    """Returns the first event that pytak receives whose callsign contains the given text."""
    target = f"{get_host(DISPLAY)}:{FEED_PORT + node_id}"
    config = {"COT_URL": f"udp+ro://{target}"}
    reader, _ = await pytak.protocol_factory(config)
    worker = pytak.RXWorker(asyncio.Queue(), config, reader)
    options = f"--format cot --to udp://{target} --bbox {AREA}"
    publisher = deployment.start_command(f"publish {get_url(node_id)} {options}")
    async with asyncio.timeout(HANG_TIMEOUT_S):
        while True:
            event = ElementTree.fromstring(await worker.readcot())
            if any(callsign in contact.attrib["callsign"] for contact in event.iter("contact")):
                publisher.kill()
                reader.close()
                return event


def check_cot_output(deployment: Deployment, picture: Json) -> None:
    [track] = SHARED_TARGET.find_tracks(picture, 20)
    event = asyncio.run(receive_event(deployment, ROOT, track["id"]))
    reference = pytak.gen_cot_xml(lat=1, lon=1, uid="reference")
    assert event.attrib.keys() >= {"version", "uid", "type", "how", "time", "start", "stale"}
    assert event.find("point").attrib.keys() == reference.find("point").attrib.keys()
    start, stale = (
        datetime.strptime(event.get(name), pytak.W3C_XML_DATETIME.replace("Z", "%z")).timestamp()
        for name in ["start", "stale"]
    )
    assert 0 < stale - start <= 10
    point = {name: float(value) for name, value in event.find("point").attrib.items()}
    assert SHARED_TARGET.find_tracks({"cycle": start, "tracks": [point]}, 50), point
    assert (event.get("type"), point["hae"]) == ("a-u-S", float(pytak.DEFAULT_COT_VAL))
    print("ok: pytak receives the shared target as Cursor on Target")


def check_stale_output(deployment: Deployment) -> None:
    def is_stale(record: Any) -> bool:
        return get_value(record, "080/CST") == 1 and get_value(record, "290/PSR") >= 1

    receive_batch(deployment, ROOT, lambda records, _: any(map(is_stale, records)))
    assert asyncio.run(receive_event(deployment, ROOT, "STALE")).get("how") == "m-p"
    print("ok: both outputs show the tracks of a dead radar as stale")


def check_partial_output(deployment: Deployment) -> None:
    records, status = receive_batch(
        deployment, UDP_RADAR, lambda records, s: bool(records) and get_value(s, "040/NOGO") == 1
    )
    assert {get_value(record, "010/SIC") for record in [records[-1], status]} == {41}
    asyncio.run(receive_event(deployment, UDP_RADAR, "PARTIAL"))
    receive_batch(deployment, ROOT, lambda _, status: get_value(status, "040/NOGO") == 2)
    print("ok: both outputs show a partial picture, and CAT065 shows a dead node")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--capture", type=Path, help="a pcap file that starts with CAT062")
    arguments = parser.parse_args()
    capture = read_capture(arguments.capture)
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.create_server((get_host(TCP_RADAR), FEED_PORT)) as server,
        Deployment(arguments.binary, Path(directory)) as deployment,
    ):
        server.settimeout(HANG_TIMEOUT_S)
        rows = list_rows()
        radio_arguments = f"--subnet {get_host(0)}/24 --multicast-group 239.{NETWORK}.1"
        deployment.create_fleet(rows, radio_arguments)
        commands = {row["id"]: "{role} --config {role}-{id}.toml".format(**row) for row in rows}
        nodes = {node_id: deployment.start_command(text) for node_id, text in commands.items()}
        start_feeds(deployment, server, capture)
        picture = check_input(deployment)
        if capture:
            check_capture(deployment, capture)
        check_asterix_output(deployment)
        check_cot_output(deployment, picture)
        nodes[ASTERIX_RADAR].kill()
        check_stale_output(deployment)
        nodes[ROOT].kill()
        check_partial_output(deployment)


if __name__ == "__main__":
    main()
