//! Transponders beside radars, from the outbox of a receiver to the picture.

#[allow(dead_code, reason = "each test file uses a part of the sector")]
mod sector;

#[path = "transponders/beacons.rs"]
mod beacons;
#[path = "transponders/bindings.rs"]
mod bindings;
#[path = "transponders/corrections.rs"]
mod corrections;
#[path = "transponders/descriptions.rs"]
mod descriptions;
#[path = "transponders/distress.rs"]
mod distress;
#[path = "transponders/encounters.rs"]
mod encounters;
#[path = "transponders/handovers.rs"]
mod handovers;
#[path = "transponders/late_fixes.rs"]
mod late_fixes;
#[path = "transponders/limits.rs"]
mod limits;
#[path = "transponders/outages.rs"]
mod outages;
#[path = "transponders/partitions.rs"]
mod partitions;
#[path = "transponders/random_faults.rs"]
mod random_faults;

use std::ops::Range;

use sector::{Sector, Target};
use trackmesh_fusion::{Registry, TransponderOutbox, TransponderReport};
use trackmesh_types::{TransponderStatus::*, *};
use trackmesh_wire::messages::transponders::encode_transponder_report;

const SEEDS: Range<u64> = 0..10;
const MMSI: u32 = 257_000_001;
const INTERVAL_S: u8 = 10;
const MAX_ADDRESS_COUNT: usize = 10_000;
const STALE_LIMIT_CYCLES: usize = 600;

/// The transponder of the target with the same index.
#[derive(Clone, Copy)]
struct Transmitter {
    mmsi: u32,
    offset_m: [f64; 2],
    is_on: bool,
}

struct Harbour {
    sector: Sector,
    transmitters: Vec<Transmitter>,
    /// Each is the node with its index. `None` is dead.
    receivers: Vec<Option<TransponderOutbox>>,
    /// What the radar with each index observes of its local track 0 in each cycle, unless it is silent.
    statements: [Option<Description>; 2],
    budget_bytes: usize,
    period_cycles: u64,
    reports: Vec<TransponderReport>,
    picture: Picture,
}

impl Harbour {
    /// The first `transmitter_count` of `targets` have a transponder.
    fn new(seed: u64, targets: &[Target], transmitter_count: u32) -> Self {
        let create_transmitter =
            |index| Transmitter { mmsi: MMSI + index, offset_m: [0.0; 2], is_on: true };
        Self {
            sector: Sector::new(seed, 2, targets.to_vec()),
            transmitters: (0..transmitter_count).map(create_transmitter).collect(),
            receivers: vec![Some(create_outbox())],
            statements: Default::default(),
            budget_bytes: 10_000,
            period_cycles: 1,
            reports: Vec::new(),
            picture: Picture::create_empty(Cycle(0), Scope::Global),
        }
    }

    fn create_with_ship(seed: u64) -> Self {
        Self::new(seed, &[Target::new([1000.0, 2000.0], [6.0, 2.0])], 1)
    }

    fn build_report(&self, transmitter: Transmitter, target: &Target) -> SelfReport {
        let position_m = [0, 1].map(|axis| target.position_m[axis] + transmitter.offset_m[axis]);
        let fix = Fix {
            domain: Domain::Surface,
            position: self.sector.plane.unproject(position_m).to_geo_point().into(),
            velocity_dm_s: Some(Fix::quantize_velocity(target.velocity_mps)),
            altitude_m: None,
            interval_s: INTERVAL_S,
            is_inoperative: false,
            is_age_unknown: false,
            is_on_ground: false,
            is_altitude_geometric: false,
            distress: None,
        };
        let name = format!("SHIP {}", transmitter.mmsi);
        SelfReport {
            id: TransponderId::Mmsi(transmitter.mmsi),
            time: self.sector.cycle.start_time(),
            fix: Some(fix),
            description: Description { name, ..Description::default() },
            declaration_age_s: None,
        }
    }

    /// Asserts in each cycle that every ID which leaves the picture has an end, and no other.
    fn run_cycles(&mut self, cycle_count: usize) -> &[Track] {
        for _ in 0..cycle_count {
            let picture = self.sector.run_cycle();
            let ids = self.picture.tracks.iter().map(|track| track.id);
            let gone: Vec<_> = ids.filter(|&id| picture.find_track(id).is_none()).collect();
            assert_eq!(gone, Vec::from_iter(picture.ended.iter().map(|ended| ended.id)));
            self.picture = picture;
            self.exchange_reports();
        }
        &self.picture.tracks
    }

