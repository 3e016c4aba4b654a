//! Lists the credentials that a restore or a recovery reinstates.

use trackmesh_archive::ArchiveReader;

use crate::{Station, requests::join_ids};

/// `reader` is that of the history which the station continues.
pub fn print_credentials(
    station: &dyn Station,
    reader: Option<ArchiveReader>,
) -> anyhow::Result<()> {
    let read_picture = |reader: ArchiveReader| {
        reader.read_picture(reader.get_statistics().newest_cycle?).ok().flatten()
    };
    let mut lines = vec![
        "Later revocations may be lost. Users, and token files under api.user_key_file, are \
         suspended until `trackmesh user confirm`, unless this replica follows a running majority."
            .to_owned(),
    ];
    if let Some(picture) = reader.and_then(read_picture) {
        for user in picture.root_state.access.users.iter().filter(|user| !user.is_revoked) {
            let password = user.password.iter().map(|_| ", password".to_owned());
            let tokens = user.tokens.iter().map(|token| format!(", token {}", token.label));
            let credentials = String::from_iter(password.chain(tokens));
            lines.push(format!("  user {}: {}{credentials}", user.name, user.role));
        }
        let radars = picture.radars.iter().chain(&picture.roster.retired);
        let radar_ids = Vec::from_iter(radars.map(|radar| radar.id));
        lines.extend((!radar_ids.is_empty()).then(|| {
            format!(
                "  radars {}: admitted at once, unless `trackmesh status` lists them as revoked",
                join_ids(&radar_ids)
            )
        }));
    }
    station.print_line(&lines.join("\n"))
}
