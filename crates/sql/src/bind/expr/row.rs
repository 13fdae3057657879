//! Rows as values: `(a, b)`, `ROW(a, b)`, and the name of an item of `FROM`.
//!
//! No type holds a row. So one may stand only where it is taken apart at once: in a comparison, a test for NULL, a `count`, or JSON.

use seamline_core::Result;
use sqlparser::ast::{Expr, FunctionArguments, ObjectName};

use super::array::array_of;
use super::call::arguments;
use super::unnest;
use crate::bind::Binder;
use crate::bind::columns::{Found, ItemKind};
use crate::error::unsupported;
use crate::parse::fold;
use crate::scalar::{Documents, Function, Scalar};
use crate::value::Type;

struct Row {
    fields: Vec<(String, Scalar)>,
    /// If an outer join may leave the row itself NULL, a test that it has not.
    is_present: Option<Scalar>,
}

/// The name and the arguments of a plain call.
pub(super) fn as_call(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(call) = unnest(expr) else { return None };
    let (FunctionArguments::List(list), [name], None, None) = (&call.args, &call.name.0[..], &call.over, &call.filter)
    else {
        return None;
    };
    Some((fold(name.as_ident()?), arguments(&list.args).ok()?))
}

/// The fields of a row that is written out.
pub(super) fn listed(expr: &Expr) -> Option<Vec<&Expr>> {
    match unnest(expr) {
        Expr::Tuple(fields) => Some(fields.iter().collect()),
        _ => as_call(expr).filter(|(name, _)| name == "row").map(|(_, fields)| fields),
    }
}

impl Binder<'_> {
    pub(super) fn is_row(&self, expr: &Expr) -> bool {
        listed(expr).is_some() || self.whole_item(expr).is_some()
    }

    /// The item of `FROM` that an expression names. A column of that name comes first.
    fn whole_item(&self, expr: &Expr) -> Option<ObjectName> {
        match unnest(expr) {
            Expr::QualifiedWildcard(item, _) => Some(item.clone()),
            Expr::Identifier(written) => {
                let (name, mut names) = (fold(written), self.scopes.iter().flat_map(|scope| &scope.names));
                let is_item = names
                    .clone()
                    .flat_map(|own| &own.item)
                    .any(|item| item.name == name && item.kind != ItemKind::Values);
                (is_item && names.all(|own| own.column != name)).then(|| written.clone().into())
            }
            _ => None,
        }
    }

    /// `bind` binds each field that is written out.
    fn fields_of(&mut self, expr: &Expr, bind: impl Fn(&mut Self, &Expr) -> Result<Scalar>) -> Result<Row> {
        let Some(item) = self.whole_item(expr) else {
            let fields = listed(expr).expect("a row").into_iter().zip(1..);
            let fields =
                fields.map(|(field, number)| Ok((format!("f{number}"), self.deeper(|binder| bind(binder, field))?)));
            return Ok(Row { fields: fields.collect::<Result<_>>()?, is_present: None });
        };
        let (level, item) = self.find_item(&item)?;
        let names = Vec::from_iter(self.scopes[level].names.iter().filter(|name| name.is_of(&item)).cloned());
        let ids = Vec::from_iter(names.iter().map(|name| name.value.as_var().map_or(0, |var| var.id)));
        let is_witness = |id| {
            self.scopes
                .iter()
                .any(|scope| scope.matched.contains(id) || scope.keys.iter().any(|key| key.0.contains(id)))
        };
        let witness = match self.scopes.iter().any(|scope| scope.padded.contains(&ids[0])) {
            true => Some(
                ids.iter()
                    .position(is_witness)
                    .ok_or_else(|| unsupported("a whole row of an outer join's side that has no key"))?,
            ),
            false => None,
        };
        let fields =
            Vec::from_iter(names.into_iter().map(|name| (name.column, self.read(Found { level, value: name.value }))));
        Ok(Row { is_present: witness.map(|place| fields[place].1.is_null().not()), fields })
    }

    /// A row as `json`, to become a part of a `whole` of either type.
    pub(super) fn row_as_json(&mut self, expr: &Expr, whole: Type) -> Result<Scalar> {
        let bind = |binder: &mut Self, field: &Expr| {
            if binder.is_row(field) { binder.row_as_json(field, whole) } else { binder.scalar(field) }
        };
        let Row { fields, is_present } = self.fields_of(expr, bind)?;
        if fields.is_empty() {
            return Ok(Scalar::literal(Type::Json, "{}"));
        }
        let parts = fields.into_iter().flat_map(|(name, value)| [Scalar::literal(Type::Text, name), value]);
        let json = Scalar::call(
            Function::Documents(Documents::Row),
            parts.map(|part| self.as_json(part, whole)).collect(),
            Type::Json,
        );
        Ok(is_present.into_iter().fold(json, Scalar::only_if))
    }

    /// One value that is the same for two rows just if they are not distinct.
    pub(super) fn row_key(&mut self, expr: &Expr) -> Result<Scalar> {
        let bind = |binder: &mut Self, field: &Expr| {
            if binder.is_row(field) { binder.row_key(field) } else { binder.scalar(field) }
        };
        let Row { fields, is_present } = self.fields_of(expr, bind)?;
        let keys = fields.into_iter().map(|(_, value)| Ok(value.equality_key()?.cast(Type::Text)));
        let key = array_of(keys.collect::<Result<_>>()?, Type::Text)?.cast(Type::Text);
        Ok(is_present.into_iter().fold(key, Scalar::only_if))
    }

    /// `IS NULL`, or `IS NOT NULL`. Each must hold of all fields.
    pub(super) fn row_is_null(&mut self, expr: &Expr, negated: bool) -> Result<Scalar> {
        let fields = self.fields_of(expr, Self::scalar)?.fields;
        let tests = fields.iter().map(|(_, value)| super::negate_if(negated, value.is_null()));
        Ok(Scalar::all(tests.collect()).unwrap_or(Scalar::boolean(true)))
    }
}
