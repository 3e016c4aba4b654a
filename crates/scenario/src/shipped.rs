//! The scenarios that are built into the program.

macro_rules! embed_scenarios {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../scenarios/", $name, ".toml")))),*]
    };
}

/// The name and text of each scenario that is built into the program.
pub const SHIPPED_SCENARIOS: &[(&str, &str)] = embed_scenarios!(
    "small",
    "reference",
    "surge",
    "storm",
    "biased",
    "narrowband",
    "shared-channel",
    "shared-narrowband",
    "csma",
    "overload",
    "scale",
    "failures",
    "blackout",
    "slow-disks",
    "capacity",
    "field",
    "rejoin",
    "afloat",
    "tiny",
    "clumped",
    "thin",
    "split",
    "one-way",
    "travelling-crowd",
    "sudden-crowd",
    "tour"
);

pub(crate) fn list_shipped_names() -> String {
    SHIPPED_SCENARIOS.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ")
}
