//! Pictures as NMEA 0183 sentences for a chart plotter: TLL targets, or AIS vessels.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use trackmesh_types::{
    AlertRule, Classification, Cycle, Description, Distress, Domain, Fix, GeoPoint, Picture,
    SelfReport, Track, TrackId, TransponderId,
};

use crate::{
    display_label::{find_mark, find_name, is_in_distress, list_warnings},
    nmea::format_sentence,
    send_order::rotate_items,
    transponder::encode_self_report,
};

/// The length of an AIS name. It keeps a TLL sentence within 82 characters.
const MAX_NAME_LENGTH: usize = 20;
/// Plus its number, the MMSI of a track that has none. No country has MMSIs that start with 199.
const SUBSTITUTE_MMSI_BASE: u32 = 199_000_000;
const SUBSTITUTE_MMSI_COUNT: u32 = 1_000_000;
/// AIS cannot end a target, so its number stays reserved until any plotter has dropped it.
const AIS_RESERVATION_CYCLES: u64 = 1800;
/// A plotter that starts later gets each name within this time.
const NAME_INTERVAL_CYCLES: u64 = 30;
/// The end of a target is repeated for this long, and its number stays unused.
const END_REPEAT_CYCLES: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlotterFormat {
    Tll,
    Ais,
}

struct Target {
    number: u32,
    /// The count of the last picture that had its track, be it stale.
    last_picture_count: u64,
    position: GeoPoint,
    /// The last that was sent.
    description: (TransponderId, Description),
}

/// Encodes successive pictures. A stale track is lost, since neither format can show an age.
pub struct PlotterEncoder {
    format: PlotterFormat,
    targets: BTreeMap<TrackId, Target>,
    /// With the count of the picture in which each has ended, oldest first.
    ended_targets: VecDeque<(u64, Target)>,
    /// Plotters take numbers of two or three digits, so a new one is issued only if none is free.
    free_numbers: VecDeque<u32>,
    issued_count: u32,
    /// Those of `targets`, in the AIS format.
    ais_numbers: BTreeSet<u32>,
    picture_count: u64,
}

/// The warnings come first, so that truncation shortens the name.
fn format_label(picture: &Picture, track: &Track) -> String {
    let classification = find_mark(picture, track).and_then(|mark| match mark.classification {
        Classification::Hostile => Some("HOSTILE"),
        Classification::Suspect => Some("SUSPECT"),
        _ => None,
    });
    let words = list_warnings(picture, track).chain(classification);
    let abbreviations: String = words.map(|word| format!("{word:.4} ")).collect();
    // These are in the AIS alphabet, and are no delimiters of NMEA 0183.
    let is_allowed = |c: &char| c.is_ascii_alphanumeric() || " #%&'()+-./:;<=>?[]_".contains(*c);
    let characters = (abbreviations + &find_name(picture, track)).to_uppercase();
    characters
        .chars()
        .map(|c| Some(c).filter(is_allowed).unwrap_or('?'))
        .take(MAX_NAME_LENGTH)
        .collect()
}

fn format_tll(target: &Target, picture: &Picture, status: char) -> String {
    let format_angle = |degrees: f64, width: usize, [positive, negative]: [char; 2]| {
        let units = (degrees.abs() * 600_000.0).round() as u32;
        let (whole_degrees, minutes) = (units / 600_000, f64::from(units % 600_000) / 1e4);
        format!(
            "{whole_degrees:0width$}{minutes:07.4},{}",
            if degrees < 0.0 { negative } else { positive }
        )
    };
    let Target { number, position, description: (_, Description { name, .. }), .. } = target;
    let lat = format_angle(position.lat_deg, 2, ['N', 'S']);
    let lon = format_angle(position.lon_deg, 3, ['E', 'W']);
    let seconds = picture.time.to_seconds().rem_euclid(86_400);
    let time = format!("{:02}{:02}{:02}.00", seconds / 3600, seconds / 60 % 60, seconds % 60);
    format_sentence('$', &format!("RATLL,{number:02},{lat},{lon},{name},{time},{status},"))
}

/// The root merge needs several scans to decide the domain of a track without an altitude.
fn is_aircraft(track: &Track) -> bool {
    let [east_mps, north_mps] = track.velocity_mps();
    track.domain == Domain::Air
        || (track.domain == Domain::Unknown
            && east_mps.hypot(north_mps) > AlertRule::MAX_VESSEL_SPEED_MPS)
}

/// Returns the MMSI that names `track` alone.
fn find_mmsi(track: &Track) -> Option<TransponderId> {
    let transponder = track.identity.as_ref()?.transponder.filter(|it| !it.is_duplicate)?;
    transponder.list_addresses().find(|id| matches!(id, TransponderId::Mmsi(_)))
}

