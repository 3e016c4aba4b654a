//! What each replica knows of the others from their periodic status, and the timers that follow.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use trackmesh_types::{Cycle, EpochId, Instant, NodeId};
use trackmesh_wire::messages::replicas::StatusExtension;

use crate::{
    Incarnation, Membership,
    recovery::{RoundId, Standing},
    relation::HistoryReport,
    topology::{Distances, Topology},
};

/// Raft's timeouts are multiples of a tick, which follows the round-trip time within these bounds.
const MIN_BACKBONE_TICK: Duration = Duration::from_millis(10);
/// Heartbeats share a slower link with the tracks.
pub const MIN_RADIO_TICK: Duration = Duration::from_millis(20);
const MIN_BACKBONE_RATE_BIT_S: f64 = 1e8;
const MAX_TICK: Duration = Duration::from_millis(120);
/// A longer lease makes a failover on a distant or lossy backbone take over 3 s.
const MAX_BACKBONE_TICK: Duration = Duration::from_millis(80);
const RETRY_TICKS: u32 = 5;

const MAX_PEER_COUNT: usize = 16;
const PEER_EXPIRY: Duration = Duration::from_secs(10);
/// A healthy replica trails the majority by at most this many saved cycles.
const MAX_LAG_CYCLES: u64 = 3;
/// A link that is too slow for the pictures passes a status within this time.
const LAG_EXPIRY: Duration = Duration::from_secs(60);
const DISTANCE_RISE_PER_SAMPLE: Duration = Duration::from_micros(25);
const ROUND_TRIP_SAMPLE_COUNT: usize = 32;
/// A pause of either side causes up to two long samples, which must not slow the next failover.
const IGNORED_OUTLIER_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub struct Status {
    /// Set by the receiver, from the envelope.
    pub epoch: EpochId,
    pub sent_at: Instant,
    pub echo: Option<Echo>,
    pub standing: Standing,
    pub history: Box<HistoryReport>,
    /// That of the sender's slowest reachable peer.
    pub measured_round_trip: Duration,
    pub distances: Distances,
    /// From a leader: the time since a majority was last known to hear it.
    pub majority_age: Option<Duration>,
    /// From a leader: see `Replica::is_leader_backlogged`.
    pub is_backlogged: bool,
    /// For a replica whose full disk keeps it from learning this from the log.
    pub deletion_limit: Cycle,
    /// See `Replica::set_jammed`, and on a backbone `DeliveryTimer::is_link_suspect`.
    pub has_degraded_link: bool,
    /// The recovery round for which the sender became this incarnation.
    pub promise: Option<RoundId>,
    pub is_term_synced: bool,
    pub disk_speed: DiskSpeed,
    /// From a leader that has applied the entries of all earlier terms.
    pub settings: Option<Box<LeaderSettings>>,
    pub pending_limit: Option<PendingLimit>,
    /// See `Replica::has_majority`.
    pub is_saving: bool,
    /// Another saving history that the sender hears.
    pub rival_epoch: Option<EpochId>,
    /// The earlier pins of the sender that its log has yet to record.
    pub earlier_epochs: Vec<EpochId>,
    pub extension: StatusExtension,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskSpeed {
    #[default]
    Fast,
    /// A picture that waits for this disk is late.
    Slow,
    /// A picture that waits for this disk is too old to be served.
    Stalled,
}

/// What a leader has committed. The log of another replica can lag, or be empty.
#[derive(Clone, Debug)]
pub struct LeaderSettings {
    pub members: Vec<NodeId>,
    /// A change of the voters is not committed yet.
    pub is_membership_changing: bool,
    /// The members that are unreachable, have no vote or cannot write.
    pub inactive_members: Vec<NodeId>,
    pub retention_cycles: Option<u64>,
    /// Another limit is pending, or not committed yet.
    pub is_retention_changing: bool,
    /// See `Consensus::retention_index`.
    pub retention_index: u64,
    pub is_retired: bool,
}

/// The `PendingRetention` of the sender.
#[derive(Clone, Copy, Debug)]
pub struct PendingLimit {
    pub retention_cycles: Option<u64>,
    pub applied_index: u64,
    /// An operator is asking the sender for this limit, so every receiver applies it.
    pub is_requested: bool,
    /// `retention_cycles` and `applied_index` are on the sender's disk.
    pub is_stored: bool,
}

impl PendingLimit {
    /// The greater key supersedes. At equal indexes, that is the limit which deletes less.
    pub fn get_order_key(&self) -> (u64, u64) {
        (self.applied_index, self.retention_cycles.unwrap_or(u64::MAX))
    }
}

/// Names the last status that the sender received from the receiver.
#[derive(Clone, Copy, Debug)]
pub struct Echo {
    pub incarnation: Incarnation,
    pub sent_at: Instant,
    pub held_for: Duration,
}

pub struct Peer {
    pub status: Status,
    pub received_at: Instant,
    /// The send time of the newest own status that the peer has echoed. It proves both directions.
    pub confirmed_at: Option<Instant>,
    round_trips: VecDeque<Duration>,
    /// A high quantile of `round_trips`.
    pub round_trip: Duration,
    /// The round trip without queues: the minimum, which rises slowly in case the path has grown.
    distance: Duration,
}

impl Peer {
    fn record_echo(&mut self, now: Instant, echo: Echo) {
        if echo.sent_at > now || Some(echo.sent_at) <= self.confirmed_at {
            return;
        }
        self.confirmed_at = Some(echo.sent_at);
        self.round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
        let sample = (now - echo.sent_at).saturating_sub(echo.held_for);
        self.round_trips.push_front(sample);
        self.distance = sample.min(self.distance.saturating_add(DISTANCE_RISE_PER_SAMPLE));
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort_unstable();
        self.round_trip = sorted[sorted.len().saturating_sub(1 + IGNORED_OUTLIER_COUNT)];
    }
}

pub struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// That of the slowest reachable peer.
    pub measured_round_trip: Duration,
    /// The largest that any reachable replica has measured, so that all use the same timers.
    pub round_trip: Duration,
    pub tick: Duration,
    min_tick: Duration,
    pub is_backbone: bool,
    /// The lower bound of `measured_round_trip`.
    pub longest_step: Duration,
    /// When an unknown incarnation was last heard.
    pub last_arrival_at: Instant,
    /// The last saved cycle of a majority that was far ahead of the own, and when it was heard.
    lag: Option<(Cycle, Instant)>,
}

