//! The radio and backbone emulator under the UDP sockets of one node.
//!
//! The sender reserves its own airtime, draws loss and delay for each receiver, and sends the
//! datagram at once with its arrival time in front. The receiver holds it until then, reserves its
//! own airtime, and delivers it when that ends. All times here are scenario times.

mod channel_table;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    net::UdpSocket,
    os::fd::{AsFd, BorrowedFd},
    path::Path,
    time::Duration,
};

use anyhow::Context;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use trackmesh_runtime::{
    keys::generate_random_bytes,
    link::ReceivedFrame,
    socket::{BatchReceiver, BatchSender, bind_socket},
};
use trackmesh_scenario::{LinkFaults, Network, Scenario, SharedChannel, Transceiver};
use trackmesh_types::{Cycle, Frame, Instant, Interface, NodeId, SendQueue};
use trackmesh_verify::recording::{Entry, RadioMeter};

use self::channel_table::ChannelTable;
use crate::plan::{Placement, Port};

/// One byte for the interface, then in little-endian order the arrival time and the start of the
/// airtime in microseconds as `u64`, and the sender as `u16`.
const HEADER_BYTES: usize = 19;
const INTERFACES: [Interface; 2] = [Interface::Radio, Interface::Backbone];
/// Together these bound the memory that datagrams from outside the run can hold.
const MAX_IN_FLIGHT_COUNT: usize = 1 << 15;
const MAX_FLIGHT_TIME: Duration = Duration::from_secs(600);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct InFlightFrame {
    arrival: Instant,
    /// Keeps the order of frames with equal arrival times.
    sequence: u64,
    is_deferrable: bool,
    sender: NodeId,
    departure: Instant,
    bytes: Vec<u8>,
}

/// One interface. Frames move from `in_flight` through `transceiver` to `queued`.
struct Channel {
    transceiver: Transceiver,
    in_flight: BinaryHeap<Reverse<InFlightFrame>>,
    /// With their delivery times, ascending.
    queued: VecDeque<(Instant, InFlightFrame)>,
}

pub struct Emulator {
    id: NodeId,
    placement: Placement,
    network: Network,
    in_reach: Vec<NodeId>,
    audible_senders: Vec<NodeId>,
    /// `None` with separate channels.
    channel_table: Option<ChannelTable>,
    pub link_faults: LinkFaults,
    /// Deferrable frames cause wake-ups like all others.
    pub is_deferrable_urgent: bool,
    main_socket: UdpSocket,
    deferrable_socket: UdpSocket,
    receiver: BatchReceiver,
    /// A deployed node sends its backbone frames in the same batches.
    backbone_sender: BatchSender,
    /// Indexed like `INTERFACES`.
    channels: [Channel; 2],
    rng: Pcg64Mcg,
    /// Earlier frames arrived while the node had no power.
    start_time: Instant,
    /// The shortest delay of any link of this node.
    min_delay: Duration,
    last_read_time: Instant,
    received_count: u64,
    meter: RadioMeter,
}

impl Emulator {
    pub fn bind(
        id: NodeId,
        scenario: &Scenario,
        placement: &Placement,
        channel_file: &Path,
        start_time: Instant,
    ) -> anyhow::Result<Self> {
        let (radio, backbone) = (&scenario.radio, &scenario.backbone);
        let channels = [
            Channel::new(Transceiver::new_radio(radio)),
            Channel::new(Transceiver::new_backbone(backbone)),
        ];
        let has_backbone = backbone.enabled && usize::from(id.0) <= scenario.roots.len();
        let delays = channels.iter().map(|channel| channel.transceiver.get_min_delay());
        let mut network = Network::with_focus(scenario, Some(id));
        network.advance_to((start_time.0 / 1_000_000) as u32);
        let seed = generate_random_bytes()?[..16].try_into()?;
        let channel_table = SharedChannel::count_table_words(scenario)
            .map(|word_count| ChannelTable::open(channel_file, word_count))
            .transpose()
            .with_context(|| format!("cannot map {}", channel_file.display()))?;
        Ok(Self {
            id,
            placement: placement.clone(),
            in_reach: network.list_in_reach(id),
            audible_senders: network.list_audible_senders(id),
            channel_table,
            network,
            link_faults: LinkFaults::default(),
            is_deferrable_urgent: false,
            main_socket: bind_socket(placement.get_bind_address(id, Port::Main).into())?,
            deferrable_socket: bind_socket(
                placement.get_bind_address(id, Port::Deferrable).into(),
            )?,
            receiver: BatchReceiver::new(HEADER_BYTES + radio.mtu_bytes.max(backbone.mtu_bytes)),
            backbone_sender: BatchSender::default(),
            min_delay: delays.take(1 + usize::from(has_backbone)).min().unwrap_or_default(),
            channels,
            rng: Pcg64Mcg::from_seed(seed),
            start_time,
            last_read_time: Instant(0),
            received_count: 0,
            meter: RadioMeter::default(),
        })
    }

