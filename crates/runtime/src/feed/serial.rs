//! A serial port with 8 data bits, no parity and 1 stop bit, which is opened again when it fails.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    os::{
        fd::{AsFd, BorrowedFd},
        unix::fs::OpenOptionsExt,
    },
    path::PathBuf,
};

use anyhow::Context;
use nix::{
    libc::{O_NOCTTY, O_NONBLOCK},
    sys::termios::{self, BaudRate, ControlFlags, FlushArg, InputFlags, SetArg},
};
use trackmesh_ingest::Chunk;
use trackmesh_types::Instant;

use super::{
    chunker::{Chunker, Framing},
    stream::{MAX_READ_COUNT, READ_BYTES, RECONNECT_DELAY},
};

const BAUD_RATES: [(u32, BaudRate); 9] = [
    (4800, BaudRate::B4800),
    (9600, BaudRate::B9600),
    (19_200, BaudRate::B19200),
    (38_400, BaudRate::B38400),
    (57_600, BaudRate::B57600),
    (115_200, BaudRate::B115200),
    (230_400, BaudRate::B230400),
    (460_800, BaudRate::B460800),
    (921_600, BaudRate::B921600),
];

pub fn find_baud_rate(baud: u32) -> anyhow::Result<BaudRate> {
    let entry = BAUD_RATES.into_iter().find(|entry| entry.0 == baud);
    let list_rates = || BAUD_RATES.map(|entry| entry.0);
    Ok(entry.with_context(|| format!("baud rate {baud} is not one of {:?}", list_rates()))?.1)
}

pub struct SerialPort {
    path: PathBuf,
    rate: BaudRate,
    /// `None` while the device is unplugged.
    file: Option<File>,
    reopen_time: Instant,
    chunker: Chunker,
}

impl SerialPort {
    pub fn new(path: PathBuf, baud: u32, framing: Framing) -> anyhow::Result<Self> {
        let (rate, chunker) = (find_baud_rate(baud)?, Chunker::new(framing));
        Ok(Self { path, rate, file: None, reopen_time: Instant(0), chunker })
    }

    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.file.as_ref().map(AsFd::as_fd)
    }

    /// Passes the waiting input to `handle`. With `was_paused`, all of it is backlog.
    pub fn receive(
        &mut self,
        now: Instant,
        was_paused: bool,
        handle: impl FnMut(Chunk<'_>),
    ) -> io::Result<()> {
        let result = self.read_chunks(now, was_paused, handle);
        if was_paused || result.is_err() {
            self.chunker.discard_incomplete_line();
        }
        result.map_err(|error| {
            (self.file, self.reopen_time) = (None, now + RECONNECT_DELAY);
            io::Error::new(error.kind(), format!("serial://{}: {error}", self.path.display()))
        })
    }

    fn read_chunks(
        &mut self,
        now: Instant,
        is_backlog: bool,
        mut handle: impl FnMut(Chunk<'_>),
    ) -> io::Result<()> {
        let Some(file) = &mut self.file else {
            self.file = (now >= self.reopen_time).then(|| self.open_device()).transpose()?;
            return Ok(());
        };
        let mut buffer = [0; READ_BYTES];
        for _ in 0..MAX_READ_COUNT {
            let length = match file.read(&mut buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
            self.chunker.add_bytes(&buffer[..length], |bytes| {
                handle(Chunk { address: None, bytes, is_backlog, max_delay_s: 0.0 });
                Ok(())
            })?;
        }
        Ok(())
    }

    fn open_device(&self) -> io::Result<File> {
        let file =
            File::options().read(true).custom_flags(O_NONBLOCK | O_NOCTTY).open(&self.path)?;
        let mut settings = termios::tcgetattr(&file)?;
        termios::cfmakeraw(&mut settings);
        termios::cfsetspeed(&mut settings, self.rate)?;
        settings.control_flags.insert(ControlFlags::CLOCAL | ControlFlags::CREAD);
        settings.control_flags.remove(ControlFlags::CSTOPB | ControlFlags::CRTSCTS);
        settings.input_flags.remove(InputFlags::IXOFF);
        termios::tcsetattr(&file, SetArg::TCSANOW, &settings)?;
        // The age of the bytes that the driver has buffered is unknown.
        termios::tcflush(&file, FlushArg::TCIFLUSH)?;
        Ok(file)
    }
}
