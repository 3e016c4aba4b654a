//! Reads the input that has queued up during a pause. Its observations are of unknown age, but its
//! ends hold whenever they were sent, and only they show that a number has been reused.

use std::net::SocketAddr;

use trackmesh_types::UnixTime;

use super::{
    nmea_input::NmeaInput,
    senders::{NmeaSender, SenderKey},
    state::Sensor,
};
use trackmesh_formats::{
    asterix::{self, Record},
    nmea::{self, Sentence},
};

impl Sensor {
    /// Ends each track that the ASTERIX datagram `bytes` ends or begins anew, and applies each
    /// CAT065 status, which holds until the next one.
    pub fn add_asterix_backlog(&mut self, now: UnixTime, bytes: &[u8]) {
        for record in asterix::decode_datagram(bytes).unwrap_or_default() {
            match record {
                Record::Track(track) => {
                    let status = track.status;
                    if (status.is_last || status.is_first) && !status.is_simulated {
                        self.end_sender_track(&SenderKey::Asterix(track.source), track.number);
                    }
                }
                Record::Service(status) => self.apply_service_status(now, status),
            }
        }
    }

    /// Ends each track that a sentence in `chunks` states as lost. Each chunk has its sender's address.
    pub fn add_nmea_backlog(&mut self, chunks: &[(Option<SocketAddr>, Vec<u8>)]) {
        // It can hold the start of the first sentence, and must not keep that of the last.
        let mut framer = std::mem::take(&mut self.framers[NmeaInput::Radar as usize]);
        let start = UnixTime(0);
        let add_chunk = |(address, bytes): &(_, Vec<u8>)| framer.add_bytes(start, *address, bytes);
        let mut lines = Vec::from_iter(chunks.iter().flat_map(add_chunk));
        lines.extend(framer.take_expired_lines(start.add_seconds(1.0)));
        for line in lines {
            if let Ok(Sentence::TargetLost { number }) = nmea::parse_sentence(&line.bytes) {
                let host = line.address.map(|address| address.ip());
                let sender = NmeaSender { host, names: nmea::read_sender_names(&line.bytes) };
                self.end_sender_track(&SenderKey::Nmea(sender), number);
            }
        }
    }

    /// Records that input is being dropped unread, so that any track may have ended.
    pub fn record_discarded_input(&mut self) {
        self.tracks.expire_continuations();
    }

    fn end_sender_track(&mut self, sender: &SenderKey, number: u16) {
        if let Some(sender) = self.senders.find_sender(sender) {
            self.tracks.end_track((sender.id, number));
        }
    }
}
