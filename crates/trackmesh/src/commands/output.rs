//! The output of commands: a file that is complete or absent, or a standard output whose reader may
//! leave early, as in `trackmesh watch … | head`.

use std::{
    fmt::Display,
    fs::{self, Permissions},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    thread,
};

use anyhow::{Context, ensure};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

/// Calls `write` with a temporary file, which becomes `path` only if it succeeds. Never overwrites.
pub fn write_new_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot create {}", path.display());
    ensure!(!path.exists(), "{}: the file exists", describe_failure());
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
        .tempfile_in(path.parent().unwrap_or(path))
        .with_context(describe_failure)?;
    let temporary_path = file.path().to_owned();
    thread::spawn(move || {
        for signal in &mut signals {
            let _ = fs::remove_file(&temporary_path);
            let _ = emulate_default_handler(signal);
        }
    });
    let mut output = BufWriter::new(file);
    write(&mut output)?;
    let file = output.into_inner()?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path).map(drop).with_context(describe_failure)
}

/// Calls `write` with a buffered standard output. It is no error if the reader closes the pipe.
pub fn write_stdout(
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut output = BufWriter::new(Stdout { is_closed: false });
    let result = write(&mut output).and_then(|()| Ok(output.flush()?));
    if output.get_ref().is_closed { Ok(()) } else { result }
}

/// Unlike `println!`, this does not panic on a closed pipe.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    write_stdout(|output| Ok(writeln!(output, "{text}")?))
}

/// Tells a broken standard output from a broken socket, which has the same `ErrorKind`.
struct Stdout {
    is_closed: bool,
}

impl Stdout {
    fn record_result<T>(&mut self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| self.is_closed |= error.kind() == ErrorKind::BrokenPipe)
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.record_result(io::stdout().write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.record_result(io::stdout().flush())
    }
}
