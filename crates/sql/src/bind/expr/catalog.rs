//! `pg_catalog`'s relations and functions, and the types that show an OID as a name.

use seamline_core::{Catalog, Error, Result, SqlState};
use sqlparser::ast::DataType;

use super::coerce::sql_type;
use super::signature::{Body, Signature};
use crate::bind::Binder;
use crate::bind::Table;
use crate::bind::names::lookup_path;
use crate::error::{UNDEFINED_SCHEMA, unmaintainable};
use crate::introspect::pg_catalog::access::Inquiry;
use crate::introspect::pg_catalog::names::{self, Entries};
use crate::parse::quote;
use crate::parse::{fold, reparse};
use crate::scalar::{Arrays, Function, Scalar, Strings};
use crate::value::{Object, Type, array};

const FORMAT_TYPE: &str = "CASE WHEN b >= 4 AND a = 1700 THEN format('numeric(%s,%s)', (b - 4) / 65536, (b - 4) % 65536) \
    WHEN b >= 4 AND a = 1043 THEN format('character varying(%s)', b - 4) \
    WHEN b >= 4 AND a = 1042 THEN format('character(%s)', b - 4) WHEN b = -1 AND a = 1042 THEN 'bpchar' \
    WHEN b = -1 AND a = 1014 THEN 'bpchar[]' WHEN b < -1 AND a = 25 THEN format('upstream_other(%s)', -b) \
    WHEN b >= 0 AND a IN (1083, 1114, 1184) THEN regexp_replace(a::regtype::text, ' ', format('(%s) ', b)) \
    ELSE a::regtype::text END";
const SIZE_PRETTY: &str = "CASE WHEN abs(a) < 10240 THEN a || ' bytes' \
    WHEN abs(a) < 20479 * 2.0^9 THEN round(a / 1024) || ' kB' WHEN abs(a) < 20479 * 2.0^19 THEN round(a / 2.0^20) || ' MB' \
    WHEN abs(a) < 20479 * 2.0^29 THEN round(a / 2.0^30) || ' GB' WHEN abs(a) < 20479 * 2.0^39 THEN round(a / 2.0^40) || ' TB' \
    ELSE round(a / 2.0^50) || ' PB' END";

/// Whether a function's value depends on the catalog, or would in PostgreSQL.
pub fn is_of_catalog(name: &str) -> bool {
    name != "pg_size_pretty" && !signatures(name).is_empty() || Inquiry::of(name).is_some()
}

