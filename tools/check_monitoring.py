"""Evaluates each panel and alert of packaging/monitoring in Prometheus, on a run with faults.

python tools/check_monitoring.py target/debug/trackmesh      # 2 minutes; needs `prometheus`
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

MONITORING_DIRECTORY = Path(__file__).resolve().parent.parent / "packaging" / "monitoring"
DURATION_S = 100
SCENARIO = f"""
seed = 1
duration_s = {DURATION_S}
roots = [{{ position_km = [0, 0] }}, {{ position_km = [8, 0] }}, {{ position_km = [16, 0] }}]
radars = [{{ kind = "boat", count = 8, area_km = [2, 2, 14, 12], speed_mps = [1, 4] }}]
targets = [{{ domain = "surface", count = 200, area_km = [-15, -15, 30, 30], speed_mps = [1, 9] }}]
faults = [
  {{ action = "kill", at_s = 15, duration_s = 80, select = "radar" }},
  {{ action = "kill", at_s = 20, duration_s = 50, select = "root_leader" }},
  {{ action = "misalign", at_s = 40, duration_s = 55, select = "radar", heading_deg = 20 }},
]
"""
# At SAMPLE_TIMES_S: before the faults, without a root and a radar, and without the feeds.
EXPECTED_VALUES = {
    "Roots with a live global picture": (3, 2, 3),
    "Silent radars on duty": (0, 1, 1),
    "Failed feeds": (0, 0, 7),
}
SAMPLE_TIMES_S = (14, 60, 93)
FEED_FAILURE_TIME_S = 80
EXPECTED_ALERTS = {"TrackmeshRadarSilent", "TrackmeshRootDown"}


def start_process(stack: ExitStack, *arguments: str | Path) -> int:
    process = subprocess.Popen(arguments, stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process.pid


def pause_generator(launcher_pid: int) -> None:
    children = Path(f"/proc/{launcher_pid}/task/{launcher_pid}/children").read_text().split()
    (pid,) = (pid for pid in children if "Generator" in Path(f"/proc/{pid}/cmdline").read_text())
    os.kill(int(pid), signal.SIGSTOP)


def query_range(address: str, expression: str, start_time: int) -> list[dict[str, Any]]:
    times = {"start": start_time, "end": start_time + DURATION_S, "step": 1}
    query = urllib.parse.urlencode({"query": expression.replace("$job", "trackmesh"), **times})
    with urllib.request.urlopen(f"http://{address}/api/v1/query_range?{query}") as response:
        series: list[dict[str, Any]] = json.load(response)["data"]["result"]
    return series


def list_problems(address: str, start_time: int) -> list[str]:
    problems = []
    for panel in json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]:
        title, (target,) = panel["title"], panel["targets"]
        series = query_range(address, target["expr"], start_time)
        values = [float(value) for one in series for _, value in one["values"]] or [0]
        print(f"{title}: {len(series)} series, from {min(values):.4g} to {max(values):.4g}")
        if not series:
            problems.append(f"{title} has no data")
        for label in ("radar", "instance"):
            is_in_legend = "{{" + label + "}}" in target["legendFormat"]
            if any((label in one["metric"]) != is_in_legend for one in series):
                problems.append(f"the legend and the series of {title} differ in {label}")
        if series and title in EXPECTED_VALUES:
            samples = dict(series[0]["values"])
            actual = tuple(float(samples[start_time + time_s]) for time_s in SAMPLE_TIMES_S)
            if actual != EXPECTED_VALUES[title]:
                problems.append(f"{title} is {actual}; expected {EXPECTED_VALUES[title]}")
    firing = query_range(address, 'ALERTS{alertstate="firing"}', start_time)
    alerts = {one["metric"]["alertname"] for one in firing}
    print("Alerts:", *sorted(alerts))
    if alerts != EXPECTED_ALERTS:
        problems.append(f"the alerts are {sorted(alerts)}; expected {sorted(EXPECTED_ALERTS)}")
    return problems


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--prometheus-address", default="127.0.0.1:9390")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        scenario, config, run = (directory / name for name in ["run.toml", "config.json", "run"])
        scenario.write_text(SCENARIO)
        launcher_pid = start_process(stack, arguments.binary, "up", scenario, "--out", run)
        deadline = time.monotonic() + 120
        while not (run / "nodes.json").exists():
            assert time.monotonic() < deadline, "the run has not started"
            time.sleep(0.1)
        nodes = json.loads((run / "nodes.json").read_text())
        roots = [node["api"] for node in nodes["nodes"] if node["role"] == "root"]
        targets = [url.removeprefix("http://") for url in roots]
        settings = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
            "scrape_configs": [{"job_name": "trackmesh", "static_configs": [{"targets": targets}]}],
        }
        config.write_text(json.dumps(settings))
        start_process(
            stack,
            "prometheus",
            f"--config.file={config}",
            f"--storage.tsdb.path={directory / 'series'}",
            f"--web.listen-address={arguments.prometheus_address}",
            "--log.level=error",
        )
        time.sleep(nodes["first_cycle"] + FEED_FAILURE_TIME_S - time.time())
        pause_generator(launcher_pid)
        time.sleep(nodes["first_cycle"] + DURATION_S - time.time())
        problems = list_problems(arguments.prometheus_address, nodes["first_cycle"])
    for problem in problems:
        print("FAILED:", problem)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
