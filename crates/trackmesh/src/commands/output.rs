//! The output of commands: a file that is complete or absent, or a standard output whose reader may
//! leave early, as in `trackmesh watch … | head`.

use std::{
    fmt::Display,
    fs::{self, File, Permissions},
    io::{self, BufWriter, ErrorKind, Seek, Write},
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::Path,
    thread,
};

use anyhow::{Context, ensure};
use nix::{
    fcntl::{AT_FDCWD, AtFlags},
    unistd::linkat,
};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

/// Calls `write` with an unnamed file, which becomes `path` only if it succeeds. Never overwrites.
pub fn write_new_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot create {}", path.display());
    ensure!(!path.exists(), "{}: the file exists", describe_failure());
    let directory =
        path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let mut output =
        BufWriter::new(tempfile::tempfile_in(directory).with_context(describe_failure)?);
    write(&mut output)?;
    let mut file = output.into_inner()?;
    file.sync_all()?;
    let source = format!("/proc/self/fd/{}", file.as_raw_fd());
    // Only a file system with `O_TMPFILE` can link an unnamed file. NFS and FAT cannot.
    linkat(AT_FDCWD, source.as_str(), AT_FDCWD, path, AtFlags::AT_SYMLINK_FOLLOW)
        .or_else(|_| copy_to_new_file(&mut file, path))
        .with_context(describe_failure)
}

fn copy_to_new_file(source: &mut File, path: &Path) -> anyhow::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o666)))
        .tempfile_in(path.parent().unwrap_or(path))?;
    let temporary_path = file.path().to_owned();
    thread::spawn(move || {
        for signal in &mut signals {
            let _ = fs::remove_file(&temporary_path);
            let _ = emulate_default_handler(signal);
        }
    });
    source.rewind()?;
    io::copy(source, file.as_file_mut())?;
    file.as_file().sync_all()?;
    Ok(file.persist_noclobber(path).map(drop)?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_complete_and_overwrites_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let (mut source, path) = (tempfile::tempfile().unwrap(), directory.path().join("rows.csv"));
        source.write_all(b"first").unwrap();
        copy_to_new_file(&mut source, &path).unwrap();
        source.write_all(b"second").unwrap();
        copy_to_new_file(&mut source, &path).unwrap_err();
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
