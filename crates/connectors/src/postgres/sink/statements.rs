//! The SQL that a sink has its receiver run. No I/O.
//!
//! Changes come in no order, and may cancel. So they are copied into a temporary table, added up there, and applied as one
//! `DELETE` and then one `INSERT`. Rows are told apart by their text, which every type has, and in which `1.0` is not `1.00`.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::Epoch;
use seamline_core::catalog::Relation;
use seamline_sql::Type;

use crate::postgres::connection::{COMMIT, with_triggers};

/// The receiver's table of the epoch that each sink has brought it to.
pub const POSITIONS: &str = "seamline_sinks";
pub const COPY: &str = "COPY pg_temp.changes FROM STDIN";

/// One sink's statements. Those that apply changes end with a semicolon.
pub struct Statements {
    /// Ends the sessions of the sink's earlier workers, which may hold its lock, and creates the temporary table.
    pub set_up: String,
    /// Starts a transaction, locks the sink's position, and returns it.
    pub begin: String,
    pub clear: String,
    pub delete: String,
    pub insert: String,
    positions: String,
    id: String,
}

impl Statements {
    /// `key` has the names of the columns of the receiving table's primary key.
    pub fn new(table: &str, positions: &str, id: &str, sink: &Relation, key: &[String]) -> Self {
        let list = |item: &dyn Fn(usize) -> String| Vec::from_iter((0..sink.columns.len()).map(item)).join(", ");
        let name = |index: usize| escape_identifier(&sink.columns[index].name);
        let (theirs, ours) = (list(&name), list(&|index| format!("c{index}")));
        let net = format!(
            "WITH sums AS (SELECT ROW({ours})::text AS text, sum(weight) AS count, min(ctid) AS place FROM pg_temp.changes GROUP BY 1),
                net AS (SELECT text, count, {ours} FROM sums JOIN pg_temp.changes c ON c.ctid = place)"
        );
        let key =
            key.iter().map(|column| sink.position(column)).collect::<Option<Vec<_>>>().filter(|key| !key.is_empty());
        let delete = with_triggers(|for_triggers| {
            match key {
            Some(key) => {
                let same = Vec::from_iter(key.iter().map(|&index| format!("t.{} = net.c{index}", name(index))));
                format!("ANALYZE pg_temp.changes; {net} DELETE FROM {table} t USING net WHERE {for_triggers} AND net.count < 0 AND {}", same.join(" AND "))
            }
            None => format!(
                "{net} DELETE FROM {table} WHERE {for_triggers} AND (tableoid, ctid) IN (SELECT part, place FROM (
                    SELECT t.tableoid AS part, t.ctid AS place, net.count, row_number() OVER (PARTITION BY net.text) AS copy
                    FROM {table} t JOIN net ON ROW({})::text = net.text AND net.count < 0) copies WHERE copy <= -count)",
                list(&|index| format!("t.{}", name(index)))
            ),
        }
        });
        // A session's name has at most 63 bytes, and the id's random part is its end.
        let (session, id) = (escape_literal(&format!("seamline sink {}", &id[id.len() - 16..])), escape_literal(id));
        Self {
            set_up: format!(
                "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = {session};
                SET application_name = {session};
                CREATE TEMPORARY TABLE changes (weight, {ours}) ON COMMIT DELETE ROWS AS SELECT 0::bigint, {theirs} FROM {table} WITH NO DATA"
            ),
            begin: format!("BEGIN; SELECT epoch FROM {positions} WHERE id = {id} FOR UPDATE"),
            clear: with_triggers(|for_triggers| format!("DELETE FROM {table} WHERE {for_triggers}")),
            delete,
            insert: with_triggers(|for_triggers| {
                format!("{net} INSERT INTO {table} ({theirs}) SELECT {ours} FROM net, generate_series(1, count) WHERE {for_triggers}")
            }),
            positions: positions.into(),
            id,
        }
    }

    /// Records the epoch, and commits.
    pub fn commit(&self, epoch: Epoch) -> String {
        format!("UPDATE {} SET epoch = {} WHERE id = {}; {COMMIT}", self.positions, epoch.0, self.id)
    }
}

/// Creates a table with a sink's columns, unless it exists.
pub fn create_table(table: &str, sink: &Relation, key: &[&str]) -> String {
    let columns = sink.columns.iter().map(|column| {
        let ty = Type::of(column).foreign().map_or(&*column.sql_type, |_| "text");
        format!("{} {ty}", escape_identifier(&column.name))
    });
    let key = Vec::from_iter(key.iter().map(|column| escape_identifier(column))).join(", ");
    let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({key})"));
    format!("CREATE TABLE IF NOT EXISTS {table} ({})", Vec::from_iter(columns.chain(key)).join(", "))
}

/// Creates the table of positions, unless it exists.
pub fn create_positions(positions: &str) -> String {
    format!("CREATE TABLE IF NOT EXISTS {positions} (id text PRIMARY KEY, epoch bigint)")
}

/// Returns the owner of the table of positions, unless that role could act as the user anyway, or has a member that the user
/// has chosen to trust: the owner of the receiving table. A superuser is a member of every role, which shows no trust.
pub fn untrusted_owner(positions: &str, table: &str) -> String {
    format!(
        "SELECT p.relowner::regrole FROM pg_class p, pg_class t JOIN pg_roles owner ON owner.oid = t.relowner
        WHERE p.oid = {}::regclass AND t.oid = {}::regclass AND NOT (pg_has_role(p.relowner, current_user, 'MEMBER')
            OR p.relowner = t.relowner OR NOT owner.rolsuper AND pg_has_role(t.relowner, p.relowner, 'MEMBER'))",
        escape_literal(positions),
        escape_literal(table)
    )
}

/// Returns the columns of a table's primary key.
pub fn primary_key(table: &str) -> String {
    format!(
        "SELECT attname FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY(conkey)
        WHERE conrelid = {}::regclass AND contype = 'p'",
        escape_literal(table)
    )
}
