//! Integers in as few whole bytes as the largest of them needs. Unlike a [`Plane`](super::Plane), a few cost next to nothing.

/// Appends their width in bytes, and then the `values`.
pub(crate) fn put<T: Copy + Into<i128>>(out: &mut Vec<u8>, values: &[T]) {
    fn put_as<const WIDTH: usize>(out: &mut Vec<u8>, values: impl ExactSizeIterator<Item = i128>) {
        out.push(WIDTH as u8);
        let start = out.len();
        out.resize(start + WIDTH * values.len(), 0);
        let places = out[start..].as_chunks_mut::<WIDTH>().0.iter_mut();
        places.zip(values).for_each(|(to, value)| to.copy_from_slice(&value.to_le_bytes()[..WIDTH]));
    }
    let values = values.iter().map(|&value| value.into());
    match values.clone().fold(0, |all, value: i128| all | value ^ value >> 127).leading_zeros() {
        121.. => put_as::<1>(out, values),
        113.. => put_as::<2>(out, values),
        97.. => put_as::<4>(out, values),
        65.. => put_as::<8>(out, values),
        _ => put_as::<16>(out, values),
    }
}

/// Takes `count` of them off the front of `bytes`, and appends them to `out`.
pub(crate) fn take<T>(bytes: &mut &[u8], count: usize, out: &mut Vec<T>, convert: impl Fn(i128) -> T) {
    let width = usize::from(*bytes.split_off_first().expect("a width"));
    let bytes = bytes.split_off(..width * count).expect("as many as were put");
    match width {
        1 => out.extend(bytes.iter().map(|&value| convert((value as i8).into()))),
        2 => out.extend(bytes.as_chunks().0.iter().map(|&value| convert(i16::from_le_bytes(value).into()))),
        4 => out.extend(bytes.as_chunks().0.iter().map(|&value| convert(i32::from_le_bytes(value).into()))),
        8 => out.extend(bytes.as_chunks().0.iter().map(|&value| convert(i64::from_le_bytes(value).into()))),
        _ => out.extend(bytes.as_chunks().0.iter().map(|&value| convert(i128::from_le_bytes(value)))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_on_either_side_of_each_width_come_back() {
        for edge in (0..127).flat_map(|bit| [1i128 << bit, -1 << bit]) {
            for value in [edge - 1, edge, edge + 1] {
                let (mut bytes, mut values) = (Vec::new(), Vec::new());
                put(&mut bytes, &[-1, value]);
                take(&mut &bytes[..], 2, &mut values, |value| value);
                assert_eq!(values, [-1, value]);
            }
        }
    }
}