    fn exchange_reports(&mut self) {
        let cycle = self.sector.cycle;
        let is_due = cycle.0.is_multiple_of(INTERVAL_S.into());
        let sending = self.transmitters.iter().zip(&self.sector.targets);
        let messages: Vec<_> = (sending.filter(|(transmitter, _)| transmitter.is_on && is_due))
            .map(|(&transmitter, target)| self.build_report(transmitter, target))
            .collect();
        for (id, outbox) in (0..).zip(&mut self.receivers) {
            let Some(outbox) = outbox else { continue };
            messages.iter().for_each(|message| outbox.add_self_report(0, message, message.time));
            if let Some(Some(description)) = self.statements.get(usize::from(id)).cloned()
                && !self.sector.radars[usize::from(id)].is_silent
            {
                outbox.set_statements(vec![TrackDescription {
                    number: 0,
                    description,
                    age_s: 0.0,
                }]);
            }
            for report in outbox.take_reports(
                cycle.start_time().add_seconds(0.5),
                1,
                self.budget_bytes,
                self.period_cycles,
            ) {
                let reply = self.sector.registry.handle_transponders(NodeId(id), &report);
                reply.iter().for_each(|reply| outbox.handle_reply(cycle, reply));
                self.reports.push(report);
            }
        }
    }

    fn set_visible(&mut self, is_visible: bool) {
        for radar in &mut self.sector.radars {
            radar.hidden_targets = (!is_visible).then_some(0).into_iter().collect();
        }
    }

    /// Returns the ID, the status and the number of sources of the only track.
    #[track_caller]
    fn run_single_track(&mut self, cycle_count: usize) -> (TrackId, TransponderStatus, usize) {
        let [track] = self.run_cycles(cycle_count) else {
            panic!("expected one track: {:?}", self.picture.tracks)
        };
        (track.id, get_transponder(track).status, track.sources.len())
    }

    /// Lets one receiver hear the first target, as `edit_report` changes it.
    fn add_message(&mut self, receiver_index: usize, edit_report: impl FnOnce(&mut SelfReport)) {
        let transmitter = Transmitter { mmsi: MMSI, offset_m: [0.0; 2], is_on: true };
        let mut report = self.build_report(transmitter, &self.sector.targets[0]);
        edit_report(&mut report);
        let now = report.time.max(self.sector.cycle.start_time());
        self.receivers[receiver_index].as_mut().unwrap().add_self_report(0, &report, now);
    }

    fn restart_root_merge(&mut self) {
        self.sector.registry = Registry::new(Scope::Global, Some(&self.picture), 600);
    }

    fn count_sent_descriptions(&self) -> usize {
        self.reports.iter().map(|report| report.descriptions.len()).sum()
    }
}

fn create_outbox() -> TransponderOutbox {
    TransponderOutbox::new(MAX_ADDRESS_COUNT)
}

#[track_caller]
fn get_transponder(track: &Track) -> Transponder {
    track.identity.as_ref().and_then(|identity| identity.transponder).expect("a transponder")
}

#[test]
fn a_ship_keeps_one_id_while_radars_find_it_lose_it_and_find_it_again() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_ship(seed);
        harbour.set_visible(false);
        let (id, status, _) = harbour.run_single_track(13);
        assert_eq!(status, Unverified);
        assert_eq!(harbour.run_single_track(12), (id, Unseen, 0));
        for _ in 0..2 {
            harbour.set_visible(true);
            assert_eq!(harbour.run_single_track(2), (id, Probable, 2), "seed {seed}");
            assert_eq!(harbour.run_single_track(22), (id, Confirmed, 2));
            harbour.set_visible(false);
            assert_eq!(harbour.run_single_track(4).1, Unverified);
            assert!(!harbour.picture.tracks[0].is_stale());
            assert_eq!(harbour.run_single_track(20), (id, Unseen, 0));
        }
        harbour.transmitters[0].is_on = false;
        assert!(harbour.run_cycles(25)[0].is_stale());
        assert_eq!(harbour.run_single_track(40), (id, Silent, 0));
    }
}

#[test]
fn a_track_that_turns_while_its_radar_is_silent_is_resumed_by_another_radar() {
    for seed in SEEDS {
        let mut harbour = Harbour::create_with_ship(seed);
        harbour.sector.radars[1].hidden_targets.insert(0);
        let (id, ..) = harbour.run_single_track(25);
        harbour.sector.radars[0].is_silent = true;
        harbour.run_single_track(4);
        harbour.sector.targets[0].turn_by(150.0);
        assert_eq!(harbour.run_single_track(200).1, Unseen);
        harbour.sector.radars[1].hidden_targets.clear();
        let (new_id, status, _) = harbour.run_single_track(12);
        assert_eq!((new_id, status), (id, Confirmed), "seed {seed}");
    }
}