    pub fn get_network(&self) -> &Network {
        &self.network
    }

    pub fn advance_network(&mut self, step: u32) {
        if step > self.network.get_step() {
            self.network.advance_to(step);
            self.in_reach = self.network.list_in_reach(self.id);
            self.audible_senders = self.network.list_audible_senders(self.id);
        }
    }

    /// Appends the frames whose airtime has ended by `now`.
    pub fn receive_frames(&mut self, now: Instant, frames: &mut Vec<ReceivedFrame>) {
        self.read_sockets(now, true);
        for interface in INTERFACES {
            self.reserve_arrivals(now, interface);
            let channel = &mut self.channels[interface as usize];
            while let Some((time, frame)) = channel.queued.pop_front_if(|(time, _)| *time <= now) {
                let arrival = frame.is_deferrable.then_some(time);
                frames.push(ReceivedFrame { interface, bytes: frame.bytes, arrival });
            }
        }
    }

    /// Reads only the watched sockets. Returns `false` if `receive_frames` is due at `now`.
    pub fn hold_early_frames(&mut self, now: Instant) -> bool {
        self.read_sockets(now, self.is_deferrable_urgent);
        self.next_deadline() > now
    }

    fn read_sockets(&mut self, now: Instant, includes_deferrable: bool) {
        self.last_read_time = now;
        let sockets = [(&self.deferrable_socket, true), (&self.main_socket, false)];
        for (socket, is_deferrable) in sockets.into_iter().skip(usize::from(!includes_deferrable)) {
            self.receiver.receive(socket, |datagram| {
                if let Some((&interface, bytes)) = datagram.bytes.split_first()
                    && let Some((arrival, bytes)) = bytes.split_first_chunk()
                    && let Some((departure, bytes)) = bytes.split_first_chunk()
                    && let Some((sender, bytes)) = bytes.split_first_chunk()
                    && let sender = NodeId(u16::from_le_bytes(*sender))
                    && self.network.get_node(sender).is_some()
                    && let Some(channel) = self.channels.get_mut(usize::from(interface))
                    && let arrival = Instant(u64::from_le_bytes(*arrival))
                    && (self.start_time..now + MAX_FLIGHT_TIME).contains(&arrival)
                    && channel.in_flight.len() < MAX_IN_FLIGHT_COUNT
                {
                    self.received_count += 1;
                    let (sequence, bytes) = (self.received_count, bytes.to_vec());
                    let departure = Instant(u64::from_le_bytes(*departure)).min(arrival);
                    let frame = InFlightFrame {
                        arrival,
                        sequence,
                        is_deferrable,
                        sender,
                        departure,
                        bytes,
                    };
                    channel.in_flight.push(Reverse(frame));
                }
            });
        }
    }

    /// Charges airtime for the frames that have arrived by `now`, at their own arrival times, so a
    /// frame that is read late costs the same as one that is read at once.
    fn reserve_arrivals(&mut self, now: Instant, interface: Interface) {
        let Channel { transceiver, in_flight, queued } = &mut self.channels[interface as usize];
        let shared_channel = (self.channel_table.as_ref())
            .map(|table| table.get_channel(&self.network, self.id, &self.audible_senders));
        while in_flight.peek().is_some_and(|Reverse(frame)| frame.arrival <= now)
            && let Some(Reverse(frame)) = in_flight.pop()
        {
            let window = transceiver.get_collision_window(frame.departure, frame.bytes.len());
            let has_collision = window.zip(shared_channel).is_some_and(|(airtime, channel)| {
                channel.has_collision(&self.network, frame.sender, airtime)
            });
            if !has_collision
                && let Some(time) = transceiver.receive(frame.arrival, frame.bytes.len())
            {
                queued.push_back((time, frame));
            }
        }
    }

