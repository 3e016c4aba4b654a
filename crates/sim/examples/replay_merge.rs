//! Measures each stage of a root on the recorded tasks of a simulated leader.
//!
//!     trackmesh simulate scale --duration-s 20 --record-merge --out run
//!     cargo run --release -p trackmesh-sim --example replay_merge -- run/merge-1.jobs
//!
//! `RAYON_NUM_THREADS` sets the size of the pool. The checksums must not depend on it.

use std::{
    collections::BTreeMap,
    fs::File,
    hash::{DefaultHasher, Hasher},
    io::{BufRead, BufReader, Read},
    path::PathBuf,
    sync::Arc,
};

use anyhow::{Context, ensure};
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use trackmesh_node::{RecordedTask, Replay, ReplayOutput};
use trackmesh_types::Picture;
use trackmesh_wire::{
    decode_log_entry, decode_picture_in_place, encode_log_entry, to_client_bytes,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A file that `simulate --record-merge` has written
    recording: PathBuf,
    /// The number of first pictures that count as the cold start
    #[arg(long, default_value_t = 8)]
    cold_cycles: usize,
    /// The number of last pictures that count as the steady state
    #[arg(long, default_value_t = 5)]
    steady_cycles: usize,
    /// Skips the stages that follow the merge
    #[arg(long)]
    merge_only: bool,
    /// Logs the times and the work of each task, for tools/fit_compute_cost.py
    #[arg(long)]
    log_work: bool,
}

/// The elapsed, serial and parallel milliseconds of each stage, from one picture to the next.
#[derive(Default)]
struct CycleTimes {
    sums: BTreeMap<&'static str, [f64; 3]>,
    /// Of the last call.
    last: [f64; 3],
}

impl CycleTimes {
    fn run_task(
        &mut self,
        merge: &mut Replay,
        task: RecordedTask,
        logs_work: bool,
    ) -> ReplayOutput {
        let output = self.measure_stage(task.get_stage_name(), || merge.run_task(task));
        if logs_work {
            let [_, serial_us, parallel_us] = self.last.map(|time_ms| (1e3 * time_ms) as u64);
            let (total_us, work) = (serial_us + parallel_us, &output.work.0);
            eprintln!("serial_us={serial_us} total_us={total_us} work={work:?}");
        }
        output
    }

    fn measure_stage<T>(&mut self, stage: &'static str, run: impl FnOnce() -> T) -> T {
        let read_clocks = || {
            let clocks = [ClockId::Monotonic, ClockId::ThreadCPUTime, ClockId::ProcessCPUTime];
            clocks.map(clock_gettime).map(|t| t.tv_sec as f64 * 1e3 + t.tv_nsec as f64 / 1e6)
        };
        let (start, result, end) = (read_clocks(), run(), read_clocks());
        let [elapsed, serial, total] = [0, 1, 2].map(|index| end[index] - start[index]);
        self.last = [elapsed, serial, total - serial];
        let sums = self.sums.entry(stage).or_default();
        sums.iter_mut().zip(self.last).for_each(|(sum, time)| *sum += time);
        result
    }
}

/// The stages from the leader's picture to that of a client.
#[derive(Default)]
struct Delivery {
    base: Option<Arc<Picture>>,
    follower_picture: Option<Picture>,
    client_picture: Option<Picture>,
}

