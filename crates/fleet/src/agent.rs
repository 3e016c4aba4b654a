//! One node's copy of the fleet state, and its exchange with the neighbours.
//!
//! Each node announces its revision, at intervals that double after any news as in Trickle
//! (RFC 6206). No announcement suppresses another, because a revoked unit could forge those.

use std::{collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use sha2::{Digest, Sha256};
use trackmesh_types::{
    Build, Cycle, FleetState, Frame, FrameKind, Instant, Interface, KeyRing, LinkConfig,
    NetworkKey, NodeId,
};
use trackmesh_wire::messages::{
    WireMessage,
    fleet::{Announcement, FleetFrame, FrameBody, Grant, StateRequest, UnmergedState},
};

use crate::{
    Credentials, FleetKey, RootAuthenticator, UnitKey,
    fetcher::{FetchStep, Fetcher, Neighbour},
    handshake::write_response,
    key_schedule::KeySchedule,
    responder::{Responder, compute_response_timeout},
    signed_state::{Rank, SignedState},
    unmerged_states::UnmergedStates,
};

const MAX_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(8);
/// A start is no news for most neighbours, and the radios are busiest then.
const INITIAL_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(4);
/// The least time between announcements that neighbours cause, in response timeouts.
const MIN_ANSWER_INTERVAL: u32 = 6;

pub struct AgentConfig {
    pub id: NodeId,
    /// Seeds the ephemeral keys. Must be secret, and differ at each start.
    pub seed: [u8; 32],
    pub build: Build,
    pub credentials: Credentials,
    /// They seal frames until the first change of the group key.
    pub configured_keys: KeyRing,
    pub radio: LinkConfig,
    /// The last result of [`Agent::take_stored_state`], or empty.
    pub stored_state: Vec<u8>,
}

/// How the mesh of a node seals its frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealing {
    /// All open frames, and the first one seals.
    pub keys: Vec<NetworkKey>,
    /// `None` if the build lacks the protocol of the fleet. It then exchanges no sealed frame.
    pub protocol: Option<u16>,
}

/// After each call that takes `&mut self`, drain [`Self::poll_frame`], the two `take_` methods, and
/// arrange a call of [`Self::handle_timeout`] at [`Self::next_deadline`].
pub struct Agent {
    config: AgentConfig,
    unit_key: UnitKey,
    fleet_key: Option<FleetKey>,
    rng: ChaCha20Rng,
    signed: SignedState,
    unmerged: UnmergedStates,
    schedule: KeySchedule,
    /// A stored state has only the newest key. Until this time, a neighbour may have others in use.
    incomplete_keys_until: Instant,
    key_deadline: Instant,
    new_sealing: Option<Sealing>,
    is_state_stored: bool,
    announcement_interval: Duration,
    announcement_time: Instant,
    last_announcement_time: Instant,
    backbone_peers: Vec<NodeId>,
    /// A root that is heard on the backbone and is no member, as when it is to replace one.
    backbone_guest: Option<NodeId>,
    fetcher: Fetcher,
    responder: Responder,
    frames: VecDeque<Frame>,
    incompatible_neighbour: Option<(NodeId, Build)>,
}

impl Agent {
    pub fn new(config: AgentConfig, now: Instant) -> Self {
        let seed = Sha256::new_with_prefix("trackmesh fleet").chain_update(config.seed).finalize();
        let (unit_key, fleet_key) =
            config.credentials.resolve_keys(config.id, &config.configured_keys.primary);
        let mut agent = Self {
            config,
            unit_key,
            fleet_key,
            rng: ChaCha20Rng::from_seed(seed.into()),
            signed: SignedState::default(),
            unmerged: UnmergedStates::default(),
            schedule: KeySchedule::new(None),
            incomplete_keys_until: now,
            key_deadline: Instant::NEVER,
            new_sealing: None,
            is_state_stored: true,
            announcement_interval: INITIAL_ANNOUNCEMENT_INTERVAL,
            announcement_time: Instant::NEVER,
            last_announcement_time: Instant(0),
            backbone_peers: Vec::new(),
            backbone_guest: None,
            fetcher: Fetcher::default(),
            responder: Responder::default(),
            frames: VecDeque::new(),
            incompatible_neighbour: None,
        };
        agent.restore_state(now);
        agent.schedule_announcement(now, INITIAL_ANNOUNCEMENT_INTERVAL);
        agent.update_sealing(now);
        agent
    }

