//! The SQL that a sink has its receiver run. No I/O.
//!
//! Changes come in no order, and may cancel. So they are copied into a temporary table as text, and added up there. What
//! remains is read as the receiver's types, and applied. Rows are told apart by their text, which every type has, and in which
//! `1.0` is not `1.00`. A table's *checksum* is the sum of the hashes of those texts.
//!
//! A table may have *data of its own*: further columns, or rows in other tables that refer to its rows. Then a row that stays
//! is left alone, even when all are sent again, and one whose key stays is updated. Otherwise rows are only deleted and
//! inserted, which no constraint or trigger for updates can hold up.
//!
//! What reads or writes the receiving table, or makes values of its types, runs [`on_trusted_path`].

use postgres_protocol::escape::{escape_identifier, escape_literal};
use seamline_core::Position;
use seamline_core::catalog::{Column, Relation};
use seamline_sql::Type;

use super::Settings;
use super::key::Key;
use crate::postgres::path::on_trusted_path;

/// The receiver's table of the position that each sink has brought it to.
pub const POSITIONS: &str = "seamline_sinks";
pub const COPY: &str = "COPY pg_temp.seamline_changes FROM STDIN";
/// Forgets what [`Statements::net`] has added up, but not the changes.
pub const CLEAR_NET: &str = "DELETE FROM pg_temp.seamline_net";

/// Operators and a type, as they must be named on the user's path.
const EQUALS: &str = "OPERATOR(pg_catalog.=)";
const BELOW: &str = "OPERATOR(pg_catalog.<)";
const PLUS: &str = "OPERATOR(pg_catalog.+)";
const MINUS: &str = "OPERATOR(pg_catalog.-)";
const TEXT: &str = "pg_catalog.text";

/// The first key of a table's advisory lock, "seam" in ASCII. The second is the table's OID.
const LOCK_CLASS: i32 = 0x7365_616d;

/// The statements for one sink, and its receiving table as that is defined at present.
pub struct Statements {
    /// Creates the temporary tables. They hide any of the same name from the user's triggers.
    pub set_up: String,
    /// Adds up the changes. Returns by how much they should change the checksum, and how many rows they add or remove.
    pub net: String,
    /// Returns a column, a value of the changes and what the column's type makes of it, if that is another value.
    pub misfit: Option<String>,
    /// Given all the rows that the table should have, deletes its present ones; or, if it has data of its own, subtracts them from
    /// those. Returns how many deletions that leaves to be made.
    pub make_way: String,
    /// If the table has data of its own: what finds out whether a deletion has taken along a row that stays.
    pub cascade_check: Option<CascadeCheck>,
    /// Applies changes that have no deletions. Returns how much it has taken from the checksum, how much it has added, and how
    /// many rows it has updated.
    pub insert: String,
    /// The same for any changes.
    pub apply: String,
    /// If that updates no rows, although they have a key: the same by updates.
    pub apply_in_place: Option<String>,
    /// If [`Self::apply`] updates rows: makes those updates and deletions that the constraints allow one at a time.
    pub apply_singly: Option<String>,
    /// If [`Self::apply`] updates rows: the last resort when no order of updates and deletions will do.
    pub reinsertion: Option<Reinsertion>,
    /// Returns the checksum of the whole table.
    pub checksum: String,
    /// Returns a count that rises by one with each row that the transaction writes to the table, by way of triggers too.
    pub writes: String,
    /// The same of all transactions, as far as their connections have reported them. Before PostgreSQL 15 even this
    /// connection's own may be missing for a while, so there it returns no row.
    pub all_writes: String,
}

/// Statements to be run after [`Statements::make_way`]. A row that has to be inserted then, and wasn't missing at first, has
/// been removed by the transaction's own deletions, and what the receiver had added to it is gone.
#[derive(Clone)]
pub struct CascadeCheck {
    /// Notes the rows that have to be inserted, until the transaction ends.
    pub note_missing: String,
    /// Returns the start of one that has to be, and wasn't noted.
    pub find_lost: String,
}

