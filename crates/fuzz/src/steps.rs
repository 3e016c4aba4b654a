//! Divides one input into the steps of a target that has state.

/// Unlike a length prefix, a separator outlasts the insertions and deletions of a fuzzer.
const SEPARATOR: &[u8] = b"~|~";

/// Returns the control byte and the payload of each step.
pub fn split_steps(mut input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&control, rest) = input.split_first()?;
        let end = rest.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        input = end.map_or(&[], |end| &rest[end + SEPARATOR.len()..]);
        Some((control, &rest[..end.unwrap_or(rest.len())]))
    })
}

pub fn join_steps(steps: impl IntoIterator<Item = (u8, impl AsRef<[u8]>)>) -> Vec<u8> {
    let encode_step = |(control, payload): (u8, &[u8])| [&[control], payload].concat();
    let steps = steps.into_iter().map(|(control, it)| encode_step((control, it.as_ref())));
    Vec::from_iter(steps).join(SEPARATOR)
}

/// Returns the time that passes before a step, from the low four bits of its control byte.
pub fn decode_interval_s(control: u8) -> f64 {
    match control & 0x0f {
        15 => 700.0,
        14 => 20.0,
        code => f64::from(code) / 4.0,
    }
}

/// The control byte of a step that follows after one second.
pub const NEXT_SECOND: u8 = 4;

/// Returns one input with a step for each of the hexadecimal `texts`, a second apart.
pub fn join_hex_steps(texts: &[&str]) -> Vec<u8> {
    join_steps(texts.iter().map(|text| (NEXT_SECOND, hex::decode(text).unwrap())))
}
