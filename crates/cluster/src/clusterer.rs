//! The clustering logic of one node.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use trackmesh_types::{
    BoundingBox, ClusteringPolicy, Cycle, Ecef, GeoPoint, HeadStatus, Instant, NetworkTotals,
    NodeId,
};
use trackmesh_wire::{CLUSTER_MESSAGE_TAG, messages::zones::decode_relay_reply};

use crate::{
    Network,
    balanced::BalancedPolicy,
    beacon::{Beacon, Reception, compute_score, is_isolated, is_own_sink, read_peers},
    codec::Payload,
    policy::{Arrival, LocalState, Policy},
    region::LoadTarget,
    whole_radar::WholeRadarPolicy,
};

/// How long a head that failed to take a report is avoided: the rest of this cycle and the next.
const SUSPICION_DURATION: Duration = Duration::from_millis(1500);
/// After that it is avoided for as long as the last sign of it is older than this.
const MAX_SUSPECT_AGE: Duration = Duration::from_millis(900);
/// A radar hears of every head around it within this time of its start.
const LISTENING_DURATION: Duration = Duration::from_millis(1300);
/// Under congestion a report that seems undeliverable has often arrived, and more copies only add
/// to the congestion. So a radar redirects no more than this many in one cycle.
const MAX_REDIRECT_COUNT: u32 = 10;
/// With this many heads, the whole load of one is under a tenth of all tracks. Only then do tracks
/// go to a second head although the first may have them.
const MIN_DUPLICATING_HEAD_COUNT: u32 = 12;
/// A redirected message with at most this share of a head's nominal load goes whole to one
/// substitute. Its slices would take five times as many frames, and congest the substitutes.
const MAX_UNDIVIDED_LOAD_SHARE: f64 = 0.1;
/// The first beacons of a cycle have been exchanged by this time. The root merge waits longer.
const REJOINING_DELAY: Duration = Duration::from_millis(380);
/// After an absence, the root merge has confirmed the tracks of a radar within this many cycles.
const RECOVERY_CYCLES: u64 = 2;
/// A head is misplaced if more of its load takes detours, smoothed with `DETOUR_WEIGHT`. A single
/// cycle counts with `MAX_CYCLE_DETOURED_SHARE` at most, so that one outage is not enough.
const MAX_DETOURED_SHARE: f64 = 0.05;
const MAX_CYCLE_DETOURED_SHARE: f64 = 0.1;
const DETOUR_WEIGHT: f64 = 0.25;
/// A smaller rise of the track count congests no radio.
const MIN_SURGE_TRACK_COUNT: f64 = 300.0;
/// Arrivals beyond this count in one cycle are left out of the load samples.
const MAX_ARRIVAL_COUNT: usize = 1 << 20;
/// The number of past cycles for which `is_head` has an answer.
const HISTORY_CYCLES: u64 = 4;

/// A message of this radar that its head has not confirmed.
#[derive(Clone, Copy, Debug)]
pub struct UndeliverableReport<'a> {
    pub cycle: Cycle,
    pub head: NodeId,
    /// Only the acknowledgement may have been lost.
    pub may_have_arrived: bool,
    /// The positions of its tracks.
    pub positions: &'a [Ecef],
}

/// Elects heads and assigns local tracks to them.
///
/// Each cycle, call [`assign_heads`](Self::assign_heads) at its start, even without tracks,
/// [`record_load`](Self::record_load) for each report that arrives, and
/// [`handle_cycle`](Self::handle_cycle) about 500 ms after its start.
pub struct Clusterer {
    local: LocalState,
    policy: Box<dyn Policy>,
    is_replica: bool,
    start_delay: Duration,
    reception: Reception,
    /// The cycle in which `local.position` was last set.
    position_cycle: Cycle,
    /// The cycle of the last `handle_cycle`.
    reported_cycle: Cycle,
    /// The reports that this radar has redirected in this cycle.
    redirect_count: u32,
    /// The last cycle at whose start this radar was out of contact.
    absent_cycle: Option<Cycle>,
    /// The cycles in which this node was a head.
    head_cycles: Vec<Cycle>,
    /// The local tracks that arrived since the last `handle_cycle`.
    arrivals: Vec<Arrival>,
    /// How many of `arrivals` came through the root tier, and the smoothed share of such tracks.
    detoured_count: usize,
    detoured_share: f64,
}