/// Statements that delete rows and insert them again, with their own columns as they were. That loses nothing unless the table has
/// [`side_effects`].
#[derive(Clone)]
pub struct Reinsertion {
    /// For just the rows that change.
    pub of_changes: String,
    /// For all rows, as a cascade within the table may take any.
    pub of_all: String,
}

impl Statements {
    /// `own_columns` are those that the sink doesn't send, and that aren't generated.
    pub fn new(
        table: &str,
        sink: &Relation,
        key: Option<Key>,
        misfit: Option<String>,
        own_columns: &[String],
        has_own_data: bool,
    ) -> Self {
        let list = |item: &dyn Fn(usize) -> String| Vec::from_iter((0..sink.columns.len()).map(item)).join(", ");
        let name = |index: usize| escape_identifier(&sink.columns[index].name);
        let (names, fields) = (list(&name), list(&|index| format!("c{index}")));
        let row = format!("ROW({})", list(&|index| format!("t.{}", name(index))));
        let text = format!("{row}::{TEXT}");
        let has_key_of = |key: &Key, row: &str| {
            let comparable = |value: String| match key.is_built_in && !key.takes_nulls {
                true => value,
                false => format!("ROW({value})::{TEXT}"),
            };
            let same = key.columns.iter().map(|&it| {
                format!("{} {EQUALS} {}", comparable(format!("t.{}", name(it))), comparable(format!("({row}).c{it}")))
            });
            Vec::from_iter(same).join(" AND ")
        };
        let removed = match key.as_ref().filter(|key| key.is_primary && key.is_built_in) {
            Some(key) => format!("USING n WHERE n.weight {BELOW} 0 AND {}", has_key_of(key, "n.typed")),
            // A view has no `ctid`, so `t.ctid` would call any function of that name.
            None => format!(
                "WHERE (tableoid, ctid) {EQUALS} ANY (SELECT part, place FROM (
                    SELECT tableoid AS part, ctid AS place, n.count, pg_catalog.row_number() OVER (PARTITION BY n.text) AS copy
                    FROM {table} t, (SELECT typed::{TEXT}, pg_catalog.sum(pg_catalog.abs(weight))
                        FROM n WHERE weight {BELOW} 0 GROUP BY 1) n(text, count) WHERE {text} {EQUALS} n.text
                ) copies WHERE NOT count {BELOW} copy)"
            ),
        };
        let (new_hash, returned) = (hash(&text), sum("hash"));
        let deleted = format!("deleted(hash) AS (DELETE FROM {table} t {removed} RETURNING {new_hash})");
        let inserted = format!(
            "inserted(hash) AS (INSERT INTO {table} AS t ({names}) SELECT (n.typed).*
                FROM n, pg_catalog.generate_series(1, n.weight) RETURNING {new_hash})"
        );
        let [lost, updates, gained] =
            ["deleted", "updated", "inserted"].map(|it| format!("(SELECT {returned} FROM {it})"));
        let all = "n AS NOT MATERIALIZED (TABLE pg_temp.seamline_net)";
        let cascade_check = has_own_data.then(|| CascadeCheck::new(table, key.as_ref()));
        let reinsertion = key.as_ref().filter(|_| has_own_data).map(|key| {
            Reinsertion::new(table, &names, own_columns, &has_key_of(key, "n.typed"), &format!("{all}, {deleted}"))
        });
        let in_turn = format!("WITH {all}, {deleted} SELECT {lost}; WITH {all}, {inserted} SELECT {gained}, 0");
        let (apply, apply_in_place, apply_singly) = match key {
            None => (in_turn, None, None),
            Some(key) => {
                let paired = paired(&key);
                let update = format!("UPDATE {table} t SET ({names}) = ROW((n.typed).*)");
                let [is_old, is_same] = ["n.was", "n.typed"].map(|row| has_key_of(&key, row));
                // One statement, so that foreign keys are checked once all rows are in place.
                let merge = format!(
                    "WITH paired AS ({paired}), n AS (SELECT weight, typed FROM paired WHERE NOT is_update), {deleted},
                    updated(hash) AS ({update} FROM paired n WHERE n.is_update AND 0 {BELOW} n.weight AND {is_old}
                        RETURNING {new_hash} {MINUS} {}), {inserted}
                    SELECT {lost}, {updates} {PLUS} {gained}, (SELECT pg_catalog.count(*) FROM updated)",
                    hash(&format!("n.was::{TEXT}"))
                );
                // Deletions wait until no update gets through, as one may cascade to a row that an update would take from it.
                let singly = format!(
                    "#variable_conflict use_variable
                    DECLARE n record; has_updated boolean := false; BEGIN FOR n IN SELECT * FROM ({paired}) paired
                        WHERE is_update {EQUALS} (0 {BELOW} weight) ORDER BY is_update DESC
                    LOOP BEGIN
                        IF n.is_update THEN {update} WHERE {is_old}; has_updated := true;
                        ELSIF NOT has_updated THEN DELETE FROM {table} t WHERE {is_same}; END IF;
                    EXCEPTION WHEN integrity_constraint_violation THEN NULL; END; END LOOP; END"
                );
                match has_own_data {
                    true => (merge, None, Some(format!("DO {}", escape_literal(&singly)))),
                    false => (in_turn, Some(merge), None),
                }
            }
        };
        let make_way = match has_own_data {
            true => subtraction(table, &row),
            false => format!("DELETE FROM {table}; SELECT 0"),
        };
        let count = |prefix| ["inserted", "updated", "deleted"].map(|how| format!("{prefix}_{how}(oid)")).join(" + ");
        let (own, reported) = (count("pg_stat_get_xact_tuples"), count("pg_stat_get_tuples"));
        let parts = with_descendants(table);
        Self {
            set_up: format!(
                "CREATE TEMPORARY TABLE seamline_changes (weight bigint, record text) ON COMMIT DELETE ROWS;
                CREATE TEMPORARY TABLE seamline_sent ({});
                CREATE TEMPORARY TABLE seamline_typed ({fields}) AS SELECT {names} FROM {table} WITH NO DATA;
                CREATE TEMPORARY TABLE seamline_net (weight bigint, record text, typed pg_temp.seamline_typed) ON COMMIT DELETE ROWS",
                list(&|index| format!("c{index} text"))
            ),
            net: on_trusted_path(table, &format!(
                "INSERT INTO pg_temp.seamline_net SELECT pg_catalog.sum(weight), record, record::pg_temp.seamline_typed
                    FROM pg_temp.seamline_changes GROUP BY record HAVING NOT pg_catalog.sum(weight) {EQUALS} 0;
                ANALYZE pg_temp.seamline_net (weight);
                SELECT {}, {} FROM pg_temp.seamline_net",
                sum(&format!("weight OPERATOR(pg_catalog.*) {}", hash(&format!("typed::{TEXT}")))),
                sum("pg_catalog.abs(weight)")
            )),
            misfit,
            make_way: on_trusted_path(table, &make_way),
            cascade_check,
            insert: on_trusted_path(table, &format!("WITH {all}, {inserted} SELECT 0, {gained}, 0")),
            apply: on_trusted_path(table, &apply),
            apply_in_place: apply_in_place.map(|it| on_trusted_path(table, &it)),
            apply_singly: apply_singly.map(|it| on_trusted_path(table, &it)),
            reinsertion,
            checksum: on_trusted_path(table, &format!("SELECT {} FROM {table} t", sum(&hash(&text)))),
            writes: format!("SELECT sum({own}) FROM {parts} parts"),
            all_writes: format!(
                "SELECT sum({own} + {reported}) FROM {parts} parts HAVING current_setting('server_version_num')::int >= 150000"
            ),
        }
    }
}

