//! A single radar whose processor stalls or whose feed fails. The simulator charges nothing for computing.

use std::time::Duration;

use trackmesh_node::{Event, Input, Job, Node, NodeConfig, Output, Stage};
use trackmesh_types::*;

const FIRST_CYCLE: Cycle = Cycle(1_800_000_000);
const TRACK_COUNT: u16 = 3000;
/// By then the radar is its own head and its own partition root.
const START_STEP: u64 = 10;

struct Driver {
    node: Node,
    time: Instant,
    events: Vec<Event>,
    job_duration: Duration,
    sensor_position: GeoPoint,
    track_count: u16,
    /// This many of the tracks are too fast to be reported.
    invalid_track_count: u16,
    /// This many of the next jobs panic.
    failing_job_count: usize,
    /// Those of the last picture.
    track_ids: Vec<TrackId>,
    /// Of the last picture, also if it shows no radar as watching.
    listed_track_count: usize,
    profile: SensorProfile,
    /// The cycle of the first picture with an `unseen` transponder.
    first_unseen_cycle: Option<Cycle>,
    /// The cycles whose pictures show the radar as watching.
    watching_cycles: Vec<Cycle>,
    /// Whether the altitude of the first track is barometric, in each picture with a watching radar.
    barometric_flags: Vec<(Cycle, bool)>,
    /// With the time at which it finishes.
    running_job: Option<(Instant, Job)>,
}

fn to_now(time: Instant) -> Now {
    Now { monotonic: time, wall: UnixTime(FIRST_CYCLE.start_time().0 + time.0 as i64) }
}

impl Driver {
    fn create_radar() -> Self {
        let config = NodeConfig {
            id: NodeId(1),
            boot: 1,
            seed: [1; 32],
            keys: KeyRing { primary: NetworkKey([2; 32]), secondary: None },
            radio: LinkConfig::new(2e7, 1200),
            backbone: None,
            position: None,
            clustering: ClusteringPolicy::Balanced,
            stale_limit: Duration::from_secs(600),
            declared_radars: Vec::new(),
            alignment: None,
        };
        let mut node = Node::new_radar(config, to_now(Instant(0)));
        node.delegate_jobs();
        let (time, job_duration) = (Instant(0), Duration::ZERO);
        Self {
            node,
            time,
            events: Vec::new(),
            job_duration,
            sensor_position: GeoPoint::default(),
            track_count: TRACK_COUNT,
            invalid_track_count: 0,
            failing_job_count: 0,
            track_ids: Vec::new(),
            listed_track_count: 0,
            profile: SensorProfile::default(),
            first_unseen_cycle: None,
            watching_cycles: Vec::new(),
            barometric_flags: Vec::new(),
            running_job: None,
        }
    }

    fn start_radar() -> Self {
        let mut driver = Self::create_radar();
        (0..START_STEP).for_each(|_| driver.run_cycle());
        driver.events.clear();
        driver
    }

    fn send_input(&mut self, input: Input) {
        self.node.handle_input(to_now(self.time), input);
        while self.node.poll_transmit(to_now(self.time), Default::default()).is_some() {}
        while let Some(output) = self.node.poll_output() {
            if let Output::Picture(Publication { picture, .. }) = &output {
                self.listed_track_count = picture.tracks.len();
            }
            match output {
                Output::Event(event) => self.events.push(event),
                Output::Job(job) => self.running_job = Some((self.time + self.job_duration, job)),
                Output::GroupingJob(mut job) => {
                    job.run();
                    self.send_input(Input::GroupingFinished(job));
                }
                Output::Picture(Publication { picture, .. })
                    if picture.radars.iter().any(|r| r.age_cycles == 0 && r.feed_ok) =>
                {
                    self.track_ids = picture.tracks.iter().map(|track| track.id).collect();
                    self.watching_cycles.push(picture.cycle);
                    let flag = picture.tracks.first().map(|t| picture.is_altitude_barometric(t));
                    self.barometric_flags.extend(flag.map(|flag| (picture.cycle, flag)));
                    let mut transponders = picture
                        .tracks
                        .iter()
                        .filter_map(|track| track.identity.as_ref()?.transponder);
                    if transponders.any(|t| t.status == TransponderStatus::Unseen) {
                        self.first_unseen_cycle.get_or_insert(picture.cycle);
                    }
                }
                _ => {}
            }
        }
    }

