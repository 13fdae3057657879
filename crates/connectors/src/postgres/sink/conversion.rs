//! The SQL that finds values which the receiver's types have rounded or cut. No I/O.
//!
//! > A stored value prints as it was sent, unless a rule here shows that nothing was lost, or the user allows the conversion.
//!
//! Values travel as text, and some types silently drop what they can't hold. The rule needs to know nothing of a type, so it
//! holds for composites, ranges and the types of extensions too.

use postgres_protocol::escape::escape_literal;
use seamline_core::Result;
use seamline_core::catalog::Relation;
use seamline_core::source::Sink;
use seamline_sql::{Foreign, Type};

/// Patterns for the parts of ISO 8601, down to the microsecond.
const DATE: &str = "[0-9]{4,}-[0-9]{2}-[0-9]{2}";
const TIME: &str = "[0-9]{2}:[0-9]{2}(:[0-9]{2}([.][0-9]{1,6}0*)?)?(Z|[-+][0-9:]+)?";

/// Returns each column of a table: its name, its type, the name of the built-in type beneath its domains and arrays if it is
/// one, and how many arrays lie above that.
pub fn column_types(table: &str) -> String {
    format!(
        "WITH RECURSIVE layers(name, declared, oid, arrays) AS (
            SELECT attname, format_type(atttypid, atttypmod), atttypid, 0 FROM pg_attribute
            WHERE attrelid = {}::regclass AND attnum > 0 AND NOT attisdropped
            UNION ALL
            SELECT name, declared, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, arrays + (typtype <> 'd')::int
            FROM layers JOIN pg_type USING (oid) WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
        SELECT name, declared, CASE typnamespace WHEN 'pg_catalog'::regnamespace THEN typname ELSE '' END, arrays
        FROM layers JOIN pg_type USING (oid) WHERE typtype <> 'd' AND typinput <> 'array_in'::regproc",
        escape_literal(table)
    )
}

/// Returns a column, a value of the changes and what the receiver has made of it, if that breaks the rule. `types` has the rows
/// of [`column_types`]. There is no statement if no column can break it.
pub fn find_misfit(sink: &Relation, types: &[Vec<String>]) -> Result<Option<String>> {
    let allowed = sink.sink_columns(Sink::ALLOW_CONVERSION)?;
    let misfits = Vec::from_iter(types.iter().filter_map(|column| {
        let [name, declared, base, arrays] = &column[..] else { return None };
        let index = sink.position(name).filter(|index| !allowed.contains(index))?;
        let ours = Some(&sink.columns[index]).filter(|ours| *declared != ours.sql_type && declared != "text")?;
        let is_lost = |rule| format!("CASE WHEN sent IS DISTINCT FROM stored THEN ({rule}) IS NOT TRUE END");
        let rule = match (lossless(Type::of(ours), base), &**arrays) {
            (Some(rule), "0") => rule,
            (Some(rule), "1") => format!(
                "NOT EXISTS (SELECT FROM unnest(sent::text[], stored::text[]) element(sent, stored) WHERE {})",
                is_lost(rule)
            ),
            _ => "false".into(),
        };
        Some(format!(
            "SELECT {}, left(sent, 100), left(stored, 100)
            FROM (SELECT (n.sent).c{index}, (n.stored).c{index}) value(sent, stored) WHERE {}",
            escape_literal(name),
            is_lost(rule)
        ))
    }));
    Ok((!misfits.is_empty()).then(|| {
        format!(
            "SELECT m.* FROM (SELECT record::pg_temp.seamline_sent, typed::text::pg_temp.seamline_sent
                FROM pg_temp.seamline_net WHERE weight > 0 OFFSET 0) n(sent, stored), LATERAL ({}) m LIMIT 1",
            misfits.join(" UNION ALL ")
        )
    }))
}

/// A test of whether a value of the built-in type `theirs` that prints as `stored` has all of the text `sent`.
fn lossless(ours: Type, theirs: &str) -> Option<String> {
    let same_as = |wide: &str| format!("sent::{wide} = stored::{wide}");
    let if_spelt = |pattern: &str, test: &str| format!("CASE WHEN sent ~ '^\"?{pattern}\"?$' THEN {test} END");
    let is_padded = matches!(ours, Type::Foreign(Foreign::Char(_) | Foreign::ByteChar(_)) | Type::Character(_));
    Some(match theirs {
        // These refuse whatever they can't hold.
        "bool" | "bytea" | "inet" | "int2" | "int4" | "int8" | "macaddr" | "text" | "uuid" => "true".into(),
        "bpchar" | "varchar" if is_padded => "true".into(),
        "bpchar" | "varchar" => "starts_with(stored, sent)".into(),
        "numeric" | "float4" | "float8" => same_as("numeric"),
        "money" => if_spelt("-?[0-9]+([.][0-9]+)?", "sent::numeric = stored::money::numeric"),
        "date" | "timestamp" | "timestamptz" => {
            if_spelt(&format!("{DATE}([ T]{TIME})?( BC)?"), &same_as("timestamptz"))
        }
        "time" | "timetz" => if_spelt(TIME, &same_as("timetz")),
        // It drops only a repeated key, and then has fewer quotes.
        "jsonb" => ["sent", "stored"]
            .map(|it| format!(r#"cardinality(string_to_array(replace(replace({it}, E'\\\\', ''), E'\\"', ''), '"'))"#))
            .join(" = "),
        _ => return None,
    })
}
