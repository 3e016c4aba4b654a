//! Selects the track list that a radar reports in each cycle, and knows the health of its feed.
//!
//! A list that arrives at the start of its cycle is reported at once. In its absence the newest
//! list is reported, with its true time stamps, so that a late list delays no other radar.

use std::time::Duration;

use trackmesh_types::{Cycle, FeedFault, Instant, Now, TrackList, UnixTime};

/// A list that is taken this long before the start of a cycle belongs to it. Clocks differ a little.
const MAX_LEAD_S: f64 = 0.1;
/// A list that arrives later than this after the start of its cycle is late.
const LIST_TIMEOUT: Duration = Duration::from_millis(90);
/// The held list is reported no sooner than this after a timeout has found the next one missing. The
/// driver polls its input in between. It can be preempted between its last poll and a timeout.
const INPUT_POLL_TIME: Duration = Duration::from_millis(1);
/// A feed whose lists have all been late for this long is not waited for.
const STEADY_LATENESS_TIME: Duration = Duration::from_millis(2500);
/// A feed without a list for this long has failed.
const FEED_TIMEOUT: Duration = Duration::from_secs(2);
/// The last list is reported for this long, which lets the root learn not to wait for the radar.
const MAX_HOLD_TIME: Duration = Duration::from_secs(5);
/// A confirmed network time steps back by at most 2 s, which spans this many cycles.
const REMEMBERED_CYCLE_COUNT: usize = 3;

/// The data of one cycle.
pub struct CycleList {
    pub cycle: Cycle,
    pub list: TrackList,
    /// The start of `cycle` on the clock of the time stamps in `list`.
    pub cycle_start: UnixTime,
}

struct HeldList {
    list: TrackList,
    arrival: Instant,
    arrival_age_s: f64,
    /// From `arrival` to the start of the cycle of its first report.
    wait_s: Option<f64>,
}

impl HeldList {
    fn compute_age_s(&self, now: Now) -> f64 {
        self.arrival_age_s + (now.monotonic - self.arrival).as_secs_f64()
    }
}

#[derive(Default)]
pub struct Feed {
    held: Option<HeldList>,
    /// Of the last reports, newest first. The network time can step back, and so return to them.
    reported_cycles: [Option<Cycle>; REMEMBERED_CYCLE_COUNT],
    last_arrival: Option<Instant>,
    /// The first arrival of an unbroken run of late lists. The backlog after a pause is a new run.
    late_since: Option<Instant>,
    /// The last cycle whose list a timeout has found missing, and the time of that timeout.
    missing_list: Option<(Cycle, Instant)>,
    /// When a list was last reported that was new enough to hold a current track.
    last_current_report: Option<Instant>,
    driver_fault: Option<FeedFault>,
    suspend_duration: Duration,
    /// The network time minus the wall clock, at the last `record_suspensions`.
    wall_lag_s: f64,
}

impl Feed {
    /// Records what the driver's decoder knows. It holds until the next call.
    pub fn set_driver_fault(&mut self, fault: Option<FeedFault>) {
        self.driver_fault = fault;
    }

    /// Takes the sum of the suspensions of the monotonic clock, in which the held list has aged too.
    pub fn record_suspensions(&mut self, now: Now, network_time: UnixTime, duration: Duration) {
        let increase = duration - std::mem::replace(&mut self.suspend_duration, duration);
        let wall_lag_s = network_time.seconds_since(now.wall);
        let wall_suspension_s = (wall_lag_s - std::mem::replace(&mut self.wall_lag_s, wall_lag_s))
            .clamp(0.0, increase.as_secs_f64());
        if let Some(held) = &mut self.held {
            // Only its time stamp tells whether the list is from before a suspension.
            let uncounted_s = now.wall.seconds_since(held.list.time) + wall_suspension_s
                - held.compute_age_s(now);
            held.arrival_age_s += uncounted_s.clamp(0.0, increase.as_secs_f64());
        }
    }

    /// Returns why the feed is unusable, or `None` while it works.
    pub fn get_fault(&self, now: Now) -> Option<FeedFault> {
        let is_stale = has_timed_out(self.last_current_report, now);
        (self.driver_fault)
            .or(has_timed_out(self.last_arrival, now).then_some(FeedFault::NoData))
            .or(is_stale.then_some(FeedFault::StaleData))
    }