    fn send_list(&mut self) {
        let time = to_now(self.time).wall;
        let create_track = |number| LocalTrack {
            number,
            generation: 0,
            time,
            domain: Domain::Surface,
            position: GeoPoint {
                lat_deg: f64::from(number / 50) * 0.003,
                lon_deg: f64::from(number % 50) * 0.003,
            },
            velocity_mps: [if number < self.invalid_track_count { 5000.0 } else { 0.0 }, 0.0],
            altitude_m: None,
            position_covariance: Covariance { xx: 100.0, xy: 0.0, yy: 100.0 },
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        };
        let tracks = (0..self.track_count).map(create_track).collect();
        let (sensor_position, sensor_range_m) = (self.sensor_position, 3e4);
        self.send_input(Input::TrackList(TrackList {
            time,
            unobserved_numbers: Vec::new(),
            sensor_position,
            sensor_range_m,
            profile: self.profile,
            tracks,
        }));
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.time + duration;
        while self.time < end {
            let job_end = self.running_job.as_ref().map_or(end, |(time, _)| *time);
            self.time = self.time.max(self.node.next_deadline().min(job_end).min(end));
            if let Some((_, mut job)) = self.running_job.take_if(|(time, _)| *time <= self.time) {
                let is_failing = self.failing_job_count > 0;
                self.failing_job_count -= usize::from(is_failing);
                job.run_guarded(&|step| (!is_failing).then(step).is_some());
                self.send_input(Input::JobFinished(job));
            } else {
                self.send_input(Input::Timeout);
            }
        }
    }

