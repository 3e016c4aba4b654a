//! The transponders of the targets, and which nodes hear them.

use rand::Rng;
use trackmesh_types::{
    Description, Domain, Ecef, Fix, LocalPlane, NodeId, SelfReport, TransponderId, UnixTime,
};

use crate::{
    Scenario, TargetId, TargetState, TransponderConfig,
    motion::to_direction,
    projection::{add_scaled, compute_length},
    random::{Stream, create_rng, derive_key, draw_normal, draw_uniform, mix_key, to_fraction},
};

/// Every message is sent this long after the start of its step.
pub const TRANSMISSION_DELAY_S: f64 = 0.3;
const FIRST_MMSI: u32 = 224_000_000;
const FIRST_ICAO_ADDRESS: u32 = 0x34_0000;
const POSITION_SIGMA_M: f64 = 4.0;
const VELOCITY_SIGMA_MPS: f64 = 0.1;
/// A class A ship reports every so many seconds, up to each speed (14 and 23 knots).
const SHIP_PERIODS_S: [(f64, u32); 3] = [(7.2, 10), (11.8, 6), (f64::INFINITY, 2)];
const FALSE_OFFSET_M: [f64; 2] = [1000.0, 3000.0];
/// When a false position begins, from the start of the group. Half of them are false throughout.
const FALSE_START_S: [f64; 2] = [-60.0, 60.0];

const NAME_WORDS: [[&str; 16]; 2] = [
    [
        "NORTH", "SILVER", "OCEAN", "CAPE", "BLUE", "ATLANTIC", "GOLDEN", "POLAR", "SEA", "GRAND",
        "CORAL", "MORNING", "ROYAL", "WEST", "AMBER", "IRON",
    ],
    [
        "STAR", "TRADER", "PEARL", "SPIRIT", "HERON", "VOYAGER", "DAWN", "PIONEER", "WAVE", "GULL",
        "EXPRESS", "HORIZON", "QUEEN", "BREEZE", "CARRIER", "TERN",
    ],
];
const AIRLINES: [&str; 4] = ["DVR", "NRD", "CST", "ALB"];
/// Fishing, tug, sailing, pleasure, passenger, cargo and tanker.
const SHIP_TYPES: [u8; 7] = [30, 52, 36, 37, 60, 70, 80];

#[derive(Clone, Debug)]
pub struct TransponderSpec {
    pub id: TransponderId,
    pub description: Description,
    /// From this time on, it reports a position that is off by this much, east and north.
    pub false_position: Option<(f64, [f64; 2])>,
    phase: u32,
}

impl TransponderSpec {
    pub fn is_false_at(&self, step: u32) -> bool {
        self.false_position.is_some_and(|(start_s, _)| start_s <= f64::from(step))
    }
}

/// What one transponder sends in one step.
#[derive(Clone, Debug)]
pub struct Transmission {
    pub target: TargetId,
    pub fix: Option<Fix>,
    pub has_description: bool,
    true_position: Ecef,
}

pub struct Transponders {
    seed: u64,
    config: TransponderConfig,
    /// By target ID, up to the last target that has one.
    specs: Vec<Option<TransponderSpec>>,
    step: u32,
    transmissions: Vec<Transmission>,
}

impl Transponders {
    /// `targets` has the group and the length of each target.
    pub(crate) fn new(scenario: &Scenario, targets: impl Iterator<Item = (usize, f64)>) -> Self {
        let create_spec = |((group, length_m), target): ((usize, f64), TargetId)| {
            let group = &scenario.targets[group];
            let rng = &mut create_rng(scenario.seed, Stream::Transponder, target.into());
            rng.random_bool(group.transponder_share).then(|| {
                let (id, description) = describe_target(group.domain, target, length_m, rng);
                let direction = to_direction(draw_uniform(rng, [0.0, std::f64::consts::TAU]));
                let offset_m = add_scaled([0.0; 2], draw_uniform(rng, FALSE_OFFSET_M), direction);
                let start_s = group.start_s + draw_uniform(rng, FALSE_START_S);
                let false_position =
                    rng.random_bool(group.false_position_share).then_some((start_s, offset_m));
                TransponderSpec {
                    id,
                    description,
                    false_position,
                    phase: rng.random::<u16>().into(),
                }
            })
        };
        let target_count = if scenario.has_transponders() { TargetId::MAX } else { 0 };
        let specs = targets.zip(0..target_count).map(create_spec).collect();
        let (seed, config) = (scenario.seed, scenario.transponders);
        Self { seed, config, specs, step: 0, transmissions: Vec::new() }
    }

