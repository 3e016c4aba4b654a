//! The delays and limits on which all nodes of a zone must agree.

use std::time::Duration;

/// A table applies this many cycles after the measurement, when it and the routes have spread.
pub(super) const LEAD_CYCLES: u64 = 2;
/// A node turns to a running zone, or to the other side of its own, this many cycles after it first
/// hears it over a good route. In the last `LEAD_CYCLES` the change is announced, and irrevocable.
pub(super) const ENTRY_DELAY_CYCLES: u64 = LEAD_CYCLES + 2;
/// After its founding or a sudden change, a zone is sized and staffed freely for this long.
pub(super) const SETTLING_CYCLES: u64 = 4;
/// The least hop limit of a zone record.
pub(super) const BASE_HOP_LIMIT: u8 = 6;
/// No zone gives way to one that is farther away, whose tables would not arrive in time.
pub(super) const MAX_SUCCESSOR_HOPS: u8 = 8;
/// A coordinator posts its record once a cycle. For this long, a post shows that it runs.
pub(crate) const RELAYED_RECORD_LIFETIME: Duration = Duration::from_millis(1400);
/// A coordinator keeps the messages of at most this many nodes, for each kind of message.
pub(super) const MAX_REPORT_COUNT: usize = 2048;
