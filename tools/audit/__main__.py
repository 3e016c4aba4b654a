"""Records a running `trackmesh up` through its HTTP API, and checks the promises.

Exits 0 if every promise held, 1 if one broke, and 2 if the run cannot be read.
"""

import argparse
import gc
import subprocess
import sys
import time
from pathlib import Path

from .checks import check_deliveries, check_recording
from .deliveries import read_deliveries
from .recorder import Recorder
from .recording import read_recording
from .truth import build_truth_command, read_truth

START_TIMEOUT_S = 120


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tools.audit", description=__doc__)
    parser.add_argument(
        "command",
        choices=["record", "check", "check-deliveries"],
        help="`check-deliveries` judges what the built-in clients got, also in a simulated run",
    )
    parser.add_argument("run_directory", type=Path, help="the --out directory of `trackmesh up`")
    parser.add_argument(
        "other_directories", type=Path, nargs="*", help="for `check`: those of the other hosts"
    )
    parser.add_argument("--faults", type=Path, help="for `check`: the faults injected from outside")
    parser.add_argument("--binary", type=Path, default="trackmesh", help="for `trackmesh truth`")
    parser.add_argument(
        "--radar-clients",
        type=int,
        default=3,
        help="how many random radars serve the whole picture throughout the run (default: 3)",
    )
    parser.add_argument(
        "--read-back-s",
        type=int,
        default=14,
        help="how long before the end the read-back of all cycles starts (default: 14)",
    )
    return parser.parse_args()


def record_run(run_directory: Path, radar_client_count: int, read_back_duration_s: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while not (run_directory / "nodes.json").exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    recorder = Recorder(run_directory)
    if not recorder.is_running():
        raise ValueError(f"the run in {run_directory} ended at cycle {recorder.end_cycle}")
    recorder.record_run(radar_client_count, read_back_duration_s)


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.command == "record":
            record_run(arguments.run_directory, arguments.radar_clients, arguments.read_back_s)
            return 0
        # The tables hold millions of tuples and no reference cycles, so collection only costs time.
        gc.disable()
        directories = [arguments.run_directory, *arguments.other_directories]
        truth_command = build_truth_command(arguments.binary, directories, arguments.faults)
        truth = read_truth(truth_command, arguments.run_directory)
        if arguments.command == "check":
            recording, check = read_recording(arguments.run_directory / "audit"), check_recording
        else:
            recording, check = read_deliveries(truth_command, truth.first_cycle), check_deliveries
    except (OSError, KeyError, ValueError, subprocess.CalledProcessError) as error:
        print(f"audit: {type(error).__name__}: {error}", file=sys.stderr)
        return 2
    findings = check(recording, truth)
    print(findings.format_summary())
    return 0 if all(map(findings.is_held, findings.promises)) else 1


if __name__ == "__main__":
    sys.exit(main())
