//! How many copies of a track packet one hop is worth.
//!
//! A cycle ends with its last packet. So a loss matters little while the packet has the slack for
//! a timeout, and every copy delays the packets that queue behind it. `journal/mesh-slack.md` has
//! the measurements behind the constants.

use crate::time::Micros;

const MAX_COPY_COUNT: u8 = 3;
/// Each timeout of slack multiplies the harm of a loss by this.
const SLACK_DISCOUNT: f32 = 0.05;
/// The harm of one timeout of airtime on idle radios, where that of a loss without slack is 1.
const AIRTIME_PRICE: f32 = 0.05;
/// A radio is a bottleneck if a cycle's tracks occupy it for more timeouts than this.
const FREE_LOAD: f32 = 1.2;
/// The logarithm of the price rises by this for each further timeout of load.
const LOAD_STEEPNESS: f32 = 4.0;
/// The arrival time counts as at most this share of the median. A longer tail comes from timeouts,
/// and counting it as slack would remove the copies that prevent them.
const MAX_TAIL_PERCENT: Micros = 125;
const MAX_ARRIVAL_COUNT: usize = 4096;

/// One attempt of one packet, as far as it decides the number of copies.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// By how much the packet would arrive before the last ones of its cycle, without a loss.
    pub slack: Micros,
    /// The probability that the cycle waits for this packet if it is late.
    pub relevance: f32,
    /// The delay that the loss of all copies causes.
    pub timeout: Micros,
    /// The probability that one copy is lost.
    pub loss: f32,
    /// Of one copy.
    pub airtime: Micros,
    /// The full frames that are expected to queue for the receiver's radio.
    pub queue_length: f32,
    /// The airtime of a cycle's tracks on the sender's radio, and on the receiver's.
    pub loads: [Micros; 2],
}

impl Attempt {
    /// Adds copies while the expected harm of losing all of them exceeds the price of one more.
    pub fn count_copies(&self) -> u8 {
        let to_timeouts = |time: Micros| time as f32 / self.timeout as f32;
        let get_scarcity =
            |load| libm::expf((to_timeouts(load) - FREE_LOAD).max(0.0) * LOAD_STEEPNESS);
        let scarcity = (get_scarcity(self.loads[0]) + get_scarcity(self.loads[1])) / 2.0;
        let queue_factor = (1.0 + self.queue_length) * (1.0 + self.queue_length).sqrt();
        let price = AIRTIME_PRICE * to_timeouts(self.airtime) * scarcity * queue_factor;
        let harm = self.relevance * libm::powf(SLACK_DISCOUNT, to_timeouts(self.slack.max(0)));
        let (mut count, mut risk) = (1, harm * self.loss);
        while count < MAX_COPY_COUNT && risk > price {
            (count, risk) = (count + 1, risk * self.loss);
        }
        count
    }
}

/// Estimates when in a cycle nine tenths of the track packets can reach a gateway.
#[derive(Default)]
pub struct ArrivalMeter {
    /// Of the packets since the last estimate, each from the start of its cycle.
    arrival_times: Vec<Micros>,
    pub estimate: Micros,
}

impl ArrivalMeter {
    pub fn record_arrival(&mut self, arrival_time: Micros) {
        if self.arrival_times.len() < MAX_ARRIVAL_COUNT {
            self.arrival_times.push(arrival_time);
        }
    }

    /// `estimate` rises slowly and follows the end of a disturbance at once, since a late one
    /// removes copies.
    pub fn finish_cycle(&mut self) {
        self.arrival_times.sort_unstable();
        let get_percentile = |percent: usize| {
            self.arrival_times.get(self.arrival_times.len() * percent / 100).map_or(0, |&time| time)
        };
        let sample = get_percentile(90).min(get_percentile(50) * MAX_TAIL_PERCENT / 100);
        self.estimate += (sample - self.estimate) / if sample > self.estimate { 4 } else { 2 };
        self.estimate = self.estimate.min(sample * 9 / 8);
        self.arrival_times.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::MILLISECOND;

    /// A full frame at 10 Mbit/s between idle radios.
    const LATE_ATTEMPT: Attempt = Attempt {
        slack: 0,
        relevance: 1.0,
        timeout: 14 * MILLISECOND,
        loss: 0.1,
        airtime: MILLISECOND,
        queue_length: 0.0,
        loads: [0; 2],
    };

    #[test]
    fn slack_replaces_copies() {
        let count_copies =
            |slack_ms| Attempt { slack: slack_ms * MILLISECOND, ..LATE_ATTEMPT }.count_copies();
        assert_eq!([-500, 0, 10, 30].map(count_copies), [3, 3, 2, 1]);
    }

    #[test]
    fn a_late_packet_has_no_copy_at_a_bottleneck_or_behind_a_queue() {
        let load = 40 * MILLISECOND;
        assert_eq!(Attempt { loads: [load, 0], ..LATE_ATTEMPT }.count_copies(), 1);
        assert_eq!(Attempt { loads: [0, load], ..LATE_ATTEMPT }.count_copies(), 1);
        assert_eq!(Attempt { queue_length: 10.0, ..LATE_ATTEMPT }.count_copies(), 1);
    }

    #[test]
    fn the_arrival_time_ignores_stragglers_and_recovers_from_a_slow_cycle() {
        let mut meter = ArrivalMeter::default();
        for usual_ms in [60, 60, 60, 900, 60] {
            (0..19).for_each(|_| meter.record_arrival(usual_ms * MILLISECOND));
            meter.record_arrival(950 * MILLISECOND);
            meter.finish_cycle();
        }
        assert!((60..70).contains(&(meter.estimate / MILLISECOND)), "{}", meter.estimate);
    }

    #[test]
    fn timeouts_of_a_third_of_the_packets_add_no_slack() {
        let estimate_ms = |tail_ms: Micros| {
            let mut meter = ArrivalMeter::default();
            for _ in 0..30 {
                [48, 48, tail_ms].into_iter().for_each(|ms| meter.record_arrival(ms * MILLISECOND));
                meter.finish_cycle();
            }
            (meter.estimate + MILLISECOND / 2) / MILLISECOND
        };
        assert_eq!([55, 75, 90].map(estimate_ms), [55, 60, 60]);
    }
}
