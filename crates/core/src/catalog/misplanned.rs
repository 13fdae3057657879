//! Which materialized views an earlier release may have planned wrongly, so that an upgrade plans and builds them again.
//!
//! A catalog's format says only which release stored it last: a view may be older. Each test errs towards building a view again.

use std::collections::BTreeSet;

use super::{Catalog, Noun, Relation, Sql, View, stored_calls, template_calls};
use crate::RelationId;
use crate::access::{Principal, Securable};
use crate::expr::Expr;
use crate::plan::Plan;
use crate::source::UpstreamTypes;

/// How a followed column of `xml` has its type.
const FOLLOWED_XML: &str = "upstream_other(142)";

/// Parts of the SQL that may go by letters' case or class.
const CASED_SPELLINGS: [&str; 8] = ["substring", "lower", "upper", "initcap", "ilike", "~", "regexp_", "similar"];

/// Whether the `view` with this `id`, in a catalog that was stored in this `format`, may have a plan with other rows or errors than its query has.
pub(super) fn may_be_misplanned(catalog: &Catalog, id: RelationId, view: &View, format: u32) -> bool {
    let suspect = || Suspect::new(catalog, view);
    (format < 31 && suspect().may_test_hidden_rows())
        || (format < 25 && ranks_by_a_subquery(&view.plan))
        || ((25..28).contains(&format) && suspect().compares_times_of_day())
        || (format < 29 && {
            let it = suspect();
            has_risky_clock(&view.plan)
                || it.has_lost_a_from()
                || it.takes_an_age_in_a_zone()
                || it.casts_xml()
                || it.orders_foreign_jsonb()
                || it.orders_text_in_a_function()
        })
        || (format < 31 && suspect().knows_only_ascii_letters())
        || (format < 32 && (suspect().may_have_lost_a_collation() || suspect().calls_a_changed_template()))
        || (format < 34 && {
            let it = suspect();
            it.may_lack_errors_of_an_or()
                || tests_the_clock_late(&view.plan)
                || it.has_a_restricted_reader(catalog, id)
                || it.may_have_missed_a_key_of_grouping_sets()
                || it.may_have_kept_an_arguments_collation()
                || it.may_have_refused_hexadecimal_floats()
                || it.may_match_a_titlecase_letter()
        })
}

/// A view, with all that its query names, however indirectly.
struct Suspect<'a> {
    view: &'a View,
    named: Vec<&'a Relation>,
}

impl<'a> Suspect<'a> {
    fn new(catalog: &'a Catalog, view: &'a View) -> Self {
        let (mut pending, mut seen, mut named) = (vec![&view.sql], BTreeSet::new(), Vec::new());
        while let Some(sql) = pending.pop() {
            let unseen = sql.references.iter().filter(|it| seen.insert(it.relation));
            for relation in unseen.filter_map(|it| catalog.get(it.relation)) {
                pending.extend(relation.sql());
                named.push(&**relation);
            }
        }
        Self { view, named }
    }

    /// A test that can fail was pushed into a plain view, and so raised errors for the rows that this hides.
    fn may_test_hidden_rows(&self) -> bool {
        let has_fallible_test = |it: &Plan| match it {
            Plan::Filter(_, test) => test.can_fail(),
            _ => has_fallible_join_condition(it),
        };
        let drops_tested_rows = |it: &Plan| match it {
            Plan::Filter(input, _) | Plan::Unnest { input, .. } => has(input, &has_fallible_test),
            Plan::Join { .. } | Plan::RangeJoin(_) => has(it, &has_fallible_test),
            _ => false,
        };
        self.named.iter().any(|it| it.noun() == Noun::PlainView) && has(&self.view.plan, &drops_tested_rows)
    }

    /// `localtime - column` was compared with an interval as if a time of day didn't wrap around.
    fn compares_times_of_day(&self) -> bool {
        self.may_use("type Time")
            && (self.may_use("function Calendar.Add") || self.may_use("function Calendar.Subtract"))
            && has(&self.view.plan, &|it| matches!(it, Plan::Now))
    }

    /// The age of a date began at a midnight that its zone may have skipped.
    fn takes_an_age_in_a_zone(&self) -> bool {
        self.view.sql.zone.is_some()
            && self.may_use("function Calendar.Age")
            && has(&self.view.plan, &|it| matches!(it, Plan::Now))
    }

    /// A `FROM` was dropped after any name that `trim` also uses.
    fn has_lost_a_from(&self) -> bool {
        let inlined = self.named.iter().filter_map(|it| it.sql()).filter(|sql| !sql.is_materialized);
        inlined.chain([&self.view.sql]).any(|sql| {
            let text = format!("_ {}", sql.text.to_ascii_lowercase());
            let is_gap = |c: char| !c.is_alphanumeric() && c != '_' && c != '"';
            let words = Vec::from_iter(text.split(is_gap).filter(|word| !word.is_empty()));
            words
                .windows(3)
                .any(|it| matches!(it, [before, "leading" | "trailing" | "both", "from"] if *before != "trim"))
        })
    }

