//! Conversions that give NULL or false for a bad value, where others would fail the whole query or view.

use seamline_core::{Error, Result};
use sqlparser::ast::{DataType, FunctionArgumentClause, FunctionArgumentList};
use sqlparser::tokenizer::Token;

use super::call::{arguments, as_path};
use super::coerce::Value;
use super::signature::undefined;
use super::time::declared_column;
use crate::bind::Binder;
use crate::error::{refuse, unsupported};
use crate::parse::reparse;
use crate::scalar::{Function, JsonPath, Scalar};
use crate::value::{Object, Type};

/// What a `conversion` makes of an `operand`, or NULL where it fails. The operand's own errors stay errors.
fn attempted(operand: &Scalar, conversion: Scalar) -> Scalar {
    match operand.can_fail() {
        true => conversion.or_null().only_if(operand.is_null().not()),
        false => conversion.or_null(),
    }
}

/// Fails for the types whose values are looked up in the catalog.
fn refuse_names(ty: Type) -> Result<()> {
    let is_name = matches!(ty, Type::Oid(kind) if kind != Object::Any);
    refuse([(is_name, "trying a conversion to regclass or its kin (use to_regclass)")])
}

impl Binder<'_> {
    /// `try_cast`.
    pub(super) fn try_cast(&mut self, value: Value, to: &DataType) -> Result<Scalar> {
        let operand = match value {
            Value::Typed(operand) => operand,
            untyped => self.convert(untyped, Type::Text)?,
        };
        let conversion = self.cast_as_written(operand.clone().into(), to)?;
        refuse_names(conversion.ty).map(|()| attempted(&operand, conversion))
    }

    /// `pg_input_is_valid`. Unlike a cast, it doesn't cut a text that is too long for its type.
    pub(super) fn input_is_valid(&mut self, text: &Value, type_name: &Value) -> Result<Scalar> {
        const NAME: &str = "pg_input_is_valid";
        let (text, type_name) = (self.argument(NAME, text, Type::Text)?, self.argument(NAME, type_name, Type::Text)?);
        let Some(name) = type_name.as_literal().ok_or_else(|| unsupported(format!("{NAME} of a computed type")))?
        else {
            return Ok(Scalar::null(Type::Boolean));
        };
        let written = reparse(name, |parser| {
            let written = parser.parse_data_type()?;
            parser.expect_token(&Token::EOF).map(|_| written)
        });
        let written = written.map_err(|error| Error { position: None, ..error })?;
        let ty = Type::of(&declared_column(String::new(), &written)?);
        refuse_names(ty)?;
        let value = self.convert(text.clone().into(), ty)?.or_null();
        Ok(value.is_null().not().only_if(text.is_null().not()))
    }

    /// `json_value(document, path [RETURNING type])`.
    pub(super) fn json_value(&mut self, list: &FunctionArgumentList) -> Result<Scalar> {
        let written = arguments(&list.args)?;
        let values = self.exprs(written.into_iter().map(as_path))?;
        let [document, path] = <[_; 2]>::try_from(values).map_err(|values| undefined("json_value", &values))?;
        let operands = vec![self.cast(document, Type::Jsonb)?, self.argument("json_value", &path, Type::Text)?];
        let found = Scalar::call(Function::JsonPath(JsonPath::Value), operands.clone(), Type::Text);
        // So that a view with a path that can't be read is refused when it is created.
        let sample = vec![Scalar::literal(Type::Jsonb, "null"), operands[1].clone()];
        if operands[1].as_literal().is_some() {
            Scalar::call(Function::JsonPath(JsonPath::Value), sample, Type::Text).constant()?;
        }
        let ty = match &list.clauses[..] {
            [] => return Ok(found),
            [FunctionArgumentClause::JsonReturningClause(clause)] => super::sql_type(&clause.data_type)?,
            _ => return Err(unsupported("this clause in json_value")),
        };
        refuse([(matches!(ty, Type::Json | Type::Jsonb), "json_value RETURNING JSON (use jsonb_path_query_first)")])?;
        refuse_names(ty)?;
        Ok(attempted(&found, self.convert(found.clone().into(), ty)?))
    }
}