    /// Returns `list` if it is of the current cycle, and that cycle has not been reported.
    pub fn add_list(
        &mut self,
        now: Now,
        network_time: UnixTime,
        list: TrackList,
    ) -> Option<CycleList> {
        if !list.sensor_position.is_valid() {
            return None;
        }
        if self.late_since.is_none() || has_timed_out(self.last_arrival, now) {
            self.late_since = Some(now.monotonic);
        }
        self.last_arrival = Some(now.monotonic);
        let age_s = now.wall.seconds_since(list.time);
        if self.get_usable_list(now).is_some_and(|held| held.compute_age_s(now) < age_s) {
            return None;
        }
        let held = HeldList { list, arrival: now.monotonic, arrival_age_s: age_s, wait_s: None };
        self.held = Some(held);
        let cycle = get_current_cycle(network_time);
        let phase_s = network_time.seconds_since(cycle.start_time());
        if phase_s - age_s < -MAX_LEAD_S {
            return None;
        }
        if phase_s <= LIST_TIMEOUT.as_secs_f64() {
            self.late_since = None;
        }
        self.take_report(now, network_time)
    }

    /// Returns the newest list if the wait for that of the current cycle is over.
    pub fn handle_timeout(&mut self, now: Now, network_time: UnixTime) -> Option<CycleList> {
        if now.monotonic < self.next_deadline(now, network_time) {
            return None;
        }
        let cycle = get_current_cycle(network_time);
        if self.is_steadily_late() || self.missing_list.is_some_and(|missing| missing.0 == cycle) {
            return self.take_report(now, network_time);
        }
        self.missing_list = Some((cycle, now.monotonic));
        None
    }

    pub fn next_deadline(&self, now: Now, network_time: UnixTime) -> Instant {
        let Some(held) = self.get_usable_list(now) else { return Instant::NEVER };
        let cycle = get_current_cycle(network_time);
        // A step of the network time gives the reported second a new cycle, but no new list.
        let is_reported = self.reported_cycles[0].is_some_and(|reported| {
            let phase_s = network_time.seconds_since(cycle.start_time());
            let has_reported_list =
                held.wait_s.is_some() && held.compute_age_s(now) <= phase_s + MAX_LEAD_S;
            has_reported_list && cycle > reported + 1
        });
        let is_reported = is_reported || self.reported_cycles.contains(&Some(cycle));
        let cycle = if is_reported { cycle + 1 } else { cycle };
        let (wait, min_deadline) = match self.missing_list.filter(|missing| missing.0 == cycle) {
            _ if self.is_steadily_late() => (Duration::ZERO, now.monotonic),
            Some((_, time)) => (LIST_TIMEOUT, time + INPUT_POLL_TIME),
            None => (LIST_TIMEOUT - INPUT_POLL_TIME, now.monotonic),
        };
        let remaining_us = cycle.start_time().0 + wait.as_micros() as i64 - network_time.0;
        min_deadline.max(now.monotonic + Duration::from_micros(remaining_us.max(0) as u64))
    }

    fn is_steadily_late(&self) -> bool {
        let run = self.late_since.zip(self.last_arrival);
        run.is_some_and(|(first, last)| last - first >= STEADY_LATENESS_TIME)
    }

    fn get_usable_list(&self, now: Now) -> Option<&HeldList> {
        self.held.as_ref().filter(|held| held.compute_age_s(now) < MAX_HOLD_TIME.as_secs_f64())
    }

    fn take_report(&mut self, now: Now, network_time: UnixTime) -> Option<CycleList> {
        let cycle = get_current_cycle(network_time);
        let is_steadily_late = self.is_steadily_late();
        let held = self.held.as_mut().filter(|_| !self.reported_cycles.contains(&Some(cycle)))?;
        let mut list = held.list.clone();
        let list_age_s = held.compute_age_s(now) - network_time.seconds_since(cycle.start_time());
        let wait_s = *held.wait_s.get_or_insert((list_age_s - held.arrival_age_s).clamp(0.0, 1.0));
        // The lists of a feed with a phase of its own always wait here, as part of its latency.
        if is_steadily_late {
            list.profile.latency_s += wait_s;
        }
        let is_current = list_age_s <= list.profile.compute_coasting_age_s();
        self.last_current_report = is_current.then_some(now.monotonic);
        self.reported_cycles.rotate_right(1);
        self.reported_cycles[0] = Some(cycle);
        Some(CycleList { cycle, cycle_start: list.time.add_seconds(list_age_s), list })
    }
}

fn get_current_cycle(network_time: UnixTime) -> Cycle {
    network_time.add_seconds(MAX_LEAD_S).to_cycle()
}

