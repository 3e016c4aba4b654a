"""Checks what needs real interfaces: TLS beyond loopback, and multicast across a replug.

Usage: check_interfaces.py BINARY. Needs unshare and ip.

The root is on a bridge, and one radar in a network namespace of its own. The radar's radio, its
feed and a `publish` beside it all use multicast on one interface, which is removed and added again.
The script moves into namespaces of its own first, so it changes nothing on the host.
"""

import json
import socket
import ssl
import tempfile
import time
from pathlib import Path
from urllib.request import Request, urlopen

from deployment import (
    HANG_TIMEOUT_S,
    Deployment,
    Json,
    Vessel,
    build_track_items,
    encode_cat062,
    enter_namespaces,
    run_tool,
)

ROOT_ADDRESS, RADAR_ADDRESS, PROXY_ADDRESS = "198.18.0.1", "198.18.0.2", "198.18.0.200"
RADAR_PREFIX = "ip netns exec radar"
FEED_GROUP, DISPLAY_GROUP = ("239.1.0.1", 8600), ("239.2.3.1", 6969)
RADIO_GROUP = "239.77.0.1"
ROOT_URL = f"https://{ROOT_ADDRESS}:7480"
ROOT_ARGUMENTS = f"{ROOT_URL} --token-file api.token --ca-file ca.crt"
TARGET = Vessel(63.03, 4.05, 1, 1)
# Linux allows one socket 20 memberships, counting those of removed interfaces.
REPLUG_COUNT = 22
# The only root of SCENARIO cannot recover if its launcher misses the start time.
START_DELAY_S = 20
SCENARIO = """duration_s = 30
roots = [{ position_km = [0, 0] }]
radars = [{ kind = "boat", count = 1, area_km = [0, 2, 3, 3], speed_mps = [5, 10] }]
targets = [{ domain = "surface", count = 3, area_km = [0, 0, 3, 3], speed_mps = [1, 10] }]
"""


def plug_radio(interface_index: int) -> None:
    peer = f"peer name port0 address 02:00:00:00:01:02 netns 1 index {interface_index + 1000}"
    radio = f"radio0 index {interface_index} address 02:00:00:00:00:02"
    run_tool(f"ip -n radar link add {radio} type veth {peer}")
    run_tool("ip link set port0 master air up")
    run_tool(f"ip -n radar address add {RADAR_ADDRESS}/16 brd + dev radio0")
    run_tool("ip -n radar link set radio0 up")


def wait_for_memberships() -> None:
    """Waits until the radio and the feed of the radar have joined their groups on radio0."""
    deadline, groups = time.monotonic() + HANG_TIMEOUT_S, {RADIO_GROUP, FEED_GROUP[0]}
    while not groups <= set(run_tool("ip -n radar maddress show dev radio0").split()):
        assert time.monotonic() < deadline, f"timed out waiting until radio0 has joined {groups}"
        time.sleep(0.1)


def build_network() -> None:
    run_tool("ip link set lo up")
    run_tool("ip link add air address 02:00:00:00:00:01 up type bridge mcast_snooping 0")
    for address in (ROOT_ADDRESS, PROXY_ADDRESS):
        run_tool(f"ip address add {address}/16 brd + dev air")
    run_tool("ip netns add radar")
    run_tool("ip -n radar link set lo up")
    plug_radio(100)


def start_fleet(deployment: Deployment) -> None:
    shared = {"lat": 63, "lon": 4, "api.listen": "0.0.0.0:7480", "api.token_file": "api.token"}
    radar: Json = {"format": "cat062", "input": "udp://{}:{}".format(*FEED_GROUP)}
    radar |= {"feed.multicast_interface": RADAR_ADDRESS, "range_km": 12, "scan_period_s": 1}
    radar |= {"api.tls_proxy": PROXY_ADDRESS}
    rows = [{"id": 1, "role": "root", **shared}, {"id": 2, "role": "radar", **shared, **radar}]
    deployment.create_fleet(rows, f"--subnet 198.18.0.0/16 --multicast-group {RADIO_GROUP}")
    deployment.run_command("keygen api.token")
    deployment.run_command("certificate root-1.toml radar-2.toml")
    deployment.start_command("root --config root-1.toml")
    deployment.start_command("radar --config radar-2.toml", RADAR_PREFIX)
    output = "--format cot --to udp://{}:{}".format(*DISPLAY_GROUP)
    arguments = f"publish {ROOT_ARGUMENTS} {output} --multicast-interface {RADAR_ADDRESS}"
    deployment.start_command(arguments, RADAR_PREFIX)

    sender = deployment.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(ROOT_ADDRESS))

    def send_scan(now: float) -> None:
        sender.sendto(encode_cat062([build_track_items(1, TARGET, now)]), FEED_GROUP)

    deployment.start_feeder(send_scan)