    fn restore_state(&mut self, now: Instant) {
        let bytes = std::mem::take(&mut self.config.stored_state);
        let grant = Grant::from_bytes(&bytes).unwrap_or_default();
        let signed = match self.has_unit_key() {
            true => SignedState::verify(&self.unit_key, &grant),
            // The network key may have been changed since.
            false => self.sign_state(&grant.state),
        };
        match signed.filter(|signed| signed.state.revision > 0) {
            _ if bytes.is_empty() => {}
            Some(signed) => {
                self.schedule = KeySchedule::new(signed.group_key.clone());
                self.incomplete_keys_until = now + signed.get_key_change_duration();
                self.signed = signed;
                grant.unmerged_states.into_iter().for_each(|it| self.keep_unmerged_state(it));
            }
            None => {
                tracing::warn!("ignoring a stored fleet state that is damaged or of another key")
            }
        }
    }

    /// Without the fleet key, a node cannot derive the group key of a state that has one.
    fn sign_state(&self, bytes: &[u8]) -> Option<SignedState> {
        let signed = SignedState::sign(self.fleet_key.as_ref()?, bytes)?;
        (self.has_unit_key() || signed.group_key.is_none()).then_some(signed)
    }

    fn has_unit_key(&self) -> bool {
        self.config.credentials != Credentials::NetworkKeyOnly
    }

    /// Returns `None` without a unit key.
    pub fn get_authority_id(&self) -> Option<u32> {
        self.has_unit_key().then(|| self.unit_key.get_authority_id())
    }

    pub fn get_build(&self) -> Build {
        self.config.build
    }

    pub fn get_state(&self) -> &FleetState {
        &self.signed.state
    }

    /// Returns the present state, and those of other histories with changes that it lacks.
    pub fn list_known_states(&self) -> Vec<FleetState> {
        [&self.signed.state].into_iter().chain(self.unmerged.iterate_states()).cloned().collect()
    }

    /// Returns what the roots have yet to merge. Their agents take it with `accept_unmerged_state`.
    pub fn iterate_unmerged_states(&self) -> impl Iterator<Item = &UnmergedState> {
        self.unmerged.iterate_messages()
    }

    /// On a root: keeps `message` if a root of this fleet has signed it.
    pub fn accept_unmerged_state(&mut self, message: UnmergedState) {
        if self.sign_state(&message.state).is_some_and(|it| it.to_unmerged_state() == message) {
            self.keep_unmerged_state(message);
        }
    }

    fn keep_unmerged_state(&mut self, message: UnmergedState) {
        self.is_state_stored &= !self.unmerged.insert_state(&self.signed.state, message);
    }

    fn is_revoked(&self, id: NodeId) -> bool {
        self.signed.state.revoked.contains(&id) || self.unmerged.is_revoked(id)
    }

    /// Returns the protocol that the fleet sends, which this build may lack.
    pub fn get_protocol(&self) -> u16 {
        self.signed.state.protocol.unwrap_or(self.config.build.protocols.min)
    }

    fn is_compatible(&self) -> bool {
        self.config.build.protocols.contains(self.get_protocol())
    }

    pub fn set_configured_keys(&mut self, now: Instant, keys: KeyRing) {
        (self.unit_key, self.fleet_key) =
            self.config.credentials.resolve_keys(self.config.id, &keys.primary);
        self.config.configured_keys = keys;
        if !self.has_unit_key() && self.signed.state.revision > 0 {
            self.signed = self.sign_state(&self.signed.bytes).unwrap_or_default();
        }
        self.update_sealing(now);
    }

