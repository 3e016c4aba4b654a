//! Runs the program as a user would. Timeouts here only stop a hang; no test measures speed.

use std::{
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

const HANG_TIMEOUT: Duration = Duration::from_secs(180);

/// Killed when dropped, so that a failed test leaves nothing running.
pub struct Program(Child);

impl Program {
    /// `arguments` are separated by spaces, and their paths are relative to `directory`.
    pub fn start(directory: &Path, arguments: &str) -> Self {
        Self::start_with_stderr(directory, arguments, Stdio::inherit())
    }

    pub fn start_with_stderr(directory: &Path, arguments: &str, stderr: Stdio) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
        command.current_dir(directory).args(arguments.split_whitespace()).stdout(Stdio::null());
        Self(command.stderr(stderr).spawn().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
    }

    #[allow(dead_code, reason = "not every test program waits for an exit")]
    pub fn wait_for_exit_code(mut self) -> Option<i32> {
        wait_until("the program exits", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub fn wait_until<T>(condition: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start_time = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start_time.elapsed() < HANG_TIMEOUT, "timed out waiting until {condition}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the standard output, or on a failure the exit code and both outputs.
#[allow(dead_code, reason = "not every test program reads an output")]
pub fn run_command(directory: &Path, arguments: &str) -> Result<String, (Option<i32>, String)> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
    let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
    match output.status.code() {
        Some(0) => Ok(String::from_utf8(output.stdout).unwrap()),
        code => Err((code, String::from_utf8([output.stdout, output.stderr].concat()).unwrap())),
    }
}
