//! Runs each further sensor of a feed as a radar of its own, whose only neighbour is this node.
//!
//! The root merge then associates its tracks and estimates its bias like those of any other radar.

use trackmesh_fleet::Sealing;
use trackmesh_node::{Input, Node, NodeConfig, Output, SpoolInput};
use trackmesh_types::{Cycle, Frame, Instant, Interface, NodeId, Now, SendQueue};

use crate::{keys, known_errors_file::StoredErrors};

pub struct FurtherRadars {
    /// That of this node.
    config: NodeConfig,
    sealing: Option<Sealing>,
    /// In the order in which their senders appeared.
    radars: Vec<(NodeId, Node)>,
    /// The pictures that one of them has built as a partition root, for the spool of this node.
    pub spool_inputs: Vec<SpoolInput>,
    /// As of the start of the process.
    pub stored_errors: StoredErrors,
}

impl FurtherRadars {
    pub fn new(config: NodeConfig) -> Self {
        Self {
            config,
            sealing: None,
            radars: Vec::new(),
            spool_inputs: Vec::new(),
            stored_errors: StoredErrors::new(),
        }
    }

    /// Returns `Node::get_stored_errors` of `host`, which is this node, and of each further radar.
    pub fn list_stored_errors<'a>(
        &'a self,
        host: &'a Node,
    ) -> impl Iterator<Item = (NodeId, &'a [u8])> {
        let nodes =
            self.radars.iter().map(|(id, node)| (*id, node)).chain([(self.config.id, host)]);
        nodes.map(|(id, node)| (id, node.get_stored_errors()))
    }

    pub fn has_radar(&self, id: NodeId) -> bool {
        self.radars.iter().any(|radar| radar.0 == id)
    }

    /// Starts the radar `id` with its first input.
    pub fn handle_input(
        &mut self,
        now: Now,
        stored_cycle: Cycle,
        id: NodeId,
        input: Input<'_>,
    ) -> anyhow::Result<()> {
        if !self.has_radar(id) {
            tracing::info!(radar = id.0, "a further sender of targets runs as a radar of its own");
            let config = NodeConfig {
                id,
                alignment: None,
                seed: keys::generate_random_bytes()?,
                ..self.config.clone()
            };
            let mut node = Node::new_radar(config, now);
            node.restore_cycle(stored_cycle);
            node.restore_errors(&self.stored_errors.remove(&id).unwrap_or_default());
            if let Some(sealing) = self.sealing.clone() {
                node.handle_input(now, Input::SetSealing(sealing));
            }
            self.radars.push((id, node));
        }
        if let Some((_, node)) = self.radars.iter_mut().find(|radar| radar.0 == id) {
            node.handle_input(now, input);
        }
        Ok(())
    }

    pub fn set_sealing(&mut self, now: Now, sealing: Sealing) {
        for (_, node) in &mut self.radars {
            node.handle_input(now, Input::SetSealing(sealing.clone()));
        }
        self.sealing = Some(sealing);
    }

    /// Delivers a `frame` of this node to the radars that it is for. Returns whether the link must
    /// still send it.
    pub fn deliver_frame(&mut self, now: Now, frame: &Frame) -> bool {
        for (id, node) in &mut self.radars {
            if frame.receiver.is_none_or(|receiver| receiver == *id) {
                node.handle_input(
                    now,
                    Input::Frame { interface: Interface::Radio, bytes: &frame.bytes },
                );
            }
        }
        self.radars.iter().all(|radar| Some(radar.0) != frame.receiver)
    }

    /// Handles the due timeouts, and returns the frames for this node.
    pub fn poll_frames(&mut self, now: Now) -> Vec<Frame> {
        let mut frames = Vec::new();
        for (id, node) in &mut self.radars {
            let _span = tracing::info_span!("further_radar", id = id.0).entered();
            if node.next_deadline() <= now.monotonic {
                node.handle_input(now, Input::Timeout);
            }
            let queue = SendQueue { depth: 0, last_departure: now.monotonic };
            frames.extend(std::iter::from_fn(|| node.poll_transmit(now, queue)));
            // It has neither clients nor workers.
            while let Some(output) = node.poll_output() {
                if let Output::Spool(input @ SpoolInput::Picture(_)) = output {
                    self.spool_inputs.push(input);
                }
            }
        }
        frames
    }

    pub fn next_deadline(&self) -> Instant {
        self.radars.iter().map(|(_, node)| node.next_deadline()).fold(Instant::NEVER, Instant::min)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use trackmesh_types::*;

    use super::*;

    const FURTHER_ID: NodeId = NodeId(10_017);

    /// Returns a list with a ship of both sensors, and one at `own_lon_deg`.
    fn create_list(time: UnixTime, own_lon_deg: f64) -> Input<'static> {
        let create_track = |(number, lon_deg)| LocalTrack {
            number,
            generation: 0,
            time,
            domain: Domain::Surface,
            position: GeoPoint { lat_deg: 0.05, lon_deg },
            velocity_mps: [0.0; 2],
            altitude_m: None,
            position_covariance: Covariance { xx: 400.0, xy: 0.0, yy: 400.0 },
            velocity_sigma_mps: 1.0,
            altitude_sigma_m: 60.0,
        };
        Input::TrackList(TrackList {
            time,
            sensor_position: GeoPoint::default(),
            sensor_range_m: 2e4,
            profile: SensorProfile::default(),
            tracks: [(1, 0.0), (2, own_lon_deg)].map(create_track).to_vec(),
            unobserved_numbers: Vec::new(),
        })
    }

    fn create_keys(byte: u8) -> KeyRing {
        KeyRing { primary: NetworkKey([byte; 32]), secondary: None }
    }

    fn read_clocks(time_ms: u64) -> Now {
        Now {
            monotonic: Instant(time_ms * 1000),
            wall: Cycle(1_800_000_000).start_time().add_seconds(time_ms as f64 / 1e3),
        }
    }

    fn create_config() -> NodeConfig {
        NodeConfig {
            id: NodeId(17),
            boot: 1,
            seed: [1; 32],
            keys: create_keys(2),
            radio: LinkConfig::new(2e7, 1200),
            backbone: None,
            position: None,
            clustering: ClusteringPolicy::Balanced,
            stale_limit: Duration::from_secs(600),
            declared_radars: Vec::new(),
            alignment: None,
        }
    }

    #[test]
    fn the_pictures_that_a_further_radar_builds_go_to_the_spool() {
        let mut further = FurtherRadars::new(create_config());
        for time_ms in (0..15_000).step_by(10) {
            let now = read_clocks(time_ms);
            if time_ms % 1000 == 0 {
                further
                    .handle_input(now, Cycle(0), FURTHER_ID, create_list(now.wall, 0.05))
                    .unwrap();
            }
            further.poll_frames(now);
        }
        let Some(SpoolInput::Picture(picture)) = further.spool_inputs.last() else {
            panic!("no picture for the spool")
        };
        assert!(matches!(picture.scope, Scope::Partial { root: FURTHER_ID, .. }));
        assert_eq!(picture.tracks.len(), 2);
    }

    #[test]
    fn the_tracks_of_a_further_radar_are_associated_also_after_a_key_change() {
        let config = create_config();
        let (mut node, mut further) =
            (Node::new_radar(config.clone(), read_clocks(0)), FurtherRadars::new(config));
        let mut last_picture = None;
        for time_ms in 0..40_000 {
            let now = read_clocks(time_ms);
            if time_ms == 20_500 {
                node.handle_input(now, Input::SetKeys(create_keys(3)));
                further.set_sealing(
                    now,
                    Sealing { keys: Vec::from_iter(create_keys(3)), protocol: Some(1) },
                );
            }
            if time_ms % 1000 == 0 {
                node.handle_input(now, Input::Subscribe { area: None, after: None });
                node.handle_input(now, create_list(now.wall, -0.05));
                further
                    .handle_input(now, Cycle(0), FURTHER_ID, create_list(now.wall, 0.05))
                    .unwrap();
            }
            node.handle_input(now, Input::Timeout);
            for Frame { interface, bytes, .. } in further.poll_frames(now) {
                node.handle_input(now, Input::Frame { interface, bytes: &bytes });
            }
            while let Some(frame) = node.poll_transmit(now, SendQueue::default()) {
                assert_eq!(further.deliver_frame(now, &frame), frame.receiver.is_none());
            }
            while let Some(output) = node.poll_output() {
                if let Output::Picture(publication) = output {
                    last_picture = Some(publication.picture);
                }
            }
        }
        let mut tracks = last_picture.unwrap().tracks.to_vec();
        tracks.sort_by_key(|track| track.position.lon_e5);
        let list_radars =
            |track: &Track| Vec::from_iter(track.sources.iter().map(|source| source.radar.0));
        assert_eq!(
            Vec::from_iter(tracks.iter().map(list_radars)),
            [&[17][..], &[17, 10_017], &[10_017]]
        );
        assert!(tracks.iter().all(|track| !track.is_stale()));
    }
}
