//! The search path that a statement runs on in PostgreSQL. No I/O.
//!
//! > Nothing that runs as Seamline's user is bound to a function, operator or table that a stranger could have created.
//!
//! PostgreSQL prefers the closest overload anywhere on the path, so Seamline's own statements run on [`SAFE_PATH`]. But a
//! table's triggers, defaults, domains and indexes may name things without a schema, and even planning a `SELECT` looks into
//! those. So what uses the table runs on the user's path, less the schemas in which a *stranger* may create: a role that can
//! log in, and can act neither as the user, nor as the owner of the table or of the database. A schema is also left off if a
//! stranger, who may no longer create there, owns a function or an operator in it that overloads another's on the path.

use postgres_protocol::escape::escape_literal;

/// It is set after the login, where it would replace the user's own path as the session's default.
pub const SAFE_PATH: &str = "search_path = pg_catalog, pg_temp";

/// Added to an error that a name inside a function has caused.
pub const HINT: &str = "schemas in which other users may create, or own an overload, are left off the search path; \
    if that is the cause, name the schema in the function, or give that a SET search_path";

/// The schema and the owner of each function or operator that shares its name with one of another owner on the user's path.
/// Those with an OID below 16384 are PostgreSQL's own.
const OVERLOADS: &str = "WITH path AS (
        SELECT oid FROM pg_namespace WHERE nspname = ANY(current_setting('seamline.schemas')::name[] || 'pg_catalog'::name))
    SELECT pronamespace AS namespace, proowner AS owner FROM pg_proc own WHERE oid >= 16384 AND pronamespace IN (TABLE path)
        AND EXISTS (SELECT FROM pg_proc WHERE proname = own.proname AND proowner <> own.proowner AND pronamespace IN (TABLE path))
    UNION SELECT oprnamespace, oprowner FROM pg_operator own WHERE oid >= 16384 AND oprnamespace IN (TABLE path)
        AND EXISTS (SELECT FROM pg_operator WHERE oprname = own.oprname AND oprowner <> own.oprowner AND oprnamespace IN (TABLE path))";

/// Has `sql` run on the user's whole path. It may only look up names, and must name the schema of all that it calls.
pub fn on_users_path(sql: &str) -> String {
    format!("SET LOCAL search_path TO DEFAULT; {sql}; SET LOCAL {SAFE_PATH};")
}

/// Has `sql` run on the schemas of the user's path that can be trusted for this table. It must name the schema of every
/// function, operator and type. The schemas are chosen anew each time, as rights may change while a connection lasts.
pub fn on_trusted_path(table: &str, sql: &str) -> String {
    let remember = on_users_path(
        "SELECT WHERE pg_catalog.set_config('seamline.schemas', pg_catalog.current_schemas(false)::pg_catalog.text, true) IS NULL",
    );
    format!(
        "{remember} SELECT WHERE set_config('search_path', array_to_string(ARRAY(
            WITH overloads AS MATERIALIZED ({OVERLOADS})
            SELECT quote_ident(nspname)
            FROM unnest(current_setting('seamline.schemas')::name[]) WITH ORDINALITY path(nspname, place)
                JOIN pg_namespace USING (nspname)
            WHERE NOT EXISTS (
                SELECT FROM pg_roles r, pg_class t, pg_database d,
                    (SELECT grantee FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE' UNION SELECT nspowner
                        UNION SELECT owner FROM overloads WHERE namespace = pg_namespace.oid) creators
                WHERE t.oid = {}::regclass AND datname = current_database() AND rolcanlogin
                    AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(r.oid, grantee, 'MEMBER') END
                    AND NOT (rolname = session_user OR pg_has_role(r.oid, current_user, 'MEMBER')
                        OR pg_has_role(r.oid, relowner, 'MEMBER') OR pg_has_role(r.oid, datdba, 'MEMBER')))
            ORDER BY place), ','), true) IS NULL;
        {sql}; SET LOCAL {SAFE_PATH};",
        escape_literal(table)
    )
}
