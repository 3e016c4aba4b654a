//! Turns `--from` and `--to` of `trackmesh export` and `trackmesh find` into saved cycles.

use std::ops::RangeInclusive;

use anyhow::{Context, ensure};
use jiff::{
    Timestamp,
    civil::{Date, DateTime},
    tz::TimeZone,
};
use trackmesh_client::{ClientError, NodeClient};
use trackmesh_types::{Cycle, EpochId, SECONDS_PER_DAY, SavedSpan, Timeline};

#[derive(clap::Args)]
pub struct RangeArguments {
    /// The first cycle: a number, or a time such as 2027-01-15T08:00:00, in UTC unless it has an
    /// offset [default: the oldest saved cycle]
    #[arg(long, value_parser = parse_bound)]
    pub from: Option<Bound>,
    /// The last cycle, in the same form; a date includes its day [default: the newest saved cycle]
    #[arg(long, value_parser = parse_last_bound)]
    pub to: Option<Bound>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bound {
    Cycle(Cycle),
    /// In Unix seconds.
    Time(i64),
}

/// A cycle is near the Unix time and has 10 digits, so a valid date of 8, 12 or 14 is a time.
pub fn parse_bound(text: &str) -> Result<Bound, String> {
    let iso_text = match text.split_at_checked(8) {
        Some((date, time)) if time.len() >= 4 && text.bytes().all(|byte| byte.is_ascii_digit()) => {
            &format!("{date}T{time}")
        }
        _ => text,
    };
    // `DateTime` accepts a time zone in brackets, and ignores it.
    if text.contains('[') && text.parse::<Timestamp>().is_err() {
        return Err("a time zone in brackets is not applied; give a time with an offset, such as \
                    2027-01-15T09:00:00+01:00"
            .into());
    }
    let parse_as_utc = |_| TimeZone::UTC.to_timestamp(iso_text.parse::<DateTime>()?);
    match (iso_text.parse::<Timestamp>().or_else(parse_as_utc), text.parse()) {
        (Ok(time), _) => Ok(Bound::Time(time.as_second())),
        (_, Ok(number)) if text.len() != 8 => Ok(Bound::Cycle(Cycle(number))),
        _ => Err("expected a cycle number or a time such as 2027-01-15T08:00:00".into()),
    }
}

/// Like `parse_bound`, but a date without a time means the last second of that day.
pub fn parse_last_bound(text: &str) -> Result<Bound, String> {
    let is_date = text.len() <= "2027-01-15".len() && text.parse::<Date>().is_ok();
    Ok(match parse_bound(text)? {
        Bound::Time(time) if is_date => Bound::Time(time + SECONDS_PER_DAY as i64 - 1),
        bound => bound,
    })
}

/// Makes `client` read `epoch`, from the node that holds the most of it.
pub fn select_epoch(client: &mut NodeClient, epoch: Option<EpochId>) -> anyhow::Result<()> {
    client.epoch = epoch;
    if let Some(epoch) = epoch {
        let (last_cycle, errors) = client
            .select_longest_history()
            .with_context(|| format!("cannot read epoch {epoch}"))?;
        print_diagnostic!(
            "the given nodes hold epoch {epoch} up to cycle {last_cycle}; another station can hold more"
        );
        errors.iter().for_each(|error| print_diagnostic!("warning: a node was left out: {error}"));
    }
    Ok(())
}

pub struct SelectedCycles {
    pub ranges: Vec<RangeInclusive<Cycle>>,
    timeline: Timeline,
}

impl SelectedCycles {
    /// Joins successive ranges between which no cycle is saved.
    pub fn join_across_gaps(mut self) -> Vec<RangeInclusive<Cycle>> {
        self.ranges.dedup_by(|later, earlier| {
            let is_between = |span: &SavedSpan| {
                span.last_cycle > *earlier.end() && span.first_cycle < *later.start()
            };
            let is_joined =
                earlier.end() < later.start() && !self.timeline.spans.iter().any(is_between);
            if is_joined {
                *earlier = *earlier.start()..=*later.end();
            }
            is_joined
        });
        self.ranges
    }
}

pub fn fetch_selected_cycles(
    client: &mut NodeClient,
    from: Option<Bound>,
    to: Option<Bound>,
) -> anyhow::Result<SelectedCycles> {
    let timeline =
        fetch_timeline_up_to(client, from, to).context("cannot list the saved cycles")?;
    let ranges = select_cycles(&timeline, from, to)?;
    check_history_start(client, &timeline, from)?;
    Ok(SelectedCycles { ranges, timeline })
}

/// Returns a timeline with every saved cycle between `from` and `to`. A replica without a majority
/// knows those only if it has reached `to`.
fn fetch_timeline_up_to(
    client: &mut NodeClient,
    from: Option<Bound>,
    to: Option<Bound>,
) -> Result<Timeline, ClientError> {
    let Some(to) = to else { return client.fetch_approximate_timeline(false) };
    let timeline = client.fetch_approximate_timeline(true)?;
    let is_complete = timeline.spans.last().is_some_and(|newest| match to {
        Bound::Cycle(cycle) => cycle <= newest.last_cycle,
        Bound::Time(time) => time <= newest.get_last_time() && covers_times(&timeline, from, time),
    });
    if is_complete { Ok(timeline) } else { client.fetch_approximate_timeline(false) }
}

/// Returns whether `timeline` has no gap between `from` and `last_time`. A gap can come from clocks
/// that were ahead, and the cycles after their correction then fill it.
fn covers_times(timeline: &Timeline, from: Option<Bound>, last_time: i64) -> bool {
    let first_time = match from {
        Some(Bound::Time(time)) => Some(time),
        _ => (timeline.spans.iter())
            .filter(|span| !matches!(from, Some(Bound::Cycle(cycle)) if span.last_cycle < cycle))
            .map(|span| span.first_time)
            .min(),
    };
    let first_time = first_time.unwrap_or(last_time).min(last_time);
    let spans = timeline.sort_by_time().into_iter();
    let spans = spans.filter_map(|span| span.crop_to(first_time..=last_time));
    let covered_s: i64 = spans.map(|span| span.get_last_time() - span.first_time + 1).sum();
    covered_s > last_time - first_time
}

/// Fails if `from` precedes `timeline` and the replica lacks saved cycles there. The times of those
/// are unknown, so no timeline lists them.
fn check_history_start(
    client: &mut NodeClient,
    timeline: &Timeline,
    from: Option<Bound>,
) -> anyhow::Result<()> {
    let is_preceded = |oldest: &&SavedSpan| match from {
        None => true,
        Some(Bound::Cycle(cycle)) => cycle < oldest.first_cycle,
        Some(Bound::Time(time)) => time < oldest.first_time,
    };
    if let Some(&SavedSpan { first_cycle, .. }) = timeline.spans.first().filter(is_preceded) {
        client.fetch_picture(first_cycle - 1).with_context(|| {
            format!("cannot read the cycles before {first_cycle}; --from {first_cycle} omits them")
        })?;
    }
    Ok(())
}

/// Returns the cycles within both bounds: in order of time if a bound is a time, else of cycle.
fn select_cycles(
    timeline: &Timeline,
    from: Option<Bound>,
    to: Option<Bound>,
) -> anyhow::Result<Vec<RangeInclusive<Cycle>>> {
    let (oldest, newest) = (timeline.spans.first().zip(timeline.spans.last()))
        .context("the replica has no saved cycles")?;
    let has_time = [from, to].iter().any(|bound| matches!(bound, Some(Bound::Time(_))));
    let spans = if has_time { timeline.sort_by_time() } else { timeline.spans.clone() };
    let crop_span = |span: &SavedSpan| {
        let to_time = |bound| match bound {
            Bound::Time(time) => time,
            Bound::Cycle(cycle) => {
                i64::try_from(cycle.0).unwrap_or(i64::MAX).saturating_sub(span.get_cycle_offset_s())
            }
        };
        let span = span.crop_to(from.map_or(i64::MIN, to_time)..=to.map_or(i64::MAX, to_time))?;
        Some(span.first_cycle..=span.last_cycle)
    };
    let ranges: Vec<_> = spans.iter().filter_map(crop_span).collect();
    ensure!(
        !ranges.is_empty(),
        "no cycle between --from and --to is saved; the saved cycles are {} ({}) to {} ({})",
        oldest.first_cycle,
        Timestamp::from_second(oldest.first_time)?,
        newest.last_cycle,
        Timestamp::from_second(newest.get_last_time())?,
    );
    Ok(ranges)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_date_includes_its_day() {
        let bounds = ["2027-01-15", "20270115", "2027-01-15T23:59:59"].map(parse_last_bound);
        assert!(bounds.iter().all(|bound| *bound == Ok(Bound::Time(1_800_057_599))), "{bounds:?}");
        assert_eq!(parse_last_bound("2027011508"), Ok(Bound::Cycle(Cycle(2_027_011_508))));
    }

    #[test]
    fn every_spelling_of_a_time_gives_the_same_bound() {
        for text in ["2027-01-15T08:00:00Z", "2027-01-15 08:00", "2027-01-15T09:00:00+01:00"] {
            assert_eq!(parse_bound(text), Ok(Bound::Time(1_800_000_000)), "{text}");
        }
        for text in ["20270115T0800", "202701150800", "20270115080000"] {
            assert_eq!(parse_bound(text), Ok(Bound::Time(1_800_000_000)), "{text}");
        }
        assert_eq!(parse_bound("20270115"), Ok(Bound::Time(1_800_000_000 - 8 * 3600)));
        assert_eq!(parse_bound("2027011508"), Ok(Bound::Cycle(Cycle(2_027_011_508))));
        assert_eq!(parse_bound("1800000000"), Ok(Bound::Cycle(Cycle(1_800_000_000))));
        for text in ["01/02/2027", "20270132", "10012027"] {
            assert!(parse_bound(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_time_zone_name_without_an_offset_is_refused() {
        for text in ["2027-01-15T09:00:00[Europe/Oslo]", "2027-01-15[Europe/Oslo]"] {
            assert!(parse_bound(text).unwrap_err().contains("offset"), "{text}");
        }
        let bound = parse_bound("2027-01-15T09:00:00+01:00[Europe/Oslo]");
        assert_eq!(bound, Ok(Bound::Time(1_800_000_000)));
    }

    #[test]
    fn times_select_their_cycles_across_a_clock_error() {
        let spans = [(100, 200, 100), (1201, 1208, 1201), (1209, 3000, 209)].map(
            |(first, last, first_time)| SavedSpan {
                first_cycle: Cycle(first),
                last_cycle: Cycle(last),
                first_time,
            },
        );
        let timeline = Timeline { spans: spans.to_vec(), ..Timeline::default() };
        let select = |from, to| {
            let ranges = select_cycles(&timeline, from, to).ok()?;
            Some(ranges.iter().map(|range| (range.start().0, range.end().0)).collect::<Vec<_>>())
        };
        let select_times = |from, to| select(Some(Bound::Time(from)), Some(Bound::Time(to)));
        assert_eq!(select_times(190, 1300), Some(vec![(190, 200), (1209, 2300)]));
        assert_eq!(select_times(202, 207), None);
        let expected = vec![(100, 200), (1201, 1208), (1209, 1300)];
        assert_eq!(select(None, Some(Bound::Cycle(Cycle(1300)))), Some(expected));

        let join = |from, to| {
            let ranges = select_cycles(&timeline, from, to).unwrap();
            SelectedCycles { ranges, timeline: timeline.clone() }.join_across_gaps()
        };
        assert_eq!(join(None, None), [Cycle(100)..=Cycle(3000)]);
        let joined = join(Some(Bound::Time(190)), Some(Bound::Time(1300)));
        assert_eq!(joined, [Cycle(190)..=Cycle(200), Cycle(1209)..=Cycle(2300)]);
    }
}
