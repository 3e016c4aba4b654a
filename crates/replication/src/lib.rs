//! Consensus and recovery of the root tier.
//!
//! Raft trusts disks, and a disk can return empty or old. So each start of a replica is a new Raft
//! node, an [`Incarnation`], and the previous one has crashed forever as far as Raft can tell. A new
//! incarnation gains its vote in one of two ways:
//!
//! - A leader replicates to it, then exchanges it for its predecessor by joint consensus
//!   (`membership`).
//! - No leader can exist, so all replicas compare logs and continue from the best (`recovery`).
//!
//! Both lose nothing. Whatever can lose a saved entry starts a new `epoch`, on an operator's command.

mod admin;
mod applied;
mod chunks;
mod codec;
mod consensus;
mod delivery_timer;
mod disk;
mod epoch;
mod job;
mod limits;
mod lineage;
mod log;
mod membership;
mod message;
mod peers;
mod reads;
mod recovery;
mod refill;
mod relation;
mod relay_monitor;
mod replica;
mod storage;
mod term;
mod throughput;
mod topology;
mod transfers;
mod window;
mod wire_forms;
mod write_queue;

pub use admin::{AdminRequest, AdminResponse, Command, GroupStatus};
pub use consensus::NotReady;
pub use epoch::{EpochBranch, EpochPin, EpochState, MAX_EARLIER_COUNT};
pub use job::{FinishedJob, JobKind, ReplicaJob};
pub use lineage::Lineage;
pub use log::*;
pub use replica::{EXCLUSION_TIMEOUT, Replica, ReplicaConfig, ReplicaEvent};
pub use storage::*;