impl Reinsertion {
    /// `is_same` tests whether the table's row `t` has the key of the change `n`. `deletion` defines the query `deleted`.
    fn new(table: &str, names: &str, own_columns: &[String], is_same: &str, deletion: &str) -> Self {
        let list = |item: &dyn Fn(usize, String) -> String| {
            String::from_iter(own_columns.iter().enumerate().map(|(at, name)| item(at, escape_identifier(name))))
        };
        let save = format!(
            "CREATE TEMPORARY TABLE seamline_saved ON COMMIT DROP AS SELECT n.typed, t.tableoid IS NOT NULL AS stays {}
            FROM pg_temp.seamline_net n LEFT JOIN {table} t ON {is_same}, pg_catalog.generate_series(1, n.weight)",
            list(&|at, name| format!(", t.{name} AS own{at}"))
        );
        // One statement, so that foreign keys are checked once all rows are back. The count has the deletions made first.
        let saved = "pg_temp.seamline_saved WHERE (SELECT pg_catalog.count(*) FROM deleted) IS NOT NULL";
        let write = format!(
            "WITH {deletion},
                kept AS (INSERT INTO {table} ({names} {}) OVERRIDING SYSTEM VALUE SELECT (typed).* {} FROM {saved} AND stays)
            INSERT INTO {table} ({names}) SELECT (typed).* FROM {saved} AND NOT stays",
            list(&|_, name| format!(", {name}")),
            list(&|at, _| format!(", own{at}"))
        );
        let write = format!("{write}; SET CONSTRAINTS ALL IMMEDIATE");
        Self {
            of_changes: on_trusted_path(table, &format!("{save}; {write}")),
            of_all: on_trusted_path(table, &format!("{save}; DELETE FROM {table}; {write}")),
        }
    }
}

