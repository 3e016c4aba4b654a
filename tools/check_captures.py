"""Compares what Trackmesh and tshark read from ASTERIX captures of CAT010, 021, 034 and 048.

Usage: check_captures.py DECODER PATH... DECODER is the example decode_asterix of trackmesh-formats.
A PATH is a pcap file, a file with one datagram, or a directory of files whose names start with cat.
"""

import argparse
import json
import math
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import dpkt
from asterix import base, generated
from deployment import NAUTICAL_MILE_M, Json

FOOT_M = 0.3048
ASTERIX_PORT = 8600
FORMATS = {10: "cat010", 21: "cat021", 34: "cat048", 48: "cat048"}
# The fix of a transponder has whole metres, 0.1 m/s and 1e-5 degrees.
FIX_TOLERANCES = {"altitude": 0.5, "velocity": 0.05, "geodetic": 5e-6}


def read_datagrams(path: Path) -> list[bytes]:
    if path.suffix != ".pcap":
        return [path.read_bytes()]
    with path.open("rb") as file:
        frames = [frame for _, frame in dpkt.pcap.Reader(file)]
    return [bytes(dpkt.ethernet.Ethernet(frame).data.data.data) for frame in frames]


def convert_to_list(value: Any) -> list[Any]:
    return value if isinstance(value, list) else [value]


def flatten_fields(tree: Json) -> Iterator[tuple[str, Any]]:
    """Names each field as ITEM_SUBFIELD, such as 040_RHO."""
    for name, value in tree.items():
        if isinstance(value, dict):
            yield from flatten_fields(value)
        else:
            yield name.partition("_")[2], value


def run_tshark(datagrams: list[bytes]) -> list[list[tuple[int, Json]] | None]:
    """Returns the category and the fields of each record, or None for a malformed datagram."""
    with tempfile.NamedTemporaryFile() as file:
        writer = dpkt.pcap.Writer(file, snaplen=65_535)
        for datagram in datagrams:
            udp = dpkt.udp.UDP(dport=ASTERIX_PORT, data=datagram, ulen=8 + len(datagram))
            writer.writepkt(dpkt.ethernet.Ethernet(data=dpkt.ip.IP(p=17, data=udp)))
        file.flush()
        command = ["tshark", "-r", file.name, "-T", "json", "--no-duplicate-keys"]
        packets = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
    return [
        None
        if "_ws.malformed" in layers
        else [
            (int(block["asterix.category"]), dict(flatten_fields(record)))
            for block in convert_to_list(layers["asterix"])
            for record in convert_to_list(block["asterix.message"])
        ]
        for layers in (packet["_source"]["layers"] for packet in packets)
    ]


def run_libasterix(datagram: bytes) -> list[tuple[int, Json]]:
    """Reads CAT021 edition 0.26, which tshark lacks, into the field names of tshark."""
    edition: Any = generated.Cat_021_0_26
    blocks: Any = base.RawDatablock.parse(base.Bits.from_bytes(datagram))
    paths = ["030_VALUE", "080_VALUE", "130_LAT", "130_LON", "145_VALUE", "160_GS", "160_TA"]

    def read_field(record: Any, path: str) -> Any:
        item, subfield = path.split("_")
        field = record.get_item(item)
        field = field if subfield == "VALUE" else field and field.variation.get_item(subfield)
        content = field and field.variation.content
        if hasattr(content, "as_string"):
            return content.as_string()
        return field and str(content.as_quantity() if item != "080" else field.as_uint())

    return [
        (21, {p: value for p in [*paths, "170_VALUE"] if (value := read_field(record, p))})
        for block in blocks
        for record in edition.cv_uap.parse(block.get_raw_records())
    ]


def read_extended_range(datagram: bytes, record_index: int) -> str:
    """Reads ERR in NM from the expansion field of a CAT048 record, which tshark does not decode."""
    edition: Any = generated.Cat_048_1_32
    expansion: Any = generated.Ref_048_1_11
    blocks: Any = base.RawDatablock.parse(base.Bits.from_bytes(datagram))
    records = [it for block in blocks for it in edition.cv_uap.parse(block.get_raw_records())]
    content = records[record_index].get_item("RE").variation.get_bytes()
    items, _ = expansion.cv_expansion.parse(base.Bits.from_bytes(content))
    return str(items.get_item("ERR").variation.content.as_quantity())