fn has_timed_out(time: Option<Instant>, now: Now) -> bool {
    time.is_none_or(|time| now.monotonic - time > FEED_TIMEOUT)
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Covariance, Domain, GeoPoint, LocalTrack, TrackNumber};

    use super::*;

    const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);

    /// The time of the report, its cycle, the age of its list at the start of that cycle, all
    /// relative to `FIRST_CYCLE` and in milliseconds, and its track numbers.
    type Report = (u64, u64, i64, Vec<TrackNumber>);

    #[derive(Default)]
    struct Driver {
        feed: Feed,
        time_ms: u64,
        reports: Vec<Report>,
        last_list: Option<TrackList>,
    }

    fn to_now(time_ms: u64) -> Now {
        let wall = FIRST_CYCLE.start_time().add_seconds(time_ms as f64 / 1e3);
        Now { monotonic: Instant(time_ms * 1000), wall }
    }

    /// Handles the timeout that finds the list missing, and the one after the poll of the input.
    fn report_held_list(feed: &mut Feed, now: Now, network_time: UnixTime) -> Option<CycleList> {
        assert!(feed.handle_timeout(now, network_time).is_none());
        feed.handle_timeout(Now { monotonic: now.monotonic + INPUT_POLL_TIME, ..now }, network_time)
    }

    impl Driver {
        fn record_report(&mut self, report: Option<CycleList>) {
            let Some(CycleList { cycle, list, cycle_start, .. }) = report else { return };
            let age_ms = (cycle_start.seconds_since(list.time) * 1e3).round() as i64;
            let numbers = list.tracks.iter().map(|track| track.number).collect();
            let cycle_ms = cycle.cycles_since(FIRST_CYCLE) * 1000;
            self.reports.push((self.time_ms, cycle_ms, age_ms, numbers));
            self.last_list = Some(list);
        }

        fn advance_to(&mut self, end_ms: u64) {
            loop {
                let now = to_now(self.time_ms);
                let deadline_ms = self.feed.next_deadline(now, now.wall).0 / 1000;
                self.time_ms = deadline_ms.min(end_ms);
                if deadline_ms >= end_ms {
                    return;
                }
                let now = to_now(self.time_ms);
                let report = self.feed.handle_timeout(now, now.wall);
                self.record_report(report);
            }
        }

        fn send_list(&mut self, arrival_ms: u64, stamp_ms: u64, numbers: &[TrackNumber]) {
            self.advance_to(arrival_ms);
            let (now, time) = (to_now(arrival_ms), to_now(stamp_ms).wall);
            let create_track = |&number| LocalTrack {
                number,
                generation: 0,
                time,
                domain: Domain::Surface,
                position: GeoPoint::default(),
                velocity_mps: [0.0; 2],
                altitude_m: None,
                position_covariance: Covariance::default(),
                velocity_sigma_mps: 1.0,
                altitude_sigma_m: 1.0,
            };
            let list = TrackList {
                time,
                unobserved_numbers: Vec::new(),
                sensor_position: GeoPoint::default(),
                sensor_range_m: 1e4,
                profile: Default::default(),
                tracks: numbers.iter().map(create_track).collect(),
            };
            let report = self.feed.add_list(now, now.wall, list);
            self.record_report(report);
        }

        fn send_lists(&mut self, delays_ms: &[u64]) {
            for (index, delay_ms) in (1..).zip(delays_ms) {
                self.send_list(index * 1000 + delay_ms, index * 1000, &[]);
            }
        }

        fn list_timings(&self) -> Vec<(u64, u64, i64)> {
            self.reports.iter().map(|&(time, cycle, age, _)| (time, cycle, age)).collect()
        }

        fn get_fault(&self) -> Option<FeedFault> {
            self.feed.get_fault(to_now(self.time_ms))
        }
    }

    #[test]
    fn a_punctual_list_is_reported_on_arrival_and_a_late_one_is_not_waited_for() {
        let mut driver = Driver::default();
        driver.send_lists(&[2, 40, 600, 3]);
        let expected = [(1002, 1000, 0), (2040, 2000, 0), (3090, 3000, 1000), (4003, 4000, 0)];
        assert_eq!(driver.list_timings(), expected);
        assert_eq!(driver.get_fault(), None);
    }

    #[test]
    fn a_timeout_that_precedes_the_waiting_list_after_a_preemption_reports_no_old_list() {
        let mut driver = Driver::default();
        driver.send_lists(&[2]);
        driver.time_ms = 2120;
        let now = to_now(driver.time_ms);
        let report = driver.feed.handle_timeout(now, now.wall);
        driver.record_report(report);
        driver.send_list(2120, 2000, &[]);
        assert_eq!(driver.list_timings(), [(1002, 1000, 0), (2120, 2000, 0)]);
    }

    #[test]
    fn a_steadily_late_list_is_data_of_the_next_cycle_with_its_true_age() {
        let mut driver = Driver::default();
        driver.send_lists(&[920; 5]);
        assert_eq!(
            driver.list_timings(),
            [2090, 3090, 4090, 5000].map(|time| (time, time / 1000 * 1000, 1000))
        );
        assert_eq!(driver.get_fault(), None);
    }

    #[test]
    fn the_wait_of_a_list_with_its_own_phase_counts_as_latency() {
        let mut driver = Driver::default();
        (1200..6000).step_by(1000).for_each(|time_ms| driver.send_list(time_ms, time_ms, &[]));
        assert_eq!(driver.list_timings().last(), Some(&(5000, 5000, 800)));
        assert!((driver.last_list.unwrap().profile.latency_s - 0.8).abs() < 1e-6);
    }

    #[test]
    fn the_repetition_of_a_list_with_its_own_phase_adds_no_latency() {
        let mut driver = Driver::default();
        (1700..6000).step_by(1000).for_each(|time_ms| driver.send_list(time_ms, time_ms, &[]));
        for (cycle_ms, age_ms) in [(6000, 300), (7000, 1300), (8000, 2300)] {
            driver.advance_to(cycle_ms + 1);
            assert_eq!(driver.list_timings().last(), Some(&(cycle_ms, cycle_ms, age_ms)));
            let coasting_age_s = driver.last_list.take().unwrap().profile.compute_coasting_age_s();
            assert!((coasting_age_s - 1.8).abs() < 1e-6, "{coasting_age_s} s at {cycle_ms} ms");
        }
    }

    #[test]
    fn the_backlog_of_a_pause_does_not_displace_the_next_punctual_list() {
        let mut driver = Driver::default();
        driver.send_lists(&[0]);
        driver.time_ms = 15_940;
        (2..=15).for_each(|second| driver.send_list(15_940, second * 1000, &[]));
        assert_eq!(driver.get_fault(), Some(FeedFault::StaleData));
        driver.send_list(16_002, 16_000, &[]);
        assert_eq!(driver.list_timings(), [(1000, 1000, 0), (16_002, 16_000, 0)]);
    }

    #[test]
    fn lists_that_are_seconds_old_are_a_fault() {
        for delay_ms in [3000, 60_000] {
            let mut driver = Driver::default();
            driver.send_lists(&[delay_ms; 4]);
            assert_eq!(driver.get_fault(), Some(FeedFault::StaleData));
            assert!(driver.reports.iter().all(|report| report.2 >= 3000));
        }
    }

    #[test]
    fn a_silent_feed_fails_and_its_reports_stop() {
        let mut driver = Driver::default();
        assert_eq!(driver.get_fault(), Some(FeedFault::NoData));
        driver.send_lists(&[0]);
        driver.advance_to(3100);
        assert_eq!(driver.get_fault(), Some(FeedFault::NoData));
        driver.advance_to(20_000);
        assert_eq!(driver.list_timings().last(), Some(&(5090, 5000, 4000)));
        driver.feed.set_driver_fault(Some(FeedFault::TrackerNogo));
        driver.send_list(20_000, 20_000, &[]);
        assert_eq!(driver.get_fault(), Some(FeedFault::TrackerNogo));
    }

    #[test]
    fn a_list_ages_in_a_suspension_of_the_monotonic_clock() {
        let mut driver = Driver::default();
        driver.send_list(1000, 1000, &[1]);
        let now = Now { monotonic: to_now(1100).monotonic, wall: to_now(4100).wall };
        driver.feed.record_suspensions(now, now.wall, Duration::from_secs(3));
        let report = report_held_list(&mut driver.feed, now, now.wall).unwrap();
        assert_eq!(report.cycle_start.seconds_since(report.list.time).round(), 3.0);
    }

    #[test]
    fn a_network_time_that_steps_back_and_forth_repeats_no_report() {
        let mut driver = Driver::default();
        driver.send_list(4000, 4000, &[1]);
        report_held_list(&mut driver.feed, to_now(4100), to_now(2100).wall);
        assert!(report_held_list(&mut driver.feed, to_now(4600), to_now(4600).wall).is_none());
    }

    #[test]
    fn a_new_list_is_not_reported_for_a_cycle_that_the_network_time_returns_to() {
        let mut driver = Driver::default();
        (2..=4).for_each(|second| driver.send_list(second * 1000, second * 1000, &[1]));
        for network_ms in [3300, 2300] {
            let list = TrackList { time: to_now(4300).wall, ..driver.last_list.clone().unwrap() };
            assert!(driver.feed.add_list(to_now(4300), to_now(network_ms).wall, list).is_none());
        }
    }

    #[test]
    fn a_held_list_ages_in_a_suspension_of_both_clocks() {
        let mut driver = Driver::default();
        driver.send_list(1000, 1000, &[1]);
        let (now, network_time) = (to_now(1950), to_now(4100).wall);
        let queued = TrackList { time: to_now(2000).wall, ..driver.last_list.unwrap() };
        driver.feed.add_list(now, now.wall, queued);
        driver.feed.record_suspensions(now, network_time, Duration::from_millis(2150));
        let report = report_held_list(&mut driver.feed, now, network_time).unwrap();
        assert_eq!(report.cycle_start.seconds_since(report.list.time).round(), 2.0);
    }
}
