//! What a request states about the last picture of its client, and what follows from that.

use std::collections::BTreeMap;

use trackmesh_types::{
    ChangeLog, Cursor, Cycle, MAX_SKIPPED_CYCLES, PictureId, Scope, find_replacement_start,
};

/// Leaves room for eight numberings in each cycle that a client may skip.
const MAX_NUMBER_COUNT: usize = 8 * MAX_SKIPPED_CYCLES as usize;

/// The oldest and the newest picture of one partition that this node has served under one number.
#[derive(Clone, Copy)]
pub struct ServedRange {
    pub scope: Scope,
    first: Cycle,
    pub last: Cycle,
}

/// The numbers of the renumbered answers, by which a request with `after` gets every end.
#[derive(Default)]
pub struct ServedNumbers(BTreeMap<Cycle, ServedRange>);

impl ServedNumbers {
    pub fn record_answer(&mut self, Cursor { scope, sequence, cycle, .. }: Cursor) {
        let is_other = |(_, range): (_, &ServedRange)| range.scope != scope;
        if self.0.first_key_value().is_some_and(is_other) {
            self.0.clear();
        } else if self.0.len() >= MAX_NUMBER_COUNT {
            self.0.retain(|_, range| sequence.cycles_since(range.last) < 2);
            while self.0.len() >= MAX_NUMBER_COUNT / 2 {
                self.0.pop_last();
            }
        }
        let new = ServedRange { scope, first: sequence, last: sequence };
        let range = self.0.entry(cycle).or_insert(new);
        // The changes since an older picture are no longer known.
        if sequence.cycles_since(range.first) >= MAX_SKIPPED_CYCLES {
            *range = new;
        }
        range.last = sequence;
    }

    pub fn find_range(&self, cycle: Cycle) -> Option<ServedRange> {
        self.0.get(&cycle).copied()
    }
}

#[derive(Clone, Copy)]
pub enum Position {
    /// The client has no picture.
    Start,
    /// The request has `after`, which names no epoch, and no scope unless the request states one.
    After {
        cycle: Cycle,
        scope: Option<Scope>,
        served: Option<ServedRange>,
    },
    Cursor(Cursor),
}

/// How the client's last picture relates to its next one.
#[derive(Clone, Copy, PartialEq)]
pub enum Relation {
    /// It is the picture of this cycle, in the same epoch and scope.
    Continuous(Cycle),
    /// It has this cycle, and may be of another epoch or scope. The client gets a reset that also
    /// lists every change since, which is right in both cases.
    Ambiguous(Cycle),
    /// It is of another epoch or scope.
    Unrelated,
    /// The client has none.
    First,
}

impl Position {
    /// Returns the cycle that the client saw last.
    pub fn get_client_cycle(self) -> Option<Cycle> {
        match self {
            Self::Start => None,
            Self::After { cycle, .. } => Some(cycle),
            Self::Cursor(cursor) => Some(cursor.cycle),
        }
    }

    /// Returns the partition of the client's last picture, and the cycle after which global pictures
    /// can have replaced its IDs.
    pub fn find_partition(self) -> Option<(Scope, Cycle)> {
        let (Self::Cursor(Cursor { scope, sequence: cycle, .. })
        | Self::After { scope: Some(scope), cycle, .. }) = self
        else {
            return None;
        };
        Some((scope, find_replacement_start(scope, cycle)?))
    }

    /// Returns the cycle after which the client needs the changes, while the node serves `scope`.
    pub fn get_sequence(self, scope: Option<Scope>) -> Option<Cycle> {
        if let Some((_, start)) = self.find_partition().filter(|it| Some(it.0) != scope) {
            return Some(start);
        }
        match self {
            Self::Cursor(cursor) => Some(cursor.sequence),
            Self::After { served: Some(range), .. } if Some(range.scope) == scope => {
                Some(range.first)
            }
            _ => self.get_client_cycle(),
        }
    }

    /// Returns the cursor after picture `id`, or `None` if the client's cycles would not increase.
    pub fn compute_next(self, id: PictureId) -> Option<Cursor> {
        match self {
            Self::Cursor(cursor) => Cursor::compute_next(Some(cursor), id),
            _ => Some(Cursor::new(id, id.compute_client_cycle(self.get_client_cycle())?)),
        }
    }

    pub fn relate_to(self, id: PictureId, log: &ChangeLog) -> Relation {
        let (after, is_ambiguous) = match self {
            Self::Start => return Relation::First,
            Self::Cursor(cursor) if (cursor.epoch, cursor.scope) == (id.epoch, id.scope) => {
                (cursor.sequence, false)
            }
            Self::After { served: Some(range), .. }
                if range.scope == id.scope && range.first < id.cycle =>
            {
                (range.first, true)
            }
            Self::After { cycle, scope, .. }
                if scope.is_none_or(|scope| scope == id.scope) && !id.is_renumbered() =>
            {
                let ambiguous = log.ambiguous_cycles;
                let may_be_partial =
                    id.scope != Scope::Global || Some(cycle) <= ambiguous.last_partial;
                let may_be_foreign =
                    id.scope == Scope::Global && Some(cycle) <= ambiguous.last_foreign;
                (cycle, may_be_foreign || (scope.is_none() && may_be_partial))
            }
            _ => return Relation::Unrelated,
        };
        if is_ambiguous || log.may_be_abandoned(id.scope, after) {
            Relation::Ambiguous(after)
        } else {
            Relation::Continuous(after)
        }
    }
}