    /// It changes only with the sealing. The first group key shows that all roots have the fleet key,
    /// and its lockout that all have learned of it.
    pub fn create_root_authenticator(&self) -> RootAuthenticator {
        let has_group_key = self.signed.group_key.is_some();
        let (key, adds_mac, requires_mac) = match &self.config.credentials {
            Credentials::AuthenticatedRoot(key) => (key, true, true),
            Credentials::Root(key) => {
                (key, has_group_key, has_group_key && !self.schedule.has_configured_keys())
            }
            Credentials::NetworkKeyOnly | Credentials::Radar(_) => return Default::default(),
        };
        RootAuthenticator::new(key.derive_key("root message key", &[]), adds_mac, requires_mac)
    }

    /// Names the nodes that get the announcements of this one over the backbone.
    pub fn set_backbone_peers(&mut self, peers: Vec<NodeId>) {
        self.backbone_peers = peers;
    }

    /// On a root: signs and distributes the saved state, if it is newer. `cycle` is the present one,
    /// since the picture can be that of an old backup.
    pub fn publish_saved_state(&mut self, now: Instant, bytes: &[u8], cycle: Cycle) {
        if bytes == self.signed.bytes {
            return;
        }
        let is_newer =
            |signed: &SignedState| signed.state.revision > 0 && signed.rank > self.signed.rank;
        let Some(signed) = self.sign_state(bytes).filter(is_newer) else { return };
        if let (Some(key), Some(change)) = (&signed.group_key, signed.state.key_change) {
            let age = Duration::from_secs(cycle.cycles_since(change.cycle));
            let duration = signed.get_key_change_duration();
            self.schedule.add_key(now, key.clone(), duration, age);
            // A root that catches up from the log sees only the last of several changes.
            let known_generation = self.signed.state.key_change.map_or(0, |known| known.generation);
            if change.generation > known_generation + 1 {
                self.incomplete_keys_until = now + duration;
            }
        } else {
            self.schedule = KeySchedule::new(None);
        }
        self.adopt_state(now, signed);
    }

    fn adopt_state(&mut self, now: Instant, signed: SignedState) {
        let FleetState { revision, protocol, .. } = signed.state;
        tracing::info!(revision, protocol, "adopted a fleet state");
        let previous = std::mem::replace(&mut self.signed, signed);
        self.unmerged.remove_merged_states(&self.signed.state);
        self.keep_unmerged_state(previous.to_unmerged_state());
        self.is_state_stored = false;
        self.fetcher = Fetcher::default();
        self.responder.clear_responses();
        self.update_sealing(now);
        self.restart_announcements(now);
    }

    fn update_sealing(&mut self, now: Instant) {
        self.schedule.remove_expired_keys(now);
        self.key_deadline = self.schedule.get_next_deadline(now);
        let keys = self.schedule.list_keys(now, &self.config.configured_keys);
        let protocol = self.is_compatible().then(|| self.get_protocol());
        self.new_sealing = Some(Sealing { keys, protocol });
    }

    /// Call it when `sender` begins to send frames that no key of this node opens.
    pub fn handle_key_mismatch(&mut self, now: Instant, sender: Neighbour) {
        if !self.is_revoked(sender.1) {
            self.record_contact(sender);
            self.restart_announcements(now);
        }
    }

    fn record_contact(&mut self, (interface, id): Neighbour) {
        if interface == Interface::Backbone && !self.backbone_peers.contains(&id) {
            self.backbone_guest = Some(id);
        }
    }

    /// Call it when the neighbours may have another state.
    pub fn restart_announcements(&mut self, now: Instant) {
        self.schedule_announcement(now, compute_response_timeout(self.config.radio));
    }

