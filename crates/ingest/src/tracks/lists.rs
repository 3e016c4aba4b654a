//! Follows the numbers of a sensor that sends whole lists.

use trackmesh_types::{LocalTrack, TrackList};

use super::{
    continuity::{Evidence, has_same_range, measure_continuation_m},
    table::{Entry, TrackTable},
};

impl Entry {
    fn continue_listing(&mut self, track: &mut LocalTrack) {
        track.generation = self.track.generation;
        (self.track, self.is_held) = (*track, false);
    }
}

impl TrackTable {
    /// Applies a whole list, whose time is later than that of the last one, and sets its generations.
    pub fn apply_list(&mut self, list: &mut TrackList, follows_gap: bool) {
        let evidence = if follows_gap { Evidence::ListedAcrossGap } else { Evidence::Listed };
        self.entries.values_mut().for_each(|entry| entry.is_held = true);
        let sensor = list.sensor_position;
        let last_sensor = self.list_position.replace(sensor).unwrap_or(sensor);
        let (mut new_tracks, mut moved_tracks) = (Vec::new(), Vec::new());
        for track in &mut list.tracks {
            match self.entries.get_mut(&(track.number, track.number)) {
                Some(entry)
                    if measure_continuation_m(evidence, Some(sensor), &entry.track, track)
                        .is_some() =>
                {
                    entry.continue_listing(track)
                }
                Some(entry)
                    if !follows_gap
                        && has_same_range([(last_sensor, &entry.track), (sensor, track)]) =>
                {
                    moved_tracks.push(track)
                }
                _ => new_tracks.push(track),
            }
        }
        // Several jumps that keep their ranges are a step of the sensor's heading or position.
        if moved_tracks.len() == 1 {
            new_tracks.append(&mut moved_tracks);
        }
        for track in moved_tracks {
            self.entries
                .entry((track.number, track.number))
                .and_modify(|entry| entry.continue_listing(track));
        }
        self.remove_entries(|_, entry| entry.is_held);
        for track in new_tracks {
            let key = self.insert_entry(list.time, *track);
            track.generation = key.map_or(0, |key| self.entries[&key].track.generation);
        }
    }
}
