//! The users and the audit page of a log entry in postcard, as the records that differ from those of
//! the base.

use trackmesh_types::{AccessState, AuditPage};

use super::annotations::{apply_delta, compute_delta, write_postcard};
use crate::{DecodeError, bits::BitWriter};

pub fn write_access_state(writer: &mut BitWriter, state: &AccessState, base: &AccessState) {
    let users = compute_delta(&state.users, &base.users);
    let records = compute_delta(&state.audit.records, &base.audit.records);
    write_postcard(writer, &(users, records, state.audit.earlier_cycle));
}

pub fn read_access_state(bytes: &[u8], base: &AccessState) -> Result<AccessState, DecodeError> {
    let (users, records, earlier_cycle) =
        postcard::from_bytes(bytes).map_err(|_| DecodeError::InvalidField("access state"))?;
    let audit = AuditPage { records: apply_delta(records, &base.audit.records)?, earlier_cycle };
    Ok(AccessState { users: apply_delta(users, &base.users)?, audit })
}

#[cfg(test)]
mod tests {
    use proptest::{collection::*, prelude::*, test_runner::RngSeed};
    use trackmesh_types::*;

    use super::*;
    use crate::{
        compute_picture_checksum, decode_picture, encode_log_entry, encode_picture, to_client_bytes,
    };

    fn create_state(names: Vec<(u64, String)>, earlier_cycle: Option<Cycle>) -> AccessState {
        let mut state = AccessState::default();
        for (key, name) in names {
            let user = User {
                password: Some(PasswordHash { key_fingerprint: 9, text: name.clone() }),
                tokens: vec![ApiToken { label: name.clone(), digest: [key as u8; 32] }],
                closed_sessions: vec![SessionId { expiry_cycle: Cycle(6), nonce: key }],
                ..User::new(key, &name, UserRole::Officer)
            };
            state.users.insert_record(user.into());
            let record = AuditRecord {
                sequence: key,
                cycle: Cycle(7),
                time: 8,
                event_time_ms: Some(3),
                event: AuditEvent::new("a", "s").with_field("f", "o", &name),
                author: Author::new(AuthorKind::Crew, name),
                node: NodeId(17),
            };
            state.audit.records.insert_record(record.into());
            state.audit.earlier_cycle = earlier_cycle;
        }
        state
    }

    fn any_picture() -> impl Strategy<Value = Picture> {
        (vec((0..6u64, ".{0,3}"), 0..5), prop::option::of(0..99u64)).prop_map(|(names, cycle)| {
            let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
            picture.root_state.access = create_state(names, cycle.map(Cycle));
            if !picture.root_state.is_empty() {
                picture.root_state.cycle = picture.cycle;
            }
            picture
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_log_entry_holds_the_state_and_no_picture_of_a_client_does(
            picture in any_picture(),
            base in prop::option::of(any_picture()),
        ) {
            let entry = encode_log_entry(&picture, base.as_ref());
            prop_assert_eq!(decode_picture(&entry, base.as_ref()), Ok(picture.clone()));
            let empty = Picture::create_empty(picture.cycle, Scope::Global);
            let expected_bytes = encode_picture(&empty, base.as_ref());
            prop_assert_eq!(&to_client_bytes(&entry).unwrap(), &expected_bytes);
            prop_assert_eq!(encode_picture(&picture, base.as_ref()), expected_bytes);
            prop_assert_eq!(compute_picture_checksum(&picture), compute_picture_checksum(&empty));
            prop_assert_eq!(picture.filter_tracks(|_| true), empty);
        }

        #[test]
        fn a_corrupt_state_causes_no_panic(
            picture in any_picture(),
            base in any_picture(),
            edits in vec(any::<(prop::sample::Index, u8)>(), 1..4),
        ) {
            let mut writer = BitWriter::default();
            write_access_state(&mut writer, &picture.root_state.access, &base.root_state.access);
            let mut bytes = writer.finish();
            edits.into_iter().for_each(|(index, byte)| *index.get_mut(&mut bytes) = byte);
            _ = read_access_state(&bytes, &base.root_state.access);
        }
    }

    #[test]
    fn the_bytes_of_a_state_are_stable() {
        let mut writer = BitWriter::default();
        let state = create_state(vec![(2, "n".into())], Some(Cycle(5)));
        write_access_state(&mut writer, &state, &AccessState::default());
        let expected: [&[u8]; 4] = [
            b"\0\x01\x02\x01n\x01\0\x01\x09\x01n\x01\x01n",
            &[2; 32],
            b"\0\x01\x06\x02",
            b"\0\x01\x02\x07\x10\x01\x06\x02\x01n\x11\x01a\x01s\x01\x01f\x01o\x01n\x01\x05",
        ];
        assert_eq!(writer.finish(), expected.concat());
    }
}