    fn schedule_announcement(&mut self, now: Instant, interval: Duration) {
        self.announcement_interval = interval.min(MAX_ANNOUNCEMENT_INTERVAL);
        let delay = self.announcement_interval.mul_f64(self.rng.random_range(0.5..1.0));
        self.announcement_time = self.announcement_time.min(now + delay);
    }

    pub fn next_deadline(&self) -> Instant {
        self.announcement_time.min(self.key_deadline).min(self.fetcher.get_next_deadline())
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if now >= self.key_deadline {
            self.update_sealing(now);
        }
        if now >= self.fetcher.get_next_deadline() {
            let timeout = compute_response_timeout(self.config.radio);
            match self.fetcher.handle_timeout(now, timeout, &self.unit_key, &mut self.rng) {
                FetchStep::Send(responder, request) => {
                    self.send_unicast(responder, FrameBody::Request(request))
                }
                FetchStep::Failed => self.schedule_announcement(now, timeout * MIN_ANSWER_INTERVAL),
            }
        }
        if now >= self.announcement_time {
            self.send_announcement(now);
            (self.last_announcement_time, self.announcement_time) = (now, Instant::NEVER);
            self.schedule_announcement(now, 2 * self.announcement_interval);
        }
    }

    fn has_earlier_keys(&self, now: Instant) -> bool {
        now >= self.incomplete_keys_until && self.schedule.has_earlier_keys()
    }

    fn send_announcement(&mut self, now: Instant) {
        let Rank { revoked_count, key_generation, revision, digest } = self.signed.rank;
        let body = FrameBody::Announcement(Announcement {
            authority_id: self.unit_key.get_authority_id(),
            revision,
            digest,
            revoked_count,
            key_generation,
            has_earlier_keys: self.has_earlier_keys(now),
            incompatible_build: (!self.is_compatible()).then(|| self.config.build.into()),
        });
        let is_routine = self.announcement_interval >= INITIAL_ANNOUNCEMENT_INTERVAL;
        let kind = if is_routine { FrameKind::Beacon } else { FrameKind::Control };
        self.queue_frame(Interface::Radio, None, kind, body.clone());
        for peer in self.backbone_peers.clone().into_iter().chain(self.backbone_guest) {
            self.send_unicast((Interface::Backbone, peer), body.clone());
        }
    }

    fn send_unicast(&mut self, (interface, receiver): Neighbour, body: FrameBody) {
        self.queue_frame(interface, Some(receiver), FrameKind::Control, body);
    }

    fn queue_frame(
        &mut self,
        interface: Interface,
        receiver: Option<NodeId>,
        kind: FrameKind,
        body: FrameBody,
    ) {
        let bytes = FleetFrame { sender: self.config.id.0.into(), body: Some(body) }.to_bytes();
        self.frames.push_back(Frame { interface, receiver, kind, bytes });
    }

    /// Takes in an unsealed frame. Any bytes are safe.
    pub fn handle_frame(&mut self, now: Instant, interface: Interface, bytes: &[u8]) {
        let Ok(FleetFrame { sender, body: Some(body) }) = FleetFrame::from_bytes(bytes) else {
            return;
        };
        let is_member = |id: &NodeId| *id != self.config.id && !self.is_revoked(*id);
        let Some(sender) = sender.try_into().ok().map(NodeId).filter(is_member) else { return };
        let sender = (interface, sender);
        match body {
            FrameBody::Announcement(announcement) => {
                self.handle_announcement(now, sender, announcement)
            }
            FrameBody::Request(request) => self.handle_request(now, sender, &request),
            FrameBody::Fragment(fragment) => {
                if let Some((grant, time)) =
                    self.fetcher.handle_fragment(now, &self.unit_key, sender, fragment)
                {
                    self.accept_grant(now, sender.1, &grant, time);
                }
            }
        }
    }

