//! Notices outages of a TCP link that are too short to close its connection.
//!
//! The server's kernel answers a keepalive probe every second, so a longer silence is an outage.
//! What arrives next can be a retransmission of anything since the start of that silence.

use std::{io, os::fd::AsRawFd, time::Duration};

use nix::{errno::Errno, libc};
use socket2::Socket;
use trackmesh_types::Instant;

/// The server's kernel answers a keepalive probe even if it has nothing to send. Linux takes no less.
pub const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);
/// Two unanswered probes close the connection. Probes are not retransmitted, so one must not
/// (RFC 1122, 4.2.3.6).
pub const LINK_TIMEOUT: Duration = KEEPALIVE_PERIOD.saturating_mul(3);
/// The kernel's timer of a probe is late by less than this.
const TIMER_SLACK: Duration = Duration::from_millis(200);
/// The lines that a server has queued in an outage arrive within this time of the first.
pub const BACKLOG_FLUSH_TIME: Duration = Duration::from_millis(300);

/// Returns the time since the last segment from the peer, and the round-trip time.
#[allow(unsafe_code)]
fn read_link_times(socket: &Socket) -> io::Result<[Duration; 2]> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, and the kernel writes at most `length` bytes to it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, value) = (socket.as_raw_fd(), (&raw mut info).cast());
        let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
        Errno::result(libc::getsockopt(descriptor, level, name, value, &mut length))?;
        info
    };
    let silence_ms = info.tcpi_last_ack_recv.min(info.tcpi_last_data_recv);
    Ok([Duration::from_millis(silence_ms.into()), Duration::from_micros(info.tcpi_rtt.into())])
}

/// The state of one established connection.
pub struct LinkMonitor {
    /// When the present silence would show an outage.
    pub deadline: Instant,
    /// The start of the last outage, and the time until which its lines can arrive.
    outage: Option<(Instant, Instant)>,
}

impl LinkMonitor {
    pub const IDLE: Self = Self { deadline: Instant::NEVER, outage: None };

    pub fn check_link(&mut self, now: Instant, socket: &Socket) -> io::Result<()> {
        self.outage.take_if(|(_, end)| *end < now);
        if now < self.deadline && self.deadline != Instant::NEVER {
            return Ok(());
        }
        let [silence, round_trip] = read_link_times(socket)?;
        let remaining = (KEEPALIVE_PERIOD + TIMER_SLACK + round_trip).checked_sub(silence);
        self.deadline = now + remaining.unwrap_or(TIMER_SLACK);
        if remaining.is_none() {
            let start = Instant(now.0.saturating_sub(silence.as_micros() as u64));
            // A sender doubles its timeout, so it retransmits within the outage's length of its end.
            let end = start + 2 * LINK_TIMEOUT;
            self.outage = Some((self.outage.map_or(start, |(earlier, _)| earlier), end));
        }
        Ok(())
    }

    /// Records that data arrives `now`, and returns how long ago it may have been sent.
    pub fn record_data(&mut self, now: Instant) -> Duration {
        let Some((start, end)) = &mut self.outage else { return Duration::ZERO };
        *end = (now + BACKLOG_FLUSH_TIME).min(*end);
        now - *start
    }
}
