//! The sending of messages to other replicas.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use raft::{
    Progress, StateRole,
    eraftpb::{Message, MessageType},
};
use trackmesh_types::{Instant, NodeId};

use super::event::ReplicaEvent;
use crate::{
    Checkpoint, Incarnation, LogPosition,
    chunks::{CHUNK_BYTES, Chunks, Delivery},
    codec::CodecTask,
    consensus::Consensus,
    message::{Body, Envelope, RaftMessage},
    peers::Peers,
    refill::Refill,
    topology::Hop,
    transfers::{MIN_BACKOFF_BYTES, Transfers},
};

const MIN_LIFETIME: Duration = Duration::from_secs(1);
/// On a backbone that is slower than configured, an expiry would discard the fragments that have
/// arrived. An entry that takes longer than this is too old to be served.
const MIN_BACKBONE_ENTRY_LIFETIME: Duration = Duration::from_secs(3);
/// A message that occupies the link for less than this is not sent as bulk, nor relayed on a radio.
const LONG_AIRTIME: Duration = Duration::from_millis(10);
/// On a backbone, a shorter message would spend longer in a relay than behind the other copies.
const MIN_RELAYED_BACKBONE_AIRTIME: Duration = Duration::from_micros(500);
/// While pictures are saved at least this often, no commit waits for a follower that lags.
const HEALTHY_SAVE_INTERVAL: Duration = Duration::from_secs(2);
/// A follower that lacks more committed entries than this is catching up.
const MAX_LIVE_LAG: u64 = 2;
/// A bulk message gets only the airtime that all others leave.
const BULK_SLOWDOWN: usize = 2;

fn count_entry_bytes(message: &Message) -> usize {
    message.entries.iter().map(|entry| entry.data.len()).sum()
}

#[derive(Default)]
pub(super) struct SenderState {
    /// The Raft IDs for which a checkpoint is being encoded.
    pub checkpoint_receivers: BTreeSet<u64>,
    /// The requests of the present election.
    vote_requests: Vec<Message>,
    /// The ticks since they were sent.
    vote_request_age: usize,
    /// The commit index that this replica last announced as a leader.
    announced_commit: u64,
}

/// Encodes, routes and times the messages of a replica, on the parts of it that this takes.
pub(super) struct Sender<'a> {
    pub state: &'a mut SenderState,
    pub consensus: &'a mut Consensus,
    pub transfers: &'a mut Transfers,
    pub chunks: &'a mut Chunks,
    pub events: &'a mut VecDeque<ReplicaEvent>,
    pub peers: &'a Peers,
    pub refill: &'a Refill,
    pub last_saved_at: Option<Instant>,
    pub has_backbone: bool,
}