    fn handle_announcement(&mut self, now: Instant, sender: Neighbour, announcement: Announcement) {
        if announcement.authority_id != self.unit_key.get_authority_id() {
            return;
        }
        if let Some(Ok(build)) = announcement.incompatible_build.map(Build::try_from) {
            self.incompatible_neighbour = Some((sender.1, build));
        }
        let Announcement { revoked_count, key_generation, revision, digest, .. } = announcement;
        let rank = match key_generation {
            0 => Rank { revision, digest, ..self.signed.rank },
            _ => Rank { revoked_count, key_generation, revision, digest },
        };
        let own_rank = (self.signed.rank, self.has_earlier_keys(now));
        let timeout = compute_response_timeout(self.config.radio);
        let jitter = timeout.mul_f64(self.rng.random());
        if (rank, announcement.has_earlier_keys && now < self.incomplete_keys_until) > own_rank {
            self.fetcher.add_candidate(sender, now + jitter, &mut self.rng);
        } else if (rank, announcement.has_earlier_keys) < own_rank {
            self.record_contact(sender);
            let earliest_time = self.last_announcement_time + timeout * MIN_ANSWER_INTERVAL;
            self.announcement_time = self.announcement_time.min(now.max(earliest_time) + jitter);
            self.announcement_interval =
                self.announcement_interval.min(MAX_ANNOUNCEMENT_INTERVAL / 4);
        }
    }

    fn handle_request(&mut self, now: Instant, sender: Neighbour, request: &StateRequest) {
        let may_lack_keys = now < self.incomplete_keys_until;
        let Self { responder, signed, schedule, unit_key, rng, config, .. } = self;
        let fragments = responder.handle_request(now, config.radio, sender.1, request, || {
            let grant = Grant { may_lack_keys, ..signed.to_grant(schedule.encode(now)) };
            write_response(unit_key, rng.random(), sender.1, &request.handshake, grant)
        });
        for fragment in fragments.into_iter().flatten() {
            self.send_unicast(sender, FrameBody::Fragment(fragment));
        }
    }

    fn accept_grant(
        &mut self,
        now: Instant,
        sender: NodeId,
        grant: &Grant,
        grant_time: Instant,
    ) -> Option<()> {
        let signed = SignedState::verify(&self.unit_key, grant)?;
        let completes_keys = now < self.incomplete_keys_until && !grant.may_lack_keys;
        if signed.state.revoked.contains(&sender) {
            return None;
        } else if (signed.rank, completes_keys) <= (self.signed.rank, false) {
            self.keep_unmerged_state(signed.to_unmerged_state());
            return None;
        }
        // A revision without a new key must not bring back the keys that this node has dropped.
        if signed.group_key != self.signed.group_key || completes_keys {
            let duration = signed.get_key_change_duration();
            self.schedule = KeySchedule::decode(grant_time, &grant.keys, duration)?;
            self.incomplete_keys_until = if grant.may_lack_keys { now + duration } else { now };
        }
        self.adopt_state(now, signed);
        Some(())
    }

    pub fn poll_frame(&mut self) -> Option<Frame> {
        self.frames.pop_front()
    }

    /// Returns how to seal frames from now on, if that may have changed.
    pub fn take_sealing(&mut self) -> Option<Sealing> {
        self.new_sealing.take()
    }

    /// Returns what to store for the next start, if that has changed. It holds the group key.
    pub fn take_stored_state(&mut self) -> Option<Vec<u8>> {
        (!std::mem::replace(&mut self.is_state_stored, true)).then(|| {
            let keys = KeySchedule::new(self.signed.group_key.clone()).encode(Instant(0));
            let unmerged_states = self.unmerged.iterate_messages().cloned().collect();
            Grant { unmerged_states, ..self.signed.to_grant(keys) }.to_bytes()
        })
    }

    /// Returns the last neighbour that has announced a build without the protocol of its state.
    pub fn take_incompatible_neighbour(&mut self) -> Option<(NodeId, Build)> {
        self.incompatible_neighbour.take()
    }
}