def build_expected_record(category: int, fields: Json) -> Json:
    """Returns the record that decode_asterix must print, without its null values."""

    def get_number(*names: str, unit: float = 1.0) -> float | None:
        text = next((fields[name] for name in names if name in fields), None)
        return None if text is None else float(int(text, 16) if "x" in text else text) * unit

    def get_pair(first: str, second: str, unit: float = 1.0) -> list[float] | None:
        pair = [get_number(first, unit=unit), get_number(second)]
        return None if None in pair else [value or 0.0 for value in pair]

    def get_velocity(speed: str, course: str) -> list[float] | None:
        polar = get_pair(speed, course, NAUTICAL_MILE_M)
        return polar and [polar[0] * f(math.radians(polar[1])) for f in [math.sin, math.cos]]

    def is_reliable(item: str) -> bool:
        return not get_number(f"{item}_V") and not get_number(f"{item}_G")

    flight_level = get_number("090_FL") if is_reliable("090") else None
    if flight_level is not None and flight_level >= 2048:
        # tshark reads I048/090 as unsigned, which the specification corrected in edition 1.32.
        flight_level -= 4096
    target = {
        "source": get_pair("010_SAC", "010_SIC"),
        "number": get_number("161_TRN", "161_TRK"),
        "time": get_number("140_VALUE"),
        "altitude": flight_level and flight_level * 100 * FOOT_M,
        "callsign": str(fields.get("240_VALUE", fields.get("245_CHR", ""))).strip(),
        "tentative": bool(get_number("170_CNF") or get_number("170_GHO")),
        "last": bool(get_number("170_TRE")),
    }
    site = get_pair("120_LAT", "120_LON")
    records: dict[int, Json] = {
        10: target
        | {
            "polar": get_pair("040_RHO", "040_TH"),
            "velocity": get_velocity("200_GSP", "200_TRA"),
            "coasting": fields.get("170_CST") in ["2", "3"],
        },
        21: {
            "address": get_number("080_VALUE"),
            "time": get_number("071_VALUE", "073_VALUE", "030_VALUE"),
            "geodetic": get_pair("131_LAT", "131_LON") or get_pair("130_LAT", "130_LON"),
            "velocity": get_velocity("160_GS", "160_TA"),
            "altitude": get_number("145_VALUE", unit=100 * FOOT_M),
            "callsign": fields.get("170_VALUE", "").strip(),
            "squawk": get_number("070_MODE3A"),
        },
        34: {
            "source": target["source"],
            "nogo": get_number("050_COM_NOGO"),
            "site": site and [*site, get_number("120_HGT")],
        },
        48: target
        | {
            "polar": get_pair("040_RHO", "040_THETA", NAUTICAL_MILE_M),
            "velocity": get_velocity("200_GSP", "200_HDG"),
            "squawk": get_number("070_MODE3A") if is_reliable("070") else None,
            "coasting": fields.get("020_TYP") == "0",
        },
    }
    return {name: value for name, value in records[category].items() if value is not None}


def assert_equal_records(actual: Json, expected: Json) -> None:
    actual = {name: value for name, value in actual.items() if value is not None}
    assert actual.keys() == expected.keys(), (actual, expected)
    for name, value in expected.items():
        tolerance = 1e-6 + (FIX_TOLERANCES.get(name, 0) if "address" in actual else 0)
        for first, second in zip(*map(convert_to_list, [actual[name], value]), strict=True):
            assert first == second or abs(first - second) <= tolerance, (name, actual, expected)


def check_file(decoder: Path, path: Path) -> None:
    datagrams, is_legacy = read_datagrams(path), "cat021ed0.26" in path.name
    lines = [f"{'cat021-0.26' if is_legacy else FORMATS[d[0]]} {d.hex()}\n" for d in datagrams]
    output = subprocess.check_output([decoder.resolve()], input="".join(lines), text=True)
    references = list(map(run_libasterix, datagrams)) if is_legacy else run_tshark(datagrams)
    for datagram, line, reference in zip(datagrams, output.splitlines(), references, strict=True):
        records = json.loads(line)
        assert isinstance(records, str) == (reference is None), (path, records)
        if reference is None:
            continue
        for index, (record, (category, fields)) in enumerate(zip(records, reference, strict=True)):
            if category == 48 and fields.get("020_ERR") == "1":
                fields["040_RHO"] = read_extended_range(datagram, index)
            assert_equal_records(record, build_expected_record(category, fields))
    record_count = sum(len(reference or []) for reference in references)
    malformed_count = sum(reference is None for reference in references)
    print(f"ok: {path.name}: {record_count} equal records, {malformed_count} malformed datagrams")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("decoder", type=Path)
    parser.add_argument("paths", type=Path, nargs="+")
    arguments = parser.parse_args()
    for path in arguments.paths:
        files = sorted(path.rglob("cat*")) if path.is_dir() else [path]
        assert files, f"{path} has no file whose name starts with cat"
        for file in files:
            check_file(arguments.decoder, file)


if __name__ == "__main__":
    main()
