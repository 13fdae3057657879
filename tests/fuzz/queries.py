"""Random queries, built from the kinds of the columns in scope.

A comment `/* pg: ... */` is text for PostgreSQL alone. It stands in for the
Seamline-only syntax between a `/* only: */` and itself, if there is one. And it gives each query one right answer:

- *Ties.* The `WITH` query `tied` has several valid answers. The view shows which one was chosen, as extra rows that give a
  place to each token, and PostgreSQL breaks ties by those places. So the two agree just when the choice was valid, and
  every reference to `tied` saw it. Anything else that goes by position is ordered by all columns.
- *Division* stands anywhere, and PostgreSQL divides by 1 in place of 0. A guarded division must not fail. An unguarded one
  may while some row has a divisor of 0, as which rows reach it depends on the plan; only in the outermost list must it fail
  just when PostgreSQL's does.

Nothing is sorted right above grouping sets: PostgreSQL 15 takes a key that `WHERE` pins to be constant there, though
some sets make it NULL, and gives wrong answers.
"""

import itertools
import re
from dataclasses import dataclass

from .schema import KINDS, Column, literal

NUMBERS = ("int", "decimal", "float")
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
CASTS = {"int": "bigint", "decimal": "numeric(20,2)", "float": "float8", "text": "text", "bool": "boolean"}
CASTS |= {"date": "date", "time": "timestamptz"}
#: How many more relations than one a query may read.
BREADTH = 4


@dataclass
class View:
    query: str
    #: None if it can fail or has ties, and so is not built on.
    columns: list
    #: For each unguarded division below its outermost list, a query that has a row while its divisor is 0 for some row; or
    #: None if the divisor is a subquery's column, whose values before that subquery's own tests no query can show.
    zero_divisors: list = ()
    #: Whether its first two columns are a token and its place.
    has_ties: bool = False

    def for_postgres(self):
        """It is told the time of the epoch. And it may not merge subqueries: its grouping sets then mix up equal columns."""
        query = self.query.replace("now()", "current_setting('fuzz.now')::timestamptz").replace("/* fence */", "OFFSET 0")
        query = re.sub(r"/\* only: \*/.*?(?=/\* pg:)", "", query).replace("approx_count_distinct(", "count(DISTINCT ")
        return re.sub(r"/\* pg: (.*?) \*/", r"\1", query)


def quotient(divisor):
    return Column(f"(12 / ({divisor}/* pg: + ({divisor} = 0)::int */))", "int")


def listed(columns):
    return ", ".join(column.sql for column in columns)