impl CascadeCheck {
    fn new(table: &str, key: Option<&Key>) -> Self {
        let changes = match key {
            Some(key) => format!("(SELECT * FROM ({}) paired WHERE NOT is_update)", paired(key)),
            None => "pg_temp.seamline_net".into(),
        };
        let missing = format!("SELECT typed::{TEXT} FROM {changes} n, pg_catalog.generate_series(1, n.weight)");
        let note = format!("CREATE TEMPORARY TABLE seamline_missing ON COMMIT DROP AS {missing}");
        let find = format!(
            "SELECT pg_catalog.left(typed, 100) FROM ({missing} EXCEPT ALL TABLE pg_temp.seamline_missing) lost LIMIT 1"
        );
        Self { note_missing: on_trusted_path(table, &note), find_lost: on_trusted_path(table, &find) }
    }
}

/// Selects the changes. A deletion and an insertion with one key make an update, and the insertion has the row as it `was`.
fn paired(key: &Key) -> String {
    let takes_nulls = key.takes_nulls;
    let key = Vec::from_iter(key.columns.iter().map(|index| format!("(typed).c{index}"))).join(", ");
    format!(
        "SELECT weight, typed, pg_catalog.lag(typed) OVER same AS was, ({takes_nulls} OR ROW({key}) IS NOT NULL)
            AND pg_catalog.count(*) OVER same {EQUALS} 2 AND pg_catalog.sum(weight) OVER same {EQUALS} 0 AS is_update
        FROM pg_temp.seamline_net
        WINDOW same AS (PARTITION BY {key} ORDER BY weight ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
    )
}

/// Subtracts each `row` of the table, which it calls `t`, from the changes. Returns how many deletions they then have.
fn subtraction(table: &str, row: &str) -> String {
    format!(
        "WITH sent AS (DELETE FROM pg_temp.seamline_net WHERE EXISTS (SELECT FROM {table}) RETURNING weight, typed)
        INSERT INTO pg_temp.seamline_net (weight, typed) SELECT * FROM (
            SELECT DISTINCT ON (text) pg_catalog.sum(weight) OVER (PARTITION BY text), typed FROM (
                SELECT weight, typed, typed::{TEXT} COLLATE pg_catalog.\"C\"
                FROM (TABLE sent UNION ALL SELECT -1, {row}::pg_temp.seamline_typed FROM {table} t) each_side
            ) n(weight, typed, text)
        ) n(weight, typed) WHERE NOT weight {EQUALS} 0;
        ANALYZE pg_temp.seamline_net (weight);
        SELECT pg_catalog.count(*) FROM pg_temp.seamline_net WHERE weight {BELOW} 0"
    )
}

fn hash(text: &str) -> String {
    format!("pg_catalog.hashtextextended({text}, 0)::numeric")
}

fn sum(value: &str) -> String {
    format!("coalesce(pg_catalog.sum({value}), 0)")
}

/// Returns the columns of a table's plain unique indexes. Each has its index, its name, and the flags of a [`Key`].
pub fn unique_keys(table: &str) -> String {
    format!(
        "SELECT indexrelid, attname, indisprimary,
            NOT EXISTS (SELECT FROM pg_opclass o WHERE o.oid = ANY(indclass) AND opcnamespace <> 'pg_catalog'::regnamespace),
            (to_jsonb(pg_index) ->> 'indnullsnotdistinct')::boolean
        FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY(indkey[0:indnkeyatts - 1])
        WHERE indrelid = {} AND indisunique AND indisvalid AND indexprs IS NULL AND indpred IS NULL
        ORDER BY indexrelid",
        oid(table)
    )
}

/// Returns the foreign keys by which other tables refer to this one's rows.
pub fn references(table: &str) -> String {
    let parts = with_descendants(table);
    format!(
        "SELECT oid FROM pg_constraint WHERE confrelid IN {} AND conrelid NOT IN {parts} ORDER BY oid",
        overlapping(table)
    )
}

/// Returns a row if deleting one of the table's rows and inserting it again may do more than that: by a trigger, by a rule, or by
/// another table's `ON DELETE` action. So it does if that would bypass an `ON UPDATE` action.
pub fn side_effects(table: &str) -> String {
    let parts = with_descendants(table);
    format!(
        "SELECT FROM pg_constraint WHERE confdeltype <> 'a' AND oid IN ({}) OR confupdtype <> 'a' AND confrelid IN {}
        UNION ALL SELECT FROM pg_trigger WHERE tgrelid IN {parts} AND NOT tgisinternal
        UNION ALL SELECT FROM pg_rewrite WHERE ev_class IN {parts}",
        references(table),
        overlapping(table)
    )
}

/// Returns the names of the columns that can be given a value.
pub fn writable_columns(table: &str) -> String {
    format!(
        "SELECT attname FROM pg_attribute WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped AND attgenerated = ''",
        oid(table)
    )
}

/// Returns the names of the foreign keys from a table to itself.
pub fn self_references(table: &str) -> String {
    let parts = with_descendants(table);
    format!("SELECT conname FROM pg_constraint WHERE confrelid IN {} AND conrelid IN {parts}", overlapping(table))
}

/// Returns a value that changes with the table's columns, keys, [`references`] and partitions, and when it is truncated or made again.
pub fn definition(table: &str) -> String {
    let (oid, parts) = (oid(table), with_descendants(table));
    let lock = on_trusted_path(table, &format!("SELECT FROM {table} LIMIT 0"));
    format!(
        "{lock} SELECT hashtextextended(concat(
            ARRAY(SELECT (oid, relfilenode) FROM pg_class JOIN {parts} parts USING (oid) ORDER BY oid),
            ARRAY(SELECT (attname, atttypid, atttypmod, attgenerated) FROM pg_attribute WHERE attrelid = {oid} ORDER BY attnum),
            ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = {oid} AND indisunique AND indisvalid ORDER BY 1),
            ARRAY({})) COLLATE \"C\", 0)",
        references(table)
    )
}

