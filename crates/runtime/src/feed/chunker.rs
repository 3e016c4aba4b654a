//! Cuts a byte stream into the chunks that its decoder expects.

use std::io;

/// NMEA allows 82 bytes. The rest is room for tag blocks and for senders that exceed the limit.
pub const MAX_LINE_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// Each chunk has whole lines.
    Lines,
    /// The decoder finds its frames.
    Bytes,
}

pub struct Chunker {
    framing: Framing,
    incomplete_line: Vec<u8>,
}

impl Chunker {
    pub fn new(framing: Framing) -> Self {
        Self { framing, incomplete_line: Vec::new() }
    }

    /// Passes the chunk that `bytes` completes, if there is one, to `handle`.
    pub fn add_bytes(
        &mut self,
        bytes: &[u8],
        handle: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        if self.framing == Framing::Bytes {
            return handle(bytes);
        }
        self.incomplete_line.extend(bytes);
        if let Some(end) = self.incomplete_line.iter().rposition(|byte| b"\r\n".contains(byte)) {
            handle(self.incomplete_line.drain(..=end).as_slice())?;
        }
        match self.incomplete_line.len() > MAX_LINE_BYTES {
            true => Err(io::Error::other(format!("a line exceeds {MAX_LINE_BYTES} bytes"))),
            false => Ok(()),
        }
    }

    pub fn discard_incomplete_line(&mut self) {
        self.incomplete_line.clear();
    }
}
