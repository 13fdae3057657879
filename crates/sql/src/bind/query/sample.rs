//! `TABLESAMPLE`, as a filter that keeps each row with the same chance. Rows are stored in no pages, so `SYSTEM` is `BERNOULLI`.
//!
//! A one-off read draws anew each time. With `REPEATABLE`, and in a view, a row's fate is a hash of the seed and its key, so a
//! change to a row finds it as its insertion did. Without a key, all its values and its number among equal rows stand for one.

use seamline_core::catalog::Kind;
use seamline_core::plan::Ranking;
use seamline_core::{Result, SqlState};
use sqlparser::ast::{Expr, ObjectName, TableSample, TableSampleKind, TableSampleMethod};

use super::Table;
use crate::bind::{Binder, Clause};
use crate::error::{refuse, unsupported};
use crate::rel::Window;
use crate::scalar::{Bytes, Comparison, Function, Scalar, Strings};
use crate::value::Type;

const INVALID_SEED: SqlState = SqlState::new("2202G");
const INVALID_SAMPLE_SIZE: SqlState = SqlState::new("2202H");

impl Binder<'_> {
    pub(super) fn sampled(&mut self, name: &ObjectName, has_alias: bool, sample: &TableSampleKind) -> Result<Table> {
        let (TableSampleKind::BeforeTableAlias(sample) | TableSampleKind::AfterTableAlias(sample)) = sample;
        let (share, seed) = (self.share_of(sample)?, self.seed_of(sample)?);
        let (_, own_name, _) = self.qualified(name)?;
        let is_cte = name.0.len() == 1 && self.ctes.iter().any(|cte| cte.name == own_name);
        let found = if self.is_stored { self.stored_relation(name)? } else { self.existing(name).ok() };
        let is_plain_view =
            found.is_some_and(|(_, it)| matches!(&it.kind, Kind::PlainView(sql) if !sql.is_materialized));
        refuse([(is_cte || is_plain_view, "TABLESAMPLE of anything but a table or a materialized view")])?;
        let keyed = self.scope().keys.len();
        let Table { mut rel, columns } = self.relation(name, has_alias)?;
        if share == 1.0 {
            return Ok(Table { rel, columns });
        } else if sample.seed.is_none() && self.references.is_none() && !self.is_stored {
            let draw = Scalar::random(&mut self.ids, Type::Double);
            let test = draw.compare(Comparison::Less, Scalar::literal(Type::Double, share));
            return Ok(Table { rel: rel.filter(vec![test]), columns });
        }

        let key = self.scope().keys.get(keyed).map(|(key, _)| key.clone());
        let vars = columns.iter().map(|it| it.var).filter(|var| key.as_ref().is_none_or(|key| key.contains(&var.id)));
        let mut identity = Vec::from_iter(vars.map(Scalar::from));
        identity.iter().for_each(|value| self.mention(value));
        if key.is_none() {
            let copy = self.ids.var(Type::BigInt);
            rel = rel.windows(vec![(copy, Window::rank(Ranking::RowNumber, identity.clone(), Vec::new()))]);
            identity.push(copy.into());
        }
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let parts = [text(","), text(&seed.to_string())].into_iter();
        let parts = parts.chain(identity.into_iter().map(|value| value.cast(Type::Text).or_else(text(""))));
        let joined = Scalar::call(Function::Strings(Strings::Join), parts.collect(), Type::Text);
        let bytes = Scalar::call(Function::Bytes(Bytes::OfText), vec![joined, text("UTF8")], Type::Bytea);
        let hash = Scalar::call(Function::Bytes(Bytes::Md5), vec![bytes], Type::Text).or_null();
        let test = hash.compare(Comparison::Less, text(&format!("{:016x}", (share * 2f64.powi(64)) as u64)));
        Ok(Table { rel: rel.filter(vec![test]), columns })
    }

    /// The share of rows to keep, from 0 to 1.
    fn share_of(&mut self, sample: &TableSample) -> Result<f64> {
        let (Some(TableSampleMethod::Bernoulli | TableSampleMethod::System), Some(size), None, None) =
            (sample.name, sample.quantity.as_ref().filter(|it| it.unit.is_none()), &sample.bucket, &sample.offset)
        else {
            return Err(unsupported("TABLESAMPLE, other than as BERNOULLI (percent) or SYSTEM (percent),"));
        };
        let invalid = || INVALID_SAMPLE_SIZE.error("sample percentage must be between 0 and 100");
        let percent = self.sample_argument(&size.value, "TABLESAMPLE")?;
        percent.filter(|it| (0.0..=100.0).contains(it)).map(|it| it / 100.0).ok_or_else(invalid)
    }

    /// The seed after `REPEATABLE`, or 0.
    fn seed_of(&mut self, sample: &TableSample) -> Result<f64> {
        let Some(seed) = &sample.seed else { return Ok(0.0) };
        let seed = self.sample_argument(&Expr::Value(seed.value.clone()), "REPEATABLE")?;
        seed.ok_or_else(|| INVALID_SEED.error("TABLESAMPLE REPEATABLE parameter cannot be null"))
    }

    fn sample_argument(&mut self, written: &Expr, clause: &'static str) -> Result<Option<f64>> {
        let value = self.scoped(Clause::Row(clause), |binder| {
            let value = binder.expr(written)?;
            binder.assign(value, Type::Double, |ty| format!("argument of {clause} must be a number, not type {ty}"))
        })?;
        let value = value.as_literal().ok_or_else(|| unsupported(format!("a computed argument of {clause}")))?;
        Ok(value.and_then(|it| it.parse().ok()).or(self.describing.then_some(0.0)))
    }
}
