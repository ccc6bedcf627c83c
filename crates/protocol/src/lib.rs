//! RESP framing and command syntax.
