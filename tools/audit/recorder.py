"""The clients that attach to a running `trackmesh up`."""

import http.client
import json
import random
import re
import ssl
import threading
import time
import tomllib
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from .recording import BoundingBox, Exchange, RecordingWriter, RequestKind
from .truth import Position

EMPTY_BBOX = "0,-89,0.001,-88.999"
POLL_TIMEOUT_S = 4.0
READ_TIMEOUT_S = 2.0
STATUS_TIMEOUT_S = 0.3
STATUS_PHASE_S = 0.7
RETRY_DELAY_S = 0.1
ARCHIVE_INTERVAL_S = 0.5
POLLS_PER_AREA = 7
MAX_UNSEEN_CYCLES = 60
# Pictures are parsed after the run, so that a large one does not delay the other clients.
CYCLE_PATTERN = re.compile(rb'"cycle":\s*(\d+)')
GLOBAL_SCOPE_PATTERN = re.compile(rb'"scope":\s*"global"')
POSITION_PATTERN = re.compile(rb'"lat":\s*([-.\de]+),\s*"lon":\s*([-.\de]+)')
ID_PATTERNS = [
    re.compile(rb'"id":\s*"(\d+)",\s*' + member)
    for member in (rb'"domain"', rb'"reason"', rb'"reason":\s*"merged"')
]
"""The IDs of live tracks, of ended ones and of merged ones."""


def parse_cycle(body: bytes) -> int:
    """Returns the cycle of the picture in `body`, or 0 if it holds none."""
    match = CYCLE_PATTERN.search(body)
    return int(match[1]) if match else 0


def span_box(first: Position, second: Position) -> BoundingBox:
    """Returns the narrower box with these corners, which may cross the antimeridian."""
    south, north = sorted((first[0], second[0]))
    west, east = sorted((first[1], second[1]))
    return (west, south, east, north) if east - west <= 180 else (east, south, west, north)


