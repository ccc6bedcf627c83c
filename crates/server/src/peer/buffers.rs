//! Socket buffers for long links.
//!
//! Linux grows a buffer with the rate that it has carried. A new connection is then limited by its window for a second,
//! and BBR takes that for the rate of the link. With these sizes, 24 MB cross 260 ms in 2 s instead of 4.

use std::io;
use std::sync::LazyLock;

use socket2::{Domain, Socket, Type};

const BUFFER_BYTES: usize = 4 << 20;

/// A size that is set no longer grows, so one that the system would reduce is worse than none.
static IS_PERMITTED: LazyLock<bool> = LazyLock::new(|| {
    let probe_limits = || -> io::Result<bool> {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        Ok(socket.recv_buffer_size()?.min(socket.send_buffer_size()?) >= BUFFER_BYTES)
    };
    probe_limits().unwrap_or(false)
});

/// Call it before `socket` listens. The connections that it accepts inherit the size.
pub(crate) fn enlarge_receive_buffer(socket: &Socket) {
    if *IS_PERMITTED {
        let _ = socket.set_recv_buffer_size(BUFFER_BYTES);
    }
}

pub(super) fn enlarge_send_buffer(socket: &Socket) {
    if *IS_PERMITTED {
        let _ = socket.set_send_buffer_size(BUFFER_BYTES);
    }
}
