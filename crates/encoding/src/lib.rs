//! The primitives of every packed format: LEB128 varints, zigzag integers and length-prefixed byte strings. Also the
//! positions of errors in text formats, and the size of parsed JSON.

mod json_size;
mod position;
mod reader;
pub mod varint;
mod writer;

pub use json_size::JsonElementCounter;
pub use position::{TextPosition, describe_json_error, describe_text_error, locate_json_error};
pub use reader::{Reader, decode_zigzag};
pub use varint::put_varint;
pub use writer::{put_bytes, put_fixed, put_signed};
