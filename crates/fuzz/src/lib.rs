//! Fuzz targets, each with valid inputs as seeds.
//!
//! A target passes its input to a parser and to the code that takes the parsed values, and panics if
//! an invariant breaks. The tests run seeded mutations of the same seeds. A coverage-guided run
//! needs `cargo-fuzz`, and `journal/fuzzing.md` has the results:
//!
//! ```sh
//! export FUZZ_TARGET=nmea FUZZ_CORPUS=target/corpus/nmea RUSTFLAGS=-Cllvm-args=-disable-vector-combine
//! mkdir -p $FUZZ_CORPUS
//! cargo fuzz run --fuzz-dir crates/fuzz --features libfuzzer --sanitizer none --debug-assertions \
//!     fuzz $FUZZ_CORPUS -- -max_total_time=300 -use_value_profile=1
//! ```

mod fleet;
mod index;
mod messages;
mod pictures;
mod requests;
mod sensors;
mod spool;
mod steps;
mod transponders;

pub struct Target {
    pub name: &'static str,
    pub list_seeds: fn() -> Vec<Vec<u8>>,
    /// Returns how many items of the input were valid.
    pub run: fn(&[u8]) -> usize,
}

macro_rules! list_targets {
    ($($name:literal: $list_seeds:path, $run:path;)*) => {
        &[$(Target { name: $name, list_seeds: $list_seeds, run: $run }),*]
    };
}

pub const TARGETS: &[Target] = list_targets! {
    "cat062": sensors::list_cat062_seeds, sensors::feed_cat062;
    "cat048": sensors::list_cat048_seeds, sensors::feed_cat048;
    "cat010": sensors::list_cat010_seeds, sensors::feed_cat010;
    "nmea": sensors::list_nmea_seeds, sensors::feed_nmea;
    "mavlink": sensors::list_mavlink_seeds, sensors::feed_mavlink;
    "cat021": transponders::list_cat021_seeds, transponders::feed_cat021;
    "ais": transponders::list_ais_seeds, transponders::feed_ais;
    "basestation": transponders::list_base_station_seeds, transponders::feed_base_station;
    "fleet": fleet::list_seeds, fleet::deliver_frames;
    "messages": messages::list_message_seeds, messages::decode_message;
    "reports": messages::list_report_seeds, messages::decode_reports;
    "pictures": pictures::list_picture_seeds, pictures::decode_pictures;
    "tiles": pictures::list_tile_seeds, pictures::decode_tiles;
    "spool": spool::list_seeds, spool::deliver_messages;
    "index": index::list_seeds, index::search_file;
    "requests": requests::list_seeds, requests::parse_request;
};

#[cfg(test)]
mod tests {
    use proptest::{prelude::*, sample::Index, test_runner::RngSeed};

    use super::*;

    #[test]
    fn each_seed_has_a_valid_item() {
        for Target { name, list_seeds, run } in TARGETS {
            let counts = Vec::from_iter(list_seeds().iter().map(|seed| run(seed)));
            assert!(!counts.is_empty() && !counts.contains(&0), "{name}: {counts:?}");
        }
    }

    #[test]
    fn no_mutated_seed_breaks_an_invariant() {
        let config = ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() };
        for target in TARGETS {
            let seeds = (target.list_seeds)();
            let bytes = prop_oneof![any::<u8>(), Just(0), Just(0xff), b'0'..=b'9'];
            let edits = prop::collection::vec((any::<Index>(), 0..3usize, bytes), 1..6);
            proptest!(config.clone(), |(seed: Index, edits in edits)| {
                let mut input = seed.get(&seeds).clone();
                for (index, removed_count, byte) in edits {
                    let start = index.index(input.len());
                    input.splice(start..input.len().min(start + removed_count), [byte]);
                }
                (target.run)(&input);
            });
        }
    }
}
