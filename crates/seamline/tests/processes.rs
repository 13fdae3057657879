//! What the command line promises about processes, folders and ports.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use libc::{SIGINT, SIGKILL, SIGTERM};
use serde_json::Value;
use tempfile::TempDir;

const SMALL: &str = "--workers 2 --threads 1 --partitions 8 --barrier-interval 50ms";

fn seamline(args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_seamline"));
    // Nodes keep a key there, which would otherwise be in the home of whoever runs the tests.
    command.args(args.split_whitespace()).env("XDG_CONFIG_HOME", env!("CARGO_TARGET_TMPDIR"));
    command
}

/// Whether it succeeded, and all that it printed.
fn outcome(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn assert_refused(command: &mut Command, saying: &str) {
    let (succeeded, said) = outcome(command);
    assert!(!succeeded && said.contains(saying), "{said}");
}

fn until<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn signal(pid: u64, signal: i32) {
    // SAFETY: a plain system call, to a process of this test's.
    assert_eq!(unsafe { libc::kill(pid as i32, signal) }, 0);
}

fn pid(node: &Value) -> u64 {
    node["pid"].as_u64().unwrap()
}

/// A process that has ended but hasn't been waited for has no command line.
fn is_alive(node: &Value) -> bool {
    std::fs::read(format!("/proc/{}/cmdline", pid(node))).is_ok_and(|line| !line.is_empty())
}

fn listed(dir: &Path) -> Option<Vec<Value>> {
    let listing: Value = serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).ok()?).unwrap();
    listing["nodes"].as_array().cloned()
}

/// A process that ends with the test.
struct Process(Child);

