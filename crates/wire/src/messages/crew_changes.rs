//! The messages that take a crew's changes of marks to the root tier, and their outcomes back.

use prost::{Message, Oneof};
use trackmesh_types::{
    CREW_CHANGE_WINDOW, Classification, CrewAnswer, CrewChange, CrewOutcome, CrewRequest, Cycle,
    Domain, FixedPoint, GeoPoint, MAX_CREW_CHANGE_ID, MarkPatch, NodeId, Sighting, Source, TrackId,
    TrackReference, TransponderId, parse_account_name,
};

use crate::DecodeError;

/// In the order of their codes.
const CLASSIFICATIONS: [Classification; 5] = [
    Classification::Unknown,
    Classification::Friendly,
    Classification::Neutral,
    Classification::Suspect,
    Classification::Hostile,
];

/// In the order of their codes.
const DOMAINS: [Domain; 3] = [Domain::Surface, Domain::Air, Domain::Unknown];

#[derive(Clone, Debug, PartialEq)]
pub enum CrewMessage {
    /// From a radar to the nearest replica.
    Request(CrewRequest),
    /// From that replica to the leader, with the ID of the radar.
    Forwarded(NodeId, CrewRequest),
    Answer(CrewAnswer),
}

#[derive(Message)]
struct Envelope {
    #[prost(oneof = "Body", tags = "1, 2")]
    body: Option<Body>,
}

#[derive(Oneof)]
enum Body {
    #[prost(message, tag = "1")]
    Request(RequestMessage),
    #[prost(message, tag = "2")]
    Answer(AnswerMessage),
}

#[derive(Message)]
struct RequestMessage {
    #[prost(message, repeated, tag = "1")]
    changes: Vec<ChangeMessage>,
    #[prost(bool, tag = "2")]
    is_settled: bool,
    #[prost(uint32, optional, tag = "3")]
    radar: Option<u32>,
}

#[derive(Message)]
struct ChangeMessage {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    track: u64,
    #[prost(message, optional, tag = "3")]
    changes: Option<PatchMessage>,
    #[prost(message, optional, tag = "4")]
    expected: Option<PatchMessage>,
    #[prost(message, optional, tag = "5")]
    reference: Option<ReferenceMessage>,
    #[prost(string, optional, tag = "6")]
    author: Option<String>,
}

#[derive(Message)]
struct PatchMessage {
    #[prost(string, optional, tag = "1")]
    name: Option<String>,
    #[prost(uint32, optional, tag = "2")]
    classification: Option<u32>,
    #[prost(string, optional, tag = "3")]
    note: Option<String>,
    #[prost(bool, optional, tag = "4")]
    watched: Option<bool>,
}

#[derive(Message)]
struct ReferenceMessage {
    #[prost(uint64, tag = "1")]
    cycle: u64,
    #[prost(sint64, tag = "2")]
    time: i64,
    #[prost(sint32, tag = "3")]
    lat_e5: i32,
    #[prost(sint32, tag = "4")]
    lon_e5: i32,
    #[prost(uint32, tag = "5")]
    speed_cm_s: u32,
    #[prost(uint32, tag = "6")]
    course_deg: u32,
    /// The radar, the boot and the number of each source.
    #[prost(uint32, repeated, tag = "7")]
    sources: Vec<u32>,
    #[prost(uint32, optional, tag = "8")]
    domain: Option<u32>,
    /// The result of `TransponderId::to_code`.
    #[prost(uint64, optional, tag = "9")]
    address: Option<u64>,
    #[prost(uint64, optional, tag = "10")]
    first_track: Option<u64>,
}

#[derive(Message)]
struct AnswerMessage {
    #[prost(message, repeated, tag = "1")]
    outcomes: Vec<OutcomeMessage>,
    #[prost(uint64, tag = "2")]
    max_id: u64,
}

#[derive(Message)]
struct OutcomeMessage {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    cycle: u64,
    #[prost(string, optional, tag = "3")]
    error: Option<String>,
    #[prost(bool, tag = "4")]
    is_unmatched: bool,
}