class Recorder:
    """Runs one thread for each client until the last cycle of the scenario ends."""

    def __init__(self, run_directory: Path) -> None:
        listing = json.loads((run_directory / "nodes.json").read_text())
        scenario = tomllib.loads((run_directory / "scenario.toml").read_text())
        token = json.loads((run_directory / "launch.json").read_text())["api_token"]
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        ca_file = run_directory / "ca.crt"
        self.tls = ssl.create_default_context(cafile=ca_file) if token else None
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
        self.saved_cycles: set[int] = set()
        """The cycles that may have been saved. Their numbers jump when clocks are ahead."""
        self.newest_body = b""
        """The last global picture that `rotating` or `roaming` received."""

    def record_run(self, radar_client_count: int, read_back_duration_s: int) -> None:
        self.wait_until(self.first_cycle)
        for root in self.roots:
            self.start_client(partial(self.follow_node, root))
            self.start_client(partial(self.read_newest, root, 0.1))
            self.start_client(partial(self.read_back_cycles, root, read_back_duration_s))
        for radar in self.random.sample(self.radars, min(radar_client_count, len(self.radars))):
            self.start_client(partial(self.follow_node, radar))
            self.start_client(partial(self.read_newest, radar, 0.7))
        area_radars = self.random.sample(self.radars, min(radar_client_count, 1))
        for index, node in enumerate([self.random.choice(self.roots), *area_radars * 2]):
            self.start_client(partial(self.follow_areas, f"area-{node}-{index}", node))
        self.start_client(partial(self.rotate_between_nodes, "rotating", self.roots, 4.0))
        if radar_client_count:
            self.start_client(partial(self.rotate_between_nodes, "roaming", self.radars, 10.0))
        self.start_client(self.follow_streams)
        self.start_client(self.query_archives)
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

    def create_connection(self, node: int, timeout_s: float) -> http.client.HTTPConnection:
        address = self.addresses[node]
        if self.tls:
            return http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls)
        return http.client.HTTPConnection(address, timeout=timeout_s)

    def send_request(self, node: int, path: str, timeout_s: float) -> tuple[int, bytes]:
        connection = self.create_connection(node, timeout_s)
        try:
            connection.request("GET", path, headers=self.headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def fetch_answer(
        self,
        client: str,
        kind: RequestKind,
        node: int,
        path: str,
        cycle: int | None = None,
        bbox: BoundingBox | None = None,
        track_id: str | None = None,
    ) -> tuple[int, bytes]:
        sent_at = time.time()
        timeout_s = READ_TIMEOUT_S if kind == "read" else POLL_TIMEOUT_S
        status, body = self.send_request(node, path, timeout_s)
        exchange = Exchange(client, kind, node, sent_at, time.time(), status, cycle)
        exchange.bbox, exchange.track_id = bbox, track_id
        self.writer.add_exchange(exchange, body if status == 200 else None)
        if kind == "read" and GLOBAL_SCOPE_PATTERN.search(body):
            newest = parse_cycle(body)
            self.saved_cycles.update(
                range(max(self.first_cycle, newest - MAX_UNSEEN_CYCLES), newest + 1)
            )
        if status != 200:
            time.sleep(RETRY_DELAY_S)
        return status, body

    def poll_picture(self, client: str, node: int, after: int) -> int:
        """Makes one long poll, and returns the next `after`."""
        path = f"/v1/picture?after={after}"
        _, body = self.fetch_answer(client, "poll", node, path, after)
        return parse_cycle(body) or after

    def follow_node(self, node: int) -> None:
        after = 0
        while self.is_running():
            after = self.poll_picture(f"follower-{node}", node, after)

    def follow_partition(self, radar: int) -> None:
        """Follows `radar` until it is global again, which spares its radio afterwards."""
        client, after = f"partition-{radar}-{int(time.time()) - self.first_cycle}", 0
        while self.is_running() and radar in self.followed_radars:
            after = self.poll_picture(client, radar, after)

    def rotate_between_nodes(self, client: str, nodes: list[int], max_pause_s: float) -> None:
        """Changes the node for each poll, and skips cycles at random."""
        after = 0
        while self.is_running():
            node = self.random.choice(nodes)
            path = f"/v1/picture?after={after}&scope=global"
            status, body = self.fetch_answer(client, "poll", node, path, after)
            if status == 200:
                after, self.newest_body = parse_cycle(body), body
            time.sleep(self.random.choice([0, 0, 1.5, max_pause_s]))

    def follow_streams(self) -> None:
        """Reads the global JSON stream of a random replica, and changes it every few seconds."""
        after = 0
        while self.is_running():
            root, sent_at = self.random.choice(self.roots), time.time()
            deadline = min(self.end_cycle, sent_at + self.random.uniform(3, 15))
            connection = self.create_connection(root, POLL_TIMEOUT_S)
            with closing(connection), suppress(OSError, http.client.HTTPException):
                path = f"/v1/stream?format=json&scope=global&after={after}"
                connection.request("GET", path, headers=self.headers)
                response = connection.getresponse()
                while response.status == 200 and time.time() < deadline:
                    if not (line := response.readline()).endswith(b"\n"):
                        break
                    if line.strip():
                        exchange = Exchange(
                            "stream", "poll", root, sent_at, time.time(), 200, after
                        )
                        self.writer.add_exchange(exchange, line)
                        after = parse_cycle(line)
            time.sleep(self.random.choice([RETRY_DELAY_S, 2.5]))

    def follow_areas(self, client: str, node: int) -> None:
        """Long polls a box between two random tracks, and then another."""
        after = 0
        while self.is_running():
            positions = POSITION_PATTERN.findall(self.newest_body)
            if not positions:
                time.sleep(RETRY_DELAY_S)
                continue
            bbox = span_box(*((float(a), float(b)) for a, b in self.random.choices(positions, k=2)))
            for _ in range(POLLS_PER_AREA):
                path = f"/v1/picture?after={after}&bbox={','.join(map(str, bbox))}"
                _, body = self.fetch_answer(client, "area", node, path, after, bbox)
                after = parse_cycle(body) or after

    def query_archives(self) -> None:
        """Asks random replicas for past cycles and track histories, also while they recover."""
        id_lists: list[list[bytes]] = [[] for _ in ID_PATTERNS]
        while self.is_running():
            time.sleep(ARCHIVE_INTERVAL_S)
            body, root = self.newest_body, self.random.choice(self.roots)
            if not body:
                continue
            newest = parse_cycle(body)
            cycle = self.random.randint(min(self.first_cycle, newest), newest)
            self.fetch_answer("archive", "saved", root, f"/v1/pictures/{cycle}", cycle)
            id_lists[0].clear()
            for ids, pattern in zip(id_lists, ID_PATTERNS, strict=True):
                ids.extend(pattern.findall(body))
            if ids := self.random.choice(id_lists):
                track_id = self.random.choice(ids).decode()
                path = f"/v1/tracks/{track_id}?from={self.first_cycle}&to={newest}"
                self.fetch_answer("archive", "history", root, path, newest, track_id=track_id)

    def read_newest(self, node: int, interval_s: float) -> None:
        while self.is_running():
            self.fetch_answer(f"reader-{node}", "read", node, f"/v1/picture?bbox={EMPTY_BBOX}")
            time.sleep(interval_s)

    def read_back_cycles(self, root: int, duration_s: int) -> None:
        self.wait_until(self.end_cycle - duration_s)
        finished: set[int] = set()
        failure_counts: Counter[int] = Counter()
        while self.is_running():
            pending = self.saved_cycles.copy() - finished
            if not pending:
                time.sleep(RETRY_DELAY_S)
                continue
            cycle = min(pending, key=lambda cycle: (failure_counts[cycle], cycle))
            path = f"/v1/pictures/{cycle}"
            status, _ = self.fetch_answer(f"read-back-{root}", "saved", root, path, cycle)
            if status in (200, 404):
                finished.add(cycle)
            failure_counts[cycle] += 1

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