/// Starts a transaction, and locks the sink's record. Returns its position and checksum, and then the table's [`definition`].
pub fn begin(Settings { table, positions, id, .. }: &Settings) -> String {
    format!(
        "BEGIN; SELECT timeline || '/' || epoch, checksum FROM {positions} WHERE id = {} FOR UPDATE; {}",
        escape_literal(id),
        definition(table)
    )
}

/// Changes the sink's record.
pub fn record(
    Settings { positions, id, .. }: &Settings,
    Position { timeline, epoch }: Position,
    checksum: i128,
) -> String {
    format!(
        "UPDATE {positions} SET timeline = '{timeline}', epoch = {}, checksum = {checksum} WHERE id = {}",
        epoch.0,
        escape_literal(id)
    )
}

/// Makes the rows with this `checksum` the sink's own, at no position, so that it replaces them.
pub fn accept_rows(Settings { positions, id, .. }: &Settings, checksum: i128) -> String {
    format!("UPDATE {positions} SET epoch = NULL, checksum = {checksum} WHERE id = {}", escape_literal(id))
}

/// Ends the connections of the sink's earlier workers, which may hold its locks, and gives this one their name.
pub fn succeed(Settings { session, .. }: &Settings) -> String {
    as_login_role(&format!(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = {0} AND usename = current_user;
        SET application_name = {0}",
        escape_literal(session)
    ))
}

