//! Expected failures for rows of docs/known-issues.md.

use crate::network::Network;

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
