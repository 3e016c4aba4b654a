//! What a request states about the last picture of its client, and what follows from that.

use trackmesh_types::{ChangeLog, Cursor, Cycle, PictureId, Scope};

#[derive(Clone, Copy)]
pub enum Position {
    /// The client has no picture.
    Start,
    /// The request has `after`, which names no epoch, and no scope unless the request states one.
    After {
        cycle: Cycle,
        scope: Option<Scope>,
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

    /// Returns the cycle after which the client needs the changes of its scope.
    pub fn get_sequence(self) -> Option<Cycle> {
        match self {
            Self::Cursor(cursor) => Some(cursor.sequence),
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
            Self::After { cycle, scope }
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
