//! Which files in a folder Spark has committed, where it writes them in place and leaves those of failed attempts beside them.
//!
//! | writer | its log | a file counts if |
//! | --- | --- | --- |
//! | a stream | `_spark_metadata/7`, or `9.compact` with all batches so far | the log has added it |
//! | a job on Databricks | `_started_<id>` and `_committed_<id>`, in each of its folders | its job has added it, and no other has removed it |
//!
//! The name of a job's file has `tid-<id>`. If the job has no marker any more, a clean-up has left only its committed files.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fmt::Display;

use percent_encoding::percent_decode_str;
use seamline_core::cancel::checkpoint;
use seamline_core::{Error, Result, SqlState};
use seamline_lakehouse::Storage;
use serde::Deserialize;

use super::urls::{folders_of, name_of};

pub const STREAM_LOG: &str = "_spark_metadata";
const STARTED: &str = "_started_";
const COMMITTED: &str = "_committed_";
/// How many files of a log are fetched at once.
const READS_AT_ONCE: usize = 16;

/// Where such logs have been seen.
#[derive(Default)]
pub struct Logs {
    /// The URLs of streams' folders.
    streams: BTreeSet<String>,
    /// The names of jobs' markers, by their folder's URL.
    jobs: BTreeMap<String, BTreeSet<String>>,
}

/// What the logs of streams say: by folder, and then by a committed file's name, the paths that it has had.
pub struct Streams(BTreeMap<String, HashMap<String, Vec<String>>>);

/// What the markers of jobs say, by folder.
pub struct Jobs(BTreeMap<String, (BTreeSet<String>, JobCommit)>);

#[derive(Default, Deserialize)]
struct JobCommit {
    added: HashSet<String>,
    #[serde(default)]
    removed: HashSet<String>,
}

#[derive(Deserialize)]
struct StreamEntry {
    path: String,
    action: String,
}

