//! The recent values of one navigation quantity, from one sender at a time.

use std::collections::VecDeque;

use trackmesh_types::UnixTime;

use crate::message::SenderKey;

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

/// A step that no motion explains is in doubt once it is repeated after the first time, and replaces
/// the history after the second. The sentences of one wrong fix arrive together.
const STEP_REPETITION_S: f64 = 0.5;
const STEP_CONFIRMATION_S: f64 = 2.5;
/// After a longer gap, the last rate says nothing about the next value.
const MAX_PREDICTION_S: f64 = 2.0 * NAVIGATION_TIMEOUT_S;

/// What the motion of a platform can do to a quantity, in its unit and in seconds.
#[derive(Clone, Copy)]
pub struct Limits {
    /// Two values of one time that are further apart than this disagree.
    pub tolerance: f64,
    pub max_rate: f64,
    /// The largest difference between the last rate and the next.
    pub max_rate_change: f64,
}

/// Values that agree with each other, and not with the samples.
struct Step<const N: usize> {
    start_time: UnixTime,
    last_time: UnixTime,
    last_value: [f64; N],
}

fn measure_distance<const N: usize>(first: [f64; N], second: [f64; N]) -> f64 {
    first.iter().zip(second).map(|(a, b)| (a - b).powi(2)).sum::<f64>().sqrt()
}

/// Whether other values agree with the first one of a history.
#[derive(Clone, Copy)]
enum Start {
    Empty,
    Unconfirmed {
        arrival: UnixTime,
        is_contradicted: bool,
    },
    Confirmed,
    /// Two successive values agree, after two that did not.
    Wrong,
}

/// Where a value comes from. A sender with a higher `rank` displaces one with a lower.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub sender: &'a SenderKey,
    pub port: u16,
    pub rank: u8,
    pub arrival: UnixTime,
}

struct Selection {
    sender: SenderKey,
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
    limits: Limits,
    start: Start,
    step: Option<Step<N>>,
    selection: Option<Selection>,
    /// Sorted by time.
    samples: VecDeque<(UnixTime, [f64; N])>,
    /// In the order of arrival, newest first.
    last_values: VecDeque<[f64; N]>,
}

