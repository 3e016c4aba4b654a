//! The unsealed frames of the fleet state, which anyone in radio reach can send.
//!
//! The agents are deterministic, so the recorded frames of one handshake are valid in each run.

use std::time::Duration;

use trackmesh_fleet::{Agent, AgentConfig, Credentials, FleetKey};
use trackmesh_types::{
    Build, Cycle, FleetState, Instant, Interface, KeyRing, LinkConfig, NetworkKey, NodeId,
    ProtocolRange,
};
use trackmesh_wire::messages::WireMessage;

use crate::steps::{join_steps, split_steps};

const FLEET_KEY: FleetKey = FleetKey([7; 32]);
const CYCLE: Cycle = Cycle(1_800_000_000);
const STEP_DURATION: Duration = Duration::from_millis(20);
const MTU_BYTES: usize = 256;

fn create_state() -> FleetState {
    FleetState { revision: 3, revoked: (10..200).map(NodeId).collect(), ..FleetState::default() }
}

/// A root that has published `create_state`, and a radar that lacks it.
struct Pair {
    agents: [Agent; 2],
    now: Instant,
}

impl Pair {
    fn new() -> Self {
        let now = Instant(1_000_000);
        let create_agent = |id: u16, credentials| {
            let config = AgentConfig {
                id: NodeId(id),
                seed: [id as u8; 32],
                build: Build { version: [0, 2, 0], protocols: ProtocolRange { min: 1, max: 1 } },
                credentials,
                configured_keys: KeyRing { primary: NetworkKey([1; 32]), secondary: None },
                radio: LinkConfig::new(1e7, MTU_BYTES),
                stored_state: Vec::new(),
            };
            Agent::new(config, now)
        };
        let mut root = create_agent(1, Credentials::Root(FLEET_KEY));
        root.publish_saved_state(now, &create_state().to_bytes(), CYCLE);
        let radar = create_agent(2, Credentials::Radar(FLEET_KEY.issue_unit_key(NodeId(2))));
        Self { agents: [root, radar], now }
    }

    /// Delivers `bytes` to the agent that bit 0 of `control` selects, and advances the time by the
    /// remaining bits. Returns the frames that the agents have sent.
    fn apply_step(&mut self, control: u8, bytes: &[u8]) -> Vec<(u8, Vec<u8>)> {
        self.agents[usize::from(control & 1)].handle_frame(self.now, Interface::Radio, bytes);
        self.now = self.now + STEP_DURATION * u32::from(control >> 1);
        let mut frames = Vec::new();
        for (receiver, agent) in [1, 0].into_iter().zip(&mut self.agents) {
            agent.handle_timeout(self.now);
            assert!(agent.next_deadline() > self.now, "the deadline does not advance");
            while let Some(frame) = agent.poll_frame() {
                assert!(frame.bytes.len() <= MTU_BYTES, "a frame has {} bytes", frame.bytes.len());
                frames.push((receiver, frame.bytes));
            }
        }
        frames
    }
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let (mut pair, mut steps) = (Pair::new(), Vec::new());
    let mut pending_steps = std::collections::VecDeque::new();
    while *pair.agents[1].get_state() != create_state() {
        let (control, bytes) = pending_steps.pop_front().unwrap_or((10, Vec::new()));
        pending_steps.extend(pair.apply_step(control, &bytes));
        steps.push((control, bytes));
        assert!(steps.len() < 1000, "the radar does not get the state");
    }
    vec![join_steps(steps)]
}

/// Returns 1 if the radar has adopted the state of the root. It may adopt no other.
pub fn deliver_frames(input: &[u8]) -> usize {
    let mut pair = Pair::new();
    split_steps(input).for_each(|(control, bytes)| _ = pair.apply_step(control, bytes));
    let [root_state, radar_state] = pair.agents.each_ref().map(Agent::get_state);
    assert_eq!(*root_state, create_state());
    assert!([root_state, &FleetState::default()].contains(&radar_state), "{radar_state:?}");
    usize::from(radar_state == root_state)
}