    pub fn send_frame(&mut self, now: Instant, frame: &Frame) {
        self.reserve_arrivals(now, frame.interface);
        let transceiver = &mut self.channels[frame.interface as usize].transceiver;
        let previous_sent_bytes = transceiver.get_counters().sent_bytes;
        let table = self.channel_table.as_ref().filter(|_| frame.interface == Interface::Radio);
        let shared_channel =
            table.map(|table| table.get_channel(&self.network, self.id, &self.audible_senders));
        let Some(departure) = transceiver.send(now, frame.bytes.len(), shared_channel) else {
            return;
        };
        if frame.interface == Interface::Radio {
            let bytes_on_air = transceiver.get_counters().sent_bytes - previous_sent_bytes;
            self.meter.add_sent_frame(frame.kind, bytes_on_air);
        }
        let window = transceiver.get_collision_window(departure, frame.bytes.len());
        let delay_start = window.map_or(departure, |window| window.end);
        let mut datagram = [
            &[frame.interface as u8][..],
            &[0; size_of::<u64>()],
            &departure.0.to_le_bytes(),
            &self.id.0.to_le_bytes(),
            &frame.bytes,
        ]
        .concat();
        let only_receiver = frame.receiver.filter(|_| !transceiver.has_collisions());
        for &receiver in only_receiver.as_ref().map_or(&self.in_reach[..], std::slice::from_ref) {
            let is_overheard = frame.receiver.is_some_and(|id| id != receiver);
            let is_deferrable = is_overheard || frame.kind.is_deferrable();
            let port = if is_deferrable { Port::Deferrable } else { Port::Main };
            let faults = &self.link_faults;
            let loss =
                self.network.compute_loss(frame.interface, self.id, receiver, departure, faults);
            if self.rng.random::<f64>() >= loss {
                let arrival = delay_start + transceiver.draw_delay(&mut self.rng);
                datagram[1..][..size_of::<u64>()].copy_from_slice(&arrival.0.to_le_bytes());
                let (socket, address) =
                    (&self.main_socket, self.placement.get_address(receiver, port));
                // The host of the receiver may be down, which loses the frame.
                let _ = match frame.interface {
                    Interface::Radio => socket.send_to(&datagram, address).map(drop),
                    Interface::Backbone => {
                        self.backbone_sender.send_datagram(socket, address.into(), &datagram)
                    }
                };
            }
        }
    }

    pub fn flush_frames(&mut self) {
        let _ = self.backbone_sender.flush_batch(&self.main_socket);
    }

    pub fn get_radio_queue(&self, now: Instant) -> SendQueue {
        self.channels[0].transceiver.get_send_queue(now)
    }

    /// Returns the earliest time at which a known frame that needs a wake-up can be delivered.
    pub fn next_deadline(&self) -> Instant {
        self.channels
            .iter()
            .map(|channel| channel.next_deadline(self.is_deferrable_urgent))
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Returns the sockets to watch until `deadline`: none if no new frame can arrive by then.
    pub fn list_descriptors(&self, deadline: Instant) -> impl Iterator<Item = BorrowedFd<'_>> {
        let can_arrive = deadline > self.last_read_time + self.min_delay;
        let count = usize::from(can_arrive) * (1 + usize::from(self.is_deferrable_urgent));
        [&self.main_socket, &self.deferrable_socket].into_iter().take(count).map(AsFd::as_fd)
    }

    /// Returns for how long the radio and the backbone have sent or received until `now`.
    pub fn get_busy_times_s(&self, now: Instant) -> [f64; 2] {
        self.channels.each_ref().map(|Channel { transceiver, .. }| {
            let backlog = transceiver.get_send_queue(now).last_departure - now;
            transceiver.get_counters().airtime_ns as f64 / 1e9 - backlog.as_secs_f64()
        })
    }

    /// Returns what the radio did since the last call.
    pub fn take_usage(&mut self, cycle: Cycle) -> [Entry; 2] {
        let airtime_ns = self.channels[0].transceiver.get_counters().airtime_ns;
        self.meter.take_entries(self.id, cycle, airtime_ns)
    }
}

impl Channel {
    fn new(transceiver: Transceiver) -> Self {
        Self { transceiver, in_flight: BinaryHeap::new(), queued: VecDeque::new() }
    }

    fn next_deadline(&self, is_deferrable_urgent: bool) -> Instant {
        let is_urgent = |frame: &InFlightFrame| is_deferrable_urgent || !frame.is_deferrable;
        if let Some((time, _)) = self.queued.iter().find(|(_, frame)| is_urgent(frame)) {
            return *time;
        }
        let frames = self.in_flight.iter().map(|Reverse(frame)| frame);
        let first = frames.filter(|frame| is_urgent(frame)).min_by_key(|frame| frame.arrival);
        first.map_or(Instant::NEVER, |frame| {
            self.transceiver.predict_delivery(frame.arrival, frame.bytes.len())
        })
    }
}

#[cfg(test)]
mod tests;
