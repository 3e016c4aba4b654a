"""Fits the simulator's cost of each unit of work to the measured times of the root merge.

    RAYON_NUM_THREADS=1 trackmesh simulate scale --duration-s 12 --compute-factor 1 \\
        --log-filter trackmesh_sim::host::compute_cost=trace 2> jobs.log
    python tools/fit_compute_cost.py jobs.log

The example `replay_merge --log-work` of trackmesh-sim writes the same log faster, without heads.

The output is the table of `get_cost_ns` in crates/sim/src/host/compute_cost.rs.
"""

import argparse
import re
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

CORE_COUNT = 7
JOB_PATTERN = re.compile(r"serial_us=(\d+) total_us=(\d+) work=\{(.*)\}")
# The variance of a job's time is taken to grow with that time, from this one on.
MIN_WEIGHTED_TIME_NS = 1e6


def read_jobs(path: Path) -> list[tuple[float, dict[str, int]]]:
    """Returns the duration of each job on CORE_COUNT cores in ns, and its work."""
    jobs = []
    for serial_us, total_us, work in JOB_PATTERN.findall(path.read_text()):
        parallel_us = max(int(total_us) - int(serial_us), 0)
        counts = {unit: int(count) for unit, count in re.findall(r"(\w+): (\d+)", work)}
        jobs.append((1e3 * (int(serial_us) + parallel_us / CORE_COUNT), counts))
    return jobs


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("logs", nargs="+", type=Path, help="trace logs of simulated runs")
    jobs = [job for path in parser.parse_args().logs for job in read_jobs(path)]
    if not jobs:
        parser.error("the logs hold no job; set --compute-factor and --log-filter")
    units = sorted({unit for _, counts in jobs for unit in counts})
    work = np.array([[counts.get(unit, 0) for unit in units] for _, counts in jobs], dtype=float)
    times_ns = np.array([time_ns for time_ns, _ in jobs])
    weights = np.ones(len(jobs))
    for _ in range(4):
        costs_ns, _residual = nnls(work * weights[:, None], times_ns * weights)
        weights = 1 / np.sqrt(np.maximum(work @ costs_ns, MIN_WEIGHTED_TIME_NS))
    for unit, cost_ns, count in zip(units, costs_ns, work.sum(axis=0), strict=True):
        print(f"WorkUnit::{unit} => {cost_ns:.0f}.0, // {cost_ns * count / 1e9:.2f} s in all")
    error_share = np.abs(work @ costs_ns - times_ns).sum() / times_ns.sum()
    print(f"{len(jobs)} jobs, {times_ns.sum() / 1e9:.1f} s, absolute error {error_share:.0%}")


if __name__ == "__main__":
    main()
