//! The primitives of every packed format: LEB128 varints, zigzag integers and length-prefixed byte strings. Also the
//! positions of errors in text formats, and the size of parsed JSON.

mod decimal;
mod json_size;
mod position;
mod reader;
pub mod varint;
mod writer;

pub use decimal::format_eight_digits;
pub use json_size::JsonElementCounter;
pub use position::{TextPosition, describe_json_error, describe_text_error, locate_json_error};
pub use reader::{Reader, decode_zigzag};
pub use varint::put_varint;
pub use writer::{encode_zigzag, put_bytes, put_fixed, put_signed};
