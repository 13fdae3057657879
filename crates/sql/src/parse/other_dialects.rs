//! What other streaming engines' SQL has and Seamline's lacks, each with the spelling that works here.

use seamline_core::Error;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::unread::end_of;
use crate::error::unsupported_but;

const SESSIONS: &str = "number the sessions with sum((gap > interval '45 minutes')::int) OVER (PARTITION BY key ORDER BY at), \
    where a subquery has at - lag(at) OVER (PARTITION BY key ORDER BY at) AS gap";
const TIME_WINDOWS: &str = "write TUMBLE(relation, column, size) or HOP(relation, column, slide, size) in FROM";
const NO_WATERMARKS: &str = "leave it out, and a late row changes its windows. For closed windows alone, add \
    WHERE window_end < now() - interval '5 minutes'";

/// The tokens of each clause, as [`end_of`] takes them; its name; and what to write.
const CLAUSES: &[(&str, &str, &str)] = &[
    ("watermark for _ as", "WATERMARK", NO_WATERMARKS),
    ("emit on window close", "EMIT ON WINDOW CLOSE", NO_WATERMARKS),
    ("emit changes", "EMIT CHANGES", "read a materialized view's changes with SUBSCRIBE"),
    (
        "for system_time as of",
        "FOR SYSTEM_TIME AS OF",
        "a plain join has the present row, and ASOF JOIN the row as of a time",
    ),
    ("session with gap", "SESSION WITH GAP", SESSIONS),
    ("session ( table _", "SESSION(TABLE ...)", SESSIONS),
    ("tumble ( table _", "TUMBLE(TABLE ...)", TIME_WINDOWS),
    ("hop ( table _", "HOP(TABLE ...)", TIME_WINDOWS),
    (
        "cumulate ( table _",
        "CUMULATE(TABLE ...)",
        "group by TUMBLE(relation, column, step), and take a running sum of that",
    ),
    (
        "match_recognize (",
        "MATCH_RECOGNIZE",
        "compare a row with its neighbours by lag and lead, and filter with QUALIFY",
    ),
];

/// The same for functions. A `*` ends the start of a family's names.
const FUNCTIONS: &[(&str, &str)] = &[
    (
        "approx_percentile approx_quantile median",
        "write percentile_cont(0.5) WITHIN GROUP (ORDER BY value), which is exact",
    ),
    ("first last first_value last_value", "as an aggregate, write arg_min(value, at) or arg_max(value, at)"),
    ("mz_now proctime current_row_timestamp", "write now()"),
    ("tumble hop tumble_* hop_*", TIME_WINDOWS),
    ("read_parquet read_csv read_json file_scan", "load the files into a table with COPY ... FROM"),
    (
        "st_* earth_* ll_to_earth point polygon",
        "no type holds a shape. Write point(lon, lat) <@ text::polygon, or for metres \
        earth_distance(ll_to_earth(lat, lon), ll_to_earth(lat, lon))",
    ),
];

/// The refusal of such a clause, if the statement that starts at this token has one.
pub fn refusal_of_clause(parser: &Parser, start: usize) -> Option<Error> {
    let patterns = Vec::from_iter(CLAUSES.iter().map(|clause| Vec::from_iter(clause.0.split(' '))));
    let mut starts = (start..).take_while(|&at| !matches!(parser.token_at(at).token, Token::EOF | Token::SemiColon));
    let found = starts.find_map(|at| patterns.iter().position(|pattern| end_of(pattern, parser, at).is_some()))?;
    Some(unsupported_but(CLAUSES[found].1, CLAUSES[found].2))
}

/// The refusal of the function with this name, if it is one of those.
pub fn refusal_of_function(name: &str) -> Option<Error> {
    let is_meant = |own: &str| own.strip_suffix('*').map_or(own == name, |start| name.starts_with(start));
    let (_, instead) = FUNCTIONS.iter().find(|(names, _)| names.split(' ').any(is_meant))?;
    Some(unsupported_but(format!("this call of {name}()"), instead))
}
