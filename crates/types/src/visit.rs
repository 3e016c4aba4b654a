//! A search of the saved cycles, and its results.

use std::{ops::RangeInclusive, str::FromStr};

use crate::{
    Cycle, Description, Domain, FixedPoint, GeoPoint, TrackId, TransponderId, TransponderStatus,
};

/// A track can have been in a circle for this many cycles before and after its `Visit`.
pub const VISIT_TOLERANCE_CYCLES: u64 = 60;

/// A track must match every field that is set.
#[derive(Clone, Debug, PartialEq)]
pub struct VisitQuery {
    pub cycles: RangeInclusive<Cycle>,
    pub circle: Option<Circle>,
    pub address: Option<TransponderId>,
    /// A track of unknown domain matches every domain.
    pub domain: Option<Domain>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Circle {
    pub center: GeoPoint,
    pub radius_m: f64,
}

impl Circle {
    pub const MAX_RADIUS_M: f64 = 500_000.0;
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "circle {0:?} is not latitude,longitude,radius_m, with degrees in -90..90 and -180..180, \
     and a radius above 0 and up to 500000"
)]
pub struct ParseCircleError(String);

impl FromStr for Circle {
    type Err = ParseCircleError;

    fn from_str(text: &str) -> Result<Self, ParseCircleError> {
        let parse = || {
            let numbers = text.split(',').map(|number| number.trim().parse().ok());
            let [lat_deg, lon_deg, radius_m] =
                numbers.collect::<Option<Vec<f64>>>()?.try_into().ok()?;
            let center = GeoPoint { lat_deg, lon_deg };
            let is_valid = center.is_valid() && radius_m > 0.0 && radius_m <= Self::MAX_RADIUS_M;
            is_valid.then_some(Self { center, radius_m })
        };
        parse().ok_or_else(|| ParseCircleError(text.to_owned()))
    }
}

impl std::fmt::Display for Circle {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{},{},{}", self.center.lat_deg, self.center.lon_deg, self.radius_m)
    }
}

/// A saved cycle, and its Unix second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SavedMoment {
    pub cycle: Cycle,
    pub time: i64,
}

/// One track that matched a query, with one set of addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Visit {
    pub track: TrackId,
    pub addresses: [Option<TransponderId>; 2],
    /// In the cycle `last`.
    pub domain: Domain,
    /// The track matched in both cycles, and need not have in between.
    pub first: SavedMoment,
    pub last: SavedMoment,
    /// Those that its transponder had in the segments of the matches.
    pub statuses: Vec<TransponderStatus>,
    /// In the cycle `last`.
    pub description: Description,
    /// Without a circle, its saved positions at least once in each segment.
    pub points: Vec<(SavedMoment, FixedPoint)>,
}
