//! The recent values of one navigation quantity, from one sender at a time.

use std::collections::VecDeque;

use trackmesh_types::UnixTime;

use super::senders::NmeaSender;

/// A value that is further from the time of a target would put it at a wrong position.
pub const NAVIGATION_TIMEOUT_S: f64 = 5.0;
const HISTORY_LENGTH_S: f64 = 60.0;
const MAX_SAMPLE_COUNT: usize = 4096;
/// A rate over a shorter interval is mostly rounding error.
const MIN_RATE_INTERVAL_S: f64 = 0.4;
/// A source port that is in use for this long identifies a sender, until it is silent for
/// `PORT_TIMEOUT_S`. Other senders use a new port for each datagram.
const MIN_PORT_AGE_S: f64 = 0.9;
const PORT_TIMEOUT_S: f64 = 3.0;
const MAX_PORT_COUNT: usize = 4;
/// This many successive values that alternate between two levels come from two senders.
const ALTERNATION_LENGTH: usize = 6;

/// Where a value comes from. A sender with a higher `rank` displaces one with a lower.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub sender: &'a NmeaSender,
    pub port: u16,
    pub rank: u8,
    pub arrival: UnixTime,
}

struct Selection {
    sender: NmeaSender,
    rank: u8,
    last_arrival: UnixTime,
    /// The newest source ports, each with its first arrival.
    ports: VecDeque<(u16, UnixTime)>,
    fixed_port: Option<u16>,
}

impl Selection {
    fn accept_port(&mut self, Origin { port, arrival, .. }: Origin<'_>) -> bool {
        let is_active = arrival.seconds_since(self.last_arrival).abs() <= PORT_TIMEOUT_S;
        if is_active && self.fixed_port.is_some_and(|fixed_port| fixed_port != port) {
            return false;
        }
        let first_arrival = self.ports.iter().find(|entry| entry.0 == port).map(|entry| entry.1);
        if first_arrival.is_none() {
            self.ports.push_front((port, arrival));
            self.ports.truncate(MAX_PORT_COUNT);
        }
        let is_lasting = |first: &UnixTime| arrival.seconds_since(*first).abs() >= MIN_PORT_AGE_S;
        self.fixed_port = first_arrival.filter(is_lasting).map(|_| port);
        self.last_arrival = arrival;
        true
    }
}

pub struct History<const N: usize> {
    /// Two values that are further apart than this disagree.
    tolerance: f64,
    selection: Option<Selection>,
    /// Sorted by time.
    samples: VecDeque<(UnixTime, [f64; N])>,
    /// In the order of arrival, newest first.
    last_values: VecDeque<[f64; N]>,
}

impl<const N: usize> History<N> {
    pub fn new(tolerance: f64) -> Self {
        Self { tolerance, selection: None, samples: VecDeque::new(), last_values: VecDeque::new() }
    }

    /// Ignores the value while another sender of at least the same rank is active.
    pub fn add_value(&mut self, origin: Origin<'_>, time: UnixTime, value: [f64; N]) {
        let Origin { sender, rank, arrival, .. } = origin;
        let is_replaced = |selection: &mut Selection| {
            let is_silent =
                arrival.seconds_since(selection.last_arrival).abs() > NAVIGATION_TIMEOUT_S;
            rank > selection.rank
                || (is_silent && (rank, sender) != (selection.rank, &selection.sender))
        };
        if self.selection.take_if(is_replaced).is_some() {
            *self = Self::new(self.tolerance);
        }
        let selection = self.selection.get_or_insert_with(|| Selection {
            sender: sender.clone(),
            rank,
            last_arrival: arrival,
            ports: VecDeque::new(),
            fixed_port: None,
        });
        if selection.sender != *sender || selection.rank != rank || !selection.accept_port(origin) {
            return;
        }
        self.last_values.push_front(value);
        self.last_values.truncate(ALTERNATION_LENGTH);
        self.samples.truncate(self.samples.partition_point(|sample| sample.0 < time));
        self.samples.push_back((time, value));
        while time.seconds_since(self.samples[0].0) > HISTORY_LENGTH_S
            || self.samples.len() > MAX_SAMPLE_COUNT
        {
            self.samples.pop_front();
        }
    }

    /// Returns whether senders that cannot be told apart disagree.
    pub fn is_ambiguous(&self) -> bool {
        let measure_distance = |first: usize, second: usize| {
            let pairs = self.last_values[first].iter().zip(self.last_values[second]);
            pairs.map(|(a, b)| (a - b).powi(2)).sum::<f64>().sqrt()
        };
        self.last_values.len() == ALTERNATION_LENGTH
            && (2..ALTERNATION_LENGTH).all(|index| {
                let step = measure_distance(index - 1, index);
                step > self.tolerance && measure_distance(index - 2, index) < step / 3.0
            })
    }

    pub fn get_newest_value(&self) -> Option<[f64; N]> {
        self.samples.back().map(|sample| sample.1)
    }

    /// Returns the value at `time` and 0, if samples enclose it. Otherwise returns the nearest
    /// sample, and the seconds from it to `time`.
    pub fn find_value(&self, time: UnixTime) -> Option<([f64; N], f64)> {
        if self.is_ambiguous() {
            return None;
        }
        let get_sample = |index: usize| {
            let &(sample_time, value) = self.samples.get(index)?;
            let offset_s = time.seconds_since(sample_time);
            (offset_s.abs() <= NAVIGATION_TIMEOUT_S).then_some((value, offset_s))
        };
        let index = self.samples.partition_point(|sample| sample.0 <= time);
        match (index.checked_sub(1).and_then(get_sample), get_sample(index)) {
            (Some((before, before_s)), Some((after, after_s))) => {
                let weight = before_s / (before_s - after_s);
                Some((std::array::from_fn(|i| before[i] + weight * (after[i] - before[i])), 0.0))
            }
            (before, after) => before.or(after),
        }
    }

    /// Returns the mean change per second over the `interval_s` before the newest value.
    pub fn compute_mean_rate(&self, interval_s: f64) -> Option<[f64; N]> {
        let &(newest_time, newest) = self.samples.back()?;
        let mut ages = self.samples.iter().rev().map(|s| (newest_time.seconds_since(s.0), s.1));
        let (age_s, value) = ages.find(|&(age_s, _)| age_s >= interval_s)?;
        Some(std::array::from_fn(|index| (newest[index] - value[index]) / age_s))
    }

    /// Returns the change per second that leads to the newest value.
    pub fn compute_rate(&self) -> Option<[f64; N]> {
        let &(newest_time, newest) = self.samples.back()?;
        let mut intervals =
            self.samples.iter().rev().map(|s| (newest_time.seconds_since(s.0), s.1));
        let (interval_s, value) =
            intervals.find(|&(interval_s, _)| interval_s >= MIN_RATE_INTERVAL_S)?;
        (interval_s <= NAVIGATION_TIMEOUT_S)
            .then(|| std::array::from_fn(|index| (newest[index] - value[index]) / interval_s))
    }
}
