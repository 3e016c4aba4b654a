//! Adds the track of the unit to the inputs of its radar's feed.

use trackmesh_ingest::unit::{UnitConfig, UnitTracker};
use trackmesh_node::Input;
use trackmesh_types::{Instant, NodeId, Now, UnixTime};

use super::interface::Feed;
use crate::socket::Descriptors;

struct UnitFeed {
    feed: Box<dyn Feed>,
    tracker: UnitTracker,
}

/// Returns `feed` itself without a `config`.
pub fn add_unit_track(feed: Box<dyn Feed>, config: Option<&UnitConfig>) -> Box<dyn Feed> {
    match config {
        Some(config) => Box::new(UnitFeed { feed, tracker: UnitTracker::new(config) }),
        None => feed,
    }
}

impl Feed for UnitFeed {
    fn poll_inputs(&mut self, now: Now, network_time: UnixTime) -> Vec<Input<'static>> {
        let mut inputs = self.feed.poll_inputs(now, network_time);
        // A native feed states no descriptions.
        if inputs.iter().any(|input| matches!(input, Input::TrackList(_)))
            && !inputs.iter().any(|input| matches!(input, Input::TrackDescriptions(_)))
        {
            inputs.push(Input::TrackDescriptions(Vec::new()));
        }
        for input in &mut inputs {
            match input {
                Input::TrackList(list) => {
                    self.tracker.complete_list(list, self.feed.get_platform_fix())
                }
                Input::UnlocatedTracks(numbers) => self.tracker.rename_numbers(numbers),
                Input::TrackDescriptions(list) => self.tracker.complete_descriptions(list),
                _ => {}
            }
        }
        inputs
    }

    fn list_descriptors<'a>(&'a self, descriptors: &mut Descriptors<'a>) {
        self.feed.list_descriptors(descriptors);
    }

    fn next_deadline(&self) -> Instant {
        self.feed.next_deadline()
    }

    fn set_clock_error(&mut self, error_s: f64) {
        self.feed.set_clock_error(error_s);
    }

    fn take_further_inputs(&mut self) -> Vec<(NodeId, Input<'static>)> {
        self.feed.take_further_inputs()
    }
}
