"""Upgrades 3 roots and 120 radars to a build whose messages differ, and checks every promise.

    python tools/check_upgrade.py build target/next      # several minutes
    python tools/check_upgrade.py run target/debug/trackmesh target/next/target/debug/trackmesh

The next build is HEAD with NEXT_RELEASE_EDITS, which also show how to add a protocol version.
"""

import argparse
import json
import random
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
PROTOCOL_2_MARKER = "read a message of protocol 2"
# The path, the text and its replacement. From its start, the next build adds a record to each hello
# and a field to each positional message. Protocol 2 gives most other messages another first byte.
NEXT_RELEASE_EDITS = [
    ("Cargo.toml", '\nversion = "0.', '\nversion = "9.'),
    ("crates/types/src/fleet.rs", "{ min: 1, max: 1 }", "{ min: 1, max: 2 }"),
    (
        "crates/wire/src/messages/positional.rs",
        'grow");\n',
        'grow");\n        prost::encoding::uint32::encode(15, &7, &mut bytes);\n',
    ),
    ("crates/mesh/src/routing/hello_body.rs", "BYTES: usize = 12;", "BYTES: usize = 16;"),
    (
        "crates/mesh/src/routing/hello_body.rs",
        "bodies.push(body);",
        "encode_into(&mut body, &(127u8, &[8u8, 7][..]));\n            bodies.push(body);",
    ),
    (
        "crates/wire/src/messages/payload.rs",
        "            MESSAGE_TAG => ",
        f"""            0xD1 => {{
                static FIRST_READ: std::sync::Once = std::sync::Once::new();
                FIRST_READ.call_once(|| eprintln!("{PROTOCOL_2_MARKER}"));
                M::decode(&[&[MESSAGE_TAG], body].concat()).map(Self::Message)
            }}
            MESSAGE_TAG => """,
    ),
    (
        "crates/node/src/context.rs",
        "self.send_payload(destination, message.get_priority(), message.encode());",
        """let mut bytes = message.encode();
        if self.mesh.get_protocol() >= Some(2) {
            bytes[0] = 0xD1;
        }
        self.send_payload(destination, message.get_priority(), bytes);""",
    ),
]

# Each cell is 20 km square and has 12 radars. The roots are south of the cells.
CELLS = [(20 * column, 20 * row) for column in range(5) for row in range(2)]
ROOT_POSITIONS_KM = [(20, -4), (50, -4), (80, -4)]
FIRST_ABSENT_CELL, SECOND_ABSENT_CELL = (80, 20), (0, 20)
RESTART_INTERVAL_S = 5


@dataclass(frozen=True)
class Step:
    time_s: int
    action: str
    area_km: tuple[int, int, int, int] | None = None
    expected_text: str = ""


def get_cell_area(cell: tuple[int, int]) -> tuple[int, int, int, int]:
    return cell[0], cell[1], cell[0] + 20, cell[1] + 20


def plan_upgrade(seed: int) -> list[Step]:
    """Restarts in random order. One cell is absent during them, and one during `finalize`."""
    areas = [get_cell_area(cell) for cell in CELLS if cell != FIRST_ABSENT_CELL]
    areas += [(x - 1, y - 1, x + 1, y + 1) for x, y in ROOT_POSITIONS_KM]
    random.Random(seed).shuffle(areas)
    restarts = [("upgrade", area) for area in areas]
    restarts[6:6] = [("roll back", areas[0]), ("roll back", areas[1])]
    restarts += [("upgrade", areas[0]), ("upgrade", areas[1])]
    steps = [Step(12, "cut off", get_cell_area(FIRST_ABSENT_CELL))]
    for index, (action, area) in enumerate(restarts):
        steps.append(Step(15 + RESTART_INTERVAL_S * index, action, area))
    return [
        *steps,
        Step(100, "finalize", expected_text="radars have not reported a build with protocol 2"),
        Step(102, "return"),
        Step(114, "upgrade", get_cell_area(FIRST_ABSENT_CELL)),
        Step(124, "cut off", get_cell_area(SECOND_ABSENT_CELL)),
        Step(127, "change-key", expected_text="Saved on a majority"),
        Step(130, "finalize", expected_text="Saved on a majority"),
        Step(142, "status", expected_text="behind this revision"),
        Step(172, "return"),
        Step(185, "status", expected_text="protocol 2 (finalized), group key 1"),
    ]


def plan_late_rollback() -> list[Step]:
    """Breaks the promises on purpose: one cell returns to the old build after `finalize`."""
    return [
        Step(5, "upgrade", (-10, -10, 110, 50)),
        Step(20, "finalize", expected_text="Saved on a majority"),
        Step(25, "roll back", get_cell_area(FIRST_ABSENT_CELL)),
        Step(45, "status", expected_text="is too old for protocol 2"),
    ]


