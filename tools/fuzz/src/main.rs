//! Feeds damaged input to each decoder, until something panics or hangs.
//!
//! A [`target`] has valid inputs, and a way to put one to a real cluster in this process (the [`rig`]). They are
//! [`mutate()`]d, and one that gets an answer not seen before is kept to be mutated further. So the decoders' own error
//! messages guide the search, and the build needs no instrumentation.

mod mutate;
mod rig;
mod target;

use std::collections::HashSet;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{fs, panic};

use clap::{Parser, ValueEnum};
use rand::prelude::*;

use crate::mutate::{Input, mutate};
use crate::rig::Rig;
use crate::target::Target;

const MAX_KEPT: usize = 20_000;
/// On the virtual clock, which moves only when nothing else can.
const HANG: Duration = Duration::from_secs(30);
/// Planning recurses as deep as a statement nests, so a node has stacks of this size.
const STACK_BYTES: usize = 32 << 20;

/// Feeds damaged input to Seamline's decoders
#[derive(Parser)]
struct Options {
    /// Which ones [default: all]
    targets: Vec<Target>,
    /// For how long each
    #[arg(long, default_value_t = 600.0)]
    seconds: f64,
    /// Fresh unless given
    #[arg(long)]
    seed: Option<u64>,
    /// Only try the input that a failed run has left in this file
    // Repeats a failure without the search that led to it; the saving was not measured. Off because it needs a failed
    // run's file. Turn it on to debug that input, or to check its fix. No journal entry covers it; the nearest is
    // journal/fuzzing-decoders.md.
    #[arg(long, value_name = "FILE", requires = "targets")]
    replay: Option<PathBuf>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        // Even one that a session would survive.
        report(panic);
        std::process::exit(1);
    }));
    let run = move || {
        for &target in if options.targets.is_empty() { Target::value_variants() } else { &options.targets } {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            runtime.enable_all().start_paused(true).thread_stack_size(STACK_BYTES);
            runtime.build().expect("a runtime").block_on(fuzz(target, &options));
        }
    };
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(run).expect("a thread");
    thread.join().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

async fn fuzz(target: Target, options: &Options) {
    let rig = Rig::start().await;
    let mut kept = target.prepare(&rig).await;
    let answer = async |input: &Input| tokio::time::timeout(HANG, target.feed(&rig, input)).await.expect("it hangs");
    if let Some(file) = &options.replay {
        let input: Input = postcard::from_bytes(&fs::read(file).expect("the file")).expect("an input");
        input.iter().for_each(|part| println!("{}", part.escape_ascii()));
        return println!("{}", answer(&input).await);
    }

    // Each input is written down first, since a lack of memory or of stack leaves no chance to.
    let seed = options.seed.unwrap_or_else(rand::random);
    let path = std::env::temp_dir().join(format!("seamline-fuzz-{}", std::process::id()));
    println!("{target:?}: seed {seed}; if it fails, try --replay {}", path.display());
    let last = fs::File::create(&path).expect("a file for the last input");
    let (rng, began, valid) = (&mut StdRng::seed_from_u64(seed), Instant::now(), kept.len());
    let (mut seen, mut tried) = (HashSet::new(), 0);
    while began.elapsed().as_secs_f64() < options.seconds {
        // An input that is valid but for one change gets furthest.
        let among = if rng.random_bool(0.5) { valid } else { kept.len() };
        let input = mutate(&kept[rng.random_range(..among)], &kept, rng);
        last.write_all_at(&postcard::to_stdvec(&input).expect("writing to memory"), 0).expect("room for an input");
        if seen.insert(gist(&answer(&input).await)) && kept.len() < MAX_KEPT {
            kept.push(input);
        }
        tried += 1;
    }
    fs::remove_file(path).expect("our own file");
    println!("{target:?}: {tried} inputs in {} s, {} kinds of answer, no crash", options.seconds, seen.len());
    assert!(seen.len() > 1, "nothing reaches the decoder");
}

/// An answer without its numbers and quotations, which would make every one seem new.
fn gist(answer: &str) -> String {
    let unquoted = answer.split(['"', '\'']).step_by(2).flat_map(str::split_whitespace);
    unquoted.filter(|word| word.bytes().all(|byte| byte.is_ascii_alphabetic())).take(24).collect()
}
