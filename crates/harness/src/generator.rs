//! The process that stands in for the sensors of one host, and feeds each radar over UDP.
//!
//! It computes a cycle in the idle part of the cycle before, and sends it at the boundary from
//! several threads, because each datagram pays for the wake-up of its receiver.

use std::{
    cmp::Reverse,
    net::{SocketAddrV4, UdpSocket},
    sync::{
        Once,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
};

use rayon::prelude::*;
use trackmesh_formats::native_feed::encode_track_list;
use trackmesh_runtime::{clock, socket::MAX_DATAGRAM_BYTES};
use trackmesh_scenario::{NodeSpec, Scenario, TRANSMISSION_DELAY_S, World};
use trackmesh_types::{Boot, Cycle, Role, UnixTime};
use trackmesh_verify::recording::Entry;

use crate::{
    child_channel::{ChildMessage, send_message, wait_for_schedule},
    event_sink::EventSink,
    plan::{Plan, Port},
    receivers::send_receptions,
    schedule::{ChosenFault, Schedule},
};

/// Seconds before a boundary at which the generator computes its lists.
const COMPUTE_LEAD_S: f64 = 0.4;
/// Seconds before a boundary at which the schedule holds every fault that starts there.
const SCHEDULE_LEAD_S: f64 = 0.04;
const MAX_SENDER_COUNT: usize = 16;

/// The state of a radar on which its list depends. `None` if it has no power.
type SensorState = Option<(Boot, UnixTime)>;

struct Handover {
    radar: NodeSpec,
    address: SocketAddrV4,
    state: SensorState,
    datagrams: Vec<Vec<u8>>,
}

pub fn run_generator(
    plan: &Plan,
    scenario: &Scenario,
    first_cycle: Option<Cycle>,
) -> anyhow::Result<()> {
    trackmesh_runtime::memory::retain_freed_memory();
    let mut world = World::with_radars(scenario, |id| plan.placement.is_local(id));
    let radars = scenario.list_nodes().into_iter();
    let mut handovers: Vec<_> = radars
        .filter(|node| node.role == Role::Radar && plan.placement.is_local(node.id))
        .map(|radar| {
            let address = plan.placement.get_address(radar.id, Port::Feed);
            Handover { radar, address, state: None, datagrams: Vec::new() }
        })
        .collect();
    let sender_count = thread::available_parallelism()?.get().min(MAX_SENDER_COUNT);
    let bind = |_| UdpSocket::bind("127.0.0.1:0");
    let sockets = (0..sender_count).map(bind).collect::<Result<Vec<_>, _>>()?;
    let events = EventSink::create(plan, "generator")?;
    world.advance();
    // The nodes start only after this, or they would run without the lists that the checker expects.
    while first_cycle
        .is_some_and(|first| first + world.get_step().into() <= clock::read_wall_clock().to_cycle())
    {
        world.advance();
    }
    let mut reader = wait_for_schedule(plan)?;
    let mut known_fault_count = 0;
    loop {
        let time_s = f64::from(world.get_step());
        let boundary = reader.get_schedule().to_unix_time(time_s);
        // A list that is a whole cycle late is skipped, so the generator catches up after a stall.
        if clock::read_wall_clock() < boundary.add_seconds(1.0) {
            handovers.iter_mut().for_each(|handover| handover.state = None);
            update_handovers(&mut handovers, &world, reader.get_schedule());
            handovers.sort_by_key(|handover| Reverse(handover.count_bytes()));
            clock::sleep_until(boundary.add_seconds(-SCHEDULE_LEAD_S));
            reader.reload_schedule()?;
            let faults = &reader.get_schedule().faults;
            add_misalignments(&mut world, &mut handovers, faults.iter().skip(known_fault_count));
            known_fault_count = faults.len();
            update_handovers(&mut handovers, &world, reader.get_schedule());
            let send_time = send_lists(&handovers, &sockets, boundary, &events);
            let delay_ms = 1e3 * send_time.seconds_since(boundary);
            events.flush_events()?;
            if scenario.has_transponders() {
                clock::sleep_until(boundary.add_seconds(TRANSMISSION_DELAY_S));
                send_receptions(&world, &plan.placement, &sockets[0]);
            }
            clock::sleep_until(boundary.add_seconds(1.0 - COMPUTE_LEAD_S));
            send_message(&ChildMessage::Handover { delay_ms })?;
        }
        world.advance();
    }
}

impl Handover {
    fn count_bytes(&self) -> usize {
        self.datagrams.iter().map(Vec::len).sum()
    }
}

/// Applies the `misalign` faults among `faults`, and invalidates the datagrams of their radars.
fn add_misalignments<'a>(
    world: &mut World,
    handovers: &mut [Handover],
    faults: impl Iterator<Item = &'a ChosenFault>,
) {
    for fault in faults {
        if let Some(misalignment) = fault.action.to_misalignment(fault.start_s, fault.end_s) {
            world.add_misalignment(&fault.nodes, misalignment);
            let affected = handovers.iter_mut().filter(|h| fault.nodes.contains(&h.radar.id));
            affected.for_each(|handover| handover.state = None);
        }
    }
}

/// Encodes the list of each radar whose state differs from that of its datagrams.
fn update_handovers(handovers: &mut [Handover], world: &World, schedule: &Schedule) {
    let time_s = f64::from(world.get_step());
    handovers.par_iter_mut().for_each(|handover| {
        let id = handover.radar.id;
        let has_power = schedule.find_power_time_s(&handover.radar, time_s) == time_s;
        let cycle_start = schedule.to_unix_time(time_s + schedule.get_clock_offset_s(id, time_s));
        let state = has_power.then(|| (schedule.get_boot(id, time_s), cycle_start));
        match (state, world.get_sensor(id)) {
            (Some(_), _) if state == handover.state => {}
            (Some((boot, cycle_start)), Some(sensor)) => {
                let list = sensor.build_track_list(boot, cycle_start);
                handover.datagrams = encode_track_list(&list, MAX_DATAGRAM_BYTES);
            }
            _ => handover.datagrams.clear(),
        }
        handover.state = state;
    });
}

/// Sends the lists in order from `boundary` on, and returns when the last one had left.
fn send_lists(
    handovers: &[Handover],
    sockets: &[UdpSocket],
    boundary: UnixTime,
    events: &EventSink,
) -> UnixTime {
    let log_once = Once::new();
    let next_index = AtomicUsize::new(0);
    let send_share = |socket: &UdpSocket| {
        clock::sleep_until(boundary);
        log_once.call_once(|| events.append_and_flush(Entry::FeedStarted));
        let mut send_time = boundary;
        while let Some(handover) = handovers.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            // The receiver may preempt this thread once it has its list, so read the clock first.
            send_time = clock::read_wall_clock();
            for datagram in &handover.datagrams {
                if let Err(error) = socket.send_to(datagram, handover.address) {
                    tracing::warn!(%error, radar = handover.radar.id.0, "cannot send a list");
                }
            }
        }
        send_time
    };
    thread::scope(|scope| {
        let senders: Vec<_> =
            sockets.iter().map(|socket| scope.spawn(|| send_share(socket))).collect();
        senders.into_iter().filter_map(|sender| sender.join().ok()).max().unwrap_or(boundary)
    })
}