impl Clusterer {
    /// A replica never becomes a head.
    pub fn new(id: NodeId, policy: ClusteringPolicy, seed: u64, is_replica: bool) -> Self {
        Self {
            local: LocalState {
                id,
                now: Instant::default(),
                cycle: Cycle::default(),
                start_time: None,
                position: None,
                sensor_range_m: 0.0,
                beacon: Beacon::default(),
                peers: Vec::new(),
                target: LoadTarget::default(),
                has_surged: false,
                is_isolated: false,
                is_congested: false,
                partition_root: None,
                suspects: BTreeMap::new(),
                rng: Pcg64Mcg::seed_from_u64(seed),
            },
            policy: match policy {
                ClusteringPolicy::Balanced => Box::<BalancedPolicy>::default(),
                _ => Box::new(WholeRadarPolicy::new(policy)),
            },
            is_replica,
            start_delay: Duration::ZERO,
            reception: Reception::default(),
            position_cycle: Cycle::default(),
            reported_cycle: Cycle::default(),
            redirect_count: 0,
            absent_cycle: None,
            head_cycles: Vec::new(),
            arrivals: Vec::new(),
            detoured_count: 0,
            detoured_share: 0.0,
        }
    }

    /// Returns how long to wait before the `assign_heads` of `cycle`, if this radar is out of contact.
    ///
    /// A link may have returned since the last beacons. The radar would then be a nearly idle head
    /// in a network that it does not know of, and its tracks would miss that network's picture. The
    /// root merge may have given its range to another head, so it is none in this cycle in any case.
    pub fn begin_cycle(&mut self, network: &dyn Network, cycle: Cycle) -> Option<Duration> {
        // The radars of a head that nobody hears have turned to another, although it hears its sink.
        let is_unheard_head =
            !network.has_two_way_link() && self.policy.is_head(&self.local, cycle);
        let is_absent =
            self.local.beacon.is_established && (network.is_out_of_contact() || is_unheard_head);
        self.absent_cycle = is_absent.then_some(cycle).or(self.absent_cycle);
        (is_absent || self.was_recently_isolated(network)).then_some(REJOINING_DELAY)
    }

    /// Returns whether this radar is isolated, or was in the last cycle and is still its own sink.
    pub fn was_recently_isolated(&self, network: &dyn Network) -> bool {
        (self.local.is_isolated && is_own_sink(network)) || is_isolated(network)
    }

    /// Returns the head for each of this radar's tracks, or `None` where it knows none.
    pub fn assign_heads(
        &mut self,
        now: Instant,
        network: &mut dyn Network,
        cycle: Cycle,
        radar: GeoPoint,
        positions: &[Ecef],
    ) -> Vec<Option<NodeId>> {
        self.advance(now, cycle);
        if !self.is_replica {
            self.observe_radar(radar, positions);
            self.update_beacon(network);
            self.reception.add_sample(&self.local.peers);
            self.local.is_isolated = is_isolated(network);
        }
        self.renew_suspicions(network);
        let heads = self.policy.assign_heads(&mut self.local, network, positions);
        self.record_role();
        heads
    }

    /// Records local tracks that arrived at this head, its own included.
    ///
    /// Tracks that arrive after `handle_cycle` count towards the next cycle. Otherwise a congested
    /// area would seem light, and would lose heads.
    pub fn record_load(&mut self, cycle: Cycle, positions: &[Ecef], velocities: &[[f32; 2]]) {
        let is_late = cycle <= self.reported_cycle;
        let arrivals = positions.iter().zip(velocities);
        self.arrivals.extend(
            arrivals
                .map(|(&position, &velocity_mps)| Arrival { position, velocity_mps, is_late })
                .take(MAX_ARRIVAL_COUNT - self.arrivals.len()),
        );
    }

    /// Records that `track_count` of the tracks of `record_load` came through the root tier.
    pub fn record_detour(&mut self, track_count: usize) {
        self.detoured_count = self.detoured_count.saturating_add(track_count);
    }

    /// Takes the totals that the root passes down once a cycle.
    pub fn set_totals(&mut self, totals: NetworkTotals) {
        if totals.radar_count > 0 {
            self.local.target.update(self.local.cycle, totals);
        }
    }

