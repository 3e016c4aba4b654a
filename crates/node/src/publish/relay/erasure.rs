//! Prototype: Reed-Solomon parity over blocks of broadcast frames. `PICTURE_PARITY` is its share.

use std::{collections::BTreeMap, sync::LazyLock};

use trackmesh_types::NodeId;

pub const TAG: u8 = 0x91;
pub const OVERHEAD_BYTES: usize = 8;
const BLOCK_FRAME_COUNT: usize = 16;
pub static PARITY_SHARE: LazyLock<f64> =
    LazyLock::new(|| std::env::var("PICTURE_PARITY").map_or(0.0, |it| it.parse().unwrap()));

#[derive(Default)]
struct Block {
    number: u8,
    originals: BTreeMap<usize, Vec<u8>>,
    parities: BTreeMap<usize, Vec<u8>>,
}

#[derive(Default)]
pub struct Erasure {
    number: u8,
    sent: Vec<Vec<u8>>,
    received: BTreeMap<(NodeId, u8), Block>,
}

fn to_shard(frame: &[u8], length: usize) -> Vec<u8> {
    let mut shard = [&(frame.len() as u16).to_le_bytes()[..], frame].concat();
    shard.resize(length, 0);
    shard
}

impl Erasure {
    pub fn wrap_frame(&mut self, frame: Vec<u8>) -> Vec<u8> {
        let wrapped = [&[TAG, self.number, self.sent.len() as u8, 0, 0], &frame[..]].concat();
        self.sent.push(frame);
        wrapped
    }

    pub fn take_parity(&mut self, is_idle: bool) -> Vec<Vec<u8>> {
        if self.sent.is_empty() || !(is_idle || self.sent.len() >= BLOCK_FRAME_COUNT) {
            return Vec::new();
        }
        let (frames, number) = (std::mem::take(&mut self.sent), self.number);
        self.number = number.wrapping_add(1);
        let length = (frames.iter().map(Vec::len).max().unwrap() + 2).next_multiple_of(2);
        let count = (frames.len() as f64 * *PARITY_SHARE).round() as usize;
        let shards = frames.iter().map(|frame| to_shard(frame, length));
        let parities = reed_solomon_simd::encode(frames.len(), count, shards).unwrap_or_default();
        let wrap = |(index, shard): (usize, Vec<u8>)| {
            [&[TAG, number, index as u8, frames.len() as u8, count as u8], &shard[..]].concat()
        };
        parities.into_iter().enumerate().map(wrap).collect()
    }

    pub fn receive_frame(&mut self, sender: NodeId, bytes: &[u8]) -> Vec<Vec<u8>> {
        let [TAG, number, index, original_count, count, ref body @ ..] = *bytes else {
            return vec![bytes.to_vec()];
        };
        let block = self.received.entry((sender, number % 4)).or_default();
        if block.number != number {
            *block = Block { number, ..Block::default() };
        }
        if original_count == 0 {
            block.originals.insert(index.into(), body.to_vec());
            return vec![body.to_vec()];
        }
        block.parities.insert(index.into(), body.to_vec());
        let originals =
            block.originals.iter().map(|(&index, it)| (index, to_shard(it, body.len())));
        let parities = block.parities.iter().map(|(&index, it)| (index, it));
        let restored =
            reed_solomon_simd::decode(original_count.into(), count.into(), originals, parities);
        let mut frames = BTreeMap::new();
        for (index, shard) in restored.into_iter().flatten() {
            let length = usize::from(u16::from_le_bytes([shard[0], shard[1]]));
            frames.extend(shard.get(2..2 + length).map(|frame| (index, frame.to_vec())));
        }
        block.originals.extend(frames.clone());
        frames.into_values().collect()
    }
}
