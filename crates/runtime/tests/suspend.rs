//! The clock of a node under a preloaded library that stops `CLOCK_MONOTONIC`, as a suspend does.

use std::{env, fs, process::Command, thread, time::Duration};

use trackmesh_runtime::clock::read_monotonic_clock;

const CHILD_VARIABLE: &str = "TRACKMESH_STOPPED_CLOCK";
const LIBRARY_SOURCE: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_MONOTONIC) *time = (struct timespec){1, 0};
    return result;
}";

#[test]
fn the_clock_of_a_node_counts_a_suspend() {
    if env::var_os(CHILD_VARIABLE).is_some() {
        let (start, stopped_start) = (read_monotonic_clock(), std::time::Instant::now());
        thread::sleep(Duration::from_millis(20));
        assert_eq!(stopped_start.elapsed(), Duration::ZERO);
        return assert!(read_monotonic_clock() - start >= Duration::from_millis(19));
    }
    let directory = tempfile::tempdir().unwrap();
    let [source, library] = ["clock.c", "clock.so"].map(|name| directory.path().join(name));
    fs::write(&source, LIBRARY_SOURCE).unwrap();
    let compilation =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(compilation.unwrap().success());
    let mut child = Command::new(env::current_exe().unwrap());
    assert!(child.env(CHILD_VARIABLE, "").env("LD_PRELOAD", library).status().unwrap().success());
}
