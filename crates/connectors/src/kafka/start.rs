//! The option `start_at`. It is turned into offsets when it is set, so it means the same after any restart.

use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use seamline_core::Result;
use seamline_sql::Type;

use super::brokers::{Bounds, Brokers, Offsets};
use super::settings::{Settings, Start};
use super::thread;
use crate::options::invalid;

const FORMS: &str = "the option \"start_at\" must be earliest, latest, a timestamp, or a list of partition=offset";

enum StartAt {
    Latest,
    /// In milliseconds since 1970.
    Time(i64),
    Offsets(Offsets),
}

/// What a value of the option comes to now.
pub async fn resolve(value: Option<&str>, settings: &Settings) -> Result<Option<Start>> {
    let start_at = match value.map(str::trim).unwrap_or("earliest") {
        text if text.eq_ignore_ascii_case("earliest") => return Ok(None),
        text if text.eq_ignore_ascii_case("latest") => StartAt::Latest,
        text if text.contains('=') => StartAt::Offsets(offsets(text).ok_or_else(|| invalid(FORMS))?),
        text => {
            let time = Type::TimestampTz.parse([Some(text)]).map_err(|_| invalid(FORMS))?;
            StartAt::Time((time.as_primitive::<TimestampMicrosecondType>().value(0).max(0) + 999) / 1000)
        }
    };
    let settings = settings.clone();
    let resolved = thread::spawn(move || Brokers::new(settings), move |brokers| start_at.resolve(brokers))?;
    resolved.await.map(Some).map_err(|error| invalid(format!("start_at can't be set: {}", error.message)))
}

fn offsets(text: &str) -> Option<Offsets> {
    let entry = |(partition, offset): (&str, &str)| partition.trim().parse().ok().zip(offset.trim().parse().ok());
    let offsets: Offsets = text.split(',').map(|item| entry(item.split_once('=')?)).collect::<Option<_>>()?;
    (offsets.len() == text.split(',').count()).then_some(offsets)
}

impl StartAt {
    fn resolve(self, brokers: &Brokers) -> Result<Start> {
        let now_ms = chrono::Utc::now().timestamp_millis();
        let Bounds { starts, ends } = brokers.bounds()?;
        let start = match self {
            _ if ends.is_empty() => return Err(invalid("the topic does not exist")),
            Self::Latest => Start { offsets: ends.clone(), time: None, latest_at_ms: Some(now_ms) },
            Self::Time(ms) => {
                Start { offsets: brokers.offsets_at(ms, &ends)?, time: Some((ms, ends.clone())), latest_at_ms: None }
            }
            Self::Offsets(offsets) if offsets.keys().eq(ends.keys()) => Start { offsets, ..Start::default() },
            Self::Offsets(_) => {
                return Err(invalid(format!("it must list just the partitions 0 to {}", ends.len() - 1)));
            }
        };
        for (partition, &offset) in &start.offsets {
            let (first, end, name) = (starts[partition], ends[partition], brokers.settings.producer(*partition));
            if offset > end {
                return Err(invalid(format!("{name} ends at offset {end}")));
            } else if !brokers.settings.is_partial
                && (offset < first || start.time.is_some() && offset == first && first > 0)
            {
                return Err(invalid(format!(
                    "the messages of {name} before offset {first} have been deleted, so the table may lack rows. To accept \
                     that, add the option history = 'partial'"
                )));
            }
        }
        Ok(start)
    }
}