    fn run_cycle(&mut self) {
        self.send_list();
        self.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn a_stalled_head_combines_its_queued_reports_before_it_flushes() {
    let flush = Event::Stage { cycle: FIRST_CYCLE + START_STEP, stage: Stage::HeadReported };
    let [mut reference, mut driver] = [(); 2].map(|()| Driver::start_radar());
    reference.send_list();
    while !reference.events.contains(&flush) {
        reference.advance_time(reference.node.next_deadline() - reference.time);
    }
    // A node handles one queued message in a microsecond, so the last two are left.
    driver.send_list();
    driver.advance_time(reference.time - driver.time - Duration::from_micros(2));
    driver.time = driver.time + Duration::from_millis(150);
    driver.send_input(Input::Frame { interface: Interface::Radio, bytes: &[] });
    assert!(!driver.events.contains(&flush));
    driver.advance_time(Duration::from_millis(50));
    assert!(driver.events.contains(&flush));
}

#[test]
fn a_root_merge_without_time_for_its_maintenance_finishes_each_cycle() {
    let mut driver = Driver::start_radar();
    driver.job_duration = Duration::from_millis(150);
    (0..6).for_each(|_| driver.run_cycle());
    // The last step of the maintenance emits this event.
    let finished_cycles = driver.events.iter().filter_map(|event| match event {
        Event::RootInput { cycle, .. } => Some(*cycle),
        _ => None,
    });
    let finished_cycles: Vec<_> = finished_cycles.collect();
    assert!((5..=6).contains(&finished_cycles.len()), "{finished_cycles:?}");
    assert!(finished_cycles.windows(2).all(|pair| pair[0] + 1 == pair[1]), "{finished_cycles:?}");
}

#[test]
fn tracks_that_are_too_far_from_the_sensor_are_counted_and_are_a_feed_fault() {
    let mut driver = Driver::start_radar();
    for (lat_deg, expected_fault) in [(60.0, Some(FeedFault::TargetsRejected)), (0.0, None)] {
        driver.sensor_position.lat_deg = lat_deg;
        driver.run_cycle();
        let status = driver.node.get_status(to_now(driver.time));
        assert_eq!(status.feed_fault, expected_fault);
        assert_eq!(status.counters["tracks_rejected"], u64::from(TRACK_COUNT));
    }
}

#[test]
fn the_lists_before_a_sensor_has_started_do_not_count_as_its_first() {
    let mut driver = Driver { track_count: 0, ..Driver::create_radar() };
    for step in 0..START_STEP + 5 {
        driver.send_input(Input::Subscribe { area: None, after: None });
        driver.send_input(Input::FeedFault((step < START_STEP).then_some(FeedFault::NoData)));
        driver.run_cycle();
    }
    assert_eq!(driver.watching_cycles.first(), Some(&(FIRST_CYCLE + START_STEP + 3)));
}

#[test]
fn a_ship_is_unseen_only_10_s_after_the_first_scan_has_been_listed() {
    let fix = Fix {
        domain: Domain::Surface,
        position: GeoPoint { lat_deg: 0.03, lon_deg: 0.0 }.into(),
        velocity_dm_s: Some([0; 2]),
        altitude_m: None,
        interval_s: 10,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: None,
    };
    let delays_s = [0, 30].map(|start_step| {
        let profile = SensorProfile { latency_s: 15.0, scan_period_s: 4.0, ..Default::default() };
        let mut driver = Driver { track_count: 0, profile, ..Driver::create_radar() };
        for step in 0..start_step + 35 {
            driver.send_input(Input::Subscribe { area: None, after: None });
            driver.send_input(Input::FeedFault((step < start_step).then_some(FeedFault::NoData)));
            driver.send_input(Input::SelfReports {
                input_id: 0,
                reports: vec![SelfReport {
                    id: TransponderId::Mmsi(257_000_001),
                    time: to_now(driver.time).wall,
                    fix: Some(fix),
                    description: Description::default(),
                    declaration_age_s: None,
                }],
            });
            driver.run_cycle();
        }
        driver.first_unseen_cycle.map(|cycle| cycle.cycles_since(FIRST_CYCLE + start_step))
    });
    assert!(matches!(delays_s, [Some(28..=30), Some(28..=30)]), "unseen after {delays_s:?} s");
}

#[test]
fn the_picture_of_the_first_barometric_list_has_barometric_altitudes() {
    let mut driver = Driver { track_count: 1, ..Driver::create_radar() };
    for step in 0..START_STEP + 3 {
        driver.send_input(Input::Subscribe { area: None, after: None });
        driver.profile.has_barometric_altitude = step >= START_STEP;
        driver.run_cycle();
    }
    for step in START_STEP - 1..START_STEP + 2 {
        let (flags, expected) =
            (&driver.barometric_flags, (FIRST_CYCLE + step, step >= START_STEP));
        assert!(flags.contains(&expected), "{expected:?} is not in {flags:?}");
    }
}

fn run_subscribed_cycles(driver: &mut Driver, cycle_count: u64) {
    for _ in 0..cycle_count {
        driver.send_input(Input::Subscribe { area: None, after: None });
        driver.run_cycle();
    }
}

#[test]
fn rejected_tracks_do_not_count_as_a_backlog() {
    let mut driver = Driver { invalid_track_count: 1500, ..Driver::create_radar() };
    run_subscribed_cycles(&mut driver, START_STEP + 5);
    let status = driver.node.get_status(to_now(driver.time));
    assert_eq!(status.radars[0].track_count, 1500);
    assert_eq!(driver.listed_track_count, 1500);
}

#[test]
fn a_radar_that_rejects_over_a_tenth_of_its_tracks_is_not_watching() {
    for (invalid_track_count, is_watching) in [(5, true), (11, false)] {
        let mut driver = Driver { track_count: 100, invalid_track_count, ..Driver::create_radar() };
        run_subscribed_cycles(&mut driver, START_STEP);
        assert_eq!(driver.listed_track_count, usize::from(100 - invalid_track_count));
        assert_eq!(!driver.watching_cycles.is_empty(), is_watching, "{:?}", driver.watching_cycles);
    }
}

#[test]
fn a_root_merge_starts_again_after_panics_once_a_cycle_and_keeps_its_ids() {
    let mut driver = Driver { track_count: 100, ..Driver::create_radar() };
    run_subscribed_cycles(&mut driver, START_STEP);
    let ids = std::mem::take(&mut driver.track_ids);
    driver.failing_job_count = 4;
    run_subscribed_cycles(&mut driver, 2);
    assert_eq!(driver.failing_job_count, 2);
    run_subscribed_cycles(&mut driver, 8);
    assert_eq!(driver.watching_cycles.last(), Some(&(FIRST_CYCLE + START_STEP + 9)));
    assert_eq!((driver.track_ids.len(), &driver.track_ids), (100, &ids));
}