    /// A cast of followed `xml` to text lacked the declaration that it has upstream.
    fn casts_xml(&self) -> bool {
        let mut columns = self.named.iter().flat_map(|it| &it.columns);
        self.may_use("type Foreign") && columns.any(|it| it.sql_type.starts_with(FOLLOWED_XML))
    }

    /// `jsonb` was put in order by keys that have another order in upstream's encoding.
    fn orders_foreign_jsonb(&self) -> bool {
        self.may_use("type Jsonb") && self.followed().any(|it| it.has_other_encoding && !it.counts_bytes)
    }

    /// A `RETURN` body ordered its parameters in its arguments' collation, where upstream takes the default one.
    fn orders_text_in_a_function(&self) -> bool {
        let is_bound_at_creation = |sql: &Sql| sql.zone.is_some();
        let is_text = |sql_type: &str| ["text", "char", "bpchar"].iter().any(|it| sql_type.starts_with(it));
        let mut functions = self.named.iter().filter(|it| it.noun() == Noun::Function);
        self.followed().any(|it| it.has_linguistic_default)
            && functions.any(|function| {
                function.sql().is_some_and(is_bound_at_creation)
                    && function.columns.iter().any(|it| is_text(&it.sql_type))
            })
    }

    /// Only ASCII letters had a case or a class, also in the constants that were computed when the view was created.
    fn knows_only_ascii_letters(&self) -> bool {
        const FUNCTIONS: [&str; 4] = ["Strings.Lower", "Strings.Upper", "Strings.Initcap", "Patterns."];
        let is_called = |part: &String| FUNCTIONS.iter().any(|it| part.starts_with(&format!("function {it}")));
        let text = self.inlined_text();
        let has_other_letters = !text.is_ascii() || ["\\", "chr"].iter().any(|it| text.contains(it));
        self.view.physical.iter().flat_map(|plan| &plan.parts).any(is_called)
            || (has_other_letters || self.view.physical.is_none()) && CASED_SPELLINGS.iter().any(|it| text.contains(it))
    }

    /// Some functions, such as `nullif`, didn't pass an argument's collation on to one that goes by letters' case or class.
    fn may_have_lost_a_collation(&self) -> bool {
        let text = self.inlined_text();
        let mut columns = self.named.iter().flat_map(|it| &it.columns);
        let has_collation = ["collate", "::name", " as name)"].iter().any(|it| text.contains(it))
            || columns.any(|it| it.collation.is_some() || it.sql_type == "name");
        has_collation && CASED_SPELLINGS.iter().any(|it| text.contains(it))
    }

    fn calls_a_changed_template(&self) -> bool {
        (self.may_use("function Templates.Read") || self.may_use("function Templates.Write"))
            && template_calls::may_have_changed(&self.inlined_text())
    }

    /// A join on `OR` raised the errors only of the pairs with equal keys. `IN` and `ANY` may stand for `OR`.
    fn may_lack_errors_of_an_or(&self) -> bool {
        let has_fallible_condition = |it: &Plan| condition_of(it).is_some_and(Expr::can_fail);
        has(&self.view.plan, &has_fallible_condition) && self.has_word(&["or", "in", "any", "some"])
    }

    /// Its plan let a test reach the rows that a plain view hides from the test's author, where it could fail or exhaust the memory.
    /// Any author counts who has no built-in role and doesn't own those tables.
    fn has_a_restricted_reader(&self, catalog: &Catalog, id: RelationId) -> bool {
        let is_plain_view = |id: RelationId| catalog.get(id).is_some_and(|it| it.noun() == Noun::PlainView);
        let owner = |id: RelationId| catalog.acl(&Securable::Relation(id)).owner.clone();
        let inlined = self.named.iter().filter_map(|it| Some((catalog.find(&it.name)?.0, it.sql()?)));
        let mut readers = inlined.filter(|(_, sql)| !sql.is_materialized).chain([(id, &self.view.sql)]);
        // A table that the query doesn't lead to is behind no view, and its rights are checked at each read.
        let is_named =
            |id: &RelationId| catalog.get(*id).is_some_and(|it| self.named.iter().any(|named| named.name == it.name));
        let scanned = Vec::from_iter(self.view.plan.upstream().into_iter().filter(is_named));
        readers.any(|(reader, sql)| {
            let roles = catalog.roles_of(&owner(reader), true);
            sql.references.iter().any(|it| is_plain_view(it.relation))
                && !roles.iter().any(|it| matches!(it, Principal::BuiltIn(_)))
                && scanned.iter().any(|&it| !roles.contains(&owner(it)))
        })
    }

    /// A key with a cast to `numeric` was not matched with an expression in which that cast is implicit, nor the reverse.
    fn may_have_missed_a_key_of_grouping_sets(&self) -> bool {
        self.has_word(&["rollup", "cube", "sets"]) && self.has_word(&["numeric", "decimal", "dec"])
    }