    pub fn handle_cycle(&mut self, now: Instant, network: &mut dyn Network, cycle: Cycle) {
        self.advance(now, cycle);
        self.reported_cycle = cycle;
        self.local.suspects.retain(|_, until| now < *until);
        // A radar whose feed is silent has no `assign_heads` call, and remains a head.
        if self.position_cycle != cycle {
            self.record_role();
        }
        let share =
            std::mem::take(&mut self.detoured_count) as f64 / self.arrivals.len().max(1) as f64;
        self.detoured_share +=
            DETOUR_WEIGHT * (share.min(MAX_CYCLE_DETOURED_SHARE) - self.detoured_share);
        self.local.beacon.is_misplaced = self.detoured_share > MAX_DETOURED_SHARE;
        self.local.beacon.head_load = self.is_head(cycle).then_some(self.arrivals.len() as u32);
        self.update_beacon(network);
        self.policy.handle_cycle(&mut self.local, network, &self.arrivals);
        // A head keeps the memory for its next cycle.
        self.arrivals.shrink_to(2 * self.arrivals.len());
        self.arrivals.clear();
    }

    pub fn handle_timeout(&mut self, now: Instant, network: &mut dyn Network) {
        self.local.now = now;
        if now >= self.policy.get_deadline() {
            self.update_beacon(network);
            self.policy.handle_timeout(&mut self.local, network);
        }
    }

    /// Takes a message that starts with `CLUSTER_MESSAGE_TAG`. Any bytes are safe.
    pub fn handle_message(&mut self, now: Instant, origin: NodeId, message: &[u8]) {
        self.local.now = now;
        if let Some(body) = message.strip_prefix(&[CLUSTER_MESSAGE_TAG]) {
            self.policy.handle_message(&self.local, origin, body);
        }
    }

    /// Takes a reply of the [`ZoneRelay`](crate::ZoneRelay). Any bytes are safe.
    pub fn handle_relay_reply(&mut self, now: Instant, network: &mut dyn Network, bytes: &[u8]) {
        self.local.now = now;
        if let Ok(reply) = decode_relay_reply(bytes) {
            self.policy.handle_relay_reply(&self.local, network, reply);
        }
    }

    pub fn next_deadline(&self) -> Instant {
        self.policy.get_deadline()
    }

    /// Returns the head for each track of `report`, or `None` if they wait for the next cycle.
    /// The radio route to its head is avoided until the end of that cycle.
    pub fn reassign_heads(
        &mut self,
        now: Instant,
        network: &dyn Network,
        report: UndeliverableReport,
    ) -> Option<Vec<NodeId>> {
        let UndeliverableReport { cycle, head, may_have_arrived, positions } = report;
        self.local.now = now;
        if head != self.local.id {
            self.local.suspects.insert(head, now + SUSPICION_DURATION);
        }
        self.redirect_count += 1;
        let is_congested = self.redirect_count > MAX_REDIRECT_COUNT || self.local.has_surged;
        if cycle < self.local.cycle || is_congested {
            return None;
        }
        if may_have_arrived && self.local.target.get_head_count() < MIN_DUPLICATING_HEAD_COUNT {
            return Some(vec![head; positions.len()]);
        }
        let heads = self.policy.reassign_heads(&self.local, network, positions);
        let heads: Vec<_> = heads.into_iter().map(|other| other.unwrap_or(head)).collect();
        let max_count =
            MAX_UNDIVIDED_LOAD_SHARE * self.local.target.get_nominal_load().unwrap_or(0.0);
        if heads.len() as f64 <= max_count
            && let Some(&head) = heads.choose(&mut self.local.rng)
        {
            return Some(vec![head; heads.len()]);
        }
        Some(heads)
    }

    /// Returns whether the tracks of `cycle` for `head` go through the root tier, which may reach
    /// that head or another although this radar does not.
    pub fn needs_detour(&self, cycle: Cycle, head: NodeId) -> bool {
        if head == self.local.id {
            return !self.is_head(cycle);
        }
        self.local.is_suspect(head) || !self.policy.has_route(head)
    }

    /// Returns whether this radar was out of contact at the start of `cycle`, and no longer is. The
    /// other radars may then have sent their tracks to another head.
    pub fn has_returned(&self, network: &dyn Network, cycle: Cycle) -> bool {
        self.absent_cycle == Some(cycle) && !network.is_out_of_contact()
    }

    /// Returns whether tracks that the root merge lacks in `cycle` may be missing only because this
    /// radar was out of contact, and not because a head fails.
    pub fn was_recently_absent(&self, cycle: Cycle) -> bool {
        self.absent_cycle.is_some_and(|absent| (absent..=absent + RECOVERY_CYCLES).contains(&cycle))
    }

