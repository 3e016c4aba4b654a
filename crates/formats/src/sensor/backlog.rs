//! Reads the input that has queued up during a pause. Its observations are of unknown age, but its
//! ends hold whenever they were sent, and only they show that a number has been reused.

use std::net::SocketAddr;

use trackmesh_types::UnixTime;

use super::{
    senders::{NmeaSender, SenderKey},
    state::Sensor,
};
use crate::{
    asterix::{self, Record},
    nmea::{self, Framer, Sentence},
};

impl Sensor {
    /// Ends each track that the ASTERIX datagram `bytes` ends or begins anew.
    pub fn add_asterix_backlog(&mut self, bytes: &[u8]) {
        for record in asterix::decode_datagram(bytes).unwrap_or_default() {
            if let Record::Track(track) = record
                && (track.status.is_last || track.status.is_first)
                && !track.status.is_simulated
            {
                self.end_sender_track(&SenderKey::Asterix(track.source), track.number);
            }
        }
    }

    /// Ends each track that a sentence in `bytes` from `address` states as lost.
    pub fn add_nmea_backlog(&mut self, address: Option<SocketAddr>, bytes: &[u8]) {
        for line in Framer::default().add_bytes(UnixTime(0), address, &[bytes, b"\n"].concat()) {
            if let Ok(Sentence::TargetLost { number }) = nmea::parse_sentence(&line.bytes) {
                let host = address.map(|address| address.ip());
                let sender = NmeaSender { host, names: nmea::read_sender_names(&line.bytes) };
                self.end_sender_track(&SenderKey::Nmea(sender), number);
            }
        }
    }

    fn end_sender_track(&mut self, sender: &SenderKey, number: u16) {
        if let Some(sender_id) = self.senders.find_id(sender) {
            self.tracks.end_track((sender_id, number));
        }
    }
}
