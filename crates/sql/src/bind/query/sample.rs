//! `TABLESAMPLE`, as a filter that keeps each row with the same chance. Rows are stored in no pages, so `SYSTEM` is `BERNOULLI`.
//!
//! A one-off read draws anew each time. With `REPEATABLE`, and in a view, a row's fate is a hash of the seed and its key, so a
//! change to a row finds it as its insertion did. Without a key, it is a hash of all its values.

use datafusion::sql::sqlparser::ast::{ObjectName, TableSample, TableSampleKind, TableSampleMethod};
use seamline_core::catalog::Kind;
use seamline_core::{Result, SqlState};

use super::Table;
use crate::bind::{Binder, Clause};
use crate::error::{refuse, unsupported};
use crate::rel::{Rel, Source};
use crate::scalar::{Bytes, Comparison, Function, Scalar, Strings};
use crate::value::Type;

const INVALID_SAMPLE_SIZE: SqlState = SqlState::new("2202H");

impl Binder<'_> {
    pub(super) fn sampled(&mut self, name: &ObjectName, has_alias: bool, sample: &TableSampleKind) -> Result<Table> {
        let (TableSampleKind::BeforeTableAlias(sample) | TableSampleKind::AfterTableAlias(sample)) = sample;
        let share = self.share_of(sample)?;
        let (_, own_name, _) = self.qualified(name)?;
        let is_cte = name.0.len() == 1 && self.ctes.iter().any(|cte| cte.name == own_name);
        let found = if self.is_stored { self.stored_relation(name)? } else { self.existing(name).ok() };
        let is_plain_view =
            found.is_some_and(|(_, it)| matches!(&it.kind, Kind::PlainView(sql) if !sql.is_materialized));
        refuse([(is_cte || is_plain_view, "TABLESAMPLE of anything but a table or a materialized view")])?;
        let table = self.relation(name, has_alias)?;
        let is_repeatable = sample.seed.is_some() || self.references.is_some() || self.is_stored;
        let test = match share {
            1.0 => return Ok(table),
            _ if !is_repeatable => Scalar::random(&mut self.ids, Type::Double)
                .compare(Comparison::Less, Scalar::literal(Type::Double, share)),
            _ => {
                let text = |text: &str| Scalar::literal(Type::Text, text);
                let seed = sample.seed.as_ref().and_then(|seed| seed.value.to_string().parse::<f64>().ok());
                let mut parts = vec![text(","), text(&seed.unwrap_or_default().to_string())];
                for value in identity(&table) {
                    self.mention(&value);
                    parts.push(value.cast(Type::Text));
                }
                let joined = Scalar::call(Function::Strings(Strings::Join), parts, Type::Text);
                let bytes = Scalar::call(Function::Bytes(Bytes::OfText), vec![joined, text("UTF8")], Type::Bytea);
                let hash = Scalar::call(Function::Bytes(Bytes::Md5), vec![bytes], Type::Text).or_null();
                hash.compare(Comparison::Less, text(&format!("{:016x}", (share * 2f64.powi(64)) as u64)))
            }
        };
        Ok(Table { rel: table.rel.filter(vec![test]), ..table })
    }

    /// The share of rows to keep, from 0 to 1.
    fn share_of(&mut self, sample: &TableSample) -> Result<f64> {
        let (Some(TableSampleMethod::Bernoulli | TableSampleMethod::System), Some(size), None, None) =
            (sample.name, sample.quantity.as_ref().filter(|it| it.unit.is_none()), &sample.bucket, &sample.offset)
        else {
            return Err(unsupported("TABLESAMPLE, other than as BERNOULLI (percent) or SYSTEM (percent),"));
        };
        let percent = self.scoped(Clause::Row("TABLESAMPLE"), |binder| {
            let percent = binder.expr(&size.value)?;
            binder
                .assign(percent, Type::Double, |ty| format!("argument of TABLESAMPLE must be type real, not type {ty}"))
        })?;
        let percent = percent.as_literal().ok_or_else(|| unsupported("TABLESAMPLE of a size that is no constant"))?;
        let percent = percent.and_then(|it| it.parse().ok()).or(self.describing.then_some(0.0));
        let invalid = || INVALID_SAMPLE_SIZE.error("sample percentage must be between 0 and 100");
        percent.filter(|it| (0.0..=100.0).contains(it)).map(|it: f64| it / 100.0).ok_or_else(invalid)
    }
}

/// The values that tell a relation's rows apart, as far as any do.
fn identity(table: &Table) -> Vec<Scalar> {
    match &table.rel {
        Rel::Scan(Source::Relation(_, relation), columns) if !relation.key().is_empty() => {
            relation.key().iter().map(|&index| columns[index].0.into()).collect()
        }
        _ => table.vars().into_iter().map(Scalar::from).collect(),
    }
}
