//! Formats decimal digits without a loop.

/// Returns `number`, which is below 10^8, with leading zeros. Each step divides all fields of one word at once.
#[inline(always)]
pub fn format_eight_digits(number: u32) -> [u8; 8] {
    let halves = u64::from(number / 10_000) | u64::from(number % 10_000) << 32;
    let hundreds = (halves * 10_486) >> 20 & 0x7f_0000_007f;
    let pairs = hundreds | (halves - 100 * hundreds) << 16;
    let tens = (pairs * 103) >> 10 & 0xf_000f_000f_000f;
    (tens | (pairs - 10 * tens) << 8 | u64::from_le_bytes([b'0'; 8])).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eight_digits_equal_the_padded_decimal_form() {
        for number in (0..10_000).map(|half| half * 10_000 + 9_999 - half) {
            assert_eq!(format_eight_digits(number), format!("{number:08}").as_bytes());
        }
    }
}