    /// Makes this radar a head in `cycle`, because the root merge has found no other.
    pub fn become_fallback_head(&mut self, cycle: Cycle) {
        let is_recent = cycle.0.abs_diff(self.local.cycle.0) <= HISTORY_CYCLES;
        if !self.is_replica && is_recent && !self.head_cycles.contains(&cycle) {
            self.head_cycles.push(cycle);
        }
    }

    pub fn is_head(&self, cycle: Cycle) -> bool {
        // The reports of other radars can arrive before this radar's own track list.
        self.head_cycles.contains(&cycle) || (cycle > self.local.cycle && self.is_elected(cycle))
    }

    /// Returns the heads that this node knows, itself included.
    pub fn get_head_statuses(&self) -> Vec<HeadStatus> {
        self.policy.get_head_statuses(&self.local)
    }

    /// Returns boxes whose union covers the tracks of this head.
    pub fn get_own_region(&self) -> Vec<BoundingBox> {
        self.policy.get_own_region()
    }

    fn advance(&mut self, now: Instant, cycle: Cycle) {
        self.local.now = now;
        if cycle != self.local.cycle {
            self.local.cycle = cycle;
            self.redirect_count = 0;
            self.head_cycles.retain(|&past| past <= cycle && past + HISTORY_CYCLES >= cycle);
        }
    }

    /// Postpones the first election by whole cycles, on radios that exchange scores slowly.
    pub fn set_start_delay(&mut self, delay: Duration) {
        self.start_delay = delay;
    }

    /// Reads the advertisements now, and not at the next regular time.
    pub fn handle_advertisements(&mut self, now: Instant, network: &mut dyn Network) {
        self.local.now = now;
        self.policy.handle_timeout(&mut self.local, network);
    }

    /// A route outlives its head by longer than `SUSPICION_DURATION`.
    fn renew_suspicions(&mut self, network: &dyn Network) {
        if self.local.suspects.is_empty() {
            return;
        }
        let silent =
            network.get_advertisements().into_iter().filter(|known| known.age > MAX_SUSPECT_AGE);
        for known in silent {
            let renewed = self.local.now + MAX_SUSPECT_AGE;
            self.local
                .suspects
                .entry(known.origin)
                .and_modify(|until| *until = renewed.max(*until));
        }
    }

    /// Returns whether the policy, and not only the root merge, makes this radar a head in `cycle`.
    pub fn is_elected(&self, cycle: Cycle) -> bool {
        self.absent_cycle != Some(cycle) && self.policy.is_head(&self.local, cycle)
    }

    fn record_role(&mut self) {
        let cycle = self.local.cycle;
        if self.is_elected(cycle) && !self.head_cycles.contains(&cycle) {
            self.head_cycles.push(cycle);
        }
    }

    fn observe_radar(&mut self, radar: GeoPoint, positions: &[Ecef]) {
        let local = &mut self.local;
        let origin = radar.to_ecef();
        let elapsed_s = local.cycle.cycles_since(self.position_cycle);
        if let Some(previous) = local.position.filter(|_| elapsed_s > 0) {
            local.beacon.speed_mps =
                (previous.to_ecef().distance_m(origin) / elapsed_s as f64) as u8;
        }
        local.start_time.get_or_insert(local.now + self.start_delay);
        local.position = Some(radar);
        self.position_cycle = local.cycle;
        local.has_surged = positions.len() as f64
            > 1.5 * f64::from(local.beacon.track_count) + MIN_SURGE_TRACK_COUNT;
        local.beacon.track_count = positions.len() as u32;
        let distances = positions.iter().map(|position| position.distance_m(origin));
        local.sensor_range_m = distances.fold(local.sensor_range_m * 0.99, f64::max);
    }

    fn update_beacon(&mut self, network: &mut dyn Network) {
        let local = &mut self.local;
        local.peers = read_peers(network);
        local.is_congested = network.is_congested();
        local.partition_root = network.get_partition_root();
        if local.position.is_some() {
            // While links are first measured the score never falls. Otherwise two radars could each
            // see a higher, older score of the other, and neither would stand as the top scorer.
            let min_score = if local.beacon.is_established { 0 } else { local.beacon.score };
            local.beacon.score =
                compute_score(local.beacon.track_count, &local.peers).max(min_score);
            local.beacon.is_established = local.get_uptime() >= LISTENING_DURATION;
            local.beacon.is_impaired = self.reception.is_impaired() || network.is_jammed();
            local.beacon.sink_hop_count = network.get_sink_hop_count().unwrap_or(0);
            network.set_beacon_payload(local.beacon.encode());
        }
    }
}