/// Returns what the sink's connection waits for, if it is at work on a statement.
pub fn activity(Settings { session, .. }: &Settings) -> String {
    as_login_role(&format!(
        "SELECT wait_event_type FROM pg_stat_activity
        WHERE application_name = {} AND usename = current_user AND wait_event_type IS DISTINCT FROM 'Client'",
        escape_literal(session)
    ))
}

/// Connections belong to the role that has logged in. One that it is set to act as can neither see into them nor end them.
fn as_login_role(sql: &str) -> String {
    format!("SET ROLE NONE; {sql}; RESET ROLE")
}

/// Locks a table, and shares the locks of those that it is a part of. A holder that is closing is waited for.
pub fn lock(table: &str) -> String {
    format!(
        "SET lock_timeout = '3s'; SELECT pg_advisory_lock({LOCK_CLASS}, {}::oid::int);
        SELECT pg_advisory_lock_shared({LOCK_CLASS}, oid::int) FROM {} wholes; SET lock_timeout = 0",
        oid(table),
        with_ancestors(table)
    )
}

/// Starts a transaction, and creates the receiving table and the table of positions, unless they exist.
pub fn begin_claim(Settings { table, positions, .. }: &Settings, sink: &Relation, key: &[usize]) -> String {
    let columns = sink.columns.iter().map(|it| format!("{} {}", escape_identifier(&it.name), created_type(it)));
    let key = Vec::from_iter(key.iter().map(|&place| escape_identifier(&sink.columns[place].name))).join(", ");
    let key = (!key.is_empty()).then(|| format!("PRIMARY KEY ({key})"));
    format!(
        "BEGIN; CREATE TABLE IF NOT EXISTS {table} ({}); CREATE TABLE IF NOT EXISTS {positions} (id text PRIMARY KEY, epoch bigint)",
        Vec::from_iter(columns.chain(key)).join(", ")
    )
}

/// A column's type in a table that the sink creates.
fn created_type(column: &Column) -> &str {
    Type::of(column).foreign().map_or(&*column.sql_type, |_| "text")
}

/// Returns a row unless the table of positions needs [`add_columns`], as one does that is new, or from an older release.
pub fn has_all_columns(positions: &str) -> String {
    format!("SELECT FROM pg_attribute WHERE attrelid = {} AND attname = 'checksum'", oid(positions))
}

