//! Users' functions. Each is one expression, which is inlined where it is called. [`Noun::Function`] says how one is stored.

use std::sync::Arc;

use seamline_core::access::{AccessChange, Named, RoleName};
use seamline_core::catalog::name::{qualify, split};
use seamline_core::catalog::{Column, Kind, Noun, Reference, Relation, Sql};
use seamline_core::cluster::Command;
use seamline_core::{Error, RelationId, Result};
use sqlparser::ast::ObjectName;

use super::define::{bytes_of, reference};
use crate::bind::Binder;
use crate::bind::columns::{FromItem, Name};
use crate::bind::expr::Value;
use crate::bind::expr::coerce::is_implicit;
use crate::bind::expr::signature::undefined;
use crate::bind::expr::time::declared_column;
use crate::bind::expr::zone::Zones;
use crate::error::{
    DUPLICATE_FUNCTION, INVALID_FUNCTION_DEFINITION, TYPE_MISMATCH, UNDEFINED_FUNCTION, refuse, unsupported,
};
use crate::parse::{FunctionBody, NewColumn, NewFunction, fold};
use crate::scalar::Scalar;
use crate::value::Type;

/// As in PostgreSQL, their types have no length or precision.
fn parameters(written: &[NewColumn]) -> Result<Vec<Column>> {
    let parameter = |NewColumn { name, data_type, default, .. }: &NewColumn| {
        let ty = Type::of(&declared_column(String::new(), data_type)?).unbounded();
        Ok(Column { default: default.clone(), ..ty.column_named(fold(name)) })
    };
    written.iter().map(parameter).collect()
}

fn has_types(function: &Relation, parameters: &[Column]) -> bool {
    function.columns.iter().map(Type::of).eq(parameters.iter().map(Type::of))
}

fn missing(function: &ObjectName) -> Error {
    UNDEFINED_FUNCTION.error(format!("function {function} does not exist"))
}

impl<'a> Binder<'a> {
    pub(in crate::bind) fn find_function(
        &self,
        written: &ObjectName,
    ) -> Result<Option<(RelationId, &'a Arc<Relation>)>> {
        let (schema, name, at) = self.qualified(written)?;
        let by_name = || self.find(&self.find_name(schema.as_deref(), &format!("{name}()"))?);
        let found = self.stored_literal_at(at).or_else(by_name);
        Ok(found.filter(|(_, it)| it.noun() == Noun::Function))
    }

    pub(in crate::bind) fn existing_function(&self, written: &ObjectName) -> Result<(RelationId, &'a Arc<Relation>)> {
        self.find_function(written)?.ok_or_else(|| missing(written))
    }

    pub(in crate::bind) fn create_function(&mut self, new: &NewFunction) -> Result<Command> {
        let (name, columns) = (self.new_name(&new.name)?, parameters(&new.parameters)?);
        let zone = (!new.is_quoted).then(|| self.zones.literals.clone().unwrap_or("UTC".into()));
        let sql = Sql { text: new.definition.clone(), zone, ..Sql::default() };
        let (schema, name) = split(&name);
        let mut function = Relation::new(qualify(schema, &format!("{name}()")), columns, Kind::PlainView(sql.clone()));
        if let Some((_, old)) = self.find(&function.name) {
            refuse([(!has_types(old, &function.columns), "a second function of the same name")])?;
            if !new.replace {
                return Err(
                    DUPLICATE_FUNCTION.error(format!("function \"{name}\" already exists with same argument types"))
                );
            }
        }
        for (place, parameter) in function.columns.iter().enumerate() {
            let clashes = |earlier: &Column| {
                earlier.name == parameter.name && !earlier.name.is_empty()
                    || earlier.default.is_some() && parameter.default.is_none()
            };
            if function.columns[..place].iter().any(clashes) {
                return Err(INVALID_FUNCTION_DEFINITION
                    .error("parameters must have different names, and those with defaults come last"));
            }
            self.check_default(parameter)?;
        }

        let mut binder = Binder::new(self.context, &sql.text, Vec::new(), false);
        binder.references = Some(Vec::new());
        let arguments = function.columns.iter().map(|parameter| binder.ids.var(Type::of(parameter)).into()).collect();
        binder.function_body(&function, arguments).map_err(|error| Error { position: None, ..error })?;
        let mut references = Vec::from_iter(binder.references.take().into_iter().flatten().map(|it| it.0));
        refuse([(
            !binder.scope().subqueries.is_empty() || references.iter().any(|it| !it.is_literal),
            "a subquery in a function",
        )])?;
        references.sort_by_key(|reference| reference.at.start);
        references.dedup_by_key(|reference| reference.at.start);
        binder.needs.take().into_iter().for_each(|need| self.need(need));
        self.binding.borrow_mut().merge(binder.binding.take());

        function.kind = Kind::PlainView(Sql { references, ..sql.clone() });
        Ok(if new.replace {
            Command::Replace(function)
        } else {
            Command::Create { relation: function, if_not_exists: false }
        })
    }

    pub(in crate::bind) fn drop_function(
        &self,
        name: &ObjectName,
        written: Option<&[NewColumn]>,
        if_exists: bool,
        cascade: bool,
    ) -> Result<Command> {
        match self.function_taking(name, written)? {
            Some(function) => {
                Ok(Command::Drop { names: vec![function.name.clone()], noun: Noun::Function, if_exists, cascade })
            }
            None if if_exists => Ok(Command::Together(Vec::new())),
            None => Err(missing(name)),
        }
    }