impl Logs {
    /// Notes the log that the URL of a file or a folder shows.
    pub fn note(&mut self, url: &str) {
        for (folder, name) in [url].into_iter().chain(folders_of(url).next()).filter_map(|it| it.rsplit_once('/')) {
            if name == STREAM_LOG {
                self.streams.insert(folder.into());
            } else if is_jobs_marker(name) {
                self.jobs.entry(folder.into()).or_default().insert(name.into());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty() && self.jobs.is_empty()
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Forgets those that none of these files is subject to.
    pub fn retain_for<'a>(&mut self, urls: impl Iterator<Item = &'a str>) {
        if !self.is_empty() {
            let parents = HashSet::<&str>::from_iter(urls.filter_map(|url| folders_of(url).next()));
            let above = HashSet::<&str>::from_iter(parents.iter().flat_map(|it| folders_of(it)));
            self.streams.retain(|it| parents.contains(&**it) || above.contains(&**it));
            self.jobs.retain(|it, _| parents.contains(&**it));
        }
    }

    /// It blocks.
    pub fn read_streams(&self, storage: &dyn Storage) -> Result<Streams> {
        let read = |folder: &String| Ok((folder.clone(), read_stream(storage, folder)?));
        self.streams.iter().map(read).collect::<Result<_>>().map(Streams)
    }

    /// It blocks.
    pub fn read_jobs(self, storage: &dyn Storage) -> Result<Jobs> {
        let urls = self.jobs.iter().flat_map(|(folder, names)| {
            names.iter().filter(|it| it.starts_with(COMMITTED)).map(move |name| format!("{folder}/{name}"))
        });
        let urls = Vec::from_iter(urls);
        let mut jobs =
            BTreeMap::from_iter(self.jobs.into_iter().map(|(it, names)| (it, (names, JobCommit::default()))));
        for urls in urls.chunks(READS_AT_ONCE) {
            for (url, contents) in urls.iter().zip(storage.read_all(urls)?) {
                let JobCommit { added, removed } =
                    serde_json::from_slice(&contents).map_err(|it| unreadable(url, it))?;
                let (_, all) = folders_of(url).next().and_then(|folder| jobs.get_mut(folder)).expect("its folder");
                all.added.extend(added);
                all.removed.extend(removed);
            }
        }
        Ok(Jobs(jobs))
    }
}

/// A clean-up's is named like `_committed_vacuum7`.
fn is_jobs_marker(name: &str) -> bool {
    let id = name.strip_prefix(STARTED).or(name.strip_prefix(COMMITTED));
    id.is_some_and(|id| id.trim_start_matches("vacuum").parse::<u128>().is_ok())
}

fn read_stream(storage: &dyn Storage, folder: &str) -> Result<HashMap<String, Vec<String>>> {
    let log = format!("{folder}/{STREAM_LOG}");
    let numbered = |(name, _): (String, u64)| Some((name.trim_end_matches(".compact").parse::<u64>().ok()?, name));
    let batches = BTreeMap::from_iter(storage.list(&log)?.into_iter().filter_map(numbered));
    let first = batches.iter().rfind(|(_, name)| name.ends_with(".compact")).map_or(0, |(&number, _)| number);
    let mut files = HashMap::<_, Vec<_>>::new();
    for ((&number, name), expected) in batches.range(first..).zip(first..) {
        if number != expected {
            return Err(unreadable(&log, format!("it lacks batch {expected}")));
        }
        let url = format!("{log}/{name}");
        let contents = storage.read(&url)?;
        let entries = contents.strip_prefix(b"v1").ok_or_else(|| unreadable(&url, "it doesn't begin with v1"))?;
        for entry in serde_json::Deserializer::from_slice(entries).into_iter() {
            let StreamEntry { path, action } = entry.map_err(|error| unreadable(&url, error))?;
            checkpoint(path.len());
            let path = percent_decode_str(&path).decode_utf8_lossy().into_owned();
            let paths = files.entry(name_of(&path).into()).or_default();
            if action == "delete" { paths.retain(|it| *it != path) } else { paths.push(path) }
        }
    }
    Ok(files)
}

impl Streams {
    /// Whether a file is committed, or no stream's. A log has the paths that its writer saw, so only their ends are compared.
    pub fn admit(&self, url: &str) -> bool {
        let Some((folder, files)) = folders_of(url).find_map(|it| self.0.get_key_value(it)) else { return true };
        files.get(name_of(url)).is_some_and(|paths| paths.iter().any(|it| it.ends_with(&url[folder.len()..])))
    }
}

impl Jobs {
    /// Whether a file is committed, or no job's.
    pub fn admit(&self, url: &str) -> Result<bool> {
        let (folder, name) = url.rsplit_once('/').unwrap_or_default();
        let Some((markers, JobCommit { added, removed })) = self.0.get(folder) else { return Ok(true) };
        if removed.contains(name) || added.contains(name) {
            return Ok(!removed.contains(name));
        } else if name.starts_with('_') {
            // A wildcard may match the markers themselves, and `_SUCCESS`.
            return Ok(!is_jobs_marker(name));
        }
        let id =
            job_of(name).ok_or_else(|| undecided(format!("no marker of the jobs in its folder names \"{url}\"")))?;
        Ok([STARTED, COMMITTED].iter().all(|kind| !markers.contains(&format!("{kind}{id}"))))
    }
}

/// The id of the job on Databricks that has written a file with this name.
pub fn job_of(name: &str) -> Option<&str> {
    name.split_once("tid-")?.1.split(|it: char| !it.is_ascii_digit()).next().filter(|id| !id.is_empty())
}

fn unreadable(url: &str, reason: impl Display) -> Error {
    undecided(format!("\"{url}\" can't be read as a log of commits: {reason}"))
}

fn undecided(reason: String) -> Error {
    SqlState::NOT_SUPPORTED.error(format!(
        "which of the files Spark has committed is not known, as {reason}. Have Spark copy the rows to another folder; or, if all \
         these files count, add the option PLAIN_FILES"
    ))
}