impl CrewMessage {
    pub fn encode(self) -> Vec<u8> {
        let write_request = |radar: Option<NodeId>, CrewRequest { changes, is_settled }| {
            let changes = changes.into_iter().map(write_change).collect();
            Body::Request(RequestMessage {
                changes,
                is_settled,
                radar: radar.map(|id| id.0.into()),
            })
        };
        let write_outcome = |(id, outcome): (u64, CrewOutcome)| OutcomeMessage {
            id,
            cycle: outcome.find_cycle().map_or(0, |cycle| cycle.0),
            error: outcome.find_error().map(str::to_owned),
            is_unmatched: matches!(outcome, CrewOutcome::Unmatched(_)),
        };
        let body = match self {
            Self::Request(request) => write_request(None, request),
            Self::Forwarded(radar, request) => write_request(Some(radar), request),
            Self::Answer(CrewAnswer { outcomes, max_id }) => {
                let outcomes = outcomes.into_iter().map(write_outcome).collect();
                Body::Answer(AnswerMessage { outcomes, max_id })
            }
        };
        Envelope { body: Some(body) }.encode_to_vec()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let read = || match Envelope::decode(bytes).ok()?.body? {
            Body::Request(RequestMessage { changes, is_settled, radar }) => {
                (changes.len() <= CREW_CHANGE_WINDOW).then_some(())?;
                let changes = changes.into_iter().map(read_change).collect::<Option<_>>()?;
                let request = CrewRequest { changes, is_settled };
                Some(match radar {
                    None => Self::Request(request),
                    Some(radar) => Self::Forwarded(NodeId(radar.try_into().ok()?), request),
                })
            }
            Body::Answer(AnswerMessage { outcomes, max_id }) => {
                let read_outcome = |OutcomeMessage { id, cycle, error, is_unmatched }| match error {
                    Some(error) => (id, CrewOutcome::Refused(error)),
                    None if is_unmatched => (id, CrewOutcome::Unmatched(Cycle(cycle))),
                    None => (id, CrewOutcome::Saved(Cycle(cycle))),
                };
                let outcomes = outcomes.into_iter().map(read_outcome).collect();
                (max_id <= MAX_CREW_CHANGE_ID)
                    .then_some(Self::Answer(CrewAnswer { outcomes, max_id }))
            }
        };
        read().ok_or(DecodeError::InvalidField("crew message"))
    }
}

fn write_change(
    CrewChange { id, author, track, changes, expected, reference }: CrewChange,
) -> ChangeMessage {
    let write_patch = |MarkPatch { name, classification, note, watched }| {
        let code = CLASSIFICATIONS.iter().position(|&known| Some(known) == classification);
        PatchMessage { name, classification: code.map(|code| code as u32), note, watched }
    };
    let write_reference = |TrackReference {
                               cycle,
                               sighting,
                               sources,
                               domain,
                               address,
                               first_track,
                               ..
                           }| ReferenceMessage {
        cycle: cycle.0,
        time: sighting.time,
        lat_e5: sighting.position.lat_e5,
        lon_e5: sighting.position.lon_e5,
        speed_cm_s: sighting.speed_cm_s,
        course_deg: sighting.course_deg.into(),
        sources: sources.iter().flat_map(|s| [s.radar.0.into(), s.boot, s.number.into()]).collect(),
        domain: DOMAINS.iter().position(|&known| Some(known) == domain).map(|code| code as u32),
        address: address.map(TransponderId::to_code),
        first_track: first_track.map(|id| id.0),
    };
    ChangeMessage {
        id,
        author,
        track: track.0,
        changes: changes.map(write_patch),
        expected: Some(write_patch(expected)),
        reference: reference.map(write_reference),
    }
}

fn read_change(message: ChangeMessage) -> Option<CrewChange> {
    let ChangeMessage { id, author, track, changes, expected, reference } = message;
    (id <= MAX_CREW_CHANGE_ID).then_some(CrewChange {
        id,
        author: read_optional(author, |name| {
            parse_account_name(&name).ok().filter(|it| *it == name)
        })?,
        track: TrackId(track),
        changes: read_optional(changes, read_patch)?,
        expected: read_patch(expected?)?,
        reference: read_optional(reference, read_reference)?,
    })
}

/// Returns `None` if `value` is present and invalid.
fn read_optional<T, U>(value: Option<T>, read: impl FnOnce(T) -> Option<U>) -> Option<Option<U>> {
    value.map_or(Some(None), |value| read(value).map(Some))
}

fn read_patch(
    PatchMessage { name, classification, note, watched }: PatchMessage,
) -> Option<MarkPatch> {
    let classification =
        read_optional(classification, |code| CLASSIFICATIONS.get(code as usize).copied())?;
    Some(MarkPatch { name, classification, note, watched })
}