    /// The arguments of a user's function didn't meet in one collation, and the result of `convert_from` was not in `C`.
    fn may_have_kept_an_arguments_collation(&self) -> bool {
        let text = self.inlined_text();
        self.named.iter().any(|it| it.noun() == Noun::Function) && self.may_have_lost_a_collation()
            || text.contains("convert_from") && CASED_SPELLINGS.iter().any(|it| text.contains(it))
    }

    /// `0x10` and `nan(1)` were no floats, also in the constants that were computed when the view was created.
    fn may_have_refused_hexadecimal_floats(&self) -> bool {
        stored_calls::parses_floats(&self.view.plan) || ["0x", "nan("].iter().any(|it| self.inlined_text().contains(it))
    }

    /// A letter such as `ǅ`, which is neither its upper nor its lower case, matched itself in a pattern that ignores case.
    fn may_match_a_titlecase_letter(&self) -> bool {
        let text = self.inlined_text();
        let is_titlecase = |it: char| matches!(it, 'ǅ' | 'ǈ' | 'ǋ' | 'ǲ');
        stored_calls::may_match_other_letters(&self.view.plan)
            || text.contains(is_titlecase) && CASED_SPELLINGS.iter().any(|it| text.contains(it))
    }

    /// Whether [its SQL](Self::inlined_text) has any of these `words`.
    fn has_word(&self, words: &[&str]) -> bool {
        self.inlined_text().split(|c: char| !c.is_alphabetic() && c != '_').any(|word| words.contains(&word))
    }

    /// Its SQL and that of the plain views and functions in it, in lower case.
    fn inlined_text(&self) -> String {
        let inlined = self.named.iter().filter_map(|it| it.sql()).filter(|sql| !sql.is_materialized);
        String::from_iter(inlined.chain([&self.view.sql]).map(|sql| sql.text.to_ascii_lowercase()))
    }

    fn followed(&self) -> impl Iterator<Item = &UpstreamTypes> {
        self.named.iter().filter_map(|it| it.source.as_ref()).map(|source| &source.types)
    }

    fn may_use(&self, part: &str) -> bool {
        self.view.physical.as_ref().is_none_or(|plan| plan.parts.contains(part))
    }
}

/// The condition of a join, beside its keys.
fn condition_of(plan: &Plan) -> Option<&Expr> {
    match plan {
        Plan::Join { condition, .. } => condition.as_ref(),
        Plan::RangeJoin(join) => join.condition.as_ref(),
        _ => None,
    }
}

/// A test that reads the clock and can fail met fewer rows than it does in a read.
fn tests_the_clock_late(plan: &Plan) -> bool {
    has(plan, &|it| {
        let test = if let Plan::Filter(_, test) = it { Some(test) } else { condition_of(it) };
        test.is_some_and(Expr::can_fail) && has(it, &|it| matches!(it, Plan::Now))
    })
}

/// Whether `plan` is a join whose condition can fail, or whose keys can as they are computed.
fn has_fallible_join_condition(plan: &Plan) -> bool {
    let on = match plan {
        Plan::Join { on, .. } => on,
        Plan::RangeJoin(join) => &join.on,
        _ => return false,
    };
    let can_fail = |side: usize, column: usize| matches!(plan.inputs()[side], Plan::Project(_, values) if values[column].can_fail());
    condition_of(plan).is_some_and(Expr::can_fail)
        || on.iter().any(|&(left, right)| can_fail(0, left) || can_fail(1, right))
}

/// Ties were broken by a column that only a comparison with `now()` or a subquery had added.
fn ranks_by_a_subquery(plan: &Plan) -> bool {
    has(plan, &|it| match it {
        Plan::Window { input, .. } | Plan::TopN { input, .. } => has(input, &|it| matches!(it, Plan::Compare { .. })),
        _ => false,
    })
}

/// An expression of the clock that fails on some days was computed then too, though a `CASE` or an `OR` guarded it.
fn has_risky_clock(plan: &Plan) -> bool {
    const RISKS: [&str; 6] = ["Divide", "Remainder", "RoundedQuotient", "MakeDate", "MakeTimestamp", "Read"];
    let calls = |expr: &Expr, names: &[&str]| {
        let Expr::Call { code, .. } = expr else { return false };
        String::from_utf8_lossy(code).split('"').any(|word| names.contains(&word))
    };
    let is_risky = |it: &Plan| {
        it.upstream().is_empty()
            && has(it, &|it| matches!(it, Plan::Now))
            && it.expressions().into_iter().any(|expr| calls(expr, &RISKS))
    };
    has(plan, &is_risky)
}

fn has(plan: &Plan, test: &dyn Fn(&Plan) -> bool) -> bool {
    test(plan) || plan.inputs().into_iter().any(|input| has(input, test))
}
