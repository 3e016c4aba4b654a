//! Expected failures for rows of docs/known-issues.md.

use super::*;

#[test]
#[should_panic(expected = "a fresh track ended as expired")]
fn a_ship_that_resumes_ais_under_another_mmsi_does_not_expire() {
    let mut harbour = Harbour::create_with_ship(1);
    let (id, ..) = harbour.run_single_track(25);
    harbour.transmitters[0].is_on = false;
    assert_eq!(harbour.run_single_track(STALE_LIMIT_CYCLES + 100), (id, Silent, 2));
    (harbour.transmitters[0].mmsi, harbour.transmitters[0].is_on) = (MMSI + 1, true);
    for _ in 0..40 {
        let is_fresh = harbour.picture.find_track(id).is_some_and(|track| !track.is_stale());
        harbour.run_cycles(1);
        let is_expired =
            harbour.picture.ended.contains(&EndedTrack { id, reason: EndReason::Expired });
        assert!(!(is_fresh && is_expired), "a fresh track ended as expired: {id}");
    }
}

#[test]
#[should_panic(expected = "name in the first picture after the failover")]
fn an_own_unit_keeps_its_name_in_a_failover() {
    let mut harbour = Harbour::new(1, &[Target::new([1000.0, 0.0], [5.0, 0.0])], 0);
    harbour.sector.radars[0].filter = Box::new(|list| list.tracks[0].number = UNIT_TRACK_NUMBER);
    let run_cycle = |harbour: &mut Harbour| {
        let description = Description { name: "PATROL 1".to_owned(), ..Default::default() };
        let statement = TrackDescription { number: UNIT_TRACK_NUMBER, description, age_s: 0.0 };
        harbour.receivers[0].as_mut().unwrap().set_statements(vec![statement]);
        let identity = harbour.run_cycles(1).first().and_then(|track| track.identity.as_ref());
        identity.map(|identity| identity.description.name.clone())
    };
    let names: Vec<_> = (0..30).map(|_| run_cycle(&mut harbour)).collect();
    assert_eq!(names[29].as_deref(), Some("PATROL 1"));
    harbour.restart_root_merge();
    assert_eq!(run_cycle(&mut harbour), names[29], "name in the first picture after the failover");
}