impl<const N: usize> History<N> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            start: Start::Empty,
            step: None,
            selection: None,
            samples: VecDeque::new(),
            last_values: VecDeque::new(),
        }
    }

    /// Returns whether the value is used. It is not while another sender of at least the same rank
    /// is active, or while it is an unconfirmed step.
    pub fn add_value(&mut self, origin: Origin<'_>, time: UnixTime, value: [f64; N]) -> bool {
        let Origin { sender, rank, arrival, .. } = origin;
        let is_replaced = |selection: &mut Selection| {
            let is_silent =
                arrival.seconds_since(selection.last_arrival).abs() > NAVIGATION_TIMEOUT_S;
            rank > selection.rank
                || (is_silent && (rank, sender) != (selection.rank, &selection.sender))
        };
        if self.selection.take_if(is_replaced).is_some() {
            *self = Self { start: self.start, ..Self::new(self.limits) };
        }
        let selection = self.selection.get_or_insert_with(|| Selection {
            sender: sender.clone(),
            rank,
            last_arrival: arrival,
            ports: VecDeque::new(),
            fixed_port: None,
        });
        if selection.sender != *sender || selection.rank != rank || !selection.accept_port(origin) {
            return false;
        }
        self.last_values.push_front(value);
        self.last_values.truncate(ALTERNATION_LENGTH);
        self.update_start(arrival, time, value);
        if !self.accept_step(time, value) {
            return false;
        }
        self.samples.truncate(self.samples.partition_point(|sample| sample.0 < time));
        self.samples.push_back((time, value));
        while time.seconds_since(self.samples[0].0) > HISTORY_LENGTH_S
            || self.samples.len() > MAX_SAMPLE_COUNT
        {
            self.samples.pop_front();
        }
        true
    }

    /// Returns whether `value` is near `sample`, or near its prediction at the last rate.
    fn is_consistent(&self, sample: (UnixTime, [f64; N]), time: UnixTime, value: [f64; N]) -> bool {
        let Limits { tolerance, max_rate_change, .. } = self.limits;
        let elapsed_s = time.seconds_since(sample.0);
        [[0.0; N]].into_iter().chain(self.compute_median_rate(1)).any(|rate| {
            let expected = std::array::from_fn(|index| sample.1[index] + rate[index] * elapsed_s);
            measure_distance(expected, value) <= 2.0 * tolerance + max_rate_change * elapsed_s.abs()
        })
    }

    /// Call it with each value, before that is added.
    fn update_start(&mut self, now: UnixTime, time: UnixTime, value: [f64; N]) {
        let is_consistent =
            self.get_newest_sample().is_none_or(|newest| self.is_consistent(newest, time, value));
        self.start = match self.start {
            Start::Empty => Start::Unconfirmed { arrival: now, is_contradicted: false },
            Start::Unconfirmed { arrival, .. } if !is_consistent => {
                Start::Unconfirmed { arrival, is_contradicted: true }
            }
            Start::Unconfirmed { arrival, is_contradicted }
                if now.seconds_since(arrival) >= STEP_REPETITION_S =>
            {
                if is_contradicted {
                    Start::Wrong
                } else {
                    Start::Confirmed
                }
            }
            start => start,
        };
    }

    /// A first value that no other has followed is too old for a target after `MAX_PREDICTION_S`.
    pub fn awaits_confirmation(&self, now: UnixTime) -> bool {
        let is_recent = |it: &Selection| now.seconds_since(it.last_arrival) <= MAX_PREDICTION_S;
        matches!(self.start, Start::Unconfirmed { .. })
            && self.selection.as_ref().is_some_and(is_recent)
    }

    pub fn take_wrong_start(&mut self) -> bool {
        let is_wrong = matches!(self.start, Start::Wrong);
        if is_wrong {
            self.start = Start::Confirmed;
        }
        is_wrong
    }

    /// Returns whether `value` continues the samples, or confirms a step, which removes them.
    fn accept_step(&mut self, time: UnixTime, value: [f64; N]) -> bool {
        let Limits { tolerance, max_rate, .. } = self.limits;
        let is_reachable = |earlier: [f64; N], elapsed_s: f64, rate: f64| {
            measure_distance(earlier, value) <= 2.0 * tolerance + rate * elapsed_s.abs()
        };
        let step = self.step.take();
        let Some((newest_time, newest)) = self.get_newest_sample() else { return true };
        let elapsed_s = time.seconds_since(newest_time);
        let is_continuous =
            match self.compute_median_rate(1).filter(|_| elapsed_s <= MAX_PREDICTION_S) {
                Some(_) => self.is_consistent((newest_time, newest), time, value),
                None => is_reachable(newest, elapsed_s, max_rate),
            };
        if is_continuous {
            return true;
        }
        let step = step.filter(|step| {
            is_reachable(step.last_value, time.seconds_since(step.last_time), max_rate)
        });
        let start_time = step.map_or(time, |step| step.start_time);
        if time.seconds_since(start_time) >= STEP_CONFIRMATION_S {
            self.samples.clear();
            return true;
        }
        self.step = Some(Step { start_time, last_time: time, last_value: value });
        false
    }

    /// Returns whether senders that cannot be told apart disagree.
    pub fn is_ambiguous(&self) -> bool {
        let measure_distance = |first: usize, second: usize| {
            measure_distance(self.last_values[first], self.last_values[second])
        };
        self.last_values.len() == ALTERNATION_LENGTH
            && (2..ALTERNATION_LENGTH).all(|index| {
                let step = measure_distance(index - 1, index);
                step > self.limits.tolerance && measure_distance(index - 2, index) < step / 3.0
            })
    }

    pub fn is_selected(&self, sender: &SenderKey) -> bool {
        self.selection.as_ref().is_some_and(|selection| selection.sender == *sender)
    }

    pub fn get_newest_sample(&self) -> Option<(UnixTime, [f64; N])> {
        self.samples.back().copied()
    }

    /// Returns the value at `time` and 0, if samples enclose it. Otherwise returns the nearest
    /// sample, and the seconds from it to `time`.
    pub fn find_value(&self, time: UnixTime) -> Option<([f64; N], f64)> {
        let is_repeated =
            |step: &Step<N>| step.last_time.seconds_since(step.start_time) >= STEP_REPETITION_S;
        if self.is_ambiguous() || self.step.as_ref().is_some_and(is_repeated) {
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

    /// Returns the median change per second in up to `interval_count` of the last intervals.
    pub fn compute_median_rate(&self, interval_count: usize) -> Option<[f64; N]> {
        let (mut later, mut rates) = (self.get_newest_sample()?, Vec::<[f64; N]>::new());
        for &(time, value) in self.samples.iter().rev() {
            let interval_s = later.0.seconds_since(time);
            if rates.len() == interval_count {
                break;
            } else if interval_s >= 2.0 * MIN_RATE_INTERVAL_S {
                rates.push(std::array::from_fn(|index| {
                    (later.1[index] - value[index]) / interval_s
                }));
                later = (time, value);
            }
        }
        (!rates.is_empty()).then(|| {
            std::array::from_fn(|index| {
                rates.sort_by(|a, b| a[index].total_cmp(&b[index]));
                rates[rates.len() / 2][index]
            })
        })
    }

    /// Returns the change per second that leads to the newest value.
    pub fn compute_rate(&self) -> Option<[f64; N]> {
        self.list_rates().next().map(|(rate, _)| rate)
    }

    /// Returns the change per second and the duration of successive intervals, newest first.
    pub fn list_rates(&self) -> impl Iterator<Item = ([f64; N], f64)> {
        let mut samples = self.samples.iter().rev();
        let mut later = samples.next();
        std::iter::from_fn(move || {
            let (later_time, later_value) = later?;
            later = samples.find(|it| later_time.seconds_since(it.0) >= MIN_RATE_INTERVAL_S);
            let (time, value) = later?;
            let interval_s = later_time.seconds_since(*time);
            let rate = std::array::from_fn(|i| (later_value[i] - value[i]) / interval_s);
            (interval_s <= NAVIGATION_TIMEOUT_S).then_some((rate, interval_s))
        })
    }
}