impl Peers {
    pub fn new(link_rate_bit_s: f64) -> Self {
        let is_backbone = link_rate_bit_s >= MIN_BACKBONE_RATE_BIT_S;
        let min_tick = if is_backbone { MIN_BACKBONE_TICK } else { MIN_RADIO_TICK };
        Self {
            peers: BTreeMap::new(),
            measured_round_trip: Duration::ZERO,
            round_trip: Duration::ZERO,
            tick: min_tick,
            min_tick,
            is_backbone,
            longest_step: Duration::ZERO,
            last_arrival_at: Instant(0),
            lag: None,
        }
    }

    /// Compares `own_cycle`, the newest saved one, with a `status` of the same history or of another epoch.
    pub fn record_lag(&mut self, now: Instant, status: &Status, own_cycle: Option<Cycle>) {
        let is_far_ahead = |&cycle: &Cycle| cycle > own_cycle.unwrap_or_default() + MAX_LAG_CYCLES;
        let cycle = status.history.lineage.newest_cycle.filter(|_| status.is_saving);
        self.lag = cycle.filter(is_far_ahead).map(|cycle| (cycle, now)).or(self.lag);
    }

    /// See `ReplicaStatus::is_lagging`.
    pub fn is_lagging(&self, now: Instant, own_cycle: Option<Cycle>) -> bool {
        self.has_lag(own_cycle) && self.lag.is_some_and(|(_, time)| now < time + LAG_EXPIRY)
    }

    /// Returns whether `own_cycle` is below the cycle that `record_lag` has stored, at any age.
    pub fn has_lag(&self, own_cycle: Option<Cycle>) -> bool {
        self.lag.is_some_and(|(cycle, _)| own_cycle < Some(cycle))
    }

    /// Returns whether `status` comes from an incarnation that was not the known one.
    pub fn record_status(&mut self, now: Instant, own: Incarnation, status: Status) -> bool {
        let incarnation = status.standing.incarnation;
        let node = incarnation.get_node();
        let known = self.peers.get(&node).map(|peer| &peer.status);
        let is_new = known.is_none_or(|known| known.standing.incarnation != incarnation);
        let is_reordered = !is_new && known.is_some_and(|known| known.sent_at > status.sent_at);
        if is_reordered || (known.is_none() && self.peers.len() >= MAX_PEER_COUNT) {
            return false;
        }
        let peer = self.peers.entry(node).or_insert_with(|| Peer {
            status: status.clone(),
            received_at: now,
            confirmed_at: None,
            round_trips: VecDeque::new(),
            round_trip: Duration::ZERO,
            distance: Duration::MAX,
        });
        if let Some(echo) = status.echo.filter(|echo| echo.incarnation == own) {
            peer.record_echo(now, echo);
        }
        (peer.status, peer.received_at) = (status, now);
        if is_new {
            self.last_arrival_at = now;
        }
        is_new
    }

