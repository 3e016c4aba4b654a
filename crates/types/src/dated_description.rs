//! A description whose fields can come from several senders.

use crate::{Cycle, Description, StatementPeriod};

const FIELD_COUNT: usize = Description::FIELD_COUNT;
/// The callsign and the squawk, which both radars and transponders state.
const SHARED_FIELD_INDEXES: [usize; 2] = [1, 2];

#[derive(Clone, Debug, Default, PartialEq)]
pub struct DatedDescription {
    pub fields: Description,
    /// In the order of the fields of `Description`. It is `None` for an unknown field.
    pub periods: [Option<StatementPeriod>; FIELD_COUNT],
}

/// One known field.
#[derive(Clone, Debug, PartialEq)]
pub struct DatedField {
    /// All of its other fields are unknown.
    pub value: Description,
    pub period: StatementPeriod,
}

impl DatedDescription {
    pub fn new(fields: Description, cycle: Cycle) -> Self {
        let period = StatementPeriod { first_cycle: cycle, ..Default::default() };
        Self { periods: split_fields(&fields).map(|f| (!f.is_empty()).then_some(period)), fields }
    }

    /// Inverts `list_shown_periods`. A callsign or a squawk without a period is omitted.
    pub fn restore_fields(shown: &Description, periods: [Option<StatementPeriod>; 2]) -> Self {
        let mut restored = Self::new(shown.clone(), Cycle(0));
        for (index, period) in SHARED_FIELD_INDEXES.into_iter().zip(periods) {
            restored.periods[index] = period;
        }
        restored.combine_fields(&Self::default(), |_, field, _| field)
    }

    /// Returns the periods of the callsign and the squawk, each only if `shown` has its value.
    pub fn list_shown_periods(&self, shown: &Description) -> [Option<StatementPeriod>; 2] {
        let [callsign, squawk] = SHARED_FIELD_INDEXES.map(|index| self.periods[index]);
        [
            callsign.filter(|_| self.fields.callsign == shown.callsign),
            squawk.filter(|_| self.fields.squawk == shown.squawk),
        ]
    }

    /// `select_field` gets the index of each field, and that field of `self` and of `other`.
    pub fn combine_fields(
        &self,
        other: &Self,
        mut select_field: impl FnMut(
            usize,
            Option<DatedField>,
            Option<DatedField>,
        ) -> Option<DatedField>,
    ) -> Self {
        let mut combined = Self::default();
        for (index, (own, other)) in self.list_fields().zip(other.list_fields()).enumerate() {
            if let Some(DatedField { value, period }) = select_field(index, own, other) {
                combined.fields.update_from(&value);
                combined.periods[index] = Some(period);
            }
        }
        combined
    }

    /// Takes each field that `other` knows, unless its own was observed later.
    pub fn merge_from(&mut self, other: &Self) {
        if other.fields.is_empty() {
            return;
        }
        *self = self.combine_fields(other, |_, own, other| match (own, other) {
            (Some(own), Some(other))
                if other.period.get_last_cycle() >= own.period.get_last_cycle() =>
            {
                Some(own.continue_with(other))
            }
            (own, other) => own.or(other),
        });
    }

    /// Replaces all fields by those that the same sender has observed in `cycle`.
    pub fn replace_fields(&mut self, fields: Description, cycle: Cycle) {
        *self = self.combine_fields(&Self::new(fields, cycle), |_, old, new| {
            let Some(mut old) = old else { return new };
            // A step of the clock can put `old` into the future.
            old.period.first_cycle = old.period.first_cycle.min(cycle);
            old.period = old.period.end_at_cycle(cycle);
            Some(old.continue_with(new?))
        });
    }

    /// Returns the fields whose value differs from that in `other`.
    pub fn find_differing_fields(&self, other: &Self) -> Self {
        self.combine_fields(other, |_, own, other| {
            own.filter(|own| other.is_none_or(|other| other.value != own.value))
        })
    }

    fn list_fields(&self) -> impl Iterator<Item = Option<DatedField>> {
        split_fields(&self.fields).into_iter().zip(self.periods).map(|(value, period)| {
            Some(DatedField { period: period.filter(|_| !value.is_empty())?, value })
        })
    }
}

impl DatedField {
    /// Returns the value of `next`. If that only repeats the present one, its period starts no later.
    pub fn continue_with(self, next: Self) -> Self {
        let (old, new) = (self.period, next.period);
        let period = if self.value != next.value {
            let first_cycle = new.first_cycle.max(old.get_last_cycle());
            StatementPeriod { first_cycle, is_change: true, ..new }
        } else if new.is_change && new.first_cycle > old.first_cycle {
            new
        } else {
            old
        };
        Self { period: period.end_at_cycle(old.get_last_cycle().max(new.get_last_cycle())), ..next }
    }
}

/// Returns one description for each field.
fn split_fields(description: &Description) -> [Description; FIELD_COUNT] {
    let Description { name, callsign, squawk, length_m, .. } = description.clone();
    [
        Description { name, ..Default::default() },
        Description { callsign, ..Default::default() },
        Description { squawk, ..Default::default() },
        Description::from_type_code(description.encode_type_code()),
        Description { length_m, ..Default::default() },
    ]
}
