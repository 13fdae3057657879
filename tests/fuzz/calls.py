"""Random calls of functions, operators, casts and literals, compared with PostgreSQL.

Nothing here lists the functions. PostgreSQL's catalog offers all of its own, and each name that Seamline accepts in a
view is then called with every signature that PostgreSQL has for it, and with wrong ones. So a new function is covered
as soon as it exists.

An outcome is a column's name and type and its values as text, or an SQLSTATE. Only a refusal by name (0A000) or for size
may stand in for PostgreSQL's; and where both reject a statement and one calls it ill-typed (class 42), the codes needn't
agree, as PostgreSQL also tries types that Seamline lacks. Arguments are checked before they are used, so that a call has one reason at most to fail.
"""

import math
import re
from collections import Counter, defaultdict
from dataclasses import dataclass

from psycopg import pq

from .values import Values

REFUSALS = {"0A000", "54000", "54001", "53200"}
#: By design, sums of floats are exact, and so are the statistics of pairs. The rest depend on the clock.
INCOMPARABLE = re.compile(r"(sum|avg|var\w+|stddev\w*)\(\{float|corr|covar|regr_(?!count)|now\(|transaction_timestamp\(|age\([^,]*$")

#: Which texts suit which arguments, by position. Other texts are drawn too, and all that are not listed get any.
HINTS = {
    r"regexp_replace": ["word", "regex", "replacement", "flags"],
    r"regexp|~\*? |substring": ["word", "regex", "flags", "flags", "flags"],
    r"SIMILAR": ["word", "similar", "key"],
    r"similar_to": ["similar", "key"],
    r"~~|LIKE|like": ["word", "like", "key"],
    r"to_char\(\{(time|interval)": [None, "time_template"],
    r"to_number": ["numeric", "number_template"],
    r"to_char": [None, "number_template"],
    r"to_date|to_timestamp": ["timestamp", "time_template"],
    r"date_trunc|date_part|extract": ["field", None, "zone"],
    r"timezone": ["zone"],
    r"TIME ZONE": [None, "zone"],
    r"format": ["format"],
    r"code|convert": ["encoded", "encoding"],
    r"json": ["key"] * 4,
}

#: What has a syntax of its own. (Beside a NULL text, PostgreSQL's planner may or may not look at a bad escape.)
#: `T` is any one type, `A` its array, and `any` any type at all.
SYNTAX = """
    CASE WHEN {bool} THEN {T} WHEN {bool} THEN {T} ELSE {T} END; CASE {T} WHEN {T} THEN {any} END; CASE WHEN {bool} THEN {any} ELSE {any} END
    coalesce({T}, {T}); nullif({T}, {T}); greatest({T}, {T}, {T}); least({T}, {T}); {T} IS NULL; {T} IS DISTINCT FROM {T}
    {T} BETWEEN {T} AND {T}; {T} IN ({T}, {T}); {T} NOT IN ({T}, {T}, {T}); {T} = ANY ({A}); {T} < ALL ({A}); ({T}, {int4}) <= ({T}, {int4})
    {bool} AND {bool}; {bool} OR {bool}; NOT {bool}; {bool} IS NOT FALSE; ARRAY[{T}, {T}]; ({A})[{int4}]; ({A})[{int4}:{int4}]
    ({jsonb})[{text}]; ({jsonb})[{int4}]; {text} LIKE {text}; {text} NOT ILIKE {text}; coalesce({text}, '') LIKE {text} ESCAPE {text}
    {timestamp} AT TIME ZONE {text}; {timestamptz} AT TIME ZONE {text}; extract(epoch FROM {T}); extract(second FROM {T}); extract(year FROM {T})
    trim(LEADING {text} FROM {text}); position({T} IN {T}); substring({text} FROM {int4} FOR {int4}); substring({text} FOR {int4})
    round({int4} / {int4}::numeric(12,2), 2); round({int8}::numeric / {int4}, 3); round({int4} * 0.001 / 7.0); round({int8} * 0.005, 2)
    overlay({text} PLACING {text} FROM {int4} FOR {int4}); overlay({text} PLACING {text} FROM {int4})
    {text} SIMILAR TO {text}; ({timestamp}, {timestamp}) OVERLAPS ({date}, {interval}); ({T}, {any}) IS NOT NULL; to_json(ROW({any}, {any}))
    point({float8}, {float8}) <-> point({float8}, {int4}); jsonb_path_query_array({jsonb}, '$.*[0 to 1] ? (@ > 1 || @.a == "a")')
"""
#: The ordered-set aggregates, whose arguments are not all between their parentheses.
ORDERED_SETS = [
    f"{call} WITHIN GROUP (ORDER BY {{{type}}}{direction})"
    for call in ["mode()", *(f"percentile_{kind}({it})" for kind in ["cont", "disc"] for it in ["0", "0.3", "0.5", "1", "ARRAY[0.9, NULL, 0.1]"])]
    for type in ["T", "float8", "interval"]
    for direction in ["", " DESC"]
]
BOUNDED_TYPES = """numeric(5,2); numeric(18,6); numeric(38,10); numeric(3); varchar(3); timestamp(0); timestamptz(2); interval(1); time(1); bpchar(3);
    interval year; interval day to hour; interval minute to second; interval second(3)""".split(";")


