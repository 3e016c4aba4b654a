//! Selects the recorded pictures of partitions for `trackmesh export --partial`.

use std::io;

use anyhow::{Context, bail, ensure};
use trackmesh_client::NodeClient;
use trackmesh_types::{Picture, TrackId};

use super::export_range::Bound;

/// Calls `visit` with each picture between `bounds`, which has only the tracks `ids` if there are any.
pub fn visit_partial_pictures(
    client: &mut NodeClient,
    bounds: [Option<Bound>; 2],
    ids: &[TrackId],
    mut visit: impl FnMut(&Picture) -> io::Result<()>,
) -> anyhow::Result<()> {
    let to_time = |bound, default| match bound {
        None => Ok(default),
        Some(Bound::Time(time)) => Ok(time),
        Some(Bound::Cycle(_)) => {
            bail!("with --partial, give --from and --to as times, such as 2027-01-15T08:00:00")
        }
    };
    let times = to_time(bounds[0], 0)?..=to_time(bounds[1], i64::MAX)?;
    let (segments, errors) =
        client.list_partial_segments(times.clone()).context("cannot list the partial pictures")?;
    errors.iter().for_each(|error| print_diagnostic!("warning: a node was left out: {error}"));
    ensure!(!segments.is_empty(), "the given nodes hold no partial picture of these times");
    let mut missing_ids = ids.to_vec();
    for segment @ (id, _) in segments {
        if !id.is_time_confirmed {
            print_diagnostic!(
                "warning: no majority confirms the times {} to {} of node {}",
                id.first_time,
                id.last_time,
                id.node
            );
        }
        let pictures = client
            .fetch_partial_pictures(segment)
            .with_context(|| format!("cannot read segment {id}"))?;
        for picture in pictures.iter().filter(|picture| times.contains(&picture.time.to_seconds()))
        {
            missing_ids.retain(|&id| picture.find_track(id).is_none());
            visit(&picture.filter_tracks(|track| ids.is_empty() || ids.contains(&track.id)))?;
        }
    }
    match missing_ids.first() {
        Some(id) => bail!(
            "no selected partial picture holds track {id}; --id takes a track ID, not an MMSI"
        ),
        None => Ok(()),
    }
}
