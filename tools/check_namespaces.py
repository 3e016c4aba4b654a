"""Runs one root and twelve radars, each in a network namespace, over lossy multi-hop links.

Usage: check_namespaces.py BINARY. Needs unshare, ip and nft.

The radars form two rows of six, with the root before the first column. A bridge forwards frames
only between neighbouring columns, and drops a tenth of those. One target is fed to a radar of the
last column by CAT062, and to one of the column before it by relative TTM. A client of the root must
see it as one track. The script moves into namespaces of its own first, so it changes nothing on
the host, and the kernel removes everything when it exits.
"""

import itertools
import json
import socket
import tempfile
from pathlib import Path

from deployment import (
    Deployment,
    Json,
    Vessel,
    build_track_items,
    encode_cat062,
    encode_navigation,
    encode_ttm,
    enter_namespaces,
    run_tool,
)

ROOT = 1
RADARS = range(2, 14)
ASTERIX_RADAR, TTM_RADAR = 12, 11
LOSS_PERCENT = 10
FEED_PORT = 8600
HEADING_DEG = 75.0
ROOT_URL = "http://127.0.0.1:7480"
STEADY_CYCLE_COUNT = 10
SHARED_TARGET = Vessel(63.03, 4.55, 3, -4)


def get_column(node_id: int) -> int:
    return node_id // 2


def get_platform(node_id: int) -> Vessel:
    east_mps = 2 if node_id == TTM_RADAR else 0
    return Vessel(63.0 + 0.05 * (node_id % 2), 4.0 + 0.1 * get_column(node_id), east_mps)


def get_own_target(node_id: int) -> Vessel:
    platform = get_platform(node_id)
    return Vessel(platform.lat_deg - 0.015, platform.lon_deg, 1, 1)


def get_prefix(node_id: int) -> str:
    return f"ip netns exec node{node_id}"


def build_network() -> None:
    run_tool("ip link add air up type bridge")
    # The feeds leave from the bridge itself, so the rules for forwarding do not apply to them.
    run_tool("ip address add 198.18.255.254/16 dev air")
    node_ids = [ROOT, *RADARS]
    for node_id in node_ids:
        namespace = f"node{node_id}"
        run_tool(f"ip netns add {namespace}")
        run_tool(f"ip link add port{node_id} type veth peer name radio0 netns {namespace}")
        run_tool(f"ip link set port{node_id} master air up")
        run_tool(f"ip -n {namespace} address add 198.18.0.{node_id}/16 brd + dev radio0")
        run_tool(f"ip -n {namespace} link set radio0 up")
        run_tool(f"ip -n {namespace} link set lo up")
    links = ", ".join(
        f'"port{first}" . "port{second}"'
        for first, second in itertools.permutations(node_ids, 2)
        if abs(get_column(first) - get_column(second)) <= 1
    )
    rules = f"""table bridge air {{
        counter lost {{}}
        counter delivered {{}}
        chain forward {{
            type filter hook forward priority 0;
            iifname . oifname != {{ {links} }} drop
            numgen random mod 100 < {LOSS_PERCENT} counter name lost drop
            counter name delivered
        }}
    }}"""
    run_tool("nft -f -", rules)


def build_row(node_id: int) -> Json:
    platform = get_platform(node_id)
    row: Json = {"id": node_id, "role": "root" if node_id == ROOT else "radar"}
    if node_id != TTM_RADAR:
        row |= {"lat": platform.lat_deg, "lon": platform.lon_deg}
    if node_id != ROOT:
        row |= {"input": f"udp://198.18.0.{node_id}:{FEED_PORT}", "range_km": 12}
        row |= {"format": "ttm" if node_id % 2 else "cat062", "scan_period_s": 2}
    return row


def encode_scan(node_id: int, now: float) -> bytes:
    is_shared = node_id in (ASTERIX_RADAR, TTM_RADAR)
    targets = list(enumerate([get_own_target(node_id)] + [SHARED_TARGET] * is_shared, start=1))
    if node_id % 2 == 0:
        return encode_cat062([build_track_items(number, t, now) for number, t in targets])
    platform = get_platform(node_id)
    sentences = (encode_ttm(number, t, platform, now, HEADING_DEG) for number, t in targets)
    return encode_navigation(platform, HEADING_DEG, now) + b"".join(sentences)


def is_complete(picture: Json) -> bool:
    shared_tracks = SHARED_TARGET.find_tracks(picture, 30)
    shared_radars = [{source[0] for source in track["sources"]} for track in shared_tracks]
    return (
        picture["scope"] == "global"
        and len(picture["tracks"]) == len(RADARS) + 1
        and not any(track["stale"] for track in picture["tracks"])
        and all(get_own_target(node_id).find_tracks(picture, 30) for node_id in RADARS)
        and shared_radars == [{ASTERIX_RADAR, TTM_RADAR}]
    )


def check_picture(deployment: Deployment) -> None:
    condition = "the target of a CAT062 radar and a TTM radar is one track, among 13"
    picture = deployment.wait_for_picture(ROOT_URL, condition, is_complete, get_prefix(ROOT))
    expected_ids = [track["id"] for track in SHARED_TARGET.find_tracks(picture, 30)]
    arguments = f"watch {ROOT_URL} --format json --count {STEADY_CYCLE_COUNT}"
    for line in deployment.run_command(arguments, get_prefix(ROOT)).splitlines():
        ids = [track["id"] for track in SHARED_TARGET.find_tracks(json.loads(line), 500)]
        assert ids == expected_ids, f"expected {expected_ids}, found {ids} in {line!r}"
    print(f"ok: it stays one track with one ID for {STEADY_CYCLE_COUNT} more pictures")
    entries = json.loads(run_tool("nft --json list counters"))["nftables"]
    counts = {e["counter"]["name"]: e["counter"]["packets"] for e in entries if "counter" in e}
    assert counts["lost"] > 0, counts
    hop_count = get_column(ASTERIX_RADAR)
    print(f"ok: {counts['lost']} of {sum(counts.values())} frames lost, over {hop_count} hops")


def main() -> None:
    binary = enter_namespaces(__doc__)
    build_network()
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.socket(type=socket.SOCK_DGRAM) as sender,
        Deployment(binary, Path(directory)) as deployment,
    ):
        rows = [build_row(node_id) for node_id in [ROOT, *RADARS]]
        deployment.create_fleet(rows, "--subnet 198.18.0.0/16")
        for row in rows:
            command_text = "{role} --config {role}-{id}.toml".format(**row)
            deployment.start_command(command_text, get_prefix(row["id"]))

        def send_scan(now: float) -> None:
            for node_id in RADARS:
                sender.sendto(encode_scan(node_id, now), (f"198.18.0.{node_id}", FEED_PORT))

        deployment.start_feeder(send_scan)
        check_picture(deployment)


if __name__ == "__main__":
    main()