    pub(crate) fn advance_to(&mut self, step: u32, states: &[Option<TargetState>]) {
        self.step = step;
        let transmit = |(spec, state): (&Option<TransponderSpec>, &Option<TargetState>)| {
            let (spec, state) = (spec.as_ref()?, state.as_ref()?);
            let speed_mps = compute_length(state.velocity_mps);
            let ship_period = SHIP_PERIODS_S.into_iter().find(|&(limit, _)| speed_mps <= limit)?;
            let period_s = if state.domain == Domain::Air { 1 } else { ship_period.1 };
            let is_due = |period_s: u32| (step + spec.phase).is_multiple_of(period_s);
            let fix = is_due(period_s).then(|| self.draw_fix(spec, state));
            let has_description = is_due(self.config.description_period_s);
            let (target, true_position) = (state.id, state.position);
            (fix.is_some() || has_description).then_some(Transmission {
                target,
                fix,
                has_description,
                true_position,
            })
        };
        self.transmissions = self.specs.iter().zip(states).filter_map(transmit).collect();
    }

    pub fn get_spec(&self, target: TargetId) -> Option<&TransponderSpec> {
        self.specs.get(target as usize)?.as_ref()
    }

    pub fn find_target(&self, id: TransponderId) -> Option<TargetId> {
        let target = match id {
            TransponderId::Mmsi(mmsi) => mmsi.checked_sub(FIRST_MMSI),
            TransponderId::Icao(address) => address.checked_sub(FIRST_ICAO_ADDRESS),
        };
        target.filter(|&target| self.get_spec(target).is_some_and(|spec| spec.id == id))
    }

    pub fn get_transmissions(&self) -> &[Transmission] {
        &self.transmissions
    }

    /// Returns the transmissions of this step that reach the receiver of `node` at `position`.
    pub fn list_receptions(
        &self,
        node: NodeId,
        position: Ecef,
    ) -> impl Iterator<Item = &Transmission> {
        let key =
            mix_key(derive_key(self.seed, Stream::Reception, node.0.into()), self.step.into());
        self.transmissions.iter().filter(move |transmission| {
            transmission.true_position.distance_m(position) <= 1e3 * self.config.range_km
                && to_fraction(mix_key(key, transmission.target.into())) >= self.config.loss
        })
    }

    /// Returns `transmission` as a decoder gives it, for a step that begins at `cycle_start`.
    pub fn build_report(
        &self,
        transmission: &Transmission,
        cycle_start: UnixTime,
    ) -> Option<SelfReport> {
        let spec = self.get_spec(transmission.target)?;
        let description = transmission.has_description.then(|| spec.description.clone());
        Some(SelfReport {
            id: spec.id,
            time: cycle_start.add_seconds(TRANSMISSION_DELAY_S),
            fix: transmission.fix,
            description: description.unwrap_or_default(),
            declaration_age_s: None,
        })
    }

    fn draw_fix(&self, spec: &TransponderSpec, state: &TargetState) -> Fix {
        let index = u64::from(self.step) << 32 | u64::from(state.id);
        let rng = &mut create_rng(self.seed, Stream::TransponderNoise, index);
        let mut add_noise = |vector: [f64; 2], sigma| vector.map(|v| v + sigma * draw_normal(rng));
        let false_position = spec.false_position.filter(|_| spec.is_false_at(self.step));
        let offset_m = false_position.map_or([0.0; 2], |(_, offset_m)| offset_m);
        let offset_m = add_scaled(offset_m, TRANSMISSION_DELAY_S, state.velocity_mps);
        let plane = LocalPlane::new(state.position.to_geo_point());
        Fix {
            domain: state.domain,
            position: plane.unproject(add_noise(offset_m, POSITION_SIGMA_M)).to_geo_point().into(),
            velocity_dm_s: Some(Fix::quantize_velocity(add_noise(
                state.velocity_mps,
                VELOCITY_SIGMA_MPS,
            ))),
            altitude_m: state.altitude_m.map(|altitude_m| altitude_m.round() as i32),
            interval_s: if state.domain == Domain::Air { 1 } else { SHIP_PERIODS_S[0].1 as u8 },
            is_inoperative: false,
            is_age_unknown: false,
            is_on_ground: false,
            is_altitude_geometric: false,
            distress: None,
        }
    }
}

fn describe_target(
    domain: Domain,
    target: TargetId,
    length_m: f64,
    rng: &mut impl Rng,
) -> (TransponderId, Description) {
    if domain == Domain::Air {
        let callsign =
            format!("{}{}", AIRLINES[rng.random_range(0..AIRLINES.len())], target % 100_000);
        let squawk = Some(rng.random_range(0o1000..0o7000));
        let description = Description { callsign, squawk, ..Description::default() };
        return (TransponderId::Icao(FIRST_ICAO_ADDRESS + target), description);
    }
    let [first, second] = NAME_WORDS.map(|words| words[rng.random_range(0..words.len())]);
    let description = Description {
        name: format!("{first} {second} {}", rng.random_range(1..100)),
        callsign: format!("EA{:04}", target % 100_000),
        squawk: None,
        has_military_emergency: false,
        ship_type: Some(SHIP_TYPES[rng.random_range(0..SHIP_TYPES.len())]),
        length_m: (length_m >= 1.0).then_some(length_m.min(1000.0) as u16),
    };
    (TransponderId::Mmsi(FIRST_MMSI + target), description)
}
