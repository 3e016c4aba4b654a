//! The time of AIS and BaseStation messages that arrive late.

use trackmesh_formats::transponder::TransponderFormat::{Ais, BaseStation};
use trackmesh_ingest::{clock::TimeBase, transponder::ReceiverError};

use crate::{
    support::*,
    transponders::{AIRCRAFT, POSITION, STATIC_DATA},
};

fn measure_age_s(receiver: &mut Receiver, seconds: f64, text: &str) -> Option<f64> {
    Some(get_time(seconds).seconds_since(receiver.add_text(seconds, text).0.pop()?.time))
}

fn build_tagged_line(seconds: i64) -> String {
    set_tag_checksums(&format!("\\s:SAT1,c:{}*00\\{POSITION}\r\n", MIDNIGHT.to_seconds() + seconds))
}

/// Returns a position that a receiver has stamped `seconds` after midnight.
fn build_aircraft_line(seconds: i64) -> String {
    let (day, time_s) = (16 + seconds.div_euclid(86_400), seconds.rem_euclid(86_400));
    let stamp = format!("{day},{:02}:{:02}:{:02}", time_s / 3600, time_s / 60 % 60, time_s % 60);
    AIRCRAFT.replace("16,00:00:00", &stamp)
}

#[test]
fn a_tagged_fix_keeps_its_time_for_an_hour() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    for (stamp_s, expected) in
        [(0, Some(0.0)), (-60, Some(60.0)), (-3600, Some(3600.0)), (18, Some(0.0)), (-7200, None)]
    {
        assert_eq!(measure_age_s(&mut receiver, 0.5, &build_tagged_line(stamp_s)), expected);
    }
    assert_eq!(receiver.input.take_dropped_count(), 1);
    let error = receiver.add_text(0.0, &build_tagged_line(-7200)).1;
    assert!(matches!(error, Some(ReceiverError::TooOld { .. })), "{error:?}");
}

#[test]
fn every_spelling_of_a_time_dates_an_ais_message() {
    let time_s = MIDNIGHT.to_seconds() - 60;
    for (text, expected_s) in [
        (format!("\\c:{time_s}000,s:A*00\\{POSITION}"), 60.0),
        (format!("\\s:A*00\\\\c:{time_s}.25*00\\{POSITION}"), 59.75),
        (format!("{POSITION},r003669945,{time_s}\r\n"), 59.5),
        (
            format!(
                "\\g:1-2-7,c:{time_s}*00\\{}\n\\g:2-2-7*00\\{}",
                STATIC_DATA[0], STATIC_DATA[1]
            ),
            59.5,
        ),
        (format!("\\c:86400*00\\{POSITION}"), 0.0),
    ] {
        let text = set_tag_checksums(&text);
        let age_s = measure_age_s(&mut Receiver::new(Ais, TimeBase::Unknown), 0.0, &text).unwrap();
        assert!((age_s - expected_s).abs() < 0.01, "{age_s} s for {text}");
    }
}

#[test]
fn a_tag_counts_on_the_network_time_unless_another_clock_is_declared() {
    for (base, stamp_s) in [
        (TimeBase::Unknown, -100),
        (TimeBase::Gps, -82),
        (TimeBase::Node, 0),
        (TimeBase::Arrival, -7200),
    ] {
        let mut receiver = Receiver::new(Ais, base);
        receiver.input.clock.error_s = 100.0;
        assert_eq!(
            measure_age_s(&mut receiver, 0.5, &build_tagged_line(stamp_s)),
            Some(0.0),
            "{base:?}"
        );
    }
}

#[test]
fn a_base_station_line_keeps_its_time_in_any_time_zone() {
    for (offset_s, delay_s) in [
        (0, 0),
        (0, 60),
        (0, 3600),
        (3600, 0),
        (3600, 60),
        (19_800, 0),
        (20_700, 0),
        (-18_000, 60),
        (12_345, 0),
    ] {
        let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
        for seconds in 0..3 {
            let line = build_aircraft_line(seconds + offset_s - delay_s);
            assert_eq!(
                measure_age_s(&mut receiver, seconds as f64, &line),
                Some(delay_s as f64),
                "{line}"
            );
        }
    }
}