def check_multicast(deployment: Deployment, occasion: str) -> None:
    # By then, no observation from before the call can count as fresh.
    earliest_cycle = time.time() + 6

    def has_fresh_track(picture: Json) -> bool:
        is_fresh = any(not track["stale"] for track in TARGET.find_tracks(picture, 30))
        return is_fresh and picture["cycle"] > earliest_cycle

    condition = f"the radio and the feed carry a track {occasion}"
    deployment.wait_for_picture(ROOT_ARGUMENTS, condition, has_fresh_track)
    with socket.socket(type=socket.SOCK_DGRAM) as display:
        display.bind(DISPLAY_GROUP)
        membership = socket.inet_aton(DISPLAY_GROUP[0]) + socket.inet_aton(ROOT_ADDRESS)
        display.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        display.settimeout(HANG_TIMEOUT_S)
        assert b"<event" in display.recv(9000)
    print(f"ok: publish reaches its group {occasion}")


def send_plain_request(source_address: str) -> bytes:
    """Returns the start of the radar's answer, which is empty if it closes the connection."""
    with socket.create_connection((RADAR_ADDRESS, 7480), HANG_TIMEOUT_S, (source_address, 0)) as s:
        try:
            s.sendall(b"GET /v1/status HTTP/1.0\r\n\r\n")
            return s.recv(12)
        except ConnectionError:
            return b""


def check_access(directory: Path) -> None:
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    headers = {"Authorization": f"Bearer {(directory / 'api.token').read_text().strip()}"}
    with urlopen(Request(f"{ROOT_URL}/v1/console", headers=headers), context=context) as response:
        assert json.load(response)["replica_urls"] == [ROOT_URL]
    print("ok: OpenSSL accepts the certificate, and the console has the URL of the root")
    assert send_plain_request(PROXY_ADDRESS).endswith(b" 401")
    assert send_plain_request(ROOT_ADDRESS) == b""
    print("ok: only the proxy reaches a node that serves plain HTTP")


def check_run_on_two_hosts(deployment: Deployment) -> None:
    (deployment.directory / "pair.toml").write_text(SCENARIO)
    arguments = f"up pair.toml --hosts {ROOT_ADDRESS},{RADAR_ADDRESS} --key-file network.key"
    arguments += f" --start-time {int(time.time()) + START_DELAY_S}"
    launchers = [
        deployment.start_command(f"{arguments} --host-index {index} --out host{index}", prefix)
        for index, prefix in enumerate(["", RADAR_PREFIX])
    ]
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not (deployment.directory / "host1/nodes.json").exists():
        assert time.monotonic() < deadline, "timed out waiting for host1/nodes.json"
        time.sleep(0.1)
    condition = "the credentials of one host of a run open the root on the other"
    arguments = "host1 --timeout-s 30"
    deployment.wait_for_picture(arguments, condition, lambda p: bool(p["tracks"]), RADAR_PREFIX)
    assert [launcher.wait(HANG_TIMEOUT_S) for launcher in launchers] == [0, 0]


def main() -> None:
    binary = enter_namespaces(__doc__)
    build_network()
    with tempfile.TemporaryDirectory() as name, Deployment(binary, Path(name)) as deployment:
        start_fleet(deployment)
        check_multicast(deployment, "at the start")
        check_access(deployment.directory)
        last_index = 100 + REPLUG_COUNT
        for indices, occasion in [
            (range(101, last_index + 1), f"after {REPLUG_COUNT} replugs"),
            ([last_index], "after a replug under the same interface index"),
        ]:
            for index in indices:
                run_tool("ip link delete port0")
                plug_radio(index)
                wait_for_memberships()
            check_multicast(deployment, occasion)
        check_run_on_two_hosts(deployment)


if __name__ == "__main__":
    main()
