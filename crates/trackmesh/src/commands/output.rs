//! Standard output for commands whose reader may leave early, as in `trackmesh watch … | head`.

use std::{
    fmt::Display,
    io::{self, BufWriter, ErrorKind, Write},
};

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