fn read_reference(message: ReferenceMessage) -> Option<TrackReference> {
    let ReferenceMessage { cycle, time, lat_e5, lon_e5, speed_cm_s, course_deg, sources, .. } =
        message;
    let read_source = |fields: &[u32]| {
        let &[radar, boot, number] = fields else { return None };
        Some(Source {
            radar: NodeId(radar.try_into().ok()?),
            boot,
            number: number.try_into().ok()?,
        })
    };
    let position = FixedPoint { lat_e5, lon_e5 };
    GeoPoint::from(position).is_valid().then_some(TrackReference {
        cycle: Cycle(cycle),
        sighting: Sighting { time, position, speed_cm_s, course_deg: course_deg.try_into().ok()? },
        sources: sources.chunks(3).map(read_source).collect::<Option<_>>()?,
        clearance_m: 0,
        domain: read_optional(message.domain, |code| DOMAINS.get(code as usize).copied())?,
        address: read_optional(message.address, TransponderId::from_code)?,
        first_track: message.first_track.map(TrackId),
    })
}

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, test_runner::RngSeed};

    use super::*;

    fn list_fixtures() -> Vec<(CrewMessage, Vec<u8>)> {
        let position = FixedPoint { lat_e5: 3, lon_e5: -3 };
        let change = CrewChange {
            id: 5,
            author: None,
            track: TrackId(9),
            changes: Some(MarkPatch {
                name: Some("A".into()),
                classification: Some(Classification::Hostile),
                ..MarkPatch::default()
            }),
            expected: MarkPatch { watched: Some(false), ..MarkPatch::default() },
            reference: Some(TrackReference {
                cycle: Cycle(7),
                sighting: Sighting { time: 1, position, speed_cm_s: 8, course_deg: 90 },
                sources: vec![Source { radar: NodeId(17), boot: 2, number: 40 }],
                ..TrackReference::default()
            }),
        };
        let removal = CrewChange { changes: None, reference: None, ..change.clone() };
        let personal = CrewChange { author: Some("bo".into()), ..removal.clone() };
        let outcomes = vec![
            (5, CrewOutcome::Saved(Cycle(7))),
            (6, CrewOutcome::Refused("no".to_owned())),
            (7, CrewOutcome::Unmatched(Cycle(8))),
        ];
        vec![
            (
                CrewMessage::Request(CrewRequest { changes: vec![personal], is_settled: false }),
                vec![10, 14, 10, 12, 8, 5, 16, 9, 34, 2, 32, 0, 50, 2, 98, 111],
            ),
            (
                CrewMessage::Request(CrewRequest { changes: vec![change], is_settled: true }),
                vec![
                    10, 38, 10, 34, 8, 5, 16, 9, 26, 5, 10, 1, 65, 16, 4, 34, 2, 32, 0, 42, 17, 8,
                    7, 16, 2, 24, 6, 32, 5, 40, 8, 48, 90, 58, 3, 17, 2, 40, 16, 1,
                ],
            ),
            (
                CrewMessage::Forwarded(
                    NodeId(17),
                    CrewRequest { changes: vec![removal], is_settled: false },
                ),
                vec![10, 12, 10, 8, 8, 5, 16, 9, 34, 2, 32, 0, 24, 17],
            ),
            (
                CrewMessage::Answer(CrewAnswer { outcomes, max_id: 6 }),
                vec![
                    18, 24, 10, 4, 8, 5, 16, 7, 10, 6, 8, 6, 26, 2, 110, 111, 10, 6, 8, 7, 16, 8,
                    32, 1, 16, 6,
                ],
            ),
        ]
    }

    #[test]
    fn each_message_has_the_bytes_of_its_fixture() {
        for (message, bytes) in list_fixtures() {
            assert_eq!(CrewMessage::decode(&bytes).as_ref(), Ok(&message));
            assert_eq!(message.encode(), bytes);
        }
    }

    #[test]
    fn a_reference_keeps_its_domain_its_address_and_its_first_track() {
        let reference = Some(TrackReference {
            domain: Some(Domain::Air),
            address: Some(TransponderId::Icao(0x4a_0001)),
            first_track: Some(TrackId(3)),
            ..TrackReference::default()
        });
        let (track, expected) = (TrackId(9), MarkPatch::default());
        let change = CrewChange { id: 5, author: None, track, changes: None, expected, reference };
        let message = CrewMessage::Request(CrewRequest { changes: vec![change], is_settled: true });
        assert_eq!(CrewMessage::decode(&message.clone().encode()), Ok(message));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_mutated_message_is_refused_or_survives_a_round_trip(
            (_, mut bytes) in prop::sample::select(list_fixtures()),
            mutations: Vec<(prop::sample::Index, u8)>,
        ) {
            for (index, byte) in mutations.into_iter().take(3) {
                *index.get_mut(&mut bytes) = byte;
            }
            if let Ok(message) = CrewMessage::decode(&bytes) {
                prop_assert_eq!(CrewMessage::decode(&message.clone().encode()), Ok(message));
            }
        }
    }
}
