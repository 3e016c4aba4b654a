//! The metrics with one series for each radar, under the label `radar`.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use trackmesh_types::{Duty, NodeId, Picture, RadarCoverage, RadarRecord, RadarStatus};

/// Only the leader has `statuses`. Every root has the rest in its picture.
pub fn add_radar_metrics(registry: &mut Registry, picture: &Picture, statuses: &[RadarStatus]) {
    let mut add_coverage = |name, help, get_value: fn(&RadarCoverage) -> f64| {
        add_family(registry, name, help, picture.radars.iter().map(|it| (it.id, get_value(it))));
    };
    add_coverage("age_seconds", "Time since the radar was heard; infinite if never", |radar| {
        match radar.age_cycles {
            RadarCoverage::NEVER_HEARD_AGE => f64::INFINITY,
            age_cycles => age_cycles.into(),
        }
    });
    add_coverage("feed_ok", "1 if its sensor gives data", |it| it.feed_ok.into());
    add_coverage("on_duty", "0 if it is off duty", |it| (it.duty == Duty::OnDuty).into());

    let is_listed = |id| picture.radars.binary_search_by_key(&id, |radar| radar.id).is_ok();
    let records = picture.roster.records.iter().filter(|record| is_listed(record.id));
    let mut add_record = |name, help, get_value: fn(&RadarRecord) -> f64| {
        add_family(registry, name, help, records.clone().map(|it| (it.id, get_value(it))));
    };
    add_record("tracks", "Its local tracks", |it| it.track_count.into());
    add_record("clock_offset_seconds", "Its wall clock minus network time", |record| {
        f64::from(record.clock_offset_ms) / 1e3
    });
    add_record("heading_bias_degrees", "Its estimated heading error", |record| {
        f64::from(record.heading_bias_cdeg) / 1e2
    });
    add_record("residual_meters", "The distance from its tracks to those of others", |record| {
        record.residual_m.into()
    });

    let mut add_status = |name, help, is_set: fn(&RadarStatus) -> bool| {
        add_family(registry, name, help, statuses.iter().map(|it| (it.id, is_set(it).into())));
    };
    add_status("duplicate_id", "1 if two running radars use the ID", |it| it.duplicate_id);
    add_status("misaligned", "1 if it is corrected or contradicted", |status| {
        status.misalignment.is_some() || status.contradicted
    });
}

fn add_family(
    registry: &mut Registry,
    name: &str,
    help: &str,
    values: impl Iterator<Item = (NodeId, f64)>,
) {
    let family = Family::<[(&str, u16); 1], Gauge<f64, AtomicU64>>::default();
    for (id, value) in values {
        family.get_or_create(&[("radar", id.0)]).set(value);
    }
    registry.register(format!("radar_{name}"), help, family);
}
