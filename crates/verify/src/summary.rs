//! The report as text for a terminal.

use std::fmt::{self, Display, Formatter};

use crate::{promises::Tally, recording::Mode, report::Report};

const MAX_MESSAGE_CHARACTERS: usize = 160;

/// A name, a value and a number of decimals.
type Figure = (&'static str, Option<f64>, usize);

impl Report {
    /// Returns the promises and the main figures. The last line is the p99 track age.
    pub fn format_summary(&self) -> String {
        fmt::from_fn(|formatter| {
            self.write_promises(formatter)?;
            self.write_figures(formatter)?;
            self.write_timing(formatter)
        })
        .to_string()
    }

    fn write_promises(&self, formatter: &mut Formatter) -> fmt::Result {
        writeln!(
            formatter,
            "{:<15} {:<7} {:>11} {:>10} {:>9}",
            "promise", "result", "checked", "violations", "ambiguous"
        )?;
        for (name, tally) in self.promises.list_tallies() {
            let Tally { checked, violations, ambiguous, .. } = tally;
            let result = if tally.has_held() { "held" } else { "BROKEN" };
            writeln!(
                formatter,
                "{name:<15} {result:<7} {checked:>11} {violations:>10} {ambiguous:>9}"
            )?;
            write_causes(formatter, tally)?;
        }
        for crash in &self.crashes {
            writeln!(
                formatter,
                "CRASH: node {} ended by itself at {:.1} s",
                crash.node, crash.time_s
            )?;
        }
        writeln!(formatter)
    }

    fn write_figures(&self, formatter: &mut Formatter) -> fmt::Result {
        let (siap, resources) = (&self.siap.total, &self.resources);
        let to_kilobytes = |bytes: f64| bytes / 1e3;
        let rows: [(&str, &[Figure]); 6] = [
            (
                "picture",
                &[
                    ("completeness", siap.completeness, 5),
                    ("ambiguity", siap.ambiguity, 5),
                    ("spuriousness", siap.spuriousness, 5),
                    ("impure", siap.impure_share, 4),
                ],
            ),
            (
                "identity",
                &[
                    ("ID changes per target-hour", siap.id_changes_per_target_hour, 3),
                    ("violations per million", self.violation_share.map(|share| share * 1e6), 1),
                    ("formed in cycle", self.formation_cycles.map(f64::from), 0),
                    ("freshness", self.freshness, 2),
                ],
            ),
            (
                "accuracy",
                &[
                    ("ratio to best radar", self.accuracy_ratio, 3),
                    ("true over claimed", self.accuracy_honesty, 2),
                    ("heading error (deg)", self.heading_bias_rms_error_deg, 3),
                ],
            ),
            (
                "heads",
                &[
                    ("count", self.head_count, 1),
                    ("worst load ratio", self.promises.balance.worst_ratio, 2),
                    ("change share", self.head_change_share, 4),
                    ("root input per track", self.root_input_per_target, 2),
                ],
            ),
            (
                "radio",
                &[
                    ("kB per cycle", resources.radio_bytes_per_cycle.map(to_kilobytes), 0),
                    ("control bytes per node", resources.control_bytes_per_node, 0),
                    ("busiest radio", resources.busiest_radio_share, 3),
                    ("busiest channel", resources.airtime.busiest_channel_share, 3),
                ],
            ),
            (
                "cost",
                &[
                    ("cores", resources.cpu_cores, 2),
                    ("largest radar (MB)", resources.radar_peak_rss_mb, 1),
                    ("disk bytes per track", resources.disk_bytes_per_track, 2),
                ],
            ),
        ];
        for (title, figures) in rows {
            let texts = figures.iter().filter_map(|&(name, value, precision)| {
                Some(format!("{name} {:.precision$}", value?))
            });
            write_row(formatter, title, texts)?;
        }
        Ok(())
    }

    fn write_timing(&self, formatter: &mut Formatter) -> fmt::Result {
        let stages =
            self.resources.stage_ms.iter().map(|(stage, times)| (stage.to_string(), times));
        let stages =
            stages.chain(self.picture_delay_ms.iter().map(|times| ("client".into(), times)));
        write_row(
            formatter,
            "p50/p99 ms",
            stages.map(|(name, t)| format!("{name} {}/{}", t.p50, t.p99)),
        )?;
        let gap = self.longest_gap_ms.map(|gap_ms| format!("longest gap {gap_ms:.0} ms"));
        let skipped =
            format!("{} of {} without a picture", self.skipped_cycle_count, self.cycle_count);
        write_row(formatter, "cycles", [skipped].into_iter().chain(gap))?;
        let afloat = self.afloat_age_ms.iter().flat_map(|age| {
            let picture_kilobytes = self.resources.airtime.picture_bytes_per_cycle / 1e3;
            [
                format!("track age p50 {} ms, p99 {} ms", age.p50, age.p99),
                format!("pictures {picture_kilobytes:.0} kB per cycle"),
            ]
        });
        write_row(formatter, "afloat", afloat)?;
        let Some(age) = &self.track_age_ms else {
            return writeln!(formatter, "track age p99: no samples");
        };
        let times = age.percentiles;
        let texts = [
            format!("p50 {} ms", times.p50),
            format!("p99.9 {} ms", times.p999),
            format!("max {} ms", times.max),
            format!("deferred {:.3}%", 100.0 * age.deferred_share),
        ];
        let worst_region = age.worst_region_p99.map(|p99| format!("worst region's p99 {p99} ms"));
        write_row(formatter, "track age", texts.into_iter().chain(worst_region))?;
        if self.mode == Mode::Simulated {
            writeln!(
                formatter,
                "Simulated time charges for computing only with --compute-factor."
            )?;
        }
        writeln!(formatter, "{}", self.channel.get_description())?;
        writeln!(formatter, "track age p99: {} ms", times.p99)
    }
}

fn write_row(
    formatter: &mut Formatter,
    title: impl Display,
    texts: impl Iterator<Item = String>,
) -> fmt::Result {
    let texts: Vec<_> = texts.collect();
    if texts.is_empty() { Ok(()) } else { writeln!(formatter, "{title:<11} {}", texts.join(", ")) }
}

fn write_causes(formatter: &mut Formatter, tally: &Tally) -> fmt::Result {
    if tally.checked == 0 {
        writeln!(formatter, "  nothing was checked")?;
    } else if tally.exceeds_ambiguous_allowance() {
        writeln!(formatter, "  over 5 in 10,000 checks are ambiguous")?;
    }
    if tally.unrecognized > 0 {
        writeln!(
            formatter,
            "  {} cases of unrecognizable targets are excused",
            tally.unrecognized
        )?;
    }
    for (kind, counts) in &tally.kinds {
        let mut steps = counts.by_step.keys();
        let Some(first_step) = steps.next() else { continue };
        let last_step = steps.next_back().unwrap_or(first_step);
        write!(formatter, "  {} {kind} in steps {first_step} to {last_step}", counts.violations)?;
        match tally.examples.iter().find(|e| e.case.kind == *kind && !e.case.ambiguous) {
            Some(example) => writeln!(formatter, ": {:.MAX_MESSAGE_CHARACTERS$}", example.message)?,
            None => writeln!(formatter)?,
        }
    }
    Ok(())
}
