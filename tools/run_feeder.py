"""Feeds simulated radars on recorded trajectories to real nodes, and scores their pictures.

Exits 0 if every figure is within its limits, 1 if one is not, and 2 if the run is impossible.
"""

import argparse
import dataclasses
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
from feeder.live import play_track_lists
from feeder.radar import Conditions
from feeder.replay import replay_track_lists
from feeder.report import LIMITS, LIVENESS_LIMITS
from feeder.scoring import score_pictures
from feeder.simulation import simulate_fleet
from feeder.track_lists import TrackList, read_json_lines, write_json_lines
from feeder.trajectories import read_trajectories

OPTION_RANGES = {
    "radars": (1, 200),
    "aircraft": (0, 1000),
    "duration_s": (20, 3600),
    "detection_probability": (0, 1),
    "clutter_per_scan": (0, 500),
    "compass_sigma_deg": (0, 10),
    "max_error_scale": (0.8, 10),
}


def parse_arguments() -> argparse.Namespace:
    world = argparse.ArgumentParser(add_help=False)
    world.add_argument("trajectories", type=Path, help="a CSV file of AIS or ADS-B positions")
    world.add_argument("--seed", type=int, default=1)
    world.add_argument("--duration-s", type=int, default=200)
    world.add_argument("--offset-s", type=float, default=600, help="from the earliest row")
    world.add_argument("--radars", type=int, default=15)
    world.add_argument("--aircraft", type=int, default=30, help="synthetic ones to add")
    for field in dataclasses.fields(Conditions):
        world.add_argument(f"--{field.name.replace('_', '-')}", type=float, default=field.default)
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[world], help="feed real nodes and score them")
    run.add_argument("--out", type=Path, required=True, help="a new directory for the run")
    run.add_argument("--binary", type=Path, default=Path("target/release/trackmesh"))
    run.add_argument(
        "--undeclared-sensors", action="store_true", help="configure no sensor properties"
    )
    run.add_argument(
        "--liveness-only", action="store_true", help="apply only limits that a busy host meets"
    )
    replay = commands.add_parser("replay", parents=[world], help="feed simulated nodes instead")
    replay.add_argument("--binary", type=Path, default=Path("target/debug/examples/replay_feed"))
    replay.add_argument(
        "--expected-failures",
        nargs="+",
        choices=LIMITS,
        default=[],
        metavar="FIGURE",
        help="exit 0 only if exactly these figures are beyond their limits",
    )
    parser.set_defaults(liveness_only=False, expected_failures=[])
    write = commands.add_parser("write", parents=[world], help="only write the track lists")
    write.add_argument("--out", type=Path, required=True, help="the JSON Lines file")
    score = commands.add_parser("score", help="score recorded pictures")
    score.add_argument("track_lists", type=Path)
    score.add_argument("pictures", type=Path, help="as from `trackmesh watch --format json`")
    arguments = parser.parse_args()
    for name, (low, high) in OPTION_RANGES.items():
        if not low <= (value := getattr(arguments, name, low)) <= high:
            parser.error(f"--{name.replace('_', '-')} must be {low} to {high}, and is {value}")
    return arguments


def generate_track_lists(arguments: argparse.Namespace) -> list[TrackList]:
    random, duration_s = np.random.default_rng(arguments.seed), arguments.duration_s
    recorded = read_trajectories(arguments.trajectories, arguments.offset_s, duration_s, random)
    conditions = Conditions(*(getattr(arguments, f.name) for f in dataclasses.fields(Conditions)))
    return simulate_fleet(
        recorded, arguments.aircraft, arguments.radars, duration_s, conditions, random
    )


def execute_command(arguments: argparse.Namespace) -> int:
    if arguments.command == "write":
        write_json_lines(arguments.out, generate_track_lists(arguments))
        return 0
    if arguments.command == "run":
        track_lists = generate_track_lists(arguments)
        arguments.out.mkdir(parents=True)
        declares_sensors = not arguments.undeclared_sensors
        play_track_lists(track_lists, arguments.binary, arguments.out, declares_sensors)
        write_json_lines(arguments.out / "track-lists.jsonl", track_lists)
        pictures = read_json_lines(arguments.out / "pictures.jsonl")
    elif arguments.command == "replay":
        track_lists = generate_track_lists(arguments)
        pictures = replay_track_lists(track_lists, arguments.binary)
    else:
        track_lists, pictures = map(read_json_lines, (arguments.track_lists, arguments.pictures))
    report = score_pictures(track_lists, pictures)
    print(report.format_summary())
    failures = report.list_failures(LIVENESS_LIMITS if arguments.liveness_only else LIMITS)
    if set(failures) == set(arguments.expected_failures):
        return 0
    print(f"feeder: {failures} failed, expected {arguments.expected_failures}", file=sys.stderr)
    return 1


def main() -> int:
    # SIGTERM then unwinds the deployment, which stops the nodes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return execute_command(parse_arguments())
    except KeyError as error:
        print(f"feeder: a track list or picture lacks the member {error}", file=sys.stderr)
    except (AssertionError, OSError, ValueError, subprocess.SubprocessError) as error:
        print(f"feeder: {error}", file=sys.stderr)
    return 2


if __name__ == "__main__":
    sys.exit(main())