@dataclass(frozen=True)
class Form:
    """An expression with a `{type}` in place of each argument."""

    text: str
    #: `f` for one value, `s` for a set, `a` for an aggregate, `g` for an ordered-set one and `w` for a window function.
    kind: str = "f"


def ask(connection, query):
    result = connection.pgconn.exec_(query.encode())
    if result.status != pq.ExecStatus.TUPLES_OK:
        assert (state := result.error_field(pq.DiagnosticField.SQLSTATE)), f"the connection was lost by {query}"
        return state.decode()
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [(result.fname(column), result.ftype(column)) for column in columns], rows


def quote(text):
    return "'" + text.replace("'", "''") + "'"


class Library:
    """The types, functions and operators that both have."""

    def __init__(self, ours, theirs):
        def accepts(expression):
            select = f"SELECT {expression} AS x"
            return any(not isinstance(ask(ours, f"EXPLAIN CREATE MATERIALIZED VIEW v AS {it}"), str) for it in [select, f"SELECT * FROM {expression}"])

        names = theirs.execute("SELECT typname FROM pg_type WHERE typtype = 'b' AND typarray <> 0 AND typname !~ '^reg|vector'")
        self.scalars = [name for [name] in names.fetchall() if accepts(f'NULL::"{name}"')]
        self.types = self.scalars + [f"_{name}" for name in self.scalars]
        generic = {"any": "any"} | dict.fromkeys(["anyelement", "anynonarray", "anycompatible", "anycompatiblenonarray"], "T")
        known = generic | dict.fromkeys(["anyarray", "anycompatiblearray"], "A") | {name: name for name in self.types}
        forms = defaultdict(list)
        for name, kind, types, defaults, repeated in theirs.execute(self.CALLABLES).fetchall():
            counts = [len(types) + more for more in (range(4) if repeated else range(-defaults, 1))]
            types = types[:-1] + [repeated] * 4 if repeated else types
            for holes in ([f"{{{known.get(it)}}}" for it in types[:count]] for count in counts):
                called = f'"{name}"' if name in ["extract", "position"] else name  # Unquoted, these have a syntax of their own.
                text = f"{called}({', '.join(holes)})" if kind != "o" else f" {name} ".join(["", *holes][-2:]).strip()
                if "{None}" not in holes and not INCOMPARABLE.match(text):
                    # A regtype is sent as text.
                    forms[name].append(Form(text + "::text" * (name == "pg_typeof"), kind.replace("o", "f")))

        def sample(form):
            null = lambda hole: f"NULL::{sql_type({'T': 'int4', 'any': 'text', 'A': '_int4'}.get(hole[1], hole[1]))}"  # noqa: E731
            return re.sub(r"\{(\w+)\}", null, form.text) + " OVER ()" * (form.kind == "w")

        forms = {name: own for name, own in sorted(forms.items()) if any(accepts(sample(form)) for form in own)}
        self.functions = [own for name, own in forms.items() if name[0].isalpha()]
        self.operators = [own for name, own in forms.items() if not name[0].isalpha()]
        self.syntax = [[Form(text.strip())] for text in re.split(r"[;\n]", SYNTAX) if text.strip()]
        self.syntax.append([Form(text, "g") for text in ORDERED_SETS])
        self.casts = [[Form(f"CAST({{any}} AS {sql_type(to)})")] for to in self.types]
        self.casts += [[Form(f"CAST({{{re.match('[a-z]+', to.strip())[0]}}} AS {to.strip()})")] for to in BOUNDED_TYPES]
        self.casts += [[Form(f"CAST({{{a}}} AS {sql_type(b)})")] for a, b in theirs.execute(self.CASTS) if a in known and b in known]

    CALLABLES = """
        SELECT proname::text, CASE WHEN proretset THEN 's' ELSE prokind::text END,
               ARRAY(SELECT typname::text FROM unnest(proargtypes) WITH ORDINALITY a (oid, n) JOIN pg_type USING (oid) ORDER BY n),
               pronargdefaults, (SELECT typname::text FROM pg_type WHERE oid = provariadic)
        FROM pg_proc WHERE provolatile <> 'v' AND pronamespace = 11
        UNION SELECT oprname, 'o', array_remove(ARRAY[l.typname::text, r.typname::text], NULL), 0, NULL
        FROM pg_operator LEFT JOIN pg_type l ON l.oid = oprleft JOIN pg_type r ON r.oid = oprright ORDER BY 1, 2, 3"""
    CASTS = "SELECT a.typname, b.typname FROM pg_cast, pg_type a, pg_type b WHERE (a.oid, b.oid) = (castsource, casttarget) ORDER BY 1, 2"