def format_scenario(steps: list[Step], seed: int) -> str:
    lines = [f"seed = {seed}", f"duration_s = {steps[-1].time_s + 5}"]
    lines += [f"[[roots]]\nposition_km = [{x}, {y}]" for x, y in ROOT_POSITIONS_KM]
    for x, y in CELLS:
        area_km = [x + 1, y + 1, x + 19, y + 19]
        lines.append("[[radars]]\nkind = 'boat'\ncount = 12\nspeed_mps = [1, 4]")
        lines.append(f"area_km = {area_km}")
    for domain, count, speed_mps in [("surface", 800, [1, 20]), ("air", 200, [30, 280])]:
        lines.append(f"[[targets]]\ndomain = '{domain}'\ncount = {count}\nspeed_mps = {speed_mps}")
        lines.append("area_km = [0, 0, 100, 40]")
    for index, step in enumerate(steps):
        if step.area_km is not None:
            action, end_s = "kill", step.time_s + 2
            if step.action == "cut off":
                action = "partition"
                end_s = next(later.time_s for later in steps[index:] if later.action == "return")
            lines.append(f"[[faults]]\naction = '{action}'\nat_s = {step.time_s}")
            lines.append(f"duration_s = {end_s - step.time_s}\narea_km = {list(step.area_km)}")
    return "\n".join(lines)


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=60)
    return result.stdout + result.stderr


def run_steps(steps: list[Step], old: Path, new: Path, directory: Path, seed: int) -> int:
    """Returns the exit code of `up`, which is 0 if every promise has held."""
    directory.mkdir(parents=True)
    scenario, program, config = (directory / name for name in ["run.toml", "program", "root.toml"])
    run_directory = directory / "run"
    scenario.write_text(format_scenario(steps, seed))
    config.write_text(
        "id = 1\nkey_file = ''\ndata_directory = 'run/data/replica-1'\nreplicas = [1, 2, 3]\n"
        "position = [0, 0]\nradio = { subnet = '198.18.0.0/16', rate_mbit_s = 10 }"
    )
    program.symlink_to(old)
    command = [old, "up", scenario, "--out", run_directory, "--restart-program", program]
    with subprocess.Popen([*map(str, command), "--log-level", "info"]) as launcher:
        try:
            while not (run_directory / "nodes.json").exists():
                assert launcher.poll() is None, "the launcher has exited"
                time.sleep(0.2)
            first_cycle = json.loads((run_directory / "nodes.json").read_text())["first_cycle"]
            is_finalized = False
            for step in steps:
                time.sleep(max(0, first_cycle + step.time_s - time.time()))
                has_marker = PROTOCOL_2_MARKER in (run_directory / "nodes.log").read_text()
                assert has_marker == is_finalized, f"protocol 2 in use: {has_marker}, at {step}"
                output = ""
                if step.action in ("upgrade", "roll back"):
                    program.unlink()
                    program.symlink_to(new if step.action == "upgrade" else old)
                elif step.action == "status":
                    output = run_command(new, "status", run_directory)
                    output = output[output.index("Fleet revision") :]
                elif step.action in ("finalize", "change-key"):
                    output = run_command(new, "units", step.action, "--config", config)
                    is_finalized |= step.action == "finalize" and "Saved" in output
                print(f"{step.time_s} s: {step.action} {step.area_km or ''} {output}", flush=True)
                assert step.expected_text in output, f"expected {step.expected_text!r}"
        except BaseException:
            launcher.kill()
            raise
    return launcher.returncode


def build_next_release(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=ROOT_DIRECTORY)
    subprocess.run(["tar", "--extract"], input=archive, cwd=directory, check=True)
    for name, text, replacement in NEXT_RELEASE_EDITS:
        source = (directory / name).read_text()
        assert source.count(text) == 1, f"{name} has {text!r} {source.count(text)} times"
        (directory / name).write_text(source.replace(text, replacement))
    subprocess.run(["cargo", "build"], cwd=directory, check=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("build").add_argument("directory", type=Path)
    run_parser = commands.add_parser("run")
    run_parser.add_argument("old", type=Path)
    run_parser.add_argument("new", type=Path)
    run_parser.add_argument("--out", type=Path, default=Path("target/upgrade"))
    run_parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.command == "build":
        build_next_release(arguments.directory)
        return 0
    programs, seed = (arguments.old.resolve(), arguments.new.resolve()), arguments.seed
    exit_code = run_steps(plan_upgrade(seed), *programs, arguments.out / "rolling", seed)
    run_steps(plan_late_rollback(), *programs, arguments.out / "late-rollback", seed)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
