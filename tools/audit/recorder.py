"""The clients that attach to a running `trackmesh up`."""

import http.client
import json
import random
import re
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from .recording import Exchange, RecordingWriter, RequestKind

EMPTY_BBOX = "0,-89,0.001,-88.999"
POLL_TIMEOUT_S = 4.0
READ_TIMEOUT_S = 2.0
STATUS_TIMEOUT_S = 0.3
STATUS_PHASE_S = 0.7
RETRY_DELAY_S = 0.1
READ_BACK_DURATION_S = 14
# Pictures are parsed after the run, so that a large one does not delay the other clients.
CYCLE_PATTERN = re.compile(rb'"cycle":\s*(\d+)')


class Recorder:
    """Runs one thread for each client until the last cycle of the scenario ends."""

    def __init__(self, run_directory: Path) -> None:
        listing = json.loads((run_directory / "nodes.json").read_text())
        scenario = tomllib.loads((run_directory / "scenario.toml").read_text())
        token = json.loads((run_directory / "launch.json").read_text())["api_token"]
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        nodes = listing["nodes"]
        self.addresses: dict[int, str] = {
            node["id"]: urlsplit(node["api"]).netloc for node in nodes
        }
        self.roots: list[int] = [node["id"] for node in nodes if node["role"] == "root"]
        self.radars: list[int] = [node["id"] for node in nodes if node["role"] == "radar"]
        self.first_cycle: int = listing["first_cycle"]
        self.end_cycle: int = self.first_cycle + int(scenario["duration_s"])
        self.random = random.Random(scenario["seed"])
        self.writer = RecordingWriter(run_directory / "audit")
        self.threads: list[threading.Thread] = []
        self.followed_radars: set[int] = set()

    def record_run(self, radar_client_count: int) -> None:
        self.wait_until(self.first_cycle)
        for root in self.roots:
            self.start_client(partial(self.follow_node, root))
            self.start_client(partial(self.read_newest, root, 0.1))
            self.start_client(partial(self.read_back_cycles, root))
        for radar in self.random.sample(self.radars, min(radar_client_count, len(self.radars))):
            self.start_client(partial(self.follow_node, radar))
            self.start_client(partial(self.read_newest, radar, 0.7))
        self.start_client(self.rotate_between_roots)
        self.poll_statuses()
        for thread in self.threads:
            thread.join()
        self.writer.write_index()

    def start_client(self, client: Callable[[], None]) -> None:
        self.threads.append(threading.Thread(target=client, daemon=True))
        self.threads[-1].start()

    def is_running(self) -> bool:
        return time.time() < self.end_cycle

    def wait_until(self, unix_s: float) -> None:
        time.sleep(max(0.0, unix_s - time.time()))

    def send_request(self, node: int, path: str, timeout_s: float) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(self.addresses[node], timeout=timeout_s)
        try:
            connection.request("GET", path, headers=self.headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def fetch_picture(
        self, client: str, kind: RequestKind, node: int, path: str, cycle: int | None = None
    ) -> tuple[int, bytes]:
        sent_at = time.time()
        timeout_s = READ_TIMEOUT_S if kind == "read" else POLL_TIMEOUT_S
        status, body = self.send_request(node, path, timeout_s)
        exchange = Exchange(client, kind, node, sent_at, time.time(), status, cycle)
        self.writer.add_exchange(exchange, body if status == 200 else None)
        if status != 200:
            time.sleep(RETRY_DELAY_S)
        return status, body

    def poll_picture(self, client: str, node: int, after: int, query: str = "") -> int:
        """Makes one long poll, and returns the next `after`."""
        path = f"/v1/picture?after={after}{query}"
        _, body = self.fetch_picture(client, "poll", node, path, after)
        match = CYCLE_PATTERN.search(body)
        return int(match[1]) if match else after

    def follow_node(self, node: int) -> None:
        after = 0
        while self.is_running():
            after = self.poll_picture(f"follower-{node}", node, after)

    def follow_partition(self, radar: int) -> None:
        """Follows `radar` until it is global again, which spares its radio afterwards."""
        client, after = f"partition-{radar}-{int(time.time()) - self.first_cycle}", 0
        while self.is_running() and radar in self.followed_radars:
            after = self.poll_picture(client, radar, after)

    def rotate_between_roots(self) -> None:
        """Changes the replica for each poll, and skips cycles at random."""
        after = 0
        while self.is_running():
            root = self.random.choice(self.roots)
            after = self.poll_picture("rotating", root, after, "&scope=global")
            time.sleep(self.random.choice([0, 0, 1.5, 4.0]))

    def read_newest(self, node: int, interval_s: float) -> None:
        while self.is_running():
            self.fetch_picture(f"reader-{node}", "read", node, f"/v1/picture?bbox={EMPTY_BBOX}")
            time.sleep(interval_s)

    def read_back_cycles(self, root: int) -> None:
        self.wait_until(self.end_cycle - READ_BACK_DURATION_S)
        pending = list(range(self.first_cycle, self.end_cycle))
        while pending and self.is_running():
            cycle = min(pending) if pending[0] + 1.5 > time.time() else pending[0]
            if cycle + 1.5 > time.time():
                time.sleep(RETRY_DELAY_S)
                continue
            pending.remove(cycle)
            path = f"/v1/pictures/{cycle}"
            status, _ = self.fetch_picture(f"read-back-{root}", "saved", root, path, cycle)
            if status not in (200, 404):
                pending.append(cycle)

    def fetch_scope(self, radar: int) -> str | None:
        """Records the radar's head load, and returns its scope as JSON text."""
        sent_at = time.time()
        status, body = self.send_request(radar, "/v1/status", STATUS_TIMEOUT_S)
        if status != 200:
            return None
        document = json.loads(body)
        exchange = Exchange("status", "status", radar, sent_at, time.time(), status)
        exchange.head_load = document["head_load"]
        self.writer.add_exchange(exchange)
        return json.dumps(document["scope"])

    def poll_statuses(self) -> None:
        """Asks every radar once a cycle, and keeps a client in each partition that they report."""
        with ThreadPoolExecutor(16) as pool:
            while self.is_running():
                scopes = dict(
                    zip(self.radars, pool.map(self.fetch_scope, self.radars), strict=True)
                )
                self.followed_radars -= {radar for radar in scopes if scopes[radar] == '"global"'}
                covered = {'"global"', "null", None}
                covered.update(scopes[radar] for radar in self.followed_radars)
                for radar in self.random.sample(self.radars, len(self.radars)):
                    if scopes[radar] not in covered:
                        covered.add(scopes[radar])
                        self.followed_radars.add(radar)
                        self.start_client(partial(self.follow_partition, radar))
                self.wait_until(int(time.time() - STATUS_PHASE_S) + 1 + STATUS_PHASE_S)
