//! What tests of the decoders share: a table, and inputs that are nearly right.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use seamline_core::cluster::Command;
use seamline_core::{Catalog, Epoch, RelationId};
use seamline_sql::{Context, Statement, Target, parse};

/// A table with these columns.
pub fn table(columns: &str) -> Target {
    let (catalog, now) = (Catalog::default(), std::time::UNIX_EPOCH);
    let context = Context {
        catalog: &catalog,
        epoch: Epoch(0),
        epoch_time: now,
        now,
        setting: &|_| None,
        actor: seamline_core::login::Actor::ANONYMOUS,
        pid: 1,
    };
    let statement = parse(&format!("CREATE TABLE t ({columns})")).unwrap()[0].plan(&context, &[]).unwrap();
    let Statement::Command(Command::Create { relation, .. }) = statement else { panic!("not a table") };
    Target::new(RelationId(2), Arc::new(relation))
}

/// The samples, each with a few bytes changed, added, removed or taken from another. `SEAMLINE_FUZZ` says how many.
pub fn mutants(samples: &[Vec<u8>]) -> impl Iterator<Item = Vec<u8>> {
    // A larger count tries more inputs: ten minutes for each decoder found no failure. It is unset to keep the suite
    // short. Set it after a change to a decoder. See journal/sources.md.
    let count = std::env::var("SEAMLINE_FUZZ").map_or(50_000, |count| count.parse().unwrap());
    (0..count).map(|seed| {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut bytes = samples.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(0..4) {
            let (at, other) = (rng.random_range(0..=bytes.len()), samples.choose(&mut rng).unwrap());
            let end = bytes.len().min(at + rng.random_range(0..3));
            let from = rng.random_range(0..other.len());
            let with = match rng.random_range(0..3) {
                0 => vec![rng.random()],
                1 => other[from..other.len().min(from + rng.random_range(1..6))].to_vec(),
                _ => Vec::new(),
            };
            bytes.splice(at..end, with);
        }
        bytes
    })
}
