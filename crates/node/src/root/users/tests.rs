use trackmesh_types::{ApiToken, Credential, Edit, Instant, NodeId, Scope, Session, SessionId};

use super::*;
use crate::{
    message::{DecodeMessage, EditMessage, EditRequest, Message},
    root::edits::Edits,
};

const CYCLE: Cycle = Cycle(100);
const TOKEN: Credential = Credential::PersonalToken { user_id: 1, digest: [7; 32] };

fn create_session_id(nonce: u64) -> SessionId {
    SessionId { expiry_cycle: CYCLE + 50, nonce }
}

fn create_session(nonce: u64) -> Credential {
    Credential::Session(Session { user_id: 1, generation: CYCLE.0, id: create_session_id(nonce) })
}

/// Has the administrator anna, with `TOKEN`.
fn create_picture() -> Picture {
    let mut picture = Picture::create_empty(CYCLE, Scope::Global);
    let token = ApiToken { label: "laptop".into(), digest: [7; 32] };
    for edit in
        [UserEdit::Add { role: UserRole::Administrator, password: None }, UserEdit::AddToken(token)]
    {
        apply_user_edit(&mut picture, "anna", &edit).unwrap();
    }
    picture
}

/// Returns whether the leader adds a user for a follower that takes `credential` for an administrator's.
fn is_change_saved(picture: &Picture, credential: Credential) -> bool {
    let edit = UserEdit::Add { role: UserRole::Administrator, password: None };
    let request = EditRequest {
        request_id: 1,
        saved_cycle: Some(CYCLE),
        author: Author::new(AuthorKind::User, "anna"),
        authorization: Some(Authorization { credential, role: UserRole::Administrator }.into()),
        edit: Edit::User { name: "new".into(), edit },
    };
    let bytes = Message::Edit(EditMessage::Request(request)).encode();
    let Some(Message::Edit(message)) = Message::decode(&bytes) else { panic!("{bytes:?}") };
    let (mut edits, mut picture) = (Edits::default(), picture.clone());
    edits.handle_message(Instant::default(), NodeId(2), message);
    edits.apply_edits(&mut picture, None);
    picture.root_state.access.users.find_user("new").is_some()
}

#[test]
fn the_leader_checks_the_role_the_token_and_the_session_of_each_change() {
    for (edit, expected) in [
        (UserEdit::Reinstate, [true, true]),
        (UserEdit::SetRole(UserRole::Officer), [false, false]),
        (UserEdit::DeleteToken { label: "laptop".into() }, [false, true]),
        (UserEdit::CloseSession(create_session_id(0)), [true, false]),
    ] {
        let mut picture = create_picture();
        apply_user_edit(&mut picture, "anna", &edit).unwrap();
        let results = [TOKEN, create_session(0)].map(|it| is_change_saved(&picture, it));
        assert_eq!(results, expected, "{edit:?}");
    }
    let later_picture = Picture { cycle: CYCLE + 50, ..create_picture() };
    assert!(!is_change_saved(&later_picture, create_session(0)));
}

#[test]
fn a_suspended_token_changes_nothing_until_the_confirmation_which_ends_the_sessions() {
    let mut picture = create_picture();
    write_user_suspension(&mut picture, true);
    assert!(!is_change_saved(&picture, TOKEN));
    assert_eq!(confirm_users(&mut picture).len(), 1);
    assert_eq!([TOKEN, create_session(0)].map(|it| is_change_saved(&picture, it)), [true, false]);
}

#[test]
fn no_count_of_logouts_ends_another_session() {
    let mut picture = create_picture();
    let mut log_out = |nonce| {
        apply_user_edit(&mut picture, "anna", &UserEdit::CloseSession(create_session_id(nonce)))
    };
    let logout_count = (1..).take_while(|&nonce| nonce < 10_000 && log_out(nonce).is_ok()).count();
    assert!(is_change_saved(&picture, create_session(0)));
    assert!(!is_change_saved(&picture, create_session(1)));
    assert_eq!(logout_count, MAX_CLOSED_SESSION_COUNT);
}
