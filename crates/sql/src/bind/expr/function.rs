//! Function calls, and the functions that no fixed signature describes.

use arrow::array::TimestampMicrosecondArray;
use seamline_core::{Error, Result, SqlState};
use sqlparser::ast::helpers::attached_token::AttachedToken;
use sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};
use sqlparser::tokenizer::Location;

use super::aggregate::ARGUMENTS;
use super::aggregate::is_aggregate;
use super::call::{Call, arguments};
use super::catalog::is_of_catalog;
use super::coerce::Value;
use super::library::signatures;
use super::operator::compute;
use super::ordered_set::is_ordered_set;
use super::signature::undefined;
use super::window::{check_null_treatment, is_window_function};
use crate::bind::Binder;
use crate::bind::names::search_path;
use crate::effect::Effect;
use crate::error::{UNDEFINED_FUNCTION, refuse, unmaintainable, unsupported};
use crate::introspect::pg_catalog::access::Inquiry;
use crate::parse::refusal_of_function;
use crate::scalar::{Arithmetic, Comparison, Function, Scalar, Strings, Templates};
use crate::value::{Type, array, time};

/// Functions whose value depends on more than their arguments.
const CHANGING: &str = "clock_timestamp current_catalog current_database current_date current_epoch current_role \
    current_schema current_schemas current_setting current_time current_timestamp current_user gen_random_uuid localtime localtimestamp now \
    pg_backend_pid random session_user statement_timestamp timeofday transaction_timestamp user version";

/// Whether a user's function comes before the built-in one of this name. In PostgreSQL 15 such a call can mean only the user's.
fn yields_to_users(name: &str) -> bool {
    let names = "approx_count_distinct arg_max arg_min bit_and bit_or bit_xor earth_distance json_value max_by min_by \
        pg_input_is_valid";
    names.split(' ').any(|it| it == name)
}

/// PostgreSQL's documented functions that we lack, and the beginnings of whole families of them.
const MISSING: &str = "abbrev acl* acosd acosh area array* asind asinh atan2d atand atanh bit_count bound_box broadcast \
    center cosd cosh cot cotd current_* currval database_to_xml* daterange diagonal diameter enum_* \
    factorial family get_bit get_byte has_* height host hostmask inet_* int4range int8range \
    is_normalized isclosed isempty isopen json* lastval lo_* localtime lower_inc lower_inf make_* \
    masklen min_scale netmask network nextval normalize npoints numrange pg_* phraseto_tsquery \
    plainto_tsquery point query_to_xml* radius range_* regexp_* row row_to_json schema_to_xml* set_bit \
    set_byte set_masklen setseed setval setweight sha* sind sinh slope table_to_xml* tand tanh \
    timeofday to_* trim_array ts_* tsrange tstzrange txid_* unistr upper_inc upper_inf \
    websearch_to_tsquery width xml* xpath*";

