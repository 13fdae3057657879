//! The spellings of floats that PostgreSQL takes from the C library, and Rust's parser lacks: `0x1.8p3` and `nan(1)`.

use dashu_int::UBig;

/// A power of two that is beyond all floats, whatever digits it multiplies.
const MAX_EXPONENT: i64 = 1200;
/// The hexadecimal digits that can decide how a float is rounded. Of later ones, it counts only whether all are 0.
const MAX_DIGITS: usize = 16;

/// The same number as Rust's parser reads it, if `text` has such a spelling.
pub(super) fn in_decimal(text: &str) -> Option<String> {
    let text = text.to_ascii_lowercase();
    let (sign, rest) = text.split_at(usize::from(text.starts_with(['+', '-'])));
    if let Some(payload) = rest.strip_prefix("nan(") {
        return payload
            .strip_suffix(')')?
            .bytes()
            .all(|it| it.is_ascii_alphanumeric() || it == b'_')
            .then(|| "nan".into());
    }
    let rest = rest.strip_prefix("0x")?;
    let (digits, exponent) = rest.split_once('p').unwrap_or((rest, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let (digits, size) = (format!("{whole}{fraction}"), exponent.strip_prefix(['+', '-']).unwrap_or(exponent));
    let are_digits = |text: &str, radix| !text.is_empty() && text.chars().all(|it| it.is_digit(radix));
    (are_digits(&digits, 16) && are_digits(size, 10)).then_some(())?;

    let digits = digits.trim_start_matches('0');
    let (kept, dropped) = digits.split_at(digits.len().min(MAX_DIGITS));
    let significand =
        UBig::from_str_radix(&format!("{kept}{}", u8::from(dropped.contains(|it| it != '0'))), 16).ok()?;
    let size = i64::from(size.parse().unwrap_or(u32::MAX));
    let places = 4 * (dropped.len() as i64 - 1 - fraction.len() as i64);
    let exponent =
        (if exponent.starts_with('-') { places - size } else { places + size }).clamp(-MAX_EXPONENT, MAX_EXPONENT);
    Some(match usize::try_from(exponent) {
        Ok(bits) => format!("{sign}{}", significand << bits),
        Err(_) => format!("{sign}{}e{exponent}", significand * UBig::from(5u8).pow(exponent.unsigned_abs() as usize)),
    })
}