impl Process {
    fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }

    fn pid(&self) -> u64 {
        self.0.id().into()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

struct Up {
    process: Process,
    nodes: Vec<Value>,
    dir: TempDir,
}

impl Up {
    fn start(flags: &str) -> Self {
        let dir = TempDir::new().unwrap();
        let process = Process::start(seamline(&format!("up --port 0 {SMALL} {flags} --dir")).arg(dir.path()));
        Self { process, nodes: until("it is up", || listed(dir.path())), dir }
    }

    fn await_node(&self, at: usize, what: &str, test: impl Fn(&Value) -> bool) -> Value {
        until(what, || Some(listed(self.dir.path()).unwrap()[at].clone()).filter(&test))
    }

    fn await_serving(&self, at: usize) {
        let url = self.nodes[at]["sql"].as_str().unwrap();
        until("it serves", || outcome(seamline("status --connect").arg(url)).0.then_some(()));
    }
}

#[test]
fn a_node_that_dies_comes_back_at_the_same_addresses() {
    let up = Up::start("");
    for (at, before) in up.nodes.iter().enumerate() {
        signal(pid(before), SIGKILL);
        let mut after = up.await_node(at, "it is restarted", |node| pid(node) != pid(before));
        after["pid"] = before["pid"].clone();
        assert_eq!(after, *before);
    }
    (0..2).for_each(|worker| up.await_serving(worker));
}

#[test]
fn without_restarts_a_nodes_argv_brings_it_back_and_up_still_stops_it() {
    let mut up = Up::start("--no-restart");
    signal(pid(&up.nodes[0]), SIGKILL);
    let dead = up.await_node(0, "it is listed as down", |node| node["running"] == false);
    std::fs::remove_dir_all(dead["dir"].as_str().unwrap()).unwrap();

    let argv: Vec<_> = dead["argv"].as_array().unwrap().iter().map(|word| word.as_str().unwrap()).collect();
    let by_hand = Process::start(Command::new(argv[0]).args(&argv[1..]).stderr(Stdio::null()));
    let back = up.await_node(0, "it is listed again", |node| pid(node) == by_hand.pid());
    up.await_serving(0);

    signal(up.process.pid(), SIGINT);
    assert!(up.process.0.wait().unwrap().success());
    assert!(listed(up.dir.path()).is_none() && !up.nodes.iter().any(is_alive));
    until("it has ended", || (!is_alive(&back)).then_some(()));
}

#[test]
fn a_worker_that_is_asked_to_leave_stays_away() {
    let up = Up::start("");
    signal(pid(&up.nodes[1]), SIGTERM);
    up.await_node(1, "it has left", |node| node["running"] == false);
    // Longer than any restart is put off.
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(listed(up.dir.path()).unwrap()[1]["running"], false);
    up.await_serving(0);
}

#[test]
fn nodes_end_with_an_up_that_is_killed() {
    let up = Up::start("");
    signal(up.process.pid(), SIGKILL);
    until("they have ended", || (!up.nodes.iter().any(is_alive)).then_some(()));
}

#[test]
fn a_folder_in_use_is_refused_and_its_cluster_goes_on() {
    let up = Up::start("");
    let in_use = format!("is in use by process {}", up.process.pid());
    assert_refused(seamline("up --port 0 --dir").arg(up.dir.path()), &in_use);
    assert_eq!(listed(up.dir.path()).unwrap(), up.nodes);
    let (succeeded, status) = outcome(seamline("status --dir").arg(up.dir.path()));
    assert!(succeeded && status.contains("worker-1") && status.contains("coordinator-0"), "{status}");
}

#[test]
fn what_cannot_work_is_refused_with_the_reason() {
    let (dir, busy) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = busy.local_addr().unwrap().port();
    for (args, reason) in [
        (format!("up --port {port}"), format!("can't listen on ports {port}")),
        ("up --port 65534".into(), "there aren't four ports".into()),
        ("up --port 0 --listen 0.0.0.0".into(), "--secret-file".into()),
        ("worker --name w --store store --port 0 --listen 0.0.0.0".into(), "--secret-file".into()),
        ("up --port 0 --store s3://bucket".into(), "etcd".into()),
        ("up --memory lots".into(), "give a size".into()),
        ("status".into(), "no cluster is running".into()),
    ] {
        assert_refused(seamline(&args).arg("--dir").arg(dir.path()).current_dir(dir.path()), &reason);
    }
}

#[test]
fn an_interrupted_benchmark_leaves_nothing_behind() {
    let temporary = TempDir::new().unwrap();
    let mut bench = seamline("bench --workers 1 --threads 1 --rows 1000000");
    let mut bench = Process::start(bench.env("TMPDIR", temporary.path()).stderr(Stdio::null()));
    let folders = || std::fs::read_dir(temporary.path()).unwrap().map(|entry| entry.unwrap().path());
    let nodes = until("its cluster is up", || listed(&folders().next()?));
    signal(bench.pid(), SIGINT);
    assert!(!bench.0.wait().unwrap().success());
    assert!(folders().next().is_none() && !nodes.iter().any(is_alive));
}

/// A run that judges answers and not time, which on a busy machine would fail by chance.
fn small_bench(flags: &str) -> Command {
    seamline(&format!("bench --rows 20000 --max-staleness unlimited {flags}"))
}

#[test]
fn the_benchmark_leaves_a_running_cluster_as_it_found_it() {
    let up = Up::start("--no-restart");
    let mut bench = small_bench("--rate 1000 --standing 1 --views bid_depth --together --connect");
    let (succeeded, said) = outcome(bench.arg(up.nodes[0]["sql"].as_str().unwrap()));
    assert!(succeeded && said.contains("\nexact=true staleness_p99_s=") && said.contains("\nbest_bid "), "{said}");
    let (succeeded, status) = outcome(seamline("status --dir").arg(up.dir.path()));
    assert!(succeeded && !status.contains("best_bid"), "{status}");
}

#[test]
fn the_benchmark_goes_on_from_the_data_that_it_has_kept() {
    let up = Up::start("--no-restart");
    for (rate, loads) in [(3000, true), (5000, false)] {
        let mut bench = small_bench(&format!("--rate {rate} --standing 1 --views best_bid --seed 1"));
        bench.arg("--keep").arg(up.dir.path().join("note")).arg("--connect").arg(up.nodes[0]["sql"].as_str().unwrap());
        let (succeeded, said) = outcome(&mut bench);
        assert!(
            succeeded && said.contains("\nexact=true") && said.contains("the history is loaded") == loads,
            "{said}"
        );
    }
}

#[test]
fn shards_of_the_benchmark_share_its_load_and_its_checks() {
    let up = Up::start("--no-restart");
    let flags = "--rate 2000 --standing 10 --together --seed 3 --producers 3 --seconds 2";
    let shard = |number| {
        let mut bench = small_bench(&format!("{flags} --scenario point-reads --shard {number}/2 --connect"));
        outcome(bench.arg(up.nodes[0]["sql"].as_str().unwrap()))
    };
    let (first, second) = std::thread::scope(|scope| {
        let second = scope.spawn(|| shard(2));
        (shard(1), second.join().unwrap())
    });
    assert!(first.0 && second.0, "{first:?} {second:?}");
    assert!(first.1.matches("  exact\n").count() == 15 && first.1.contains("read_p99_ms="), "{}", first.1);
}
