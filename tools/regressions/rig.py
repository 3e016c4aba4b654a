"""A fleet with one network namespace for each node, and the entry point of each script.

Each node has three interfaces: radio, backbone and client. A partition moves the first two to
other bridges, so the API and the feed stay reachable. Timeouts only stop a hang.
"""

import http.client
import json
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, TypeVar

import pymap3d
from deployment import HANG_TIMEOUT_S, Deployment, Json, enter_namespaces, run_tool
from feeder.track_lists import LocalTrack, TrackList, encode_datagrams

ORIGIN = (60.0, 5.0, 0.0)
SUBNETS = {"radio": "198.18.0", "backbone": "198.19.0", "client": "192.0.2"}
API_PORT = 7480
FEED_PORT = 7410
PASSWORD = "a-password-of-24-letters"
FIRST_EPOCH = "0" * 16

Result = TypeVar("Result")


class SetupError(Exception):
    """A precondition of the script does not hold, so it has no verdict."""


def check_precondition(condition: object, description: str) -> None:
    if not condition:
        raise SetupError(description)


def poll_until(predicate: Callable[[], Result | None], timeout_s: float) -> Result | None:
    """Returns the first true result of predicate, or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.2)
    return None


def wait_until(predicate: Callable[[], Result | None], description: str) -> Result:
    if result := poll_until(predicate, HANG_TIMEOUT_S):
        return result
    raise SetupError(f"timeout of {HANG_TIMEOUT_S} s while waiting for {description}")


def convert_to_degrees(east_m: float, north_m: float) -> tuple[float, float]:
    lat_deg, lon_deg, _ = pymap3d.enu2geodetic(east_m, north_m, 0, *ORIGIN)
    return float(lat_deg), float(lon_deg)


def build_track(number: int, east_m: float, north_m: float, east_mps: float = 0) -> LocalTrack:
    """Returns a surface track with a sigma of 15 m. east_m and north_m are relative to ORIGIN."""
    lat_deg, lon_deg = convert_to_degrees(east_m, north_m)
    return LocalTrack(
        number=number,
        domain="surface",
        time_offset_us=0,
        lat=lat_deg,
        lon=lon_deg,
        east_mps=east_mps,
        north_mps=0,
        alt_m=None,
        covariance_m2=[225, 0, 225],
        velocity_sigma_mps=1,
        altitude_sigma_m=None,
        target=None,
        truth=None,
    )


ANCHORED_SHIPS = [
    build_track(100 + index, 2700 * index - 15_000, 6000 + 900 * (index % 3)) for index in range(12)
]


def find_track(picture: Json, radar_id: int, number: int) -> Json | None:
    """Returns the track of picture whose sources include the local track `number` of radar_id."""
    tracks: list[Json] = picture.get("tracks", [])
    for track in tracks:
        if any((source[0], source[2]) == (radar_id, number) for source in track["sources"]):
            return track
    return None


def run_ip_commands(commands: Sequence[str], options: str = "") -> None:
    run_tool(f"ip {options} -batch -", "\n".join(commands) + "\n")


class Fleet(Deployment):
    """Sends `list_tracks(radar_id, unix_second)` to each radar once a second."""

    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__(binary, directory)
        self.root_ids: Sequence[int] = ()
        self.radar_ids: Sequence[int] = ()
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.list_tracks: Callable[[int, int], list[LocalTrack]] = lambda *_: ANCHORED_SHIPS

    def get_node_ids(self) -> list[int]:
        return [*self.root_ids, *self.radar_ids]

    def get_role(self, node_id: int) -> str:
        return "root" if node_id in self.root_ids else "radar"

    def get_config_name(self, node_id: int) -> str:
        return f"{self.get_role(node_id)}-{node_id}.toml"

    def get_data_directory(self, node_id: int) -> Path:
        return self.directory / f"data-{node_id}"

    def read_token(self, name: str) -> str:
        return (self.directory / f"{name}.token").read_text().strip()

    def create_network(self) -> None:
        bridges = ["client0", "radio0", "radio1", "backbone0", "backbone1"]
        run_ip_commands([f"link add {bridge} up type bridge" for bridge in bridges])
        run_ip_commands(["link set lo up", f"address add {SUBNETS['client']}.254/24 dev client0"])
        for node_id in self.get_node_ids():
            run_ip_commands([f"netns add node{node_id}"])
            for name, subnet in SUBNETS.items():
                peer = f"peer name {name} netns node{node_id}"
                run_ip_commands([f"link add {name}-{node_id} up master {name}0 type veth {peer}"])
                address = f"address add {subnet}.{node_id}/24 brd + dev {name}"
                commands = ["link set lo up", f"link set {name} up", address]
                run_ip_commands(commands, f"-netns node{node_id}")

    def build_row(self, node_id: int) -> Json:
        address = f"{SUBNETS['client']}.{node_id}"
        row = {
            "id": node_id,
            "role": self.get_role(node_id),
            "api_listen": f"{address}:{API_PORT}",
            "api_token_file": "read.token",
            "api_write_token_file": f"{self.get_role(node_id)}.token",
        }
        if node_id in self.radar_ids:
            return {**row, "format": "native", "input": f"udp://{address}:{FEED_PORT}"}
        if len(self.root_ids) > 1:
            row["backbone"] = f"{SUBNETS['backbone']}.{node_id}:7402"
        return {**row, "lat": ORIGIN[0], "lon": ORIGIN[1], "api_user_key_file": "users.key"}

    def configure_nodes(self, root_ids: Sequence[int], radar_ids: Sequence[int]) -> None:
        """Creates the network and all files, and starts the feeds. root_ids must start with 1."""
        self.root_ids, self.radar_ids = root_ids, radar_ids
        self.create_network()
        for name in ("read.token", "root.token", "radar.token", "users.key"):
            self.run_command(f"keygen {name}")
        rows = [self.build_row(node_id) for node_id in self.get_node_ids()]
        self.create_fleet(rows, f"--subnet {SUBNETS['radio']}.0/24 --unit-keys")
        self.run_command(f"certificate {' '.join(map(self.get_config_name, self.get_node_ids()))}")
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.crt")
        for node_id in root_ids[1:]:
            self.run_on_node(node_id, "root init")
        self.feed_socket = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        self.start_feeder(self.send_track_lists)

    def deploy_nodes(self, root_ids: Sequence[int], radar_ids: Sequence[int]) -> None:
        self.configure_nodes(root_ids, radar_ids)
        self.start_nodes(self.get_node_ids())
        self.wait_for_history(root_ids)
        self.wait_for_radars(1, radar_ids)

    def send_track_lists(self, unix_time: float) -> None:
        cycle = int(unix_time)
        for index, radar_id in enumerate(self.radar_ids):
            lat_deg, lon_deg = convert_to_degrees(1500 * index, -9000)
            track_list = TrackList(
                radar=radar_id,
                cycle=cycle,
                lat=lat_deg,
                lon=lon_deg,
                range_m=60_000,
                profile={},
                tracks=self.list_tracks(radar_id, cycle),
            )
            for datagram in encode_datagrams(track_list):
                self.feed_socket.sendto(datagram, (f"{SUBNETS['client']}.{radar_id}", FEED_PORT))

    def start_nodes(self, node_ids: Sequence[int], prefix: str = "") -> None:
        for node_id in node_ids:
            arguments = f"{self.get_role(node_id)} --config {self.get_config_name(node_id)}"
            namespace_prefix = f"ip netns exec node{node_id} {prefix}"
            self.processes[node_id] = self.start_command(arguments, namespace_prefix)

    def kill_nodes(self, node_ids: Sequence[int]) -> None:
        for node_id in node_ids:
            self.processes[node_id].kill()
            self.processes[node_id].wait()

    def destroy_nodes(self, node_ids: Sequence[int]) -> None:
        """Kills the nodes and deletes their data directories."""
        self.kill_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_data_directory(node_id))

    def set_partition(self, isolated_ids: Sequence[int]) -> None:
        """Separates isolated_ids from the other nodes. An empty sequence heals the network."""
        run_ip_commands(
            [
                f"link set {name}-{node_id} master {name}{int(node_id in isolated_ids)}"
                for name in ("radio", "backbone")
                for node_id in self.get_node_ids()
            ]
        )

    def try_on_node(self, node_id: int, arguments: str) -> tuple[int, str]:
        """Runs a command with the --config of node_id. Returns its exit code and all output."""
        result = subprocess.run(
            [self.binary, *arguments.split(), "--config", self.get_config_name(node_id)],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=HANG_TIMEOUT_S,
        )
        print(f"node {node_id}: {arguments}: exit code {result.returncode}\n{result.stdout}")
        return result.returncode, result.stdout

    def run_on_node(self, node_id: int, arguments: str) -> str:
        exit_code, output = self.try_on_node(node_id, arguments)
        check_precondition(exit_code == 0, f"`{arguments}` exited with {exit_code}: {output}")
        return output

    def send_request(
        self, node_id: int, method: str, path: str, body: Json | None = None, token: str = ""
    ) -> tuple[int, Any]:
        """Returns the HTTP status and the JSON body. The status is 0 after a transport error."""
        token = token or self.read_token("read" if method == "GET" else self.get_role(node_id))
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection = http.client.HTTPSConnection(
            f"{SUBNETS['client']}.{node_id}", API_PORT, timeout=30, context=self.tls_context
        )
        try:
            with closing(connection):
                connection.request(method, path, json.dumps(body) if body else None, headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}

    def get_json(self, node_id: int, path: str) -> Json:
        """Returns the body of a 200 response, and otherwise an empty object."""
        status, body = self.send_request(node_id, "GET", path)
        return dict(body) if status == 200 else {}

    def get_global_picture(self, node_id: int) -> Json:
        return self.get_json(node_id, "/v1/picture?scope=global")

    def get_replica_status(self, node_id: int) -> Json:
        return dict(self.get_json(node_id, "/v1/status?brief=true").get("replica") or {})

    def list_marks(self, node_id: int) -> list[Json]:
        annotations = wait_until(lambda: self.get_json(node_id, "/v1/annotations"), "the marks")
        return list(annotations["marks"])

    def list_watching_radars(self, node_id: int) -> set[int]:
        radars = self.get_global_picture(node_id).get("radars", [])
        return {radar["id"] for radar in radars if radar["age_cycles"] == 0 and radar["feed_ok"]}

    def wait_for_radars(self, node_id: int, radar_ids: Sequence[int]) -> None:
        wait_until(
            lambda: self.list_watching_radars(node_id) >= set(radar_ids),
            f"the radars {radar_ids} in the global picture of node {node_id}",
        )

    def wait_for_history(self, node_ids: Sequence[int]) -> None:
        def is_complete(node_id: int) -> bool:
            status = self.get_replica_status(node_id)
            return all(map(status.get, ("history_complete", "leader", "newest_saved_cycle")))

        wait_until(lambda: all(map(is_complete, node_ids)), f"history_complete on {node_ids}")

    def wait_for_track(self, node_id: int, radar_id: int, number: int) -> Json:
        return wait_until(
            lambda: find_track(self.get_global_picture(node_id), radar_id, number),
            f"track {number} of radar {radar_id} in the global picture of node {node_id}",
        )

    def save_mark(self, node_id: int, track_id: str, mark: Json) -> None:
        status, body = self.send_request(node_id, "PATCH", f"/v1/marks/{track_id}", mark)
        check_precondition(status == 200, f"the mark of track {track_id} got {status}: {body}")

    def add_user(self, name: str) -> None:
        (self.directory / "password").write_text(PASSWORD)
        self.run_on_node(1, f"user add {name} --role officer --password-file password")

    def send_login(self, node_id: int, name: str) -> tuple[int, Any]:
        return self.send_request(node_id, "POST", "/v1/login", {"name": name, "password": PASSWORD})

    def recover_epoch(self, node_id: int) -> tuple[str, str]:
        """Runs `root recover`, and returns the ID of the new epoch and the output."""
        output = self.run_on_node(node_id, "root recover --accept-data-loss")
        return output.split("Began epoch ")[1][:16], output


def run_script(check_outcome: Callable[[Fleet], None]) -> None:
    """Exits with 0 if check_outcome returns, 1 on an AssertionError, and 2 on any other error."""
    binary = enter_namespaces(sys.modules["__main__"].__doc__ or "")
    exit_code, verdict = 0, "PASS"
    try:
        with tempfile.TemporaryDirectory() as directory, Fleet(binary, Path(directory)) as fleet:
            check_outcome(fleet)
    except AssertionError as error:
        exit_code, verdict = 1, f"FAIL: {error}"
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"NO VERDICT: {error}"
    print(verdict)
    sys.exit(exit_code)
