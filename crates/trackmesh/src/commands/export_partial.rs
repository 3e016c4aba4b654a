//! Selects the recorded pictures of partitions for `trackmesh export --partial`.

use std::{collections::BTreeSet, io};

use anyhow::{Context, bail, ensure};
use trackmesh_client::NodeClient;
use trackmesh_types::{Picture, TrackId};

use super::export_range::Bound;

/// Calls `visit` with each picture between `bounds`, which has only the tracks `ids` if there are any,
/// and those into which they have merged.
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
    let list =
        client.list_partial_segments(times.clone()).context("cannot list the partial pictures")?;
    if !list.is_complete {
        print_diagnostic!(
            "warning: the given nodes have not finished copying the pictures of partitions from \
             the other roots, so some may be missing"
        );
    }
    list.errors.iter().for_each(|error| print_diagnostic!("warning: a node was left out: {error}"));
    ensure!(!list.indexes.is_empty(), "the given nodes hold no partial picture of these times");
    let (mut missing_ids, mut selected_ids) =
        (ids.to_vec(), BTreeSet::from_iter(ids.iter().copied()));
    for segment @ (id, _) in list.indexes {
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
            visit(&select_tracks(picture, &mut selected_ids))?;
        }
    }
    match missing_ids.first() {
        Some(id) => bail!(
            "no selected partial picture holds track {id}; --id takes a track ID, not an MMSI"
        ),
        None => Ok(()),
    }
}

/// Adds to `ids` the tracks into which `picture` merges them. Empty `ids` select all tracks.
fn select_tracks(picture: &Picture, ids: &mut BTreeSet<TrackId>) -> Picture {
    ids.extend(Vec::from_iter(ids.iter().map(|&id| picture.follow_merges(id))));
    picture.filter_tracks(|track| ids.is_empty() || ids.contains(&track.id))
}

#[cfg(test)]
mod tests {
    use trackmesh_types::{Cycle, EndReason, EndedTrack, Scope};

    use super::*;

    #[test]
    fn a_selected_track_is_followed_through_a_merge() {
        let (id, into) = (TrackId(5), TrackId(2));
        let ended = vec![EndedTrack { id, reason: EndReason::Merged { into } }];
        let picture = Picture { ended, ..Picture::create_empty(Cycle(100), Scope::Global) };
        let mut ids = BTreeSet::from([id]);
        select_tracks(&picture, &mut ids);
        assert_eq!(ids, [id, into].into());
    }
}