pub fn add_columns(positions: &str) -> String {
    let columns = ["timeline text", "target text", "checksum numeric"].map(|it| format!("ADD IF NOT EXISTS {it}"));
    format!("ALTER TABLE {positions} {}", columns.join(", "))
}

/// Returns the ids of the sinks that are recorded for the table, for a part of it, or for one that it is a part of.
pub fn holders(Settings { table, positions, .. }: &Settings) -> String {
    format!(
        "SELECT id FROM {positions} WHERE target IN (SELECT relnamespace::regnamespace || '.' || quote_ident(relname)
            FROM pg_class WHERE oid IN {})",
        overlapping(table)
    )
}

/// Returns the other schemas' tables of positions whose owner, or a user who may write there, could also write to the table.
pub fn rival_positions(Settings { table, positions, .. }: &Settings) -> String {
    format!(
        "SELECT p.relnamespace::regnamespace || '.{POSITIONS}' FROM pg_class p
        WHERE p.relname = '{POSITIONS}' AND p.relkind = 'r' AND p.relpersistence <> 't' AND p.oid <> {} AND EXISTS (
            SELECT FROM pg_roles r, {} t WHERE has_table_privilege(r.oid, t.oid, 'INSERT')
                AND (r.oid = p.relowner OR r.rolcanlogin AND NOT r.rolsuper AND has_table_privilege(r.oid, p.oid, 'UPDATE')))",
        oid(positions),
        overlapping(table)
    )
}

/// Returns a row if there is such a table.
pub fn exists(table: &str) -> String {
    format!("SELECT WHERE to_regclass({}) IS NOT NULL", escape_literal(table))
}

/// Returns the processes of the connections that hold the table's lock and whose names have this `prefix`, but for the `spared`.
pub fn dropped_sessions(table: &str, prefix: &str, spared: &[&str]) -> String {
    format!(
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usename = session_user
            AND starts_with(application_name, {}) AND application_name <> ALL(ARRAY[{}]::text[])
            AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = {LOCK_CLASS}
                AND mode = 'ExclusiveLock' AND objid IN {})",
        escape_literal(prefix),
        Vec::from_iter(spared.iter().map(|name| escape_literal(name))).join(", "),
        overlapping(table)
    )
}

pub fn end_session(process: &str) -> String {
    as_login_role(&format!("SELECT pg_terminate_backend({})", escape_literal(process)))
}

/// Deletes the records of the table's other [`holders`].
pub fn evict(settings @ Settings { positions, id, .. }: &Settings) -> String {
    format!("DELETE FROM {positions} WHERE id <> {} AND id IN ({})", escape_literal(id), holders(settings))
}

/// Adds the sink's record, as yet without a position, and commits.
pub fn commit_claim(Settings { table, positions, id, .. }: &Settings) -> String {
    format!(
        "INSERT INTO {positions} (id, target) SELECT {}, relnamespace::regnamespace || '.' || quote_ident(relname)
            FROM pg_class WHERE oid = {}; COMMIT",
        escape_literal(id),
        oid(table)
    )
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

fn oid(table: &str) -> String {
    format!("{}::regclass", escape_literal(table))
}

/// A subquery of the OIDs of a table, and of its partitions or children at any depth.
fn with_descendants(table: &str) -> String {
    relatives(table, "inhparent", "inhrelid")
}

fn with_ancestors(table: &str) -> String {
    relatives(table, "inhrelid", "inhparent")
}

/// A subquery of the OIDs of the tables that share rows with this one.
fn overlapping(table: &str) -> String {
    format!("({} UNION {})", with_ancestors(table), with_descendants(table))
}

fn relatives(table: &str, from: &str, to: &str) -> String {
    format!(
        "(WITH RECURSIVE found(oid) AS (SELECT {}::oid UNION SELECT {to} FROM pg_inherits JOIN found ON {from} = oid) TABLE found)",
        oid(table)
    )
}
