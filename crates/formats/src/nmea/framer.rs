//! Cuts the bytes of one input into lines, wherever its datagrams begin and end.

use std::net::SocketAddr;

use trackmesh_types::UnixTime;

use super::sentence::{parse_sentence, split_line};

/// NMEA allows 82 bytes. The rest is room for tag blocks and for senders that exceed the limit.
const MAX_LINE_BYTES: usize = 1024;
/// Of a sentence, or of a tag block.
const START_CHARACTERS: &[u8] = b"$!\\";
const MAX_FRAGMENT_COUNT: usize = 32;
/// The start of each IEC 61162-450 datagram.
const DATAGRAM_HEADER: &[u8] = b"UdPbC\0";
/// After this time, a fragment that parses counts as a sentence with no checksum and no line end.
const CONTINUATION_TIMEOUT_S: f64 = 0.25;
const FRAGMENT_TIMEOUT_S: f64 = 5.0;

pub struct Line {
    /// `None` if the transport does not tell senders apart.
    pub address: Option<SocketAddr>,
    /// When the first byte arrived.
    pub arrival: UnixTime,
    pub bytes: Vec<u8>,
}

impl Line {
    /// AIS networks append fields to the checksum, such as the receiver and the time.
    fn has_checksum(&self) -> bool {
        let body = split_line(&self.bytes).unwrap_or_default().1;
        let index = body.iter().rposition(|&byte| byte == b'*');
        index.is_some_and(|index| match body[index + 1..] {
            [_, _] => true,
            [_, _, b',', ..] => matches!(body.get(2..5), Some(b"VDM" | b"VDO")),
            _ => false,
        })
    }

    /// Empties the last field if it could be the start of a longer number.
    fn remove_open_field(&mut self) {
        if !self.has_checksum() {
            while self.bytes.pop_if(|byte| byte.is_ascii_digit() || *byte == b'.').is_some() {}
        }
    }
}

#[derive(Default)]
pub struct Framer {
    /// The incomplete lines, oldest first.
    fragments: Vec<Line>,
}

impl Framer {
    /// Returns the lines that `bytes` completes, and those that have timed out.
    pub fn add_bytes(
        &mut self,
        now: UnixTime,
        address: Option<SocketAddr>,
        bytes: &[u8],
    ) -> Vec<Line> {
        let bytes = bytes.strip_prefix(DATAGRAM_HEADER).unwrap_or(bytes);
        // Some senders include the terminator of a C string.
        let bytes =
            &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)];
        let create_line = || Line { address, arrival: now, bytes: Vec::new() };
        let fragment = self.take_fragment(address, bytes);
        let mut lines = self.take_expired_lines(now);
        let mut line = fragment.unwrap_or_else(create_line);
        for &byte in bytes {
            let is_line_end = b"\r\n".contains(&byte)
                || (byte == 0 && (line.bytes.is_empty() || line.has_checksum()));
            // Padding from an earlier datagram does not date the sentence that follows it.
            if START_CHARACTERS.contains(&byte)
                && !line.bytes.iter().any(|byte| START_CHARACTERS.contains(byte))
            {
                line.arrival = now;
            }
            let is_next_start = match byte {
                b'$' | b'\\' => split_line(&line.bytes).is_some(),
                b'!' => line.has_checksum(),
                _ => false,
            };
            if is_next_start {
                line.remove_open_field();
            }
            if is_line_end || is_next_start || line.bytes.len() >= MAX_LINE_BYTES {
                lines.push(std::mem::replace(&mut line, create_line()));
            }
            line.bytes.extend((!is_line_end).then_some(byte));
        }
        if line.has_checksum() {
            lines.push(line);
        } else if !line.bytes.is_empty() {
            self.fragments.push(Line { address, ..line });
        }
        if self.fragments.len() > MAX_FRAGMENT_COUNT {
            lines.push(self.fragments.remove(0));
        }
        lines.retain(|line| !line.bytes.trim_ascii().is_empty());
        lines
    }

    pub fn take_expired_lines(&mut self, now: UnixTime) -> Vec<Line> {
        let is_expired = |line: &mut Line| {
            let age_s = now.seconds_since(line.arrival).abs();
            age_s > FRAGMENT_TIMEOUT_S
                || (age_s > CONTINUATION_TIMEOUT_S && parse_sentence(&line.bytes).is_ok())
        };
        let mut lines: Vec<_> = self.fragments.extract_if(.., is_expired).collect();
        lines.iter_mut().for_each(Line::remove_open_field);
        lines
    }

    /// Some senders use a new port for each datagram, so a continuation may come from another one.
    fn take_fragment(&mut self, address: Option<SocketAddr>, bytes: &[u8]) -> Option<Line> {
        let is_continuation = bytes.first().is_some_and(|byte| !START_CHARACTERS.contains(byte));
        let is_same_host = |line: &Line| line.address.map(|a| a.ip()) == address.map(|a| a.ip());
        let index =
            (self.fragments.iter().position(|line| line.address == address)).or_else(|| {
                // A tag block is continued by its closing backslash, or by its sentence.
                let is_tag_block = |line: &Line| {
                    line.bytes.starts_with(b"\\") && split_line(&line.bytes).is_none()
                };
                self.fragments
                    .iter()
                    .rposition(|line| is_same_host(line) && (is_continuation || is_tag_block(line)))
            })?;
        Some(self.fragments.remove(index))
    }
}