impl Sender<'_> {
    pub(super) fn send_raft_messages(&mut self, now: Instant, messages: Vec<Message>) {
        let mut relayable: BTreeMap<(u64, usize), Vec<&Message>> = BTreeMap::new();
        for message in &messages {
            let airtime = self.transfers.compute_airtime(count_entry_bytes(message));
            if matches!(
                message.msg_type,
                MessageType::MsgRequestPreVote | MessageType::MsgRequestVote
            ) {
                let get_round = |request: &Message| (request.msg_type, request.term);
                self.state.vote_requests.retain(|request| {
                    get_round(request) == get_round(message) && request.to != message.to
                });
                self.state.vote_requests.push(message.clone());
                self.state.vote_request_age = 0;
            }
            if message.msg_type == MessageType::MsgSnapshot {
                self.request_checkpoint(message);
                continue;
            }
            if self.transfers.is_redundant(now, message, self.peers.is_backbone) {
                continue;
            }
            let min_airtime =
                if self.peers.is_backbone { MIN_RELAYED_BACKBONE_AIRTIME } else { LONG_AIRTIME };
            // A repetition goes directly, because a relay may be the cause.
            if airtime > min_airtime
                && self.transfers.is_first_attempt(message)
                && !self.is_background_catch_up(now, message)
            {
                relayable.entry((message.index, message.entries.len())).or_default().push(message);
            } else {
                self.send_raft_message(now, message, None);
            }
        }
        for copies in relayable.into_values() {
            match copies[..] {
                [message] => self.send_raft_message(now, message, None),
                _ if self.peers.is_backbone => self.send_on_backbone(now, copies),
                _ => self.send_along_tree(now, &copies),
            }
        }
    }

    /// The Raft library would wait for a whole election timeout after one lost request or vote.
    pub(super) fn repeat_vote_requests(&mut self, now: Instant, round_trip_ticks: usize) {
        let raft = &self.consensus.node.raft;
        self.state.vote_request_age += 1;
        if !matches!(raft.state, StateRole::PreCandidate | StateRole::Candidate) {
            self.state.vote_requests.clear();
        } else if self.state.vote_request_age.is_multiple_of(round_trip_ticks + 1) {
            for request in self.state.vote_requests.clone() {
                self.send_raft_message(now, &request, None);
            }
        }
    }

    /// Has the checkpoint of the snapshot `message` encoded. The message leaves after that.
    fn request_checkpoint(&mut self, message: &Message) {
        if self.state.checkpoint_receivers.insert(message.to) {
            let (message, state) = (message.clone(), self.consensus.applied.clone());
            self.consensus.codec_tasks.push_back(CodecTask::CreateCheckpoint { message, state });
        }
    }

    pub(super) fn send_raft_message(
        &mut self,
        now: Instant,
        message: &Message,
        checkpoint: Option<Checkpoint>,
    ) {
        let Some(converted) = RaftMessage::from_raft(message, checkpoint) else { return };
        let to = converted.receiver.get_node();
        let bytes = self.encode_body(Body::Raft(converted.into()));
        if message.msg_type == MessageType::MsgSnapshot {
            self.consensus.node.mut_store().checkpoint_bytes = bytes.len();
        }
        let is_long = self.transfers.compute_airtime(bytes.len()) > LONG_AIRTIME;
        let is_bulk = is_long && self.is_background_catch_up(now, message);
        let queued_bytes = bytes.len() + self.transfers.count_bytes_in_flight(now, message.to);
        let timeout = self.compute_timeout(queued_bytes * if is_bulk { BULK_SLOWDOWN } else { 1 });
        let mut lifetime = self.transfers.record_sent(now, message, bytes.len(), timeout);
        if self.has_backbone && !is_bulk && bytes.len() >= MIN_BACKOFF_BYTES {
            lifetime = lifetime.max(MIN_BACKBONE_ENTRY_LIFETIME);
        }
        self.send_bytes(to, bytes, is_bulk, lifetime);
    }

    /// Returns whether `message` carries data to a follower that lags, and that no commit needs.
    fn is_background_catch_up(&self, now: Instant, message: &Message) -> bool {
        let raft = &self.consensus.node.raft;
        let lags = |progress: &Progress| {
            self.transfers.get_received_index(message.to, progress) + MAX_LIVE_LAG
                < raft.raft_log.committed
        };
        (message.msg_type == MessageType::MsgSnapshot || message.msg_type == MessageType::MsgAppend)
            && raft.prs().get(message.to).is_some_and(lags)
            && self.last_saved_at.is_some_and(|saved_at| now - saved_at < HEALTHY_SAVE_INTERVAL)
    }

    /// `copies` are appends of the same entries. They leave one after another, so the first receiver
    /// can pass its copy on while this replica sends the others.
    fn send_on_backbone(&mut self, now: Instant, mut copies: Vec<&Message>) {
        let is_reachable = |message: &Message| {
            let mut standings = self.peers.iterate_reachable(now).map(|peer| peer.status.standing);
            standings.any(|standing| standing.incarnation.0 == message.to && standing.can_write)
        };
        let fastest = self.transfers.relay_monitor.get_fastest_follower();
        copies.sort_by_key(|message| (!is_reachable(message), message.to != fastest, message.to));
        let get_node = |message: &Message| Incarnation(message.to).get_node();
        let receivers = copies.iter().filter(|message| is_reachable(message));
        let receivers = Vec::from_iter(receivers.map(|message| get_node(message)));
        let own = self.consensus.get_incarnation().get_node();
        let airtime = self.transfers.compute_airtime(count_entry_bytes(copies[0]));
        let relayed =
            self.peers.create_topology(now, own).select_relayed_receiver(own, &receivers, airtime);
        let monitor = &mut self.transfers.relay_monitor;
        if monitor.admit_relay(now)
            && let Some(index) = receivers.iter().position(|&node| Some(node) == relayed)
        {
            let [child, relay] = [index, 0].map(|index| copies.remove(index));
            monitor.record_relayed_copy(now, child.to, child.index + child.entries.len() as u64);
            let hops = [
                Hop { parent: own, receiver: Incarnation(relay.to), depth: 1 },
                Hop { parent: get_node(relay), receiver: Incarnation(child.to), depth: 2 },
            ];
            self.send_along_hops(now, &[relay, child], &hops);
        }
        copies.into_iter().for_each(|message| self.send_raft_message(now, message, None));
    }

    /// `copies` are appends of the same entries.
    fn send_along_tree(&mut self, now: Instant, copies: &[&Message]) {
        let own = self.consensus.get_incarnation().get_node();
        let receivers: Vec<_> = copies.iter().map(|message| Incarnation(message.to)).collect();
        let hops = self.peers.create_topology(now, own).plan_tree(own, &receivers);
        self.send_along_hops(now, copies, &hops);
    }

    fn send_along_hops(&mut self, now: Instant, copies: &[&Message], hops: &[Hop]) {
        let Some(converted) = RaftMessage::from_raft(copies[0], None) else { return };
        for message in copies {
            let depth =
                hops.iter().find(|hop| hop.receiver.0 == message.to).map_or(1, |hop| hop.depth);
            let byte_count = count_entry_bytes(message);
            let timeout = self.compute_timeout(byte_count * usize::from(depth));
            self.transfers.record_sent(now, message, byte_count, timeout);
        }
        self.relay_message(self.consensus.get_incarnation(), hops, &converted);
    }

    /// Sends `message` to the children of this replica in `hops`.
    pub(super) fn relay_message(
        &mut self,
        leader: Incarnation,
        hops: &[Hop],
        message: &RaftMessage,
    ) {
        let own = self.consensus.get_incarnation().get_node();
        for hop in hops.iter().filter(|hop| hop.parent == own) {
            let body =
                Body::Relayed { leader, hops: hops.to_vec(), message: message.clone().into() };
            self.send_body(hop.receiver.get_node(), body);
        }
    }

    /// Tells all followers of a commit at once, also those whose copy is still on its way.
    pub(super) fn announce_commit(&mut self) {
        let raft = &self.consensus.node.raft;
        if raft.state != StateRole::Leader || raft.raft_log.committed <= self.state.announced_commit
        {
            return;
        }
        let (index, term) = raft.raft_log.commit_info();
        let ids = raft.prs().iter().map(|(&id, _)| id).filter(|&id| id != raft.id);
        let mut nodes: Vec<NodeId> = ids.map(|id| Incarnation(id).get_node()).collect();
        nodes.sort_unstable();
        nodes.dedup();
        self.state.announced_commit = index;
        for node in nodes {
            self.send_body(node, Body::Commit(LogPosition { term, index }));
        }
    }

    /// Tells the followers of a sync. On a radio that would cost more than the hop that it saves.
    pub(super) fn announce_sync(&mut self) {
        if self.peers.is_backbone
            && let Some(position) = self.consensus.take_sync_announcement()
        {
            let skipped = [Some(self.consensus.get_incarnation()), self.consensus.get_leader()];
            for voter in self.consensus.applied.group.membership.voters.clone() {
                if !skipped.contains(&Some(voter)) {
                    self.send_body(voter.get_node(), Body::Synced(position));
                }
            }
        }
    }

    pub(super) fn send_body(&mut self, to: NodeId, body: Body) {
        let is_bulk = matches!(body, Body::HistoryResponse { chunk: Some(_), .. });
        let bytes = self.encode_body(body);
        let lifetime = if is_bulk {
            self.refill.get_request_timeout()
        } else {
            self.compute_timeout(bytes.len())
        };
        self.send_bytes(to, bytes, is_bulk, lifetime);
    }

    fn send_bytes(&mut self, to: NodeId, bytes: Vec<u8>, is_bulk: bool, lifetime: Duration) {
        let lifetime = lifetime.max(MIN_LIFETIME);
        if bytes.len() > CHUNK_BYTES {
            self.chunks.push_message(Delivery { to, is_bulk, lifetime }, bytes);
        } else {
            self.events.push_back(ReplicaEvent::Send { to, bytes, is_bulk, lifetime });
        }
    }

    pub(super) fn send_chunks(&mut self, now: Instant) {
        while let Some((Delivery { to, is_bulk, lifetime }, chunk)) = self.chunks.poll_chunk(now) {
            let bytes = self.encode_body(Body::Chunk(chunk));
            self.events.push_back(ReplicaEvent::Send { to, bytes, is_bulk, lifetime });
        }
    }

    fn encode_body(&self, body: Body) -> Vec<u8> {
        let (epoch, sender) = (self.consensus.epoch, self.consensus.get_incarnation());
        Envelope { epoch, sender, body }.encode()
    }

    fn compute_timeout(&self, byte_count: usize) -> Duration {
        self.transfers.compute_timeout(byte_count, self.peers.get_retry_interval())
    }
}