class Queries:
    def __init__(self, random, relations):
        """`relations` has the columns of each table or view."""
        self.random, self.relations = random, dict(relations)
        self.pick = random.choice
        self.numbers = itertools.count()
        #: The table or view that each alias of one stands for.
        self.stored = {}

    def chance(self, probability):
        return self.random.random() < probability

    def view(self):
        self.breadth, self.has_sets, known = BREADTH, False, dict(self.relations)
        prefix, places, self.may_fail, self.unguarded = "", None, self.chance(0.1), []
        if self.chance(0.15):
            shared, self.relations["shared"] = self.query(1, [])
            prefix = f"WITH shared AS ({shared}) "
        elif not self.may_fail and self.chance(0.2):
            tied, self.relations["tied"], places = self.tied()
            prefix = f"WITH tied AS ({tied}) "
        sql, columns = self.query(self.pick([0, 1, 1, 2, 2, 3]), [])
        self.relations = known
        zero_divisors = [self.zeros_of(it) for it in self.unguarded if quotient(it).sql in prefix + sql]
        if places:
            nulls = ", NULL" * len(columns)
            shown = f"SELECT token, place::bigint{nulls} FROM ({places}) p (token, place)"
            sql = f"{prefix}SELECT NULL::text AS token, NULL::bigint AS place, * FROM ({sql}) q UNION ALL {shown}"
            return View(sql, None, has_ties=True)
        if self.chance(0.05) and (divisors := [column for column in columns if column.kind == "int"]):
            sql = f"{prefix}SELECT *, 12 / ({self.pick(divisors).sql} - 3) AS quotient FROM ({sql}) q"
            return View(sql, None, zero_divisors)
        return View(prefix + sql, None if self.may_fail else columns, zero_divisors)

    def zeros_of(self, divisor):
        alias = divisor.split(".")[0]
        return f"SELECT 1 FROM {self.stored[alias]} {alias} WHERE {divisor} = 0" if alias in self.stored else None

    # Ties

    def with_tokens(self, name):
        """A relation whose last column, `token`, is unique."""
        sql, scope = self.relation(self.chance(0.3), [])
        columns = [Column(f"t{index}", column.kind) for index, column in enumerate(scope)]
        token = f"row_number() OVER (ORDER BY {self.order(scope, total=True)})::text"
        sql = f"(SELECT {listed(scope)}, {token} FROM {sql}) {name} ({listed(columns)}, token)"
        return sql, [Column(f"{name}.{column.sql}", column.kind) for column in columns]

    def tied(self):
        """A query with several valid answers; its columns; and a query for the place that each token was given."""

        def order(scope, token="token", first=()):
            keys = ", ".join([*first, *([self.order(scope)] if self.chance(0.7) else [])])
            place = f"(current_setting('fuzz.places')::jsonb ->> ({token}))::int"
            return f"ORDER BY {keys}/* pg: , {place} */" if keys else f"/* pg: ORDER BY {place} */"

        (source, scope), places = self.with_tokens("a"), "SELECT token, 1 FROM tied"
        key, value, limit = self.pick(scope), self.pick(scope), self.pick([1, 1, 2, 5])
        prefix, token, rest = "", "token", ""
        match self.pick(["limit", "distinct", "window", "aggregate", "lateral"]):
            case "limit":
                rest = f"{order(scope)} LIMIT {limit}"
            case "distinct":
                prefix, rest = f"DISTINCT ON ({key.sql}) ", order(scope, first=[key.sql])
            case "window":
                rest, places = f"WINDOW w AS ({self.partition(scope)} {order(scope)})", "SELECT token, place FROM tied"
                rows, token = self.frame("ROWS", [2, 1]), "token, row_number() OVER w AS place"
                scope = scope + [Column(f"{call} OVER w", "int") for call in ["row_number()", "ntile(3)"]]
                scope += [Column(f"{call}({value.sql}) OVER w", value.kind) for call in ["lag", "first_value"]]
                scope += [Column(f"count({key.sql}) OVER (w {rows})", "int")]
            case "aggregate":
                by, rest = order(scope), f"GROUP BY {key.sql}"
                token, others = f"array_agg(token {by}) AS tokens", [value, self.pick(scope)]
                scope = [key, *(Column(f"(array_agg({it.sql} {by}))[{self.pick([1, 2])}]", it.kind) for it in others)]
                places = "SELECT u.* FROM tied, unnest(tokens) WITH ORDINALITY u"
            case "lateral":
                other, added = self.with_tokens("b")
                token = "a.token || '-' || b.token"
                source += f", LATERAL (SELECT * FROM {other} WHERE {self.link(added, scope)} {order(added, token)} LIMIT {limit}) b"
                scope, token = scope + added, f"{token} AS token"
        columns = [Column(f"o{next(self.numbers)}", column.kind) for column in scope]
        items = ", ".join(f"{value.sql} AS {column.sql}" for value, column in zip(scope, columns))
        return f"SELECT {prefix}{items}, {token} FROM {source} {rest}", columns, places

    # Queries

    def query(self, depth, outer, kinds=None):
        """A query with columns of these kinds, which may read the `outer` columns."""
        if depth > 0 and self.chance(0.15) and self.may_widen():
            left, columns = self.query(depth - 1, outer, kinds)
            right, _ = self.query(depth - 1, outer, [column.kind for column in columns])
            operator = self.pick(["UNION", "INTERSECT", "EXCEPT"]) + self.pick(["", " ALL"])
            sql = f"({left}) {operator} ({right})"
        else:
            sql, columns = self.select(depth, outer, kinds)
        if self.chance(0.12):
            limit = self.pick(["LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 2", "OFFSET 1", "LIMIT 0"])
            sql = f"SELECT * FROM ({sql} /* fence */) f" if self.has_sets else sql
            sql += f" ORDER BY {self.order(columns, total=True)} {limit}"
        else:
            sql += " /* fence */"
        return sql, columns

    def select(self, depth, outer, kinds):
        source, scope = self.source(depth, outer)
        source, scope, keys = self.look_up(source, scope) if self.chance(0.15) else (source, scope, [])
        tests = [self.link(scope, outer)] if outer and self.chance(0.9) else []
        tests += [self.test(scope + outer * self.chance(0.2), depth) for _ in range(self.pick([0, 0, 1, 1, 2]))]
        clauses = f"FROM {source}" + (f" WHERE {' AND '.join(tests)}" if tests else "")
        shape, prefix = self.pick(["plain"] * 3 + ["groups"] * 3 + ["windows"] * 2 + ["distinct"]), ""
        if keys or shape == "groups":
            shape, (grouping, scope) = "groups", self.groups(scope, keys)
            clauses += grouping + (f" HAVING {self.test(scope, 0)}" if self.chance(0.25) else "")
        if shape == "windows" or shape == "groups" and not self.has_sets and self.chance(0.15):
            common = self.partition(scope)
            scope = scope + [self.window(scope, common) for _ in range(self.pick([1, 1, 2, 3]))]
        if kinds is None:
            # What the clauses made comes last, and is what must be seen.
            values = self.random.sample(scope, min(len(scope), self.pick([0, 1, 2]))) + scope[-self.pick([1, 2, 3]) :]
        else:
            values = [self.value(scope[-4:], kind, 0) for kind in kinds]
        if kinds is None and shape in ("plain", "distinct"):
            kind = self.pick(KINDS)
            values.append(self.value(scope + outer * self.chance(0.2), kind, depth))
        if shape == "distinct" or shape == "windows" and self.chance(0.25):
            prefix = "DISTINCT "
        columns = [Column(f"o{next(self.numbers)}", value.kind) for value in values]
        items = ", ".join(f"{value.sql} AS {column.sql}" for value, column in zip(values, columns))
        if shape == "distinct" and self.chance(0.4):
            order = f"{columns[0].sql}, {self.order(columns, total=True)}"
            return f"SELECT * FROM (SELECT DISTINCT ON (1) {items} {clauses} ORDER BY {order}) d", columns
        return f"SELECT {prefix}{items} {clauses}", columns

    def may_widen(self):
        self.breadth -= 1
        return self.breadth >= 0

    def relation(self, depth, outer):
        alias = f"r{next(self.numbers)}"
        if depth > 0 and self.chance(0.6):
            sql, columns = self.query(depth - 1, outer)
            sql = f"({sql}) {alias}"
        elif self.chance(0.04):
            columns = [Column("column1", "int"), Column("column2", self.pick(KINDS))]
            rows = (f"({', '.join(literal(self.random, it.kind) for it in columns)})" for _ in range(self.pick([1, 3])))
            sql = f"(VALUES {', '.join(rows)}) {alias}"
        else:
            name = "tied" if "tied" in self.relations and self.chance(0.6) else self.pick(list(self.relations))
            sql, columns = f"{name} {alias}", self.relations[name]
            self.stored |= {} if name in ("shared", "tied") else {alias: name}
            if (times := [it.sql for it in columns if it.kind == "time"]) and self.chance(0.15):
                sql = f"{self.time_windows(name, self.pick(times))} {alias}"
                columns = columns + [Column("window_start", "time"), Column("window_end", "time")]
        return sql, [Column(f"{alias}.{column.sql}", column.kind) for column in columns]

    def time_windows(self, name, time):
        """`TUMBLE` or `HOP` of a relation. PostgreSQL is given the same by arithmetic on seconds."""
        slide, count, offset = self.pick([1, 2, 5]), self.pick([None, 1, 3]), self.pick([0, 0, 1])
        size = slide * (count or 1)
        lengths = ", ".join(f"interval '{it} s'" for it in [slide] * bool(count) + [size] + [offset] * bool(offset))
        start = f"(floor((extract(epoch FROM {time}) - {offset}) / {slide}) - back) * {slide} + {offset}"
        theirs = f"SELECT w.*, to_timestamp({start}) AS window_start, to_timestamp({start} + {size}) AS window_end"
        theirs += f" FROM {name} w, generate_series(0, {(count or 1) - 1}) back" + f" WHERE {time} IS NOT NULL" * bool(count)
        return f"/* only: */{'HOP' if count else 'TUMBLE'}({name}, {time}, {lengths})/* pg: ({theirs}) */"

    def source(self, depth, outer):
        sql, scope = self.relation(depth, outer * self.chance(0.3))
        while self.chance(0.35) and self.may_widen():
            kind = self.pick(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN"])
            lateral = kind in ("JOIN", "LEFT JOIN") and self.chance(0.2)
            other, added = self.relation(max(depth, lateral), scope * lateral)
            tests = ["true" if lateral else self.link(added, scope)]
            if self.chance(0.3):
                tests.append(self.test(self.pick([scope, added]), depth))
            tests += [self.test(scope + added, 0, timeless=True)] * self.chance(0.15)
            sql += f" {kind} {'LATERAL ' * (lateral and other[0] == '(')}{other}"
            sql += f" ON {' AND '.join(tests)}" * (kind != "CROSS JOIN")
            scope = scope + added
        return sql, scope

    def look_up(self, sql, scope):
        """Joins a table or two by their ids. Also returns some of their columns that the first id determines, with that id."""
        tables, keys, referring = [name for name, columns in self.relations.items() if columns[0].sql == "id"], [], scope
        while (integers := [it for it in referring if it.kind == "int"]) and (not keys or self.chance(0.4)) and self.may_widen():
            name, alias, reference = self.pick(tables), f"r{next(self.numbers)}", self.pick(integers)
            self.stored |= {} if name in ("shared", "tied") else {alias: name}
            referring = [Column(f"{alias}.{column.sql}", column.kind) for column in self.relations[name]]
            sql, scope = f"{sql} JOIN {name} {alias} ON {alias}.id = {reference.sql}", scope + referring
            keys = (keys or [self.pick([reference, referring[0]])]) + [self.pick(referring[1:])]
        return sql, scope, keys

    def link(self, own, others):
        """A test between two sets of columns: mostly an equality."""
        pairs = [(a, b) for a in own for b in others if a.kind == b.kind]
        if not pairs:
            return "true"
        a, b = self.pick(pairs)
        if self.chance(0.08):
            return f"({a.sql} = {b.sql} OR {self.link(own, others)})"
        if self.chance(0.12):
            return self.band(a, [other for mine, other in pairs if mine == a]) + f" AND {self.link(own, others)}" * self.chance(0.6)
        link = f"{a.sql} {self.pick(['='] * 8 + ['IS NOT DISTINCT FROM'] * 2 + ['<', '<>'])} {b.sql}"
        return f"{link} AND {self.link(own, others)}" if self.chance(0.15) else link

    def band(self, value, bounds):
        """Tests that keep a value above one bound, below one, or between two."""
        widths = {"int": "1", "decimal": "0.75", "float": "0.5", "date": "1", "time": "interval '2 seconds'"}
        low, high = self.pick(bounds).sql, self.pick(bounds).sql
        if value.kind in widths and self.chance(0.6):
            low, high = f"{low} - {widths[value.kind]}", self.pick([low, f"{low} + {widths[value.kind]}"])
        tests = [f"{value.sql} {self.pick(['>', '>='])} {low}", f"{high} {self.pick(['>', '>='])} {value.sql}"]
        tests = [f"({test} OR {end} IS NULL)" if self.chance(0.3) else test for test, end in zip(tests, [low, high])]
        return " AND ".join(self.random.sample(tests, self.pick([1, 2, 2])))

    def order(self, scope, total=False):
        keys = self.random.sample(scope, len(scope) if total else min(len(scope), self.pick([1, 1, 2])))
        return ", ".join(key.sql + self.pick(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]) for key in keys)

    # Groups and windows

    def groups(self, scope, required):
        """A `GROUP BY` with the `required` keys and some others, and what can be read above it."""
        keys = self.random.sample(scope, min(len(scope), self.pick([0, 0, 1] if required else [0, 1, 1, 1, 2, 3])))
        keys += [key for key in dict.fromkeys(required) if key not in keys]
        keys += [self.of_a_row(scope)] * self.chance(0.2)
        above = keys + [self.aggregate(scope) for _ in range(self.pick([1, 1, 2, 3]))]
        above += self.pick([self.parts_of_lists, self.distinct_counts])(scope) if self.chance(0.25) else []
        if not keys or self.has_sets or self.chance(0.6):
            return f" GROUP BY {listed(keys)}" * bool(keys), above
        self.has_sets = True  # Once is enough: each copies its input, and a statement may have only so many operators.
        sets = [f"({listed(self.random.sample(keys, self.random.randrange(len(keys) + 1)))})" for _ in range(2)]
        forms = [f"ROLLUP ({listed(keys)})", f"CUBE ({listed(keys)})", f"{keys[0].sql}, ROLLUP (({listed(keys)}))"]
        forms += [f"GROUPING SETS (({listed(keys)}), {', '.join(sets)})", f"GROUPING SETS (CUBE ({listed(keys)}), ())"]
        return f" GROUP BY {self.pick(forms)}", above + [Column(f"GROUPING({listed(keys)})", "int")] * self.chance(0.5)

    def aggregate(self, scope, over=""):
        if self.chance(0.12):
            return self.statistic(scope, over)
        value = self.of_a_row(scope)
        distinct = "DISTINCT " * (not over and self.chance(0.2))
        order = "" if over else f" ORDER BY {value.sql} DESC" if distinct else f" ORDER BY {self.order(scope, True)}"
        choices = [("count", "int", "{}"), ("count", "int", "{}"), ("array_agg", "text", "{}::text")]
        choices += {
            "int": [("sum", "int", "{}::bigint"), ("sum", "int", "{}::bigint"), ("avg", "decimal", "round({}, 2)")],
            "decimal": [("sum", "decimal", "{}"), ("avg", "decimal", "round({}, 2)")],
            "float": [("sum", "float", "{}")],
            "text": [("string_agg", "text", "{}")],
            "bool": [("bool_and", "bool", "{}"), ("bool_or", "bool", "{}")],
        }.get(value.kind, [])
        choices += [("min", value.kind, "{}"), ("max", value.kind, "{}")] * (value.kind != "bool")
        if value.kind == "int" and not distinct:
            choices.append((self.pick(["variance", "stddev", "var_pop"]), "decimal", "round({}, 2)"))
        if over and "ROWS" not in over:
            choices = [choice for choice in choices if not choice[0].endswith("_agg")]
        name, kind, form = self.pick(choices)
        arguments = "*" if name == "count" and self.chance(0.4) else distinct + value.sql
        arguments += ", '-'" * (name == "string_agg") + order * name.endswith("_agg")
        if name == "sum" and value.kind == "decimal" and not distinct and self.chance(0.5):
            wide = self.pick([f"{value.sql}::numeric(38,2)", f"{value.sql}::numeric(30,2) * -123456789012345678901234567.5"])
            arguments, form = wide, "round({} % 1000, 2)"
        only = f" FILTER (WHERE {self.test(scope, 0)})" if self.chance(0.2) else ""
        return Column(form.format(f"{name}({arguments}){only}{over}"), kind)

    def parts_of_lists(self, scope):
        """The lengths and first elements of lists that share an order."""
        common, parts = self.order(scope, total=True), []
        for _ in range(self.pick([1, 2, 3])):
            value, only = self.of_a_row(scope), f" FILTER (WHERE {self.test(scope, 0)})" if self.chance(0.25) else ""
            rows = f"DISTINCT {value.sql} ORDER BY {self.order([value])}" if self.chance(0.25) else f"{value.sql} ORDER BY {common}"
            array = f"(array_agg({rows}){only})"
            choices = [Column(f"{array}[{place}]", value.kind) for place in [1, 1, 2]]
            parts.append(self.pick([*choices, Column(f"{array}[:2]::text", "text"), Column(f"cardinality{array}", "int")]))
        return parts

    def distinct_counts(self, scope):
        """Counts of one value under different filters."""
        value = self.of_a_row(scope)
        filters = [f" FILTER (WHERE {self.test(scope, 0)})" for _ in range(2)] + [""] * self.chance(0.5)
        return [Column(f"count(DISTINCT {value.sql}){only}", "int") for only in filters]

    def statistic(self, scope, over):
        """An ordered-set aggregate, an approximate count, or a statistic of pairs. Floats are rounded away from any tie."""
        value, only = self.of_a_row(scope), f" FILTER (WHERE {self.test(scope, 0)})" if self.chance(0.2) else ""
        integers, rounded = [it.sql for it in scope if it.kind == "int"], "round(({} + 0.000123)::numeric, 2)".format
        if integers and (over or self.chance(0.4)):
            name = self.pick("corr covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_avgy regr_sxx regr_count".split())
            return Column(rounded(f"{name}({self.pick(integers)} % 7, {self.pick(integers)} % 5){only}{over}"), "decimal")
        if over:
            return Column(f"count(*){over}", "int")
        fraction, order = self.pick([0, 0.25, 0.5, 0.9, 1]), f"WITHIN GROUP (ORDER BY {self.order([value])}){only}"
        exact = f"count(DISTINCT {value.sql}){only}"
        choices = [Column(f"mode() {order}", value.kind), Column(f"percentile_disc({fraction}) {order}", value.kind)]
        choices += [Column(f"(abs(approx_count_distinct({value.sql}){only} - {exact}) <= 2 + {exact} / 5)", "bool")]
        choices += [Column(rounded(f"percentile_cont({fraction}) {order}"), "decimal")] * 2 * (value.kind in NUMBERS)
        return self.pick(choices)

    def frame(self, unit, offsets):
        ends = ["UNBOUNDED PRECEDING", *(f"{offset} PRECEDING" for offset in offsets), "CURRENT ROW"]
        ends += [*(f"{offset} FOLLOWING" for offset in offsets), "UNBOUNDED FOLLOWING"]
        start = self.random.randrange(len(ends) - 1)
        end = self.random.randrange(max(1, start - self.chance(0.1)), len(ends))
        return f"{unit} BETWEEN {ends[start]} AND {ends[end]}"

    def partition(self, scope):
        keys = self.random.sample(scope, min(len(scope), self.pick([0, 1, 1, 2])))
        return f"PARTITION BY {listed(keys)}" * bool(keys)

    def window(self, scope, common):
        """All that go by position have a `common` partition and order, or they could tell rows that are alike apart."""
        partition = self.pick([common, self.partition(scope)])
        by_peers, key, value = f"{partition} ORDER BY {self.order(scope)}", self.pick(scope), self.pick(scope)
        by_rows, rows = f"{common} ORDER BY {listed(scope)}", self.frame("ROWS", [0, 2, 1])
        offsets = {"date": ["'1 day'", "'2 days'"], "time": ["'2 seconds'", "interval '1 minute'"]}
        offsets = [1, 2] if key.kind in NUMBERS else offsets.get(key.kind, [])
        by_values = f"{partition} ORDER BY {self.order([key])} {self.frame('RANGE', offsets)}"
        if self.chance(0.5):
            by_groups = f"{by_peers} {self.frame('GROUPS', [2, 1])}"
            over = self.pick([partition, by_peers, by_groups, by_values, f"{by_rows} {rows}"])
            return self.aggregate(scope, f" OVER ({over})")
        neighbour = f"{self.pick(['lag', 'lead'])}({value.sql}"
        neighbour += self.pick([")", ", 2)", ", -1)", f", 1, {literal(self.random, value.kind)})"])
        end = self.pick([f"first_value({value.sql})", f"last_value({value.sql})", f"nth_value({value.sql}, 2)"])
        return self.pick(
            [
                Column(f"{self.pick(['row_number()', 'ntile(3)'])} OVER ({by_rows})", "int"),
                Column(f"{self.pick(['rank()', 'dense_rank()'])} OVER ({by_peers})", "int"),
                Column(f"floor(100 * {self.pick(['percent_rank()', 'cume_dist()'])} OVER ({by_peers}))", "float"),
                Column(f"{neighbour} OVER ({by_rows})", value.kind),
                Column(f"{end} OVER ({by_rows} {self.pick(['', rows])})", value.kind),
            ]
        )

    # Expressions

    def guarded(self, scope):
        """An integer column; and a scope, for where that is not 0, in which its quotient is a likely choice."""
        divisor = self.pick([column for column in scope if column.kind == "int"]).sql
        return divisor, scope + [quotient(divisor)] * len(scope)

    def divides(self, scope, probability):
        """Whether to divide here. A divisor is a plain column, which is the same wherever it is read."""
        integers = [column.sql for column in scope if column.kind == "int"]
        return integers and all(re.fullmatch(r"[\w.]+", sql) for sql in integers) and self.chance(probability)

    def value(self, scope, kind, depth):
        if self.divides(scope, 0.2 if depth else 0.03):
            (divisor, inner), other = self.guarded(scope), self.operand(scope, kind)
            value = self.scalar_subquery(inner, kind, depth) if depth and self.may_widen() else self.value(inner, kind, 0)
            forms = [f"CASE WHEN {divisor} = 0 THEN {other} ELSE {value.sql} END"]
            forms += [f"CASE WHEN {divisor} <> 0 THEN {value.sql} END"]
            forms += [f"coalesce(CASE {divisor} WHEN 0 THEN {literal(self.random, kind)} END, {value.sql})"]
            return Column(self.pick(forms), kind)
        if self.may_fail and kind == "int" and self.divides(scope, 0.4):
            self.unguarded.append(f"{self.guarded(scope)[0]} - {self.pick([0, 4, 9])}")
            return quotient(self.unguarded[-1])
        if depth > 0 and self.chance(0.4) and self.may_widen():
            return self.scalar_subquery(scope, kind, depth)
        if self.chance(0.7):
            columns = [column for column in scope if column.kind == kind]
            return self.pick(columns) if columns else Column(literal(self.random, kind), kind)
        a, b = self.value(scope, kind, 0).sql, self.operand(scope, kind)
        if self.chance(0.3):
            test = self.test(scope, 0, timeless=True)
            return Column(f"({test})" if kind == "bool" else f"CASE WHEN {test} THEN {a} ELSE {b} END", kind)
        forms = [f"coalesce({a}, {b})", f"nullif({a}, {b})", f"greatest({a}, {b})"]
        forms += {
            "int": [f"({a}::bigint + {b})", f"({a} % 3 * ({b} % 3))", f"({a} / 2)"],
            "decimal": [f"({a} - {b})"],
            "text": [f"({a} || {b})", f"upper({a})"],
            "date": [f"({a} + 1)", f"date_trunc('week', {a})::date"],
            "time": [f"({a} + interval '1 second')"],
        }.get(kind, [])
        return Column(self.pick(forms), kind)

    def of_a_row(self, scope):
        """A value that is no constant."""
        value = self.value(scope, self.pick(scope).kind, 0)
        return value if any(column.sql in value.sql for column in scope) else self.pick(scope)

    def operand(self, scope, kind):
        return self.value(scope, kind, 0).sql if self.chance(0.5) else literal(self.random, kind)

    def nearest(self, scope, kind):
        """A subquery for a value of the nearest row on one side of an outer value, as for a price as of a time."""
        sql, own = self.relation(0, [])
        pairs = [(a, b) for a in own for b in scope if a.kind == b.kind]
        if not pairs:
            return Column(literal(self.random, kind), kind)
        (key, bound), comparison, value = self.pick(pairs), self.pick(["<", "<=", ">", ">="]), self.value(own, kind, 0)
        tests = [f"{key.sql} {comparison} {bound.sql}"] + [self.link(own, scope)] * self.chance(0.7)
        tests += [self.test(own, 0)] * self.chance(0.2)
        direction = " DESC" * (comparison.startswith("<") != self.chance(0.1))
        if key.kind == kind != "bool" and self.chance(0.5):
            return Column(f"(SELECT {'max' if direction else 'min'}({key.sql}) FROM {sql} WHERE {' AND '.join(tests)})::{CASTS[kind]}", kind)
        order = f"{key.sql}{direction}, {self.order(own, total=True)}"
        return Column(f"(SELECT {value.sql} FROM {sql} WHERE {' AND '.join(tests)} ORDER BY {order} LIMIT 1)::{CASTS[kind]}", kind)

    def scalar_subquery(self, scope, kind, depth):
        if self.chance(0.2):
            return self.nearest(scope, kind)
        sql, [column] = self.query(depth - 1, scope * self.chance(0.7), [kind])
        choices = [f"SELECT {column.sql} FROM ({sql}) s ORDER BY 1 LIMIT 1"]
        choices += [f"SELECT {'bool_or' if kind == 'bool' else 'max'}({column.sql}) FROM ({sql}) s"]
        choices += [f"SELECT count(*) + 1 FROM ({sql}) s"] * (kind == "int")
        return Column(f"({self.pick(choices)})::{CASTS[kind]}", kind)

    def test(self, scope, depth, timeless=False):
        value, comparison = self.pick(scope), self.pick(COMPARISONS)
        if self.divides(scope, 0.12 if depth else 0.03):
            divisor, inner = self.guarded(scope)
            test = self.test(inner, depth, timeless)
            return self.pick([f"({divisor} = 0 OR {test})", f"(({divisor} <> 0 AND {test}) IS NOT FALSE)"])
        if self.chance(0.2):
            a, b = self.test(scope, depth, timeless), self.test(scope, 0, timeless)
            return self.pick([f"({a} OR {b})", f"NOT ({a} AND {b})", f"(({a}) IS NOT TRUE)"])
        if depth > 0 and self.chance(0.7) and self.may_widen():
            if self.chance(0.25):
                return f"{value.sql} {comparison} {self.scalar_subquery(scope, value.kind, depth).sql}"
            row = [value] + [self.pick(scope)] * self.chance(0.15)
            sql, _ = self.query(depth - 1, scope * self.chance(0.6), [column.kind for column in row])
            forms = ["EXISTS", "NOT EXISTS", f"({listed(row)}) IN", f"({listed(row)}) NOT IN"]
            forms += [f"{value.sql} {comparison} {self.pick(['ANY', 'ALL'])}"] * (len(row) == 1 and sql[0] != "(")
            return f"{self.pick(forms)} ({sql})"
        if value.kind in ("time", "date") and not timeless and self.chance(0.7):
            now = self.pick(["now()", "now() - interval '2 seconds'", "date_trunc('second', now())", "now()::date - 1"])
            forms = [f"{value.sql} {comparison} {now}", f"{now} {comparison} {value.sql} + interval '1 second'"]
            forms += [f"now() - {value.sql} {comparison} '1 second'", f"1 {comparison} {value.sql}::date - now()::date"]
            return self.pick(forms)
        other = self.operand(scope, value.kind)
        forms = [f"{value.sql} {comparison} {other}"] * 3 + [f"{value.sql} IS NOT NULL", f"{value.sql} IS NULL"]
        return self.pick(forms + [f"{value.sql} IS DISTINCT FROM {other}", f"{value.sql} IN ({other}, NULL)"])