#[test]
fn a_longer_report_period_leaves_the_other_receivers_paused() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.receivers.resize_with(5, || Some(create_outbox()));
    harbour.period_cycles = 3;
    harbour.run_cycles(30);
    harbour.reports.clear();
    harbour.run_cycles(30);
    assert_eq!(harbour.reports.len(), 5 * 10);
    assert_eq!(harbour.reports.iter().map(|report| report.fixes.len()).sum::<usize>(), 3);
}

#[test]
fn a_position_beyond_the_radars_is_not_marked() {
    let mut harbour = Harbour::new(1, &[Target::new([70e3, 0.0], [5.0, 0.0])], 1);
    harbour.set_visible(false);
    assert_eq!(harbour.run_single_track(40).1, Unverified);
}

#[test]
fn a_false_position_is_marked_and_does_not_move_the_track() {
    for (seed, offset_m) in SEEDS.flat_map(|seed| [(seed, 400), (seed, 5000)]) {
        let [mut harbour, mut honest] = [(); 2].map(|()| Harbour::create_with_ship(seed));
        let (id, ..) = harbour.run_single_track(45);
        harbour.transmitters[0].offset_m = [0.0, offset_m.into()];
        assert_eq!(harbour.run_single_track(40), (id, Disagrees, 2), "seed {seed}");
        let track = &harbour.picture.tracks[0];
        assert!(get_transponder(track).offset_m.abs_diff(offset_m) <= 100);
        assert_eq!(track.position, honest.run_cycles(85)[0].position);
        harbour.transmitters[0].offset_m = [0.0; 2];
        assert_eq!(harbour.run_single_track(40), (id, Confirmed, 2), "seed {seed}");
    }
}

#[test]
fn a_transponder_that_is_switched_off_leaves_its_name_on_the_track() {
    let mut harbour = Harbour::create_with_ship(1);
    assert!(harbour.run_cycles(25)[0].is_transmitting());
    harbour.transmitters[0].is_on = false;
    let track = &harbour.run_cycles(70)[0];
    assert_eq!((track.is_transmitting(), get_transponder(track).status), (false, Silent));
    assert_eq!(track.identity.as_ref().unwrap().description.name, format!("SHIP {MMSI}"));
}