impl Delivery {
    /// Returns the log entry of `picture`, and the length of the client's part.
    fn deliver_picture(
        &mut self,
        times: &mut CycleTimes,
        picture: Arc<Picture>,
    ) -> anyhow::Result<(Vec<u8>, usize)> {
        let entry =
            times.measure_stage("encode", || encode_log_entry(&picture, self.base.as_deref()));
        let create_empty = || Picture::create_empty(picture.cycle, picture.scope);
        let base = self.follower_picture.take().unwrap_or_else(create_empty);
        let copy = times.measure_stage("follower: copy the base", || base.clone());
        let decoded = times.measure_stage("follower: decode", || decode_log_entry(&entry, copy))?;
        ensure!(decoded == *picture, "the entry of cycle {} decodes differently", picture.cycle);
        self.follower_picture = Some(decoded);
        let bytes = times.measure_stage("prepare the stream", || to_client_bytes(&entry))?;
        let base = self.client_picture.take().unwrap_or_else(create_empty);
        self.client_picture =
            Some(times.measure_stage("client: decode", || decode_picture_in_place(&bytes, base))?);
        times.measure_stage("free a picture", || drop(self.base.replace(picture)));
        Ok((entry, bytes.len()))
    }
}

fn read_job(reader: &mut impl Read) -> anyhow::Result<Vec<RecordedTask>> {
    let mut length = [0; 4];
    reader.read_exact(&mut length)?;
    let mut bytes = vec![0; u32::from_le_bytes(length) as usize];
    reader.read_exact(&mut bytes)?;
    RecordedTask::decode_job(&bytes).context("the recording is of another build")
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let file = File::open(&arguments.recording)
        .with_context(|| format!("cannot open {}", arguments.recording.display()))?;
    let (mut reader, [mut entry_hasher, mut reply_hasher]) =
        (BufReader::new(file), [(); 2].map(|()| DefaultHasher::new()));
    let (mut leader, mut standby, mut delivery) =
        (Replay::default(), Replay::default(), Delivery::default());
    let (mut cycles, mut times) = (Vec::new(), CycleTimes::default());
    while !reader.fill_buf()?.is_empty() {
        for task in read_job(&mut reader)? {
            let create_restoration = task.prepare_restoration();
            let output = times.run_task(&mut leader, task, arguments.log_work);
            reply_hasher.write(&output.reply_bytes);
            let Some(picture) = output.picture else { continue };
            let source_count: usize = picture.tracks.iter().map(|track| track.sources.len()).sum();
            print!("{:2}: {} tracks, {source_count} sources", cycles.len(), picture.tracks.len());
            if !arguments.merge_only {
                let task = create_restoration(picture.clone());
                times.run_task(&mut standby, task, arguments.log_work);
                let (entry, client_length) = delivery.deliver_picture(&mut times, picture)?;
                print!(", entry {} kB, stream {} kB", entry.len() / 1000, client_length / 1000);
                entry_hasher.write(&entry);
            }
            println!();
            cycles.push(std::mem::take(&mut times));
        }
    }
    let cold = &cycles[..arguments.cold_cycles.min(cycles.len())];
    let steady = &cycles[cycles.len().saturating_sub(arguments.steady_cycles)..];
    print_table(cold, steady);
    println!("checksums: entries {:x}, replies {:x}", entry_hasher.finish(), reply_hasher.finish());
    Ok(())
}

fn print_table(cold: &[CycleTimes], steady: &[CycleTimes]) {
    println!("ms: elapsed / serial / parallel | cold start, in all | steady cycle, median");
    let stages = steady.iter().chain(cold).flat_map(|times| times.sums.keys());
    for stage in std::collections::BTreeSet::from_iter(stages) {
        let list_times = |cycles: &[CycleTimes], index: usize| -> Vec<f64> {
            cycles.iter().map(|times| times.sums.get(stage).map_or(0.0, |ms| ms[index])).collect()
        };
        let sums = [0, 1, 2].map(|index| list_times(cold, index).iter().sum::<f64>());
        let medians = [0, 1, 2].map(|index| {
            let mut times = list_times(steady, index);
            times.sort_by(f64::total_cmp);
            times.get(times.len() / 2).copied().unwrap_or_default()
        });
        let ([a, b, c], [d, e, f]) = (sums, medians);
        println!("{stage:24}| {a:5.0} {b:5.0} {c:5.0} | {d:6.1} {e:6.1} {f:6.1}");
    }
}
