//! Small changes to an input, of the kinds that decoders get wrong.

use rand::prelude::*;

/// Some messages, or the parts of one. A target frames them, so that a change needn't spoil every length around it.
pub type Input = Vec<Vec<u8>>;

const MAX_PARTS: usize = 40;
const MAX_PART_BYTES: usize = 64 << 10;

const EDGES: [i64; 12] = [0, 1, -1, -2, 127, 255, 32_767, 65_536, (1 << 31) - 1, -(1 << 31), i64::MAX, i64::MIN];
const WORDS: [&str; 16] = [
    "\\",
    "\"",
    "'",
    ",",
    "\n",
    "\r",
    "\t",
    "\0",
    "-",
    ".",
    "e999",
    "\u{10ffff}",
    "{",
    "(",
    "99999999999999999999",
    "\\N",
];

/// `input`, with a few changes. Some bring in pieces of `others`.
pub fn mutate(input: &Input, others: &[Input], rng: &mut StdRng) -> Input {
    let mut input = input.clone();
    for _ in 0..*[1, 1, 1, 2, 2, 3, 6].choose(rng).expect("some counts") {
        let other = others.choose(rng).and_then(|other| other.choose(rng)).expect("no input is empty");
        let at = rng.random_range(..input.len());
        match rng.random_range(0..20) {
            0 if input.len() > 1 => drop(input.remove(at)),
            1 if input.len() < MAX_PARTS => input.insert(at, other.clone()),
            2 => {
                let to = rng.random_range(..input.len());
                input.swap(at, to);
            }
            _ => change(&mut input[at], other, rng),
        }
    }
    input
}

fn change(part: &mut Vec<u8>, other: &[u8], rng: &mut StdRng) {
    let (place, edge) = (stretch(part.len(), rng), *EDGES.choose(rng).expect("some edges"));
    let width = 1 << rng.random_range(0..4);
    let over = |len: usize| place.start..part.len().min(place.start + len);
    let (place, with) = match rng.random_range(0..12) {
        0 => (over(1), part[over(1)].iter().map(|byte| byte ^ 1 << rng.random_range(0..8)).collect()),
        1 => (over(1), part[over(1)].iter().map(|byte| byte.wrapping_add_signed(rng.random_range(-4..=4))).collect()),
        2 => (over(1), vec![rng.random()]),
        3 => (over(width), edge.to_le_bytes()[..width].to_vec()),
        4 => (over(width), edge.to_be_bytes()[8 - width..].to_vec()),
        5 => (over(1), postcard::to_stdvec(&(edge as u64)).expect("writing to memory")),
        6 => (over(rng.random_range(0..2)), edge.to_string().into()),
        7 => (over(0), WORDS.choose(rng).expect("some words").as_bytes().to_vec()),
        8 => (place, Vec::new()),
        9 => (place.start..part.len(), Vec::new()),
        10 => (over(0), part[place].repeat(rng.random_range(1..40))),
        _ => (place, other[stretch(other.len(), rng)].to_vec()),
    };
    part.splice(place, with);
    part.truncate(MAX_PART_BYTES);
}

fn stretch(len: usize, rng: &mut StdRng) -> std::ops::Range<usize> {
    let start = rng.random_range(..=len);
    start..len.min(start + rng.random_range(1..16))
}
