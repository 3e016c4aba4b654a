use std::collections::BTreeMap;

use trackmesh_types::{AuthorKind, CorrectionRequest, Cycle, Scope};

use super::*;

#[test]
fn the_pages_of_the_saved_pictures_link_every_record_once() {
    let author = Author::new(AuthorKind::User, "anna");
    let issuer = Issuer { author: &author, node: NodeId(1), event_time_ms: None };
    let mut picture = Picture::create_empty(Cycle(1), Scope::Global);
    let (mut pages, mut record_count) = (BTreeMap::new(), 0);
    for cycle in 1..400 {
        picture.cycle = Cycle(cycle);
        // A burst exceeds a page.
        let event_count = if cycle % 97 == 0 { 300 } else { cycle % 4 };
        let event = AuditEvent::new("mark.change", "x".repeat(200));
        append_records(&mut picture, issuer, vec![event; event_count as usize]);
        record_count += event_count;
        pages.insert(picture.cycle, picture.root_state.access.audit.clone());
    }
    let newest = &picture.root_state.access.audit;
    assert!(newest.records.len() < MAX_PAGE_BYTES / 200);
    let chain = std::iter::successors(Some(newest), |page| Some(&pages[&page.earlier_cycle?]));
    let sequences = chain.flat_map(|page| page.records.iter().rev().map(|it| it.sequence));
    assert!(sequences.eq((1..=record_count).rev()));
}

#[test]
fn a_repeated_event_with_its_own_time_is_recorded_once() {
    let author = Author::new(AuthorKind::Operator, "ops");
    let mut picture = Picture::create_empty(Cycle(1), Scope::Global);
    for event_time_ms in [Some(5), Some(6), Some(5)] {
        let issuer = Issuer { author: &author, node: NodeId(1), event_time_ms };
        append_records(&mut picture, issuer, vec![AuditEvent::new("root.backup", "archive")]);
    }
    let records = picture.root_state.access.audit.records.iter();
    assert!(records.map(|record| record.event_time_ms).eq([Some(5), Some(6)]));
}

#[test]
fn a_correction_and_its_undo_are_described_with_the_sources_of_their_track() {
    let mut picture = trackmesh_wire::generate_sample_picture(None, Cycle(100), 20, 1);
    let track = picture.tracks.iter().find(|track| track.identity.is_none()).unwrap().clone();
    let (before, request) =
        (picture.annotations.clone(), CorrectionRequest::Drop { track: track.id });
    trackmesh_fusion::add_correction(&mut picture, 7, &request).unwrap();
    for (old, new, action) in [
        (&before, &picture.annotations, "track.drop"),
        (&picture.annotations, &before, "track.undo"),
    ] {
        let [event] = &differences::describe_annotation_changes(old, new)[..] else {
            panic!("expected one event")
        };
        assert_eq!(
            (&*event.action, &event.subject),
            (action, &format!("correction 7 (drop of track {})", track.id))
        );
        assert!(
            event.fields[0].new.ends_with(&format!("/{}", track.sources.last().unwrap().number))
        );
    }
}

#[test]
fn equal_events_of_two_authors_have_two_records() {
    let mut picture = Picture::create_empty(Cycle(100), Scope::Global);
    for name in ["anna", "bjorn", "anna"] {
        let author = &Author::new(AuthorKind::User, name);
        let issuer = Issuer { author, node: NodeId(1), event_time_ms: Some(5) };
        append_records(&mut picture, issuer, vec![AuditEvent::new("archive.export", "archive")]);
    }
    let records = &picture.root_state.access.audit.records;
    assert_eq!(Vec::from_iter(records.iter().map(|it| &*it.author.name)), ["anna", "bjorn"]);
}
