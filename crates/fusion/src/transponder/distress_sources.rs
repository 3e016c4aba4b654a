//! Combines the distress states that several sources report for one transmitter.

use trackmesh_types::{Distress, Fix, TransponderId, UnixTime};

/// The times of two repetitions of one fix differ by up to this.
const MAX_TIME_ERROR_S: f64 = 0.2;

/// The sources whose newest fix states `Distress::Active`, each with the time of that fix. Another
/// source may have missed the message or have no field for it, so its fixes do not end the distress.
#[derive(Clone, Debug)]
pub struct DistressSources<S>(Vec<(S, UnixTime)>);

impl<S> Default for DistressSources<S> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<S: PartialEq> DistressSources<S> {
    /// Records that `source` reports `distress` in a fix of `time`.
    pub fn record_state(&mut self, source: S, distress: Option<Distress>, time: UnixTime) {
        self.0.retain(|entry| entry.0 != source || entry.1.seconds_since(time) > MAX_TIME_ERROR_S);
        if distress == Some(Distress::Active) && self.0.iter().all(|entry| entry.0 != source) {
            self.0.push((source, time));
        }
    }

    pub fn retain_sources(&mut self, predicate: impl Fn(&S) -> bool) {
        self.0.retain(|entry| predicate(&entry.0));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes the sources that have not repeated the distress of `id` within its lifetime before `time`.
    pub fn remove_lapsed_sources(&mut self, id: TransponderId, time: UnixTime) {
        self.0.retain(|entry| time.seconds_since(entry.1) <= id.get_distress_lifetime_s());
    }

    /// Returns the state of the transmitter `id`, whose newest `fix` is of `time`.
    pub fn combine_states(
        &mut self,
        id: TransponderId,
        fix: &Fix,
        time: UnixTime,
    ) -> Option<Distress> {
        self.remove_lapsed_sources(id, time);
        match self.0.is_empty() {
            true => fix.distress.filter(|&distress| distress != Distress::Active),
            false => Some(Distress::Active),
        }
    }
}
