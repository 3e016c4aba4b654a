//! A description whose fields can come from several senders.

use serde::{Deserialize, Serialize};
use trackmesh_types::{Cycle, Description};

const FIELD_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatedDescription {
    pub fields: Description,
    /// When each field was stated, in the order of `split_fields`. It is 0 for an unknown field.
    cycles: [Cycle; FIELD_COUNT],
}

impl DatedDescription {
    pub fn new(fields: Description, cycle: Cycle) -> Self {
        let cycles =
            split_fields(&fields).map(|field| if field.is_empty() { Cycle(0) } else { cycle });
        Self { fields, cycles }
    }

    /// Takes each field that `other` knows, unless its own is newer.
    pub fn merge_from(&mut self, other: &Self) {
        for (index, field) in split_fields(&other.fields).iter().enumerate() {
            if !field.is_empty() && other.cycles[index] >= self.cycles[index] {
                self.fields.update_from(field);
                self.cycles[index] = other.cycles[index];
            }
        }
    }

    /// Returns the fields whose value equals that in `other`, and the remaining ones.
    pub fn partition_fields(&self, other: &Description) -> [Self; 2] {
        let (mut parts, other_fields) = (<[Self; 2]>::default(), split_fields(other));
        for (index, field) in split_fields(&self.fields).into_iter().enumerate() {
            let part = &mut parts[usize::from(field != other_fields[index])];
            part.merge_from(&Self::new(field, self.cycles[index]));
        }
        parts
    }
}

/// Returns one description for each field.
fn split_fields(description: &Description) -> [Description; FIELD_COUNT] {
    let Description { name, callsign, squawk, ship_type, length_m } = description.clone();
    [
        Description { name, ..Default::default() },
        Description { callsign, ..Default::default() },
        Description { squawk, ..Default::default() },
        Description { ship_type, ..Default::default() },
        Description { length_m, ..Default::default() },
    ]
}
