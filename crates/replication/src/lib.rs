//! Streams, watermarks and repair as a state machine without I/O.