    pub fn create_echo(&self, now: Instant, node: NodeId) -> Option<Echo> {
        self.peers.get(&node).map(|peer| Echo {
            incarnation: peer.status.standing.incarnation,
            sent_at: peer.status.sent_at,
            held_for: now - peer.received_at,
        })
    }

    /// Forgets silent peers, and adapts the tick.
    pub fn refresh(&mut self, now: Instant) {
        self.peers.retain(|_, peer| now - peer.received_at < PEER_EXPIRY);
        let round_trip = self.iterate_reachable(now).map(|peer| peer.round_trip).max();
        self.measured_round_trip = round_trip.unwrap_or_default().max(self.longest_step);
        let reported = self.iterate_reachable(now).map(|peer| peer.status.measured_round_trip);
        self.round_trip = reported.fold(self.measured_round_trip, Duration::max);
        let max_tick = if self.is_backbone { MAX_BACKBONE_TICK } else { MAX_TICK };
        self.tick = (self.round_trip / 5 * 2).clamp(self.min_tick, max_tick);
    }

    /// Returns the time that an answer may take before its request is repeated.
    pub fn get_retry_interval(&self) -> Duration {
        self.tick.max(MIN_RADIO_TICK) * RETRY_TICKS
    }

    pub fn get_peer(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node)
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied()
    }

    fn get_reachability_timeout(&self) -> Duration {
        Duration::from_millis(500) + self.get_retry_interval() * 2
    }

    /// Returns the peers that were lately heard.
    pub fn iterate_heard(&self, now: Instant) -> impl Iterator<Item = &Peer> {
        let timeout = self.get_reachability_timeout();
        self.peers.values().filter(move |peer| now - peer.received_at < timeout + peer.round_trip)
    }

    /// Returns the peers that were lately heard and that hear this replica.
    pub fn iterate_reachable(&self, now: Instant) -> impl Iterator<Item = &Peer> {
        let timeout = self.get_reachability_timeout();
        self.peers.values().filter(move |peer| {
            let is_confirmed = |confirmed_at| now - confirmed_at < timeout + peer.round_trip;
            peer.confirmed_at.is_some_and(is_confirmed)
        })
    }

    pub fn list_standings(&self, now: Instant) -> Vec<Standing> {
        self.iterate_reachable(now).map(|peer| peer.status.standing).collect()
    }

    pub fn list_distances(&self, now: Instant) -> Distances {
        let get_distance = |peer: &Peer| {
            Some((peer.status.standing.get_node(), u16::try_from(peer.distance.as_millis()).ok()?))
        };
        Distances(self.iterate_reachable(now).filter_map(get_distance).collect())
    }

    pub fn create_topology(&self, now: Instant, own: NodeId) -> Topology {
        let statuses = self.iterate_reachable(now).map(|peer| &peer.status);
        let others = statuses.map(|status| (status.standing.get_node(), status.distances.clone()));
        Topology([(own, self.list_distances(now))].into_iter().chain(others).collect())
    }

    /// Returns the last time at which this replica was heard by enough voters to commit an entry
    /// under `membership` in time. `own` is this replica, if its disk counts.
    pub fn find_majority_time(
        &self,
        now: Instant,
        own: Option<Incarnation>,
        membership: &Membership,
    ) -> Option<Instant> {
        let get_confirmation = |&voter: &Incarnation| {
            if Some(voter) == own {
                return Some(now);
            }
            let Peer { status, confirmed_at, .. } = self.peers.get(&voter.get_node())?;
            confirmed_at.filter(|_| {
                status.standing.incarnation == voter
                    && status.standing.can_write
                    && status.disk_speed != DiskSpeed::Stalled
            })
        };
        let find_time = |voters: &Vec<Incarnation>| {
            let mut times: Vec<Instant> = voters.iter().filter_map(get_confirmation).collect();
            times.sort_unstable();
            times.into_iter().nth_back(voters.len() / 2)
        };
        let voter_lists = [&membership.voters, &membership.outgoing_voters];
        voter_lists.into_iter().filter(|voters| !voters.is_empty()).map(find_time).min()?
    }
}