/// Those that ask about something that Seamline has none of give NULL.
pub fn signatures(name: &str) -> Vec<Signature> {
    use Type::{BigInt, Boolean, Int, Text};
    const OID: Type = Type::OID;
    const RELATION: Type = Type::Oid(Object::Relation);
    let sql = |choices: &[&[Type]], body| choices.iter().map(|takes| Signature::sql(takes, body)).collect();
    let none = |choices: &[&[Type]]| sql(choices, "NULL::text");
    let or_pretty =
        |entries, body| vec![Signature::lookup(&[OID], Text, entries), Signature::sql(&[OID, Boolean], body)];
    match name {
        "format_type" => sql(&[&[OID, Int]], FORMAT_TYPE),
        "pg_get_userbyid" => vec![Signature::lookup(&[OID], Type::Name, names::role)],
        "pg_table_is_visible" => vec![Signature::lookup(&[OID], Boolean, names::is_visible)],
        "pg_type_is_visible"
        | "pg_function_is_visible"
        | "pg_collation_is_visible"
        | "pg_conversion_is_visible"
        | "pg_operator_is_visible"
        | "pg_statistics_obj_is_visible"
        | "pg_ts_config_is_visible"
        | "pg_ts_dict_is_visible"
        | "pg_ts_parser_is_visible"
        | "pg_ts_template_is_visible" => sql(&[&[OID]], "true"),
        "pg_get_constraintdef" => or_pretty(names::constraint_definition, "pg_get_constraintdef(a)"),
        "pg_get_viewdef" => {
            let by_name = sql(&[&[Text], &[Text, Boolean]], "pg_get_viewdef(a::regclass)");
            let by_oid = Signature { body: Body::ViewDefinition, ..Signature::missing(&[OID]) };
            [vec![by_oid], sql(&[&[OID, Boolean]], "pg_get_viewdef(a)"), by_name].into_iter().flatten().collect()
        }
        "pg_get_indexdef" => vec![
            Signature::lookup(&[OID, Int, Boolean], Text, names::index_definition),
            Signature::sql(&[OID], "pg_get_indexdef(a, 0, false)"),
        ],
        // Expressions are kept as text.
        "pg_get_expr" => sql(&[&[Text, OID], &[Text, OID, Boolean]], "a"),
        "obj_description" | "shobj_description" => sql(&[&[OID], &[OID, Text]], "col_description(a, 0)"),
        "col_description" => vec![Signature::lookup(&[OID, Int], Text, names::description)],
        "pg_get_serial_sequence" => none(&[&[Text, Text]]),
        "pg_get_ruledef" => or_pretty(names::rule_definition, "pg_get_ruledef(a)"),
        "pg_get_function_arguments" => vec![Signature::lookup(&[OID], Text, names::function_arguments)],
        "pg_get_function_identity_arguments" => vec![Signature::lookup(&[OID], Text, names::function_argument_types)],
        "pg_get_function_result" => vec![Signature::lookup(&[OID], Text, names::function_result)],
        "pg_get_function_sqlbody" => vec![Signature { body: Body::FunctionDefinition, ..Signature::missing(&[OID]) }],
        "pg_get_triggerdef" | "pg_get_partkeydef" | "pg_get_statisticsobjdef_columns" => {
            none(&[&[OID], &[OID, Boolean]])
        }
        "pg_relation_is_publishable" => sql(&[&[RELATION]], "false"),
        "pg_tablespace_location" => sql(&[&[OID]], "''::text"),
        "pg_tablespace_size"
        | "pg_indexes_size"
        | "pg_table_size"
        | "pg_relation_size"
        | "pg_total_relation_size"
        | "pg_database_size" => sql(&[&[OID], &[Text]], "NULL::bigint"),
        "pg_size_pretty" => {
            vec![Signature::sql(&[BigInt], "pg_size_pretty(a::numeric)"), Signature::sql(&[Type::Numeric], SIZE_PRETTY)]
        }
        "pg_encoding_to_char" => sql(&[&[Int]], "CASE a WHEN 6 THEN 'UTF8'::name END"),
        "pg_char_to_encoding" => sql(&[&[Text]], "CASE upper(a) WHEN 'UTF8' THEN 6 ELSE -1 END"),
        "getdatabaseencoding" => sql(&[&[]], "'UTF8'::name"),
        "pg_my_temp_schema" => sql(&[&[]], "coalesce(to_regnamespace('pg_temp_' || pg_backend_pid())::oid, 0::oid)"),
        "pg_is_other_temp_schema" => {
            sql(&[&[OID]], "starts_with(a::regnamespace::text, 'pg_temp_') AND a <> pg_my_temp_schema()")
        }
        "acldefault" => {
            [Text, Type::Char].map(|kind| Signature::lookup(&[kind, OID], Type::TEXTS, names::initial_grants)).into()
        }
        // There are no advisory locks to release. Connection pools call it all the same.
        "pg_advisory_unlock_all" => sql(&[&[]], "''::text"),
        "pg_is_in_recovery" => sql(&[&[]], "false"),
        _ => Vec::new(),
    }
}

fn undefined(kind: Object, name: &str) -> Error {
    let (state, noun) = match kind {
        Object::Relation => (SqlState::UNDEFINED_RELATION, "relation"),
        Object::Schema => (UNDEFINED_SCHEMA, "schema"),
        _ => (SqlState::UNDEFINED_OBJECT, "object"),
    };
    state.error(format!("{noun} \"{name}\" does not exist"))
}