/// The receiver writes one line a second, and its link carries one in 2 s.
#[test]
fn a_line_that_queued_on_a_slow_link_is_not_fresh() {
    for offset_s in [0, 7200, -12_345] {
        let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
        for seconds in 0..3000 {
            let line = build_aircraft_line(seconds + offset_s);
            let age_s = measure_age_s(&mut receiver, 2.0 * seconds as f64, &line).unwrap();
            assert!(
                (age_s - seconds as f64).abs() <= 0.003 * seconds as f64,
                "{age_s} s at {seconds} s"
            );
        }
    }
}

#[test]
fn neither_the_end_of_summer_time_nor_a_constant_stamp_makes_a_line_old() {
    for stamps_s in [[7200, 7201, 3602, 3603], [-50_000; 4]] {
        let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
        for (seconds, stamp_s) in (0..).zip(stamps_s) {
            assert_eq!(
                measure_age_s(&mut receiver, seconds.into(), &build_aircraft_line(stamp_s)),
                Some(0.0)
            );
        }
    }
}

/// The line is live in a zone west of Greenwich, or two hours old.
#[test]
fn a_declared_clock_or_an_earlier_line_tells_a_delay_from_a_time_zone() {
    let line = build_aircraft_line(-7200);
    assert_eq!(measure_age_s(&mut Receiver::new(BaseStation, TimeBase::Utc), 0.0, &line), None);
    let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
    receiver.add_text(0.0, AIRCRAFT);
    assert_eq!(measure_age_s(&mut receiver, 0.0, &line), None);
}

/// The receiver writes 100 lines within 100 ms, and its link takes 3.5 s for them.
#[test]
fn a_long_burst_on_a_slow_link_loses_no_line() {
    let mut receiver = Receiver::new(BaseStation, TimeBase::Unknown);
    for index in 0..100 {
        let line = AIRCRAFT.replace("00:00:00.000", &format!("00:00:00.{index:03}"));
        assert_eq!(receiver.add_text(0.035 * f64::from(index), &line).0.len(), 1);
    }
}

#[test]
fn a_backlog_gives_its_stamped_fixes_and_its_distress_signals() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    receiver.input.record_live_input(MIDNIGHT);
    receiver.is_backlog = true;
    let lines =
        [POSITION.to_owned(), build_tagged_line(10), build_position_report(970_010_808, 14, 63)];
    assert_eq!(
        lines.map(|line| measure_age_s(&mut receiver, 30.5, &line)),
        [None, Some(20.0), Some(30.5)]
    );
}

/// Each line is live in a zone west of Greenwich or on a slow clock, or it is as old as it states.
#[test]
fn a_lag_that_is_taken_for_a_time_zone_leaves_the_age_unknown_unless_a_clock_is_declared() {
    for (base, offset_s, is_age_unknown) in [
        (TimeBase::Unknown, -7200, true),
        (TimeBase::Unknown, -12_345, true),
        (TimeBase::Unknown, -60, false),
        (TimeBase::Unknown, 7200, false),
        (TimeBase::Arrival, -7200, false),
    ] {
        let mut receiver = Receiver::new(BaseStation, base);
        for seconds in 0..3 {
            let reports =
                receiver.add_text(seconds as f64, &build_aircraft_line(seconds + offset_s)).0;
            assert_eq!(
                reports[0].fix.unwrap().is_age_unknown,
                is_age_unknown,
                "{base:?}, {offset_s} s"
            );
        }
    }
}

#[test]
fn only_a_line_without_a_stamp_is_dated_at_the_start_of_a_short_outage() {
    let mut receiver = Receiver::new(Ais, TimeBase::Unknown);
    receiver.max_delay_s = 2.5;
    let ages_s = [POSITION.to_owned(), build_tagged_line(0)]
        .map(|it| measure_age_s(&mut receiver, 0.5, &it));
    assert_eq!(ages_s, [Some(2.5), Some(0.0)]);
}
