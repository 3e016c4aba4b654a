//! Expected failures for rows of docs/known-issues.md.

use crate::network::{Network, list_radar_ages};

/// On a slow route the requests reach the root merge, and the reports go to a partition root.
#[test]
#[should_panic(expected = "age of a radar without reports")]
fn a_radar_whose_requests_arrive_without_reports_is_not_watching() {
    let mut network = Network::new(1, 5);
    network.run_cycles(15);
    let run_cycle = |_| {
        network.radars[0].is_cut_off = true;
        network.send_reports();
        network.radars[0].is_cut_off = false;
        network.close_cycle()
    };
    let [.., picture] = [0; 20].map(run_cycle);
    assert_eq!(picture.tracks.iter().filter(|track| track.age_cycles > 10).count(), 5);
    assert_ne!(list_radar_ages(&picture), [0], "age of a radar without reports");
}

#[test]
#[should_panic(expected = "tracks that list the reused number")]
fn a_number_that_is_reused_in_the_same_list_is_listed_once_from_its_fourth_cycle() {
    let mut network = Network::new(1, 1);
    network.run_cycles(15);
    network.radars[0].number_by_target = [(15, 0)].into();
    network.radars[0].generation += 1;
    let picture = network.run_cycles(4);
    network.assert_consistent(&picture);
    let track_count = picture.tracks.iter().filter(|track| !track.sources.is_empty()).count();
    assert_eq!(track_count, 1, "tracks that list the reused number");
}