    pub(in crate::bind) fn transfer_function(
        &self,
        name: &ObjectName,
        written: Option<&[NewColumn]>,
        to: &RoleName,
    ) -> Result<Command> {
        let function = self.function_taking(name, written)?.ok_or_else(|| missing(name))?;
        Ok(Command::Access(AccessChange::Owner(Named::Relation(function.name.clone()), to.clone())))
    }

    /// The function with this name, if it has the types of any parameters that are `written`.
    fn function_taking(&self, name: &ObjectName, written: Option<&[NewColumn]>) -> Result<Option<&'a Relation>> {
        let (types, found) = (written.map(parameters).transpose()?, self.find_function(name)?.map(|(_, it)| &**it));
        Ok(found.filter(|it| types.is_none_or(|types| has_types(it, &types))))
    }

    /// Whether a name is known to be that of a user's function, so that no built-in one can be meant: by its schema, or in
    /// stored SQL by its reference.
    pub(in crate::bind) fn is_users_function(&self, written: &ObjectName) -> Result<bool> {
        let (schema, _, at) = self.qualified(written)?;
        if self.is_stored {
            return Ok(self.stored_literal_at(at).is_some());
        }
        Ok(schema.is_some_and(|it| self.context.catalog.has_schema(&it)) && self.find_function(written)?.is_some())
    }

    /// Stored SQL calls only the functions that it is known to depend on.
    fn may_call(&self, function: RelationId) -> bool {
        !self.is_stored || self.stored_references.iter().any(|it| it.relation == function)
    }

    /// A call of the user's function with this name, if there is one.
    pub(in crate::bind) fn inline_function(
        &mut self,
        written: &ObjectName,
        values: Vec<Value>,
    ) -> Result<Option<Scalar>> {
        let Some((id, function)) = self.find_function(written)? else { return Ok(None) };
        if !self.may_call(id) {
            return Err(unsupported("a user's function in a DEFAULT"));
        }
        let fits = |(value, parameter): (&Value, _)| value.ty().is_none_or(|ty| is_implicit(ty, Type::of(parameter)));
        let left_out = function.columns.get(values.len()..);
        if !left_out.is_some_and(|rest| rest.iter().all(|it| it.default.is_some()))
            || !values.iter().zip(&function.columns).all(fits)
        {
            return Err(undefined(&self.qualified(written)?.1, &values));
        }
        let (given, mut values, mut arguments) = (values.len(), values.into_iter(), Vec::new());
        for parameter in &function.columns {
            arguments.push(match values.next() {
                Some(value) => self.convert(value, Type::of(parameter))?,
                None => self.default(parameter)?,
            });
        }
        if let Some(references) = &mut self.references {
            let called = reference(id, function, bytes_of(written, self.text), true);
            references.push((Reference { is_literal: true, columns: Vec::new(), ..called }, Vec::new()));
        }

        let (sql, mut zones) = (function.sql().expect("its definition"), self.zones.clone());
        if sql.zone.is_some() {
            zones.literals = Zones::all(sql.zone.clone()).literals;
        } else {
            arguments = self.in_one_collation(arguments, given);
        }
        let (value, clocks) = self.apart(&sql.text, |binder| {
            (binder.zones, binder.stored_references) = (zones, sql.references.clone());
            Ok((binder.function_body(function, arguments)?, std::mem::take(&mut binder.scope().subqueries)))
        })?;
        self.scope().subqueries.extend(clocks);
        Ok(Some(value))
    }

    /// The result of the function whose definition is this binder's text.
    pub(super) fn function_body(&mut self, function: &Relation, arguments: Vec<Scalar>) -> Result<Scalar> {
        let FunctionBody { returns, is_strict, expr, .. } = FunctionBody::parse(self.text)?;
        let ty = Type::of(&declared_column(String::new(), &returns)?).unbounded();
        let item = FromItem::alias(split(&function.name).1.trim_end_matches("()").into());
        let name = |(parameter, value): (&Column, &Scalar)| {
            Name::new(Some(item.clone()), parameter.name.clone(), value.clone())
        };
        self.scope().names = function.columns.iter().zip(&arguments).map(name).collect();
        let are_given =
            Scalar::all(arguments.iter().filter(|_| is_strict).map(|value| value.is_null().not()).collect());
        let outer_arguments = self.in_c.in_default.len();
        // Only a body that isn't quoted keeps the zone of its creation.
        if function.sql().is_some_and(|sql| sql.zone.is_some()) {
            let texts = arguments.iter().filter(|it| it.ty.is_collatable() && it.ty != Type::Name);
            self.in_c.in_default.extend(texts.cloned());
        }
        self.arguments = arguments;

        let value = self.expr(&expr);
        self.in_c.in_default.truncate(outer_arguments);
        let value = value?;
        let scope = self.scope();
        let is_of_one_row = scope.aggregates.is_empty()
            && scope.groupings.is_empty()
            && scope.windows.is_empty()
            && scope.sets.is_empty();
        refuse([(!is_of_one_row, "an aggregate, a window or a set in a function")])?;
        let value = self.assign(value, ty, |given| {
            format!("return type mismatch in function declared to return {ty}: its body gives {given}")
        });
        let value = value.map_err(|error| {
            if error.state == TYPE_MISMATCH { Error { state: INVALID_FUNCTION_DEFINITION, ..error } } else { error }
        })?;
        Ok(are_given.into_iter().fold(value, Scalar::only_if))
    }
}
