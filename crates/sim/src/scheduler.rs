//! Runs the hosts in parallel, in conservative time windows.
//!
//! A window is no longer than the shortest link delay, so nothing that a host sends in a window
//! arrives in it. Each host has its own events and random numbers, and frames are handed over in
//! the order of their senders. The result therefore does not depend on the threads.
//!
//! Carrier sense acts without delay, so on a shared channel the hosts run one after another, in
//! windows that are about as short as a frame.

use rayon::prelude::*;
use trackmesh_types::{Instant, NodeId};

use crate::host::{Environment, Host, HostEvent, Notification};

/// Waking other threads costs more than the events of fewer hosts.
const MIN_PARALLEL_HOSTS: usize = 4;

pub(crate) struct Scheduler {
    hosts: Vec<Host>,
    /// By host, a lower bound of the time of its next event. Dense, so that a scan is fast.
    next_times: Vec<Instant>,
    notifications: Vec<(Instant, NodeId, Notification)>,
}

impl Scheduler {
    pub fn new(hosts: Vec<Host>) -> Self {
        Self { next_times: vec![Instant::NEVER; hosts.len()], hosts, notifications: Vec::new() }
    }

    pub fn get_hosts(&self) -> &[Host] {
        &self.hosts
    }

    pub fn get_host(&self, id: NodeId) -> &Host {
        &self.hosts[to_index(id)]
    }

    /// Changes one host between two windows.
    pub fn update_host<T>(&mut self, id: NodeId, update: impl FnOnce(&mut Host) -> T) -> T {
        let result = update(&mut self.hosts[to_index(id)]);
        self.collect_results(to_index(id));
        result
    }

    /// Changes all hosts in parallel between two windows.
    pub fn update_hosts(&mut self, update: impl Fn(&mut Host) + Send + Sync) {
        self.hosts.par_iter_mut().with_min_len(16).for_each(update);
        (0..self.hosts.len()).for_each(|index| self.collect_results(index));
    }

    /// Runs the next window, but not beyond `limit`. Returns the time that all hosts have reached.
    pub fn run_window(&mut self, limit: Instant, environment: &Environment) -> Instant {
        let start = self.next_times.iter().copied().min().unwrap_or(Instant::NEVER);
        let end = limit.min(start + environment.lookahead);
        let mut active: Vec<&mut Host> = (self.hosts.iter_mut().zip(&self.next_times))
            .filter_map(|(host, &next_time)| (next_time < end).then_some(host))
            .collect();
        if active.len() < MIN_PARALLEL_HOSTS || environment.channel_table.is_some() {
            active.iter_mut().for_each(|host| host.run_until(end, environment));
        } else {
            active.par_iter_mut().for_each(|host| host.run_until(end, environment));
        }
        let indices: Vec<_> = active.iter().map(|host| to_index(host.spec.id)).collect();
        indices.into_iter().for_each(|index| self.collect_results(index));
        end
    }

    /// Returns the notifications since the last call, in the order of their times.
    pub fn take_notifications(&mut self) -> Vec<(Instant, NodeId, Notification)> {
        self.notifications.sort_by_key(|&(time, ..)| time);
        std::mem::take(&mut self.notifications)
    }

    fn collect_results(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        self.next_times[index] = host.get_next_time();
        let id = host.spec.id;
        self.notifications.extend(host.notifications.drain(..).map(|(time, n)| (time, id, n)));
        let mut outbox = std::mem::take(&mut host.links.outbox);
        for transmission in outbox.drain(..) {
            let (receiver, arrival) = (to_index(transmission.receiver), transmission.arrival);
            self.hosts[receiver].schedule_event(arrival, HostEvent::Arrival(transmission.datagram));
            self.next_times[receiver] = self.next_times[receiver].min(arrival);
        }
        self.hosts[index].links.outbox = outbox;
    }
}

fn to_index(id: NodeId) -> usize {
    usize::from(id.0) - 1
}
