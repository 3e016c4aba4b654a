//! Scenario files, ground truth, and the sensor and radio models.
//!
//! Everything here is a pure function of a [`Scenario`] and its seed, so the generator, the radio
//! emulators, the simulator and the checker agree without exchanging data.
//!
//! Scenario time starts at the first cycle. A `step` is the index of a cycle, a `time_s` is in
//! seconds, and an [`Instant`](trackmesh_types::Instant) is in microseconds.

mod channel;
mod config;
mod error;
mod fault;
mod fault_selection;
mod grid;
mod lag;
mod link_faults;
mod load;
mod motion;
mod network;
mod partition_clients;
mod projection;
mod radar_clients;
mod ramp;
mod random;
mod replay;
mod replay_csv;
mod replay_time;
mod scene;
mod sensor;
mod shipped;
mod target;
mod transceiver;
mod transponder;
mod unit;
mod validate;
mod world;

pub use channel::SharedChannel;
pub use config::*;
pub use error::ScenarioError;
pub use fault::{FaultAction, ScheduledFault};
pub use fault_selection::FaultCandidate;
pub use link_faults::LinkFaults;
pub use network::Network;
pub use partition_clients::PartitionClients;
pub use projection::{Area, Projection};
pub use radar_clients::RadarClient;
pub use replay::Replay;
pub use replay_csv::ReplayColumns;
pub use sensor::{Misalignment, Observation, Sensor, SensorBias};
pub use shipped::SHIPPED_SCENARIOS;
pub use target::{TargetId, TargetState};
pub use transceiver::{Transceiver, TransceiverCounters};
pub use transponder::{TRANSMISSION_DELAY_S, Transmission, TransponderSpec, Transponders};
pub use unit::NodeSpec;
pub use world::World;
