//! Follows the numbers of a sensor that sends whole lists.

use trackmesh_types::{LocalTrack, TrackList};

use super::{
    continuity::{Evidence, has_same_range, is_continuation},
    table::{Entry, TrackTable},
};

impl Entry {
    fn continue_listing(&mut self, track: &mut LocalTrack) {
        track.generation = self.track.generation;
        self.track = *track;
    }
}

impl TrackTable {
    /// Applies a whole list, whose time is later than that of the last one, and sets its generations.
    pub fn apply_list(&mut self, list: &mut TrackList, follows_gap: bool) {
        let evidence = if follows_gap { Evidence::ListedAcrossGap } else { Evidence::Listed };
        let sensor = list.sensor_position;
        let last_sensor = self.list_position.replace(sensor).unwrap_or(sensor);
        // In the order of the entries, so that one pass visits each of them once.
        let mut tracks = Vec::from_iter(&mut list.tracks);
        tracks.sort_unstable_by_key(|track| track.number);
        let mut tracks = tracks.into_iter().peekable();
        let (mut new_tracks, mut moved, mut ended_keys) = (Vec::new(), Vec::new(), Vec::new());
        for (&key, entry) in &mut self.entries {
            while let Some(track) = tracks.next_if(|track| track.number < key.0) {
                new_tracks.push(track);
            }
            match tracks.next_if(|track| (track.number, track.number) == key) {
                Some(track) if is_continuation(evidence, sensor, &entry.track, track) => {
                    entry.continue_listing(track)
                }
                Some(track)
                    if !follows_gap
                        && has_same_range([(last_sensor, &entry.track), (sensor, track)]) =>
                {
                    moved.push((key, entry, track))
                }
                track => {
                    ended_keys.push(key);
                    new_tracks.extend(track);
                }
            }
        }
        new_tracks.extend(tracks);
        // Several jumps that keep their ranges are a step of the sensor's heading or position.
        let is_sensor_step = moved.len() > 1;
        for (key, entry, track) in moved {
            if is_sensor_step {
                entry.continue_listing(track);
            } else {
                ended_keys.push(key);
                new_tracks.push(track);
            }
        }
        ended_keys.into_iter().for_each(|key| self.remove_entry(key));
        for track in new_tracks {
            let key = self.insert_entry(list.time, *track);
            track.generation = key.map_or(0, |key| self.entries[&key].track.generation);
        }
    }
}