impl Binder<'_> {
    pub(in crate::bind) fn function(&mut self, function: &ast::Function) -> Result<Scalar> {
        let (mut name, at) = self.function_name(&function.name)?;
        if self.means_users(&name, function)? {
            name.insert_str(0, "public.");
        }
        let value =
            self.call(name.clone(), function).map_err(|error| self.at(at, with_advice(&name, function, error)))?;
        Ok(match value.as_volatile_call() {
            Some(_) => self.volatile_calls.entry(at).or_insert(value).clone(),
            None => value,
        })
    }

    /// Whether a call with a name that [`yields_to_users`] has as many arguments as a user's function of that name takes.
    fn means_users(&self, name: &str, call: &ast::Function) -> Result<bool> {
        let FunctionArguments::List(list) = &call.args else { return Ok(false) };
        Ok(call.over.is_none() && yields_to_users(name) && self.rival(&call.name, list.args.len())?.is_some())
    }

    /// A function's name, with its schema unless a built-in one may be meant; and where it is written.
    pub(in crate::bind) fn function_name(&self, written: &ast::ObjectName) -> Result<(String, Location)> {
        let ((schema, name, at), is_users) = (self.qualified(written)?, self.is_users_function(written)?);
        Ok((
            schema
                .or_else(|| is_users.then(|| "public".into()))
                .filter(|schema| is_users || schema != "pg_catalog" && schema != "public")
                .map_or(name.clone(), |schema| format!("{schema}.{name}")),
            at,
        ))
    }

    fn call(&mut self, name: String, function: &ast::Function) -> Result<Scalar> {
        refuse([
            (!function.within_group.is_empty() && !is_ordered_set(&name), &format!("{name} WITHIN GROUP")),
            (!matches!(function.parameters, FunctionArguments::None), "a second list of arguments"),
        ])?;
        if let FunctionArguments::Subquery(query) = &function.args {
            refuse([(name != "array", "a subquery without parentheses of its own")])?;
            return self.array_subquery(query);
        }
        if let FunctionArguments::List(list) = &function.args
            && function.over.is_none()
            && function.filter.is_none()
            && function.null_treatment.is_none()
            && let Some(arguments) = self.by_position(&name, &list.args)?
        {
            return self.plain_function(&name, arguments);
        }
        if let (FunctionArguments::List(list), None, None, "json_value") =
            (&function.args, &function.over, &function.filter, name.as_str())
        {
            return self.json_value(list);
        }
        if let (FunctionArguments::List(list), None, None, "earth_distance") =
            (&function.args, &function.over, &function.filter, name.as_str())
            && let Some(distance) = self.earth_distance(&list.args)?
        {
            return Ok(distance);
        }
        let whole_row;
        let mut call = Call {
            name,
            arguments: Vec::new(),
            star: false,
            distinct: false,
            order: &[],
            filter: function.filter.as_deref(),
            nulls: function.null_treatment,
        };
        if let FunctionArguments::List(list) = &function.args {
            call.star = matches!(list.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
            call.arguments = match &list.args[..] {
                _ if call.star => Vec::new(),
                [FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(item))] => {
                    whole_row = ast::Expr::QualifiedWildcard(item.clone(), AttachedToken::empty());
                    vec![&whole_row]
                }
                list => arguments(list)?,
            };
            call.distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
            call.order = match list.clauses.as_slice() {
                [] => &[],
                [FunctionArgumentClause::OrderBy(order)] => order,
                &[FunctionArgumentClause::IgnoreOrRespectNulls(nulls)] => {
                    call.nulls = Some(nulls);
                    &[]
                }
                _ => return Err(unsupported("this clause among a function's arguments")),
            };
        }
        check_null_treatment(&call)?;
        let (name, wrong_kind) = (&call.name, seamline_core::SqlState::WRONG_KIND);
        match &function.over {
            Some(_) if is_ordered_set(name) => Err(unsupported(format!("OVER for the ordered-set aggregate {name}"))),
            None if is_ordered_set(name) => self.ordered_set(&call, &function.within_group),
            Some(over) if is_aggregate(name) || is_window_function(name) => self.window_function(&call, over),
            None if name == "grouping" => self.grouping_bits(&call),
            None if is_aggregate(name) => {
                let is_plain = !call.distinct && call.filter.is_none() && call.order.is_empty();
                if is_plain && self.rival(&function.name, call.arguments.len())?.is_some() {
                    let arguments = self.within(ARGUMENTS, |binder| binder.exprs(call.arguments.iter().copied()))?;
                    self.check_has_no_rival(&function.name, name, &arguments)?;
                }
                self.aggregate(&call)
            }
            None if is_window_function(name) => {
                Err(wrong_kind.error(format!("window function {name} requires an OVER clause")))
            }
            over => {
                let is_of_row = name == "row_to_json" && matches!(call.arguments[..], [row] if self.is_row(row));
                let name = if is_of_row { "to_json" } else { name };
                let arguments = self.arguments_of(name, &call.arguments)?;
                let value = match self.set_in_list(name, &arguments)? {
                    Some(column) => column,
                    None => self.any_function(&function.name, name, arguments)?,
                };
                if over.is_some() || call.star || call.distinct || call.filter.is_some() || !call.order.is_empty() {
                    return Err(wrong_kind.error(format!("{name} is not an aggregate function")));
                }
                Ok(value)
            }
        }
    }

    /// Calls the built-in function with this `name`; or a user's, if that fits better or alone.
    pub(in crate::bind) fn any_function(
        &mut self,
        written: &ast::ObjectName,
        name: &str,
        arguments: Vec<Value>,
    ) -> Result<Scalar> {
        match self.plain_function(name, arguments.clone()) {
            _ if self.prefers_users(written, name, &arguments)? => {
                Ok(self.inline_function(written, arguments)?.expect("it has been found"))
            }
            Err(error)
                if error.state == UNDEFINED_FUNCTION || error.state == SqlState::NOT_SUPPORTED && is_missing(name) =>
            {
                self.inline_function(written, arguments)?.ok_or(error)
            }
            built_in => self.check_has_no_rival(written, name, &arguments).and(built_in),
        }
    }

    pub(in crate::bind) fn plain_function(&mut self, name: &str, mut arguments: Vec<Value>) -> Result<Scalar> {
        if is_changing(name) {
            return self.changing(name, arguments);
        }
        if let Some(value) = self.array_function(name, &arguments)?.or(self.json_function(name, &arguments)?) {
            return Ok(value);
        }
        let text = |text: &str| Scalar::literal(Type::Text, text);
        match (name, arguments.as_slice()) {
            ("coalesce" | "greatest" | "least", [_, ..]) => {
                let mut values = self.unify(arguments, &name.to_ascii_uppercase())?;
                let function = match name {
                    "coalesce" => Function::Coalesce,
                    "greatest" => Function::Greatest,
                    _ => Function::Least,
                };
                let ty = values[0].ty;
                if function != Function::Coalesce {
                    ty.refuse_foreign(name)?;
                    self.check_sortable(&values)?;
                    self.guard_key_orders(&mut values);
                    refuse([(ty.element().unwrap_or(ty) == Type::Json, "comparing values of type json")])?;
                }
                Ok(Scalar::call(function, values, ty))
            }
            ("nullif", [value, other]) => {
                let equal = self.compare(Comparison::Equal, value.clone(), other.clone())?;
                // It is the first value as the comparison saw it, and integers and floats compare as they are.
                let ty = match (value.ty(), other.ty()) {
                    (Some(own), Some(other)) if other.is_float() && !own.is_float() => Type::Double,
                    (Some(Type::Char), Some(other)) if other != Type::Char => Type::Text,
                    (Some(own), Some(Type::Oid(_))) if own.is_integer() => Type::OID,
                    (Some(own), Some(other)) if own.is_integer() && !other.is_integer() => Type::Numeric,
                    (Some(Type::Time), Some(Type::Interval)) => Type::Interval,
                    (Some(Type::Varchar(_)), Some(Type::Character(_))) => Type::Character(None),
                    (Some(Type::Character(_)), Some(Type::Text | Type::Name | Type::Char))
                    | (Some(Type::Varchar(_)), _) => Type::Text,
                    (Some(own), _) => own,
                    (None, other) => {
                        other.filter(|ty| !matches!(ty, Type::Varchar(_))).map_or(Type::Text, Type::unbounded)
                    }
                };
                Ok(equal.choose(Scalar::null(ty), self.convert(value.clone(), ty)?))
            }
            ("concat" | "format", [_, ..]) | ("concat_ws", [_, _, ..]) => {
                if name != "concat" {
                    arguments[0] = self.argument(name, &arguments[0], Type::Text)?.into();
                }
                // Unlike a cast, these print a boolean as one letter.
                let parts = arguments.into_iter().map(|part| match part.settle() {
                    part if part.ty == Type::Boolean => {
                        self.resolve("left", vec![part.cast(Type::Text).into(), Scalar::literal(Type::Int, 1).into()])
                    }
                    part => self.convert(Value::from(part).with_padding(), Type::Text),
                });
                let parts = (name == "concat").then(|| Ok(text(""))).into_iter().chain(parts).collect::<Result<_>>()?;
                let function = if name == "format" {
                    Function::Templates(Templates::Format)
                } else {
                    Function::Strings(Strings::Join)
                };
                Ok(Scalar::call(function, self.guard_encoding(function, parts), Type::Text))
            }
            ("pg_input_is_valid", [text, type_name]) => self.input_is_valid(text, type_name),
            ("width_bucket", [_, _]) => Err(unsupported("width_bucket with an array")),
            ("quote_literal" | "quote_nullable", [value]) => {
                refuse([(value.ty() == Some(Type::Char), "quoting type \"char\" (cast it to text)")])?;
                let text = self.convert(value.clone(), Type::Text)?;
                self.resolve(name, vec![text.into()])
            }
            ("num_nulls" | "num_nonnulls", [_, ..]) => {
                let counts = |value: Value| {
                    value.settle().is_null().compare(Comparison::Equal, Scalar::boolean(name == "num_nulls"))
                };
                let ones = arguments.into_iter().map(|value| counts(value).cast(Type::Int));
                Ok(ones.reduce(|sum, one| compute(Arithmetic::Add, sum, one)).expect("an argument"))
            }
            ("age", [then @ Value::Typed(_)]) => {
                let today = self.changing("current_date", Vec::new())?;
                self.resolve(name, vec![today.into(), then.clone()])
            }
            ("to_regclass" | "to_regtype" | "to_regnamespace", [written]) => {
                let (written, Type::Oid(kind)) = (self.convert(written.clone(), Type::Text)?, Type::named(&name[3..])?)
                else {
                    unreachable!("a kind of OID")
                };
                self.find_object(kind, written)
            }
            ("mod", [left, right]) => self.operator(name, left.clone(), right.clone()),
            ("pi", []) => Ok(Scalar::literal(Type::Double, std::f64::consts::PI)),
            ("pg_typeof", [value]) => Ok(text(&value.type_name())),
            ("bool", [Value::Typed(small)]) if small.ty == Type::SmallInt => {
                Ok(small.clone().cast(Type::Int).cast(Type::Boolean))
            }
            ("date" | "text" | "bool" | "int2" | "int4" | "int8" | "float4" | "float8", [_]) => {
                self.cast(arguments.remove(0), Type::named(name)?)
            }
            _ if Effect::named(name).is_some() => {
                Err(unsupported(format!("{name}(), other than as a whole item of a query's outermost select list,")))
            }
            _ if is_of_catalog(name) && self.in_view => Err(unmaintainable("a function of the catalog")),
            ("has_column_privilege", [role @ .., object, _, privileges]) if role.len() <= 1 => {
                self.inquire(Inquiry::Relation, role.first(), object, privileges)
            }
            (_, [role @ .., object, privileges])
                if role.len() <= 1
                    && let Some(inquiry) = Inquiry::of(name) =>
            {
                self.inquire(inquiry, role.first(), object, privileges)
            }
            _ if signatures(name).is_empty() && is_missing(name) => Err(unsupported(format!("function {name}()"))),
            _ => self.resolve(name, arguments),
        }
    }

    /// Those that hold for a whole statement become literals.
    fn changing(&mut self, name: &str, arguments: Vec<Value>) -> Result<Scalar> {
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let identifier = |name: &str| Scalar::literal(Type::Name, name);
        let literal = |time| {
            let time = TimestampMicrosecondArray::from(vec![time::timestamp_of(time)]);
            Scalar::literal(Type::TimestampTz, Type::TimestampTz.to_text(&time, 0).unwrap_or_default())
        };
        let now = |binder: &mut Self| match (binder.in_view, binder.rebound) {
            (true, _) => binder.clock(),
            // What a literal folded away, the view still has, and breaks its ties by.
            (false, Some(_)) => literal(binder.now).unfolded(),
            (false, None) if let Some(index) = binder.now_parameter => Scalar::parameter(Type::TimestampTz, index),
            (false, None) => literal(binder.now),
        };
        let setting = self.context.setting;
        Ok(match (name, arguments.as_slice()) {
            ("now" | "current_timestamp" | "transaction_timestamp", []) => now(self),
            ("localtime", []) => {
                let now = now(self).into();
                self.convert(now, Type::Time)?
            }
            ("localtimestamp" | "current_date", []) => {
                let now = now(self).into();
                self.convert(now, if name == "current_date" { Type::Date } else { Type::Timestamp })?
            }
            _ if self.in_view => return Err(unmaintainable(format!("the non-immutable function {name}()"))),
            _ if self.now_parameter.is_some() => return Err(unsupported(format!("{name}() in a plan that is kept"))),
            ("statement_timestamp" | "clock_timestamp", []) => literal(self.context.now),
            ("random", []) => Scalar::random(&mut self.ids, Type::Double),
            ("gen_random_uuid", []) => Scalar::random(&mut self.ids, Type::Uuid),
            ("pg_backend_pid", []) => Scalar::literal(Type::Int, self.context.pid),
            ("current_epoch", []) => {
                self.tells_epoch = true;
                Scalar::literal(Type::BigInt, self.context.epoch)
            }
            ("version", []) => text(concat!("PostgreSQL 15.0 (Seamline ", env!("CARGO_PKG_VERSION"), ")")),
            ("current_database" | "current_catalog", []) => identifier("seamline"),
            ("current_schema", []) => {
                search_path(self.context).first().map_or(Scalar::null(Type::Name), |schema| identifier(schema))
            }
            ("current_schemas", [implicit]) => {
                let path = Scalar::literal(Type::TEXTS, array::join(search_path(self.context).iter().map(Some))?);
                let implicit = self.argument(name, implicit, Type::Boolean)?;
                self.substitute("CASE WHEN a THEN 'pg_catalog'::text || b WHEN NOT a THEN b END", vec![implicit, path])?
            }
            ("current_user" | "current_role" | "user", []) if let Some(role) = &self.context.actor.role => {
                identifier(role)
            }
            ("current_user" | "session_user" | "current_role" | "user", []) => {
                identifier(setting("session_authorization").as_deref().unwrap_or("seamline"))
            }
            ("current_setting", [name, missing_ok @ ..]) => {
                let name = self.convert(name.clone(), Type::Text)?;
                let Some(name) = name.as_literal().ok_or_else(|| unsupported("current_setting of a computed name"))?
                else {
                    return Ok(name);
                };
                match setting(&name.to_ascii_lowercase()) {
                    Some(value) => text(&value),
                    None if matches!(missing_ok, [Value::Typed(ok)] if *ok == Scalar::boolean(true)) => {
                        Scalar::null(Type::Text)
                    }
                    None => {
                        return Err(SqlState::UNDEFINED_OBJECT
                            .error(format!("unrecognized configuration parameter \"{name}\"")));
                    }
                }
            }
            _ if is_missing(name) => return Err(unsupported(format!("function {name}()"))),
            _ => return Err(undefined(name, &arguments)),
        })
    }
}

/// The `error` of a call; or if that is about a function of another engine's, what to write instead.
fn with_advice(name: &str, call: &ast::Function, error: Error) -> Error {
    let has_order = matches!(&call.args, FunctionArguments::List(list) if !list.clauses.is_empty());
    let is_unknown = [UNDEFINED_FUNCTION, SqlState::NOT_SUPPORTED].contains(&error.state) && !is_window_function(name);
    let is_of_name = call.over.is_none() && (is_unknown || has_order) && error.position.is_none();
    refusal_of_function(name).filter(|_| is_of_name).unwrap_or(error)
}

pub fn is_changing(name: &str) -> bool {
    CHANGING.split_whitespace().any(|changing| changing == name)
}

fn is_missing(name: &str) -> bool {
    MISSING
        .split_whitespace()
        .any(|entry| entry.strip_suffix('*').map_or(entry == name, |start| name.starts_with(start)))
}