fn format_ais(
    track: &Track,
    picture: &Picture,
    id: TransponderId,
    description: Description,
) -> String {
    let fix = Fix {
        domain: Domain::Surface,
        position: track.position,
        velocity_dm_s: Some(Fix::quantize_velocity(track.velocity_mps())),
        altitude_m: None,
        interval_s: 1,
        is_inoperative: false,
        is_age_unknown: false,
        is_on_ground: false,
        is_altitude_geometric: false,
        distress: match is_in_distress(track) {
            true => Some(Distress::Active),
            false => track.identity.as_ref().and_then(|identity| identity.transponder?.distress),
        },
    };
    encode_self_report(&SelfReport {
        id,
        time: picture.time,
        fix: Some(fix),
        description,
        declaration_age_s: None,
    })
    .1
}

impl PlotterEncoder {
    pub fn new(format: PlotterFormat) -> Self {
        Self {
            format,
            targets: BTreeMap::new(),
            ended_targets: VecDeque::new(),
            free_numbers: VecDeque::new(),
            issued_count: 0,
            ais_numbers: BTreeSet::new(),
            picture_count: 0,
        }
    }

    /// Returns the sentences of each target as one message.
    pub fn encode_picture(&mut self, picture: &Picture) -> Vec<Vec<u8>> {
        let format = self.format;
        // An AIS display would draw an aircraft as a ship, and warn of a collision with it.
        let is_shown = |track: &Track| {
            (!track.is_stale() || is_in_distress(track))
                && (format == PlotterFormat::Tll || !is_aircraft(track))
        };
        match format {
            PlotterFormat::Tll => {
                self.end_targets(|id| !picture.find_track(id).is_some_and(is_shown))
            }
            PlotterFormat::Ais => self.expire_ais_targets(picture),
        }
        let ends = self.ended_targets.iter();
        let mut messages = Vec::from_iter(ends.map(|(_, target)| format_tll(target, picture, 'L')));
        let end_count = messages.len();
        for track in picture.tracks.iter().filter(|track| is_shown(track)) {
            messages.push(self.encode_track(picture, track));
        }
        rotate_items(&mut messages[end_count..], Cycle(self.picture_count));
        self.picture_count += 1;
        messages.into_iter().map(String::into_bytes).collect()
    }

    fn end_targets(&mut self, has_ended: impl Fn(TrackId) -> bool) {
        let count = self.picture_count;
        while let Some((_, target)) =
            self.ended_targets.pop_front_if(|it| it.0 + END_REPEAT_CYCLES <= count)
        {
            self.free_numbers.push_back(target.number);
        }
        let ended = self.targets.extract_if(.., |&id, _| has_ended(id));
        self.ended_targets.extend(ended.map(|(_, target)| (count, target)));
    }

    fn expire_ais_targets(&mut self, picture: &Picture) {
        self.targets.retain(|&id, target| {
            if picture.find_track(id).is_some() {
                target.last_picture_count = self.picture_count;
            }
            let is_kept = self.picture_count - target.last_picture_count <= AIS_RESERVATION_CYCLES;
            if !is_kept {
                self.ais_numbers.remove(&target.number);
            }
            is_kept
        });
    }

    /// An AIS number follows from the track ID, so that it outlasts a restart of this encoder.
    fn allocate_number(&mut self, id: TrackId) -> u32 {
        if self.format == PlotterFormat::Ais {
            let preferred = (id.0 % u64::from(SUBSTITUTE_MMSI_COUNT)) as u32;
            // A large stride, coprime to the count, leaves the run of the next IDs to their tracks.
            let mut numbers = std::iter::successors(Some(preferred), |number| {
                Some((number + 618_033) % SUBSTITUTE_MMSI_COUNT)
            })
            .take(1000);
            return numbers.find(|&number| self.ais_numbers.insert(number)).unwrap_or(preferred);
        }
        self.free_numbers.pop_front().unwrap_or_else(|| {
            self.issued_count += 1;
            self.issued_count
        })
    }

    fn encode_track(&mut self, picture: &Picture, track: &Track) -> String {
        let old_target = self.targets.remove(&track.id);
        let number =
            old_target.as_ref().map_or_else(|| self.allocate_number(track.id), |it| it.number);
        let stated = track.identity.as_ref().map(|identity| identity.description.clone());
        let description = (
            find_mmsi(track).unwrap_or(TransponderId::Mmsi(SUBSTITUTE_MMSI_BASE + number)),
            Description { name: format_label(picture, track), ..stated.unwrap_or_default() },
        );
        let is_name_due = old_target.is_none_or(|target| target.description != description)
            || (self.picture_count + u64::from(number)).is_multiple_of(NAME_INTERVAL_CYCLES);
        let target = Target {
            number,
            last_picture_count: self.picture_count,
            position: track.position.into(),
            description,
        };
        let message = match self.format {
            PlotterFormat::Tll => format_tll(&target, picture, 'T'),
            PlotterFormat::Ais => {
                let (id, description) = &target.description;
                let description = is_name_due.then(|| description.clone());
                format_ais(track, picture, *id, description.unwrap_or_default())
            }
        };
        self.targets.insert(track.id, target);
        message
    }
}
