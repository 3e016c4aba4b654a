//! Expected failures for rows of docs/known-issues.md.

use super::*;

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