#[test]
fn ships_in_a_column_each_get_their_own_transponder() {
    let create_ship = |index| Target::new([f64::from(index) * 150.0, 1000.0], [5.0, 0.0]);
    for seed in SEEDS {
        let mut harbour = Harbour::new(seed, &[0, 2, 4, 1, 3].map(create_ship), 3);
        let tracks = harbour.run_cycles(45).to_vec();
        assert_eq!(tracks.len(), 5, "seed {seed}");
        for track in &tracks {
            let target = harbour.sector.list_targets(track)[0] as u32;
            let id = track.identity.as_ref().map(|_| get_transponder(track).id);
            assert_eq!(
                id,
                (target < 3).then_some(TransponderId::Mmsi(MMSI + target)),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn two_ships_with_one_mmsi_are_two_marked_tracks() {
    let ships = [Target::new([1000.0, 0.0], [5.0, 0.0]), Target::new([0.0, 9000.0], [0.0, 4.0])];
    let mut harbour = Harbour::new(1, &ships, 2);
    harbour.transmitters[1].mmsi = MMSI;
    harbour.set_visible(false);
    let transponders: Vec<_> = harbour.run_cycles(60).iter().map(get_transponder).collect();
    let states: Vec<_> = transponders.iter().map(|t| (t.status, t.is_duplicate)).collect();
    assert_eq!(states, [(Confirmed, true), (Unseen, true)]);
}

#[test]
fn one_wild_position_makes_no_track_and_no_mark() {
    let mut harbour = Harbour::create_with_ship(1);
    let expected = harbour.run_single_track(25);
    for cycle_index in 0..100 {
        harbour.transmitters[0].offset_m[0] = if cycle_index < 10 { 30e3 } else { 0.0 };
        assert_eq!(harbour.run_single_track(1), expected);
        assert!(!get_transponder(&harbour.picture.tracks[0]).is_duplicate);
    }
}

#[test]
fn of_several_receivers_one_reports_and_another_takes_over_when_it_dies() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.receivers.resize_with(5, || Some(create_outbox()));
    harbour.set_visible(false);
    let expected = harbour.run_single_track(30);
    assert_eq!(harbour.count_sent_descriptions(), 1);
    harbour.reports.clear();
    harbour.run_cycles(40);
    assert_eq!(harbour.reports.iter().map(|report| report.fixes.len()).sum::<usize>(), 4);
    harbour.receivers[0] = None;
    for _ in 0..100 {
        assert_eq!(harbour.run_single_track(1), expected);
        assert!(!harbour.picture.tracks[0].is_stale());
    }
    assert_eq!(harbour.count_sent_descriptions(), 0);
}

#[test]
fn a_track_whose_only_receiver_is_out_of_contact_stays_until_it_returns() {
    let mut harbour = Harbour::create_with_ship(1);
    harbour.set_visible(false);
    let (id, ..) = harbour.run_single_track(30);
    harbour.receivers[0] = None;
    assert_eq!(harbour.run_single_track(200), (id, Silent, 0));
    harbour.receivers[0] = Some(create_outbox());
    assert_eq!(harbour.run_single_track(25), (id, Unseen, 0));
}

#[test]
fn a_new_root_merge_keeps_every_identity_and_asks_for_no_name() {
    let create_ship = |index| Target::new([f64::from(index) * 2000.0, 1000.0], [5.0, 1.0]);
    let mut harbour = Harbour::new(1, &[0, 1, 2, 3].map(create_ship), 4);
    harbour.set_visible(false);
    harbour.run_cycles(45);
    (harbour.transmitters[1].offset_m, harbour.transmitters[2].is_on) = ([0.0, 3000.0], false);
    let summarize =
        |tracks: &[Track]| Vec::from_iter(tracks.iter().map(|t| (t.id, t.identity.clone())));
    let expected = summarize(harbour.run_cycles(70));
    let mut statuses: Vec<_> =
        harbour.picture.tracks.iter().map(|t| get_transponder(t).status as u8).collect();
    statuses.sort_unstable();
    assert_eq!(statuses, [Confirmed, Disagrees, Unseen, Silent].map(|status| status as u8));
    harbour.restart_root_merge();
    harbour.reports.clear();
    for cycle_index in 0..80 {
        assert_eq!(summarize(harbour.run_cycles(1)), expected, "cycle {cycle_index}");
    }
    assert_eq!(harbour.count_sent_descriptions(), 0);
}

#[test]
fn a_stated_callsign_crosses_once_and_ends_with_its_withdrawal() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [5.0, 0.0])], 0);
    let description =
        Description { callsign: "SAS123".to_owned(), squawk: Some(0o7000), ..Default::default() };
    harbour.statements[0] = Some(description.clone());
    let track = &harbour.run_cycles(30)[0];
    assert_eq!(track.identity.as_deref(), Some(&Identity { transponder: None, description }));
    assert!(track.is_transmitting());
    assert_eq!(harbour.reports.iter().map(|report| report.statements.len()).sum::<usize>(), 1);
    harbour.statements[0] = None;
    harbour.receivers[0].as_mut().unwrap().set_statements(Vec::new());
    assert_eq!(harbour.run_cycles(15)[0].identity, None);
}

#[test]
fn a_flood_of_addresses_is_bounded_and_displaces_no_ship() {
    let mut harbour = Harbour::create_with_ship(1);
    let (id, ..) = harbour.run_single_track(25);
    for step in 0..50 {
        let flood: Vec<_> = (0..2000)
            .map(|index| {
                let transmitter =
                    Transmitter { mmsi: 1 + 2000 * step + index, offset_m: [0.0; 2], is_on: true };
                let position_m = [80e3 + f64::from(index) * 10.0, f64::from(step) * 100.0];
                harbour.build_report(transmitter, &Target::new(position_m, [0.0; 2]))
            })
            .collect();
        let outbox = harbour.receivers[0].as_mut().unwrap();
        flood.iter().for_each(|report| outbox.add_self_report(0, report, report.time));
        assert!(outbox.count_transponders() <= 10_000);
        harbour.reports.clear();
        harbour.run_cycles(1);
        let byte_count: usize =
            harbour.reports.iter().map(|r| encode_transponder_report(r).len()).sum();
        assert!(byte_count <= 10_500, "{byte_count} bytes");
        assert_eq!(get_transponder(harbour.picture.find_track(id).unwrap()).status, Confirmed);
    }
}
