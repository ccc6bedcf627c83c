//! The primitives of every packed format: LEB128 varints, zigzag integers and length-prefixed byte strings.

mod reader;
pub mod varint;
mod writer;

pub use reader::{Reader, decode_zigzag};
pub use varint::put_varint;
pub use writer::{put_bytes, put_fixed, put_signed};