impl Binder<'_> {
    /// The result that `entries` lists for these arguments, as text; or NULL.
    pub(in crate::bind) fn lookup(
        &self,
        arguments: Vec<Scalar>,
        entries: impl Fn(&Catalog, &[String]) -> Entries,
    ) -> Result<Scalar> {
        if self.in_view {
            return Err(unmaintainable("a function of the catalog"));
        }
        let text = |text: &str| Scalar::literal(Type::Text, text);
        let words = [text(" ")].into_iter().chain(arguments.into_iter().map(|argument| argument.cast(Type::Text)));
        let key = Scalar::call(Function::Strings(Strings::Join), words.collect(), Type::Text);
        let pairs = array::join(
            entries(self.context.catalog, &lookup_path(self.context))
                .into_iter()
                .flat_map(|(key, value)| [Some(key), Some(value)]),
        )?;
        Ok(Scalar::call(Function::Arrays(Arrays::Lookup), vec![key, text(&pairs)], Type::Text))
    }

    /// An OID as its object's name, or as a number if there is no such object.
    pub(in crate::bind) fn name_of(&self, kind: Object, oid: Scalar) -> Result<Scalar> {
        Ok(self
            .lookup(vec![oid.clone()], |catalog, path| names::shown(kind, catalog, path))?
            .or_else(oid.cast(Type::Text)))
    }

    /// The OID of the object that a text names, or NULL.
    pub(in crate::bind) fn find_object(&self, kind: Object, mut name: Scalar) -> Result<Scalar> {
        let is_computed = name.as_literal().is_none();
        if let Some(Some(written)) = name.as_literal() {
            let normal = match kind {
                Object::Type => reparse(written, |parser| parser.parse_data_type())
                    .and_then(|ty: DataType| sql_type(&ty))
                    .map(|ty| ty.unbounded().to_string()),
                _ => reparse(written, |parser| parser.parse_object_name(false)).map(|name| {
                    let parts = Vec::from_iter(name.0.iter().filter_map(|part| Some(quote(&fold(part.as_ident()?)))));
                    let has_database = parts.len() == 3 && parts[0] == names::DATABASE;
                    parts[has_database.into()..].join(".")
                }),
            };
            name = normal.map_or(name, |normal| Scalar::literal(Type::Text, normal));
        }
        Ok(self
            .lookup(vec![name], |catalog, path| names::written(kind, is_computed, catalog, path))?
            .cast(Type::Oid(kind)))
    }

    /// The OID that a text gives, by a name or as a number.
    pub(in crate::bind) fn object(&self, kind: Object, name: Scalar) -> Result<Scalar> {
        let oid = self.find_object(kind, name.clone())?.or_else(name.clone().cast(Type::Oid(kind)));
        match name.as_literal() {
            Some(Some(name)) if oid.constant().is_err() => Err(undefined(kind, name)),
            _ => Ok(oid),
        }
    }

    /// `pg_get_viewdef`.
    pub(super) fn view_definition(&self, oid: Scalar) -> Result<Scalar> {
        if self.is_probing {
            return Ok(oid.cast(Type::Text));
        }
        let value = oid.columns().is_empty().then(|| oid.constant().ok()).flatten();
        let number = value.and_then(|value| oid.ty.to_text(&value, 0)?.parse().ok()).filter(|_| self.is_dumping());
        if let Some((id, view)) = number.and_then(|oid| names::relation(self.context.catalog, oid))
            && let Some(sql) = view.sql()
        {
            return Ok(Scalar::literal(Type::Text, self.dumped_query(id, view, sql)));
        }
        let definition = |id, view: &_, sql: &_| format!(" {};", self.shown_query(id, view, sql, false));
        self.lookup(vec![oid], |catalog, _| names::view_definition(catalog, definition))
    }

    /// `pg_get_function_sqlbody`.
    pub(super) fn function_definition(&self, oid: Scalar) -> Result<Scalar> {
        let body = |function: &_, sql: &_| if self.is_probing { None } else { self.dumped_body(function, sql) };
        self.lookup(vec![oid], |catalog, _| names::function_part(catalog, body))
    }

    /// A query's result with names in place of such OIDs. Only the binder knows the catalog, so they leave as text.
    pub(in crate::bind) fn with_names(&mut self, table: Table) -> Result<Table> {
        let is_named = |ty| matches!(ty, Type::Oid(kind) if kind != Object::Any);
        if !table.columns.iter().any(|column| is_named(column.var.ty)) {
            return Ok(table);
        }
        let columns = table.columns.into_iter().map(|column| {
            let ty = if is_named(column.var.ty) { Type::Text } else { column.var.ty };
            Ok((column.name, self.convert(Scalar::from(column.var).into(), ty)?.into()))
        });
        let columns = columns.collect::<Result<_>>()?;
        self.table(table.rel, columns)
    }
}
