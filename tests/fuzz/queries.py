"""Random queries, built from the kinds of the columns in scope.

None leaves anything to chance. Whatever goes by position is ordered by all columns, so rows that tie are alike. And an
expression that can fail stands only in the outermost list, where every plan evaluates it for the same rows.

Nothing is sorted right above grouping sets: PostgreSQL 15 takes a key that `WHERE` pins to be constant there, though
some sets make it NULL, and gives wrong answers.
"""

import itertools

from .schema import KINDS, Column, literal

NUMBERS = ("int", "decimal", "float")
COMPARISONS = ["=", "=", "<>", "<", "<=", ">", ">="]
CASTS = {"int": "bigint", "decimal": "numeric(20,2)", "float": "float8", "text": "text", "bool": "boolean"}
CASTS |= {"date": "date", "time": "timestamptz"}
#: How many more relations than one a query may read.
BREADTH = 4


def listed(columns):
    return ", ".join(column.sql for column in columns)


class Queries:
    def __init__(self, random, relations):
        """`relations` has the columns of each table or view."""
        self.random, self.relations = random, dict(relations)
        self.pick = random.choice
        self.numbers = itertools.count()

    def chance(self, probability):
        return self.random.random() < probability

    def view(self):
        """A query, and its columns."""
        self.breadth, self.has_sets, known = BREADTH, False, dict(self.relations)
        prefix = ""
        if self.chance(0.15):
            shared, self.relations["shared"] = self.query(1, [])
            prefix = f"WITH shared AS ({shared}) "
        sql, columns = self.query(self.pick([0, 1, 1, 2, 2, 3]), [])
        self.relations = known
        if self.chance(0.05) and (divisors := [column for column in columns if column.kind == "int"]):
            return f"{prefix}SELECT *, 12 / ({self.pick(divisors).sql} - 3) AS quotient FROM ({sql}) q", None
        return prefix + sql, columns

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
        tests = [self.link(scope, outer)] if outer and self.chance(0.9) else []
        tests += [self.test(scope + outer * self.chance(0.2), depth) for _ in range(self.pick([0, 0, 1, 1, 2]))]
        clauses = f"FROM {source}" + (f" WHERE {' AND '.join(tests)}" if tests else "")
        shape, prefix = self.pick(["plain"] * 3 + ["groups"] * 3 + ["windows"] * 2 + ["distinct"]), ""
        if shape == "groups":
            grouping, scope = self.groups(scope)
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
        if shape == "distinct":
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
            name = self.pick(list(self.relations))
            sql, columns = f"{name} {alias}", self.relations[name]
        return sql, [Column(f"{alias}.{column.sql}", column.kind) for column in columns]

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

    def link(self, own, others):
        """A test between two sets of columns: mostly an equality."""
        pairs = [(a, b) for a in own for b in others if a.kind == b.kind]
        if not pairs:
            return "true"
        a, b = self.pick(pairs)
        link = f"{a.sql} {self.pick(['='] * 8 + ['IS NOT DISTINCT FROM'] * 2 + ['<', '<>'])} {b.sql}"
        return f"{link} AND {self.link(own, others)}" if self.chance(0.15) else link

    def order(self, scope, total=False):
        keys = self.random.sample(scope, len(scope) if total else min(len(scope), self.pick([1, 1, 2])))
        return ", ".join(key.sql + self.pick(["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]) for key in keys)

    # Groups and windows

    def groups(self, scope):
        """A `GROUP BY`, and what can be read above it."""
        keys = self.random.sample(scope, min(len(scope), self.pick([0, 1, 1, 1, 2, 3])))
        keys += [self.of_a_row(scope)] * self.chance(0.2)
        above = keys + [self.aggregate(scope) for _ in range(self.pick([1, 1, 2, 3]))]
        if not keys or self.has_sets or self.chance(0.6):
            return f" GROUP BY {listed(keys)}" * bool(keys), above
        self.has_sets = True  # Once is enough: each copies its input, and a statement may have only so many operators.
        sets = [f"({listed(self.random.sample(keys, self.random.randrange(len(keys) + 1)))})" for _ in range(2)]
        forms = [f"ROLLUP ({listed(keys)})", f"CUBE ({listed(keys)})", f"{keys[0].sql}, ROLLUP (({listed(keys)}))"]
        forms += [f"GROUPING SETS (({listed(keys)}), {', '.join(sets)})", f"GROUPING SETS (CUBE ({listed(keys)}), ())"]
        return f" GROUP BY {self.pick(forms)}", above + [Column(f"GROUPING({listed(keys)})", "int")] * self.chance(0.5)

    def aggregate(self, scope, over=""):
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

    def value(self, scope, kind, depth):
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

    def scalar_subquery(self, scope, kind, depth):
        sql, [column] = self.query(depth - 1, scope * self.chance(0.7), [kind])
        choices = [f"SELECT {column.sql} FROM ({sql}) s ORDER BY 1 LIMIT 1"]
        choices += [f"SELECT {'bool_or' if kind == 'bool' else 'max'}({column.sql}) FROM ({sql}) s"]
        choices += [f"SELECT count(*) + 1 FROM ({sql}) s"] * (kind == "int")
        return Column(f"({self.pick(choices)})::{CASTS[kind]}", kind)

    def test(self, scope, depth, timeless=False):
        value, comparison = self.pick(scope), self.pick(COMPARISONS)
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
