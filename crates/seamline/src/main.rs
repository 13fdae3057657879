//! The command line: where the crates are wired to real ports, folders, threads and signals.
//!
//! `coordinator` and `worker` are one [`node`] each, and [`up`] runs a cluster of them. `status`, `demo`, `bench` and
//! `chaos` are clients, and use only what any client can.

mod access;
mod backup;
mod block_pool;
mod demo;
mod flags;
mod init;
mod key;
mod lock;
mod logins;
mod node;
mod ports;
mod rebuild;
mod resident;
mod status;
mod thread_cache;
mod up;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use seamline_core::memory::Counting;

#[global_allocator]
static ALLOCATOR: Counting<thread_cache::ThreadCache> = Counting(thread_cache::ThreadCache);

/// A distributed streaming SQL engine that adds views over live data, fast and exactly
#[derive(Parser)]
#[command(name = "seamline", version, args_override_self = true)]
enum Command {
    /// Run a cluster on this machine, until Ctrl-C
    Up(up::Options),
    /// Prepare an empty store, so that a coordinator founds a new cluster there
    Init(init::Options),
    /// Run one coordinator
    Coordinator(node::coordinator::Options),
    /// Run one worker. SIGTERM makes it hand its partitions over and leave
    Worker(node::worker::Options),
    /// Show a running cluster's nodes, views and latest commits
    Status(status::Options),
    /// Copy one committed epoch of a running cluster
    Backup(backup::BackupOptions),
    /// Make the store of a new cluster from a backup
    Restore(backup::RestoreOptions),
    /// Restore a commit log that was lost, or put back from a backup, from its copy in the store
    RebuildLog(rebuild::Options),
    /// Watch a view being added to live data, and checked
    Demo(demo::Options),
    /// Time new views under load, and check that they are exact
    Bench(seamline_bench::Options),
    /// Break a cluster under load, and check each promise against what its clients saw
    Chaos(seamline_chaos::Options),
}

fn main() -> ExitCode {
    parse().and_then(run).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn parse() -> Result<Command> {
    let matches = Command::command().get_matches();
    matches.subcommand().map_or(Ok(()), |(_, command)| logins::refuse(command))?;
    Ok(Command::from_arg_matches(&matches)?)
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Up(options) => up::run(options)?,
        Command::Init(options) => init::run(options)?,
        Command::Coordinator(options) => node::coordinator::run(options)?,
        Command::Worker(options) => node::worker::run(options)?,
        Command::Status(options) => status::run(options)?,
        Command::Backup(options) => backup::back_up(options)?,
        Command::Restore(options) => backup::restore(options)?,
        Command::RebuildLog(options) => rebuild::run(options)?,
        Command::Demo(options) => demo::run(options)?,
        Command::Bench(options) => return seamline_bench::bench(options),
        Command::Chaos(options) => return seamline_chaos::chaos(options),
    }
    Ok(ExitCode::SUCCESS)
}