def sql_type(name):
    return sql_type(name[1:]) + "[]" if name.startswith("_") else '"char"' if name == "char" else name


class Calls:
    def __init__(self, random, library, ours, theirs):
        self.random, self.values, self.library, self.ours, self.theirs = random, Values(random), library, ours, theirs
        #: How many calls were `compared`, and how many instead were `refused` or `ill-typed`.
        self.counts, self.differences = Counter(), []
        #: Earlier calls that succeeded, by their type, to be arguments of later ones.
        self.results = defaultdict(list)
        self.type_names = dict(theirs.execute("SELECT oid, typname FROM pg_type").fetchall())
        theirs.execute("SET statement_timeout = '1s'")

    def compare(self, query):
        """Returns the answer, if both have the same and it is no error."""
        ours = ask(self.ours, query)
        theirs = ours if isinstance(ours, str) and ours in REFUSALS else ask(self.theirs, query)
        if isinstance(theirs, str) and theirs in REFUSALS | {"57014"} and (theirs == ours or theirs == "57014"):
            self.counts["refused"] += 1
            return None
        if ours != theirs and all(isinstance(it, str) for it in [ours, theirs]) and "42" in [ours[:2], theirs[:2]]:
            self.counts["ill-typed"] += 1
            return None
        self.counts["compared"] += 1
        if ours != theirs and not self.are_both_right(query, ours, theirs):
            self.differences.append(f"{query[:1500]}\n    Seamline:   {str(ours)[:300]}\n    PostgreSQL: {str(theirs)[:300]}")
        return ours if ours == theirs and not isinstance(ours, str) else None

    def are_both_right(self, query, ours, theirs):
        if isinstance(ours, str) or isinstance(theirs, str) or ours[0] != theirs[0] or len(ours[1]) != len(theirs[1]):
            return False
        pairs = [(a[0], b[0]) for a, b in zip(ours[1], theirs[1]) if a != b]
        if any(None in pair for pair in pairs):
            return False
        if query.startswith("SELECT cbrt("):  # PostgreSQL's is the C library's, which is off in the last bit at times.
            return all(math.isclose(float(a), float(b), rel_tol=1e-15) for a, b in pairs)
        # Of equal values that look different, such as 1.0 and 1.00, any is the least.
        a, b = (f"{quote(value.decode())}::{sql_type(self.type_names[ours[0][0][1]])}" for value in pairs[0])
        return query.startswith(("SELECT min(", "SELECT max(", "SELECT mode(", "SELECT percentile_")) and ask(self.theirs, f"SELECT {a} = {b}")[1] == [[b"t"]]

    def any_type(self):
        return self.random.choice(self.library.types if self.values.often(0.3) else self.library.scalars)

    def literal(self):
        type = self.any_type()
        text = self.values.literal(type)
        self.compare(f"SELECT {quote(self.values.damaged(text) if self.values.often(0.7) else text)}::{sql_type(type)}")

    def argument(self, type, hint):
        """A constant of this type that has a value."""
        values, cast = self.values, f"::{sql_type(type)}"
        if self.results[type] and values.often(0.12):
            return self.random.choice(self.results[type])
        while not values.often(0.03):
            text = getattr(values, hint)() if type == "text" and hint and values.often(0.9) else values.literal(type)
            constant = quote(values.damaged(text) if type == "text" and values.often(0.1) else text) + cast
            if type == "text" or self.compare(f"SELECT {constant}"):
                return constant
        return "NULL" + cast

    def as_written(self, constant):
        """Now and then, a constant as users write it: a bare number, or a string whose type is left open."""
        if not (match := re.fullmatch(r"('(?:[^']|'')*'|NULL)::[\w\"\[\]]+", constant)) or self.values.often(0.8):
            return constant
        is_number = re.fullmatch(r"'-?\d+(\.\d*)?'::(int.|numeric|float.)", constant)
        return f"({match[1][1:-1]})" if is_number and self.values.often(0.7) else match[1]

    def call(self, form):
        """Calls a form on a few rows of constants, and then on a table of those rows."""
        values, element = self.values, self.random.choice(self.library.scalars)
        hints = next((hints for pattern, hints in HINTS.items() if re.search(pattern, form.text)), []) + [None] * 9
        shape = re.sub(r"\{\w+\}", "{}", form.text)
        generic = {"T": element if "{A}" in form.text or values.often(0.8) else f"_{element}", "A": f"_{element}"}
        holes = re.findall(r"\{(\w+)\}", form.text)
        types = [self.any_type() if hole == "any" or values.often(0.04) else generic.get(hole, hole) for hole in holes]
        if INCOMPARABLE.match(shape.format(*(f"{{{type}}}" for type in types))):
            return
        first = [self.argument(type, hint) for type, hint in zip(types, hints)]
        # Equal arguments matter to many functions.
        first = [first[types.index(type)] if values.often(0.1) else own for own, type in zip(first, types)]
        varies = [values.often(0.6) or form.kind in "agw" and place == 0 for place in range(len(types))]
        rows = [first] + [[self.argument(*it[1:3]) if it[3] else it[0] for it in zip(first, types, hints, varies)] for _ in range(2)]
        if form.kind == "s":
            self.compare(f"SELECT * FROM {shape.format(*map(self.as_written, first))} LIMIT 50")
            return
        if form.kind == "f":
            rows = [row for row in rows[: 3 if any(varies) else 1] if self.constant(shape, row)]
        if rows and (any(varies) or form.kind != "f"):
            call = shape.format(*(f"c{place}" if varies[place] else constant for place, constant in enumerate(first)))
            table = ", ".join(f"({', '.join([str(number), *row])})" for number, row in enumerate(rows))
            columns = ", ".join(["n", *(f"c{place}" for place in range(len(types)))])
            call = {"f": call, "g": call, "w": f"{call} OVER (ORDER BY n)", "a": f"{call[:-1]} ORDER BY n)" if types else f"{call[:-1]}*)"}[form.kind]
            self.compare(f"SELECT {call} FROM (VALUES {table}) v ({columns})" + " ORDER BY n" * (form.kind not in "ag"))

    def constant(self, shape, arguments):
        """Compares a call of constants, and returns whether it has a value."""
        written = [self.as_written(argument) for argument in arguments]
        call = shape.format(*written)
        answer = self.compare(f"SELECT {call}")
        if answer and len(call) < 150 and len(answer[1][0][0] or "") < 200:
            results = self.results[self.type_names[answer[0][0][1]]]
            results[:] = results[-20:] + [f"({call})"]
        return answer and (written == arguments or self.compare(f"SELECT {shape.format(*arguments)}"))

    def run(self, count, only=None):
        """Compares `count` outcomes; with a pattern, `only` of the forms that it finds."""
        library = self.library
        families = [library.functions] * 10 + [library.operators] * 4 + [library.casts] * 3 + [library.syntax] * 3
        if only:
            families = [[[form for family in families for forms in family for form in forms if re.search(only, form.text)]]]
        while self.counts["compared"] < count:
            if not only:
                self.literal()
            self.call(self.random.choice(self.random.choice(self.random.choice(families))))
