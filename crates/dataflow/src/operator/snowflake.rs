//! Following a change back through a chain of broadcast joins, to a key that the large side has.
//!
//! In `sales JOIN stores USING (store) JOIN cities USING (city)`, no sale has a city. But the sales that reach a changed city are among
//! those of the stores in it. So the stores are searched for the city, and the sales for those stores.

use seamline_core::expr::Expr;
use seamline_core::plan::JoinKind;
use seamline_core::{Changes, Result};
use seamline_store::{Key, Trace};

use crate::Host;
use crate::broadcast::{HashTable, Rescan};
use crate::output::{ProbeId, Sink, Transform};
use crate::scalar::Scalar;

/// How some of a probe's key comes from the matches of an earlier probe.
pub(super) struct Link {
    pub from: ProbeId,
    /// Those places in the key, and the column of the earlier probe's input that each has.
    places: Vec<usize>,
    columns: Vec<Scalar>,
}

impl Link {
    /// That of one of the probes of `sinks`, if it has one.
    pub fn of(sinks: &[Sink], id: ProbeId) -> Option<Self> {
        let (before, probe) = sinks.iter().find_map(|sink| {
            sink.transforms.iter().enumerate().find_map(|(place, transform)| match transform {
                Transform::Probe(probe) if probe.id == id => Some((&sink.transforms[..place], probe)),
                _ => None,
            })
        })?;
        let sources = Vec::from_iter(probe.key.iter().map(|&column| source(before, column)));
        let (from, _) = sources.iter().find_map(|source| *source)?;
        let linked = sources.into_iter().enumerate().filter_map(|(place, source)| {
            source.filter(|(id, _)| *id == from).map(|(_, column)| (place, Scalar::from(&Expr::Column(column))))
        });
        let (places, columns) = linked.unzip();
        Some(Self { from, places, columns })
    }

    /// The keys of the earlier probe through which a row may reach these `keys` of the later one, given the earlier one's `input`.
    pub async fn keys_before(&self, host: &Host, input: &Trace, keys: &Changes) -> Result<Changes> {
        let keys = HashTable::new(keys.project(&self.places), &Vec::from_iter(0..self.places.len()));
        let (store, compiler, page_rows) = (&host.store, &*host.compiler, host.tuning.page_rows(input));
        let rescan = Rescan { store, compiler, trace: input, key: &self.columns, page_rows };
        let (mut range, columns) = (Key::everything(), input.layout().key_columns());
        let mut found = vec![input.layout().of_key().nothing()];
        while !range.is_empty() {
            found.extend(rescan.next(&mut range, &keys, &columns).await?.map(|rows| rows.project(&columns).decoded()));
        }
        Ok(Changes::concat(&found))
    }
}

/// The probe among `transforms` whose matches give a `column` of their output as it is, and the column of those.
fn source(transforms: &[Transform], column: usize) -> Option<(ProbeId, usize)> {
    let (last, earlier) = transforms.split_last()?;
    match last {
        Transform::Probe(probe) if column >= probe.width => {
            (probe.kind != JoinKind::Mark).then_some((probe.id, column - probe.width))
        }
        Transform::Probe(_) | Transform::Filter(_) | Transform::NotNull(_) => source(earlier, column),
        Transform::Project(values) if let &Expr::Column(column) = values[column].expr() => source(earlier, column),
        _ => None,
    }
}
