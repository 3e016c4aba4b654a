"""Positions a fleet of radars among the targets, and samples their track lists in each cycle."""

import itertools
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import asdict

import numpy as np
import pymap3d

from .radar import PROFILES, Conditions, Radar
from .track_lists import LocalTrack, TargetTruth, TrackList
from .tracker import Estimate, Tracker
from .trajectories import Array, Trajectory, generate_aircraft

FIRST_CYCLE = 1_800_000_000
ROOT_IDS = (1, 2, 3)
LEAD_IN_S = 30
"""The trackers run for this long before the first cycle."""
ANCHOR_SPREAD_DEG = 0.04


def simulate_fleet(
    recorded: list[Trajectory],
    aircraft_count: int,
    radar_count: int,
    duration_s: int,
    conditions: Conditions,
    random: np.random.Generator,
) -> list[TrackList]:
    """Returns the lists ordered by cycle and radar."""
    sites = [target.path(np.clip(0, *target.path.x[[0, -1]]))[:2] for target in recorded]
    centre = np.median(sites, axis=0)
    targets = recorded + [
        generate_aircraft(f"aircraft-{index}", centre, -LEAD_IN_S, duration_s + LEAD_IN_S, random)
        for index in range(aircraft_count)
    ]
    domains = {target.domain for target in targets}
    profiles = itertools.cycle(profile for profile in PROFILES if profile.domain in domains)
    track_lists: list[TrackList] = []
    for radar_id, radar_random in enumerate(random.spawn(radar_count), start=max(ROOT_IDS) + 1):
        anchor = sites[random.integers(len(sites))] + random.normal(0, ANCHOR_SPREAD_DEG, 2)
        radar = Radar(next(profiles), anchor, conditions, radar_random)
        track_lists.extend(simulate_radar(radar_id, radar, targets, duration_s))
    return sorted(track_lists, key=lambda item: (item["cycle"], item["radar"]))


def simulate_radar(
    radar_id: int, radar: Radar, targets: list[Trajectory], duration_s: int
) -> Iterator[TrackList]:
    profile, tracker = radar.profile, Tracker(radar)
    targets = [target for target in targets if target.domain == profile.domain]
    first_scan_s = radar.random.uniform(0, profile.scan_period_s) - LEAD_IN_S
    for start_s in np.arange(first_scan_s, duration_s, profile.scan_period_s).tolist():
        tracker.process_scan(start_s, radar.scan_targets(start_s, targets))
    events = deque(sorted(tracker.events, key=lambda event: event.time_s))
    estimates: dict[int, Estimate] = {}
    for step in range(duration_s):
        while events and events[0].time_s + profile.latency_s <= step:
            _, number, estimate = events.popleft()
            if estimate is None:
                del estimates[number]
            else:
                estimates[number] = estimate
        states = [radar.compute_position(step), *(item.state[:2] for item in estimates.values())]
        origin, *positions = radar.convert_to_geodetic(np.array(states)).round(7)
        yield TrackList(
            radar=radar_id,
            cycle=FIRST_CYCLE + step,
            lat=float(origin[0]),
            lon=float(origin[1]),
            range_m=profile.range_m,
            profile=asdict(profile),
            tracks=[
                build_local_track(radar, step, number, estimate, position)
                for (number, estimate), position in zip(estimates.items(), positions, strict=True)
            ],
        )


def build_local_track(
    radar: Radar, step: int, number: int, estimate: Estimate, position: Array
) -> LocalTrack:
    target, altitude_sigma_m = estimate.target, radar.profile.altitude_sigma_m
    range_m = math.dist(estimate.state[:2], radar.compute_position(step))
    sigma_m = radar.compute_true_sigma_m(range_m, target.length_m if target else 0)
    return LocalTrack(
        number=number,
        domain=radar.profile.domain,
        time_offset_us=round((estimate.time_s - step) * 1e6),
        lat=float(position[0]),
        lon=float(position[1]),
        east_mps=round(float(estimate.state[2]), 2),
        north_mps=round(float(estimate.state[3]), 2),
        alt_m=None if estimate.alt_m is None else round(float(estimate.alt_m), 1),
        covariance_m2=estimate.position_covariance[[0, 0, 1], [0, 1, 1]].round(2).tolist(),
        velocity_sigma_mps=round(estimate.velocity_sigma_mps, 2),
        altitude_sigma_m=altitude_sigma_m and altitude_sigma_m / 2,
        target=target.name if target else None,
        truth=build_truth(target, step, sigma_m) if target else None,
    )


def build_truth(target: Trajectory, step: int, sigma_m: float) -> TargetTruth | None:
    before, (lat, lon, alt_m), after = target.path([step - 0.5, step, step + 0.5]).tolist()
    if math.isnan(before[0] + after[0]):
        return None
    east_mps, north_mps, _ = pymap3d.geodetic2enu(*after, *before)
    return TargetTruth(
        lat=round(lat, 7),
        lon=round(math.remainder(lon, 360), 7),
        alt_m=round(alt_m, 1),
        east_mps=round(float(east_mps), 2),
        north_mps=round(float(north_mps), 2),
        length_m=round(target.length_m),
        sigma_m=round(sigma_m, 1),
    )
