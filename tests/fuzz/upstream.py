"""Random tables in a PostgreSQL database, random DDL and DML for them, and random queries of them."""

from dataclasses import dataclass

#: Too large and too random to be stored inline, so the log omits it from an update that keeps it.
TOASTED = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 150) i)"
TOASTED_MATRIX = "(SELECT array_agg(ARRAY[hashint4(i)]) FROM generate_series(1, 1500) i)"
WORDS = ["''", "'a'", "'B'", "'b'", "'a '", "'US'", "'é'", "'10'", "'9'", "E'a\\t'"]
DAYS = ["'2024-02-29'", "'1999-12-31'", "'0001-01-01'"]
ODD_DAYS = ["'infinity'", "'-infinity'", "'0044-03-15 BC'", "'12345-01-01'", "'294276-12-31'"]
FLOATS = ["'0'", "'0.1'", "'-1.5'", "'1e30'", "'NaN'", "'-Infinity'"]
#: Stands for any label that the table's enum has at the time.
LABEL = "(SELECT (enum_range(NULL::{table}_mood))[{pick} % cardinality(enum_range(NULL::{table}_mood)) + 1])"


@dataclass(frozen=True)
class Kind:
    """A type upstream. Seamline must hold its `values`, and may reject its `odd` ones."""

    name: str
    values: list
    odd: list = ()
    can_be_key: bool = True


KINDS = [
    Kind("smallint", ["'0'", "'-7'", "'32767'"]),
    Kind("int", ["'0'", "'9'", "'10'", "'-2147483648'"]),
    Kind("bigint", ["'9'", "'10'", "'9223372036854775807'"]),
    Kind("boolean", ["'t'", "'f'"]),
    Kind("real", FLOATS, ["'-0'"]),
    Kind("float8", FLOATS, ["'-0'"]),
    Kind("numeric", ["'1.5'", "'1.50'", "'9'", "'10'", "'1e-20'", "'1e45'"], ["'NaN'", "'Infinity'"]),
    Kind("numeric(6, 2)", ["'1.5'", "'-0.01'", "'9999.99'"], ["'NaN'"]),
    Kind("numeric(50, 3)", ["'1.5'", "'1e45'"], ["'NaN'"]),
    Kind("numeric(3, -1)", ["'120'", "'-10'"]),
    Kind("text", [*WORDS, TOASTED]),
    Kind("varchar(5)", WORDS),
    Kind("char(4)", WORDS),
    Kind('"char"', ["'a'", "'B'", "''"]),
    Kind("name", WORDS),
    Kind('text COLLATE "en-x-icu"', WORDS),
    Kind('varchar(9) COLLATE "POSIX"', WORDS),
    *[Kind('text COLLATE "C.utf8"', [*WORDS, "'É'"])] * 2,
    Kind("text COLLATE caseless", WORDS),
    Kind("bytea", ["''", "'\\x00ff'", "'a'"]),
    Kind("uuid", ["'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'", "'00000000000000000000000000000000'"]),
    Kind("date", DAYS, [*ODD_DAYS, "'5874897-12-31'"]),
    Kind("timestamp", [*DAYS, "'2024-01-01 12:00:00.123456'"], ODD_DAYS),
    Kind("timestamp(0)", [*DAYS, "'2024-01-01 12:00:00.6'"], ODD_DAYS),
    Kind("timestamptz", [*DAYS, "'2024-01-01 12:00+05:30'"], ODD_DAYS),
    Kind("time", ["'09:00'", "'10:00:00.5'", "'24:00'"]),
    Kind("interval", ["'1 day'", "'24 hours'", "'-1 year 2 days -3 s'"], ["'178000000 years'", "'-2562047788 hours'"]),
    Kind("interval day", ["'1 day'", "'1 month'"]),
    Kind("json", ["'{\"b\": 1,  \"a\": 2, \"a\": 3}'", "'null'", "'1.0'"], ["'\"\\u0000\"'"], can_be_key=False),
    Kind("jsonb", ["'{\"b\": [1], \"a\": null}'", "'1.0'", "'1.00'", "'\"é\"'"], ["'1e400'"]),
    Kind("int[]", ["'{}'", "'{1,NULL}'", "'{10}'", "'{9}'"], ["'{{1},{2}}'", "'[0:1]={1,2}'"]),
    *[Kind("int[]", ["'{}'"], [TOASTED_MATRIX], can_be_key=False)] * 3,
    Kind("text[]", ["'{}'", "'{a,\"b c\",NULL,\"NULL\"}'"], ["'{{a}}'"]),
    Kind("varchar(3)[]", ["'{a}'", "'{B,b}'"]),
    Kind("char(3)[]", ["'{a}'", "'{B,b}'"]),
    Kind("numeric(4, 1)[]", ["'{1}'", "'{1.25,NULL}'"], ["'{NaN}'"]),
    Kind("date[]", ["'{2024-01-01}'"], ["'{infinity}'"]),
    Kind("inet", ["'::1'", "'10.0.0.9'", "'10.0.0.10/8'"]),
    Kind("cidr", ["'10.0.0.0/8'", "'9.0.0.1'"]),
    Kind("money", ["'9'", "'10'"]),
    Kind("varbit", ["'01'", "'1'"]),
    Kind("oid", ["'9'", "'4294967295'"]),
    Kind("point", ["'(1,2)'"], can_be_key=False),
    Kind("int4range", ["'[1,2]'", "'[1,3)'", "'empty'"]),
    Kind("cents", ["'9'", "'10'"]),
    Kind("code", WORDS[:4]),
    Kind("deadline", DAYS, ODD_DAYS),
    *[Kind("{table}_mood", [LABEL])] * 7,
    Kind("{table}_mood[]", [f"ARRAY[{LABEL}]"]),
    Kind("{table}_pair", [f"jsonb_populate_record(NULL::{{table}}_pair, jsonb_build_object('m', {LABEL}))"]),
]

#: The kinds that can be followed only in a collation that sorts as `C` does.
ONLY_IN_C = ["char(4)", "char(6)", "text[]", "varchar(3)[]", "char(3)[]", "code"]

#: What the kinds need in the database.
SHARED_TYPES = """CREATE DOMAIN amount AS int; CREATE DOMAIN cents AS amount CHECK (VALUE >= 0);
    CREATE DOMAIN code AS char(3); CREATE DOMAIN deadline AS date;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)"""

#: `{a}` and `{b}` are columns, `{x}` is a literal of `{a}`'s type.
QUERIES = [
    *(f"SELECT {{a}} FROM {{t}} WHERE {{a}} {operator} {{x}}" for operator in ["=", "<>", "<", ">=", "LIKE"]),
    *(f"SELECT {{a}} {operator} {{b}} FROM {{t}}" for operator in ["=", "<", "||", "IS DISTINCT FROM"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["length({a})", "upper({a})", "concat({a}, '.')", "to_json({a})"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["{a}::text", "{a}::varchar(2)", "{a} || '.'", "{a} / 7", "{a} IS NULL"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["coalesce({a}, {x})", "{a} IN ({x}, NULL)", "nullif({a}, {x})"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["count(DISTINCT {a})", "max({a}::text)", "ARRAY[{a}]", "{a}[1]"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["{a} ILIKE {x}", "{a} ~* {x}", r"{a} ~ '\w'", "initcap({a} || {b})"]),
    *(f"SELECT {call} FROM {{t}}" for call in ["{a}::text < 'Z'", "concat({a}, {b}) < 'Z'", "({a}::text) COLLATE \"C\" < 'Z'"]),
    # PostgreSQL's sum of floats depends on the order of the rows.
    "SELECT sum({a}) / 7 FROM {t} WHERE pg_typeof({a})::text NOT IN ('real', 'double precision')",
    "SELECT {a} = (SELECT max({a}) FROM {t}) FROM {t}",
    "SELECT greatest({a}, {x}) = {x} FROM {t}",
    'SELECT min({a} COLLATE "C") FROM {t}',
    "SELECT {a}, rank() OVER (ORDER BY {a}) FROM {t}",
    "SELECT {a}, count(*) OVER (PARTITION BY {a}) FROM {t}",
    "SELECT count(*) FROM {t} GROUP BY {a}",
    "SELECT count(*) FROM {t} l JOIN {t} r ON l.{a} = r.{b}",
    "SELECT count(*) FROM {t} l JOIN {t} r USING ({a})",
    "SELECT count(*) FROM (SELECT {a} FROM {t} UNION SELECT {b} FROM {t}) u",
    "SELECT {a} FROM {t} UNION ALL SELECT {b} FROM {t}",
    "SELECT {a} > ALL (SELECT {a} FROM {t} WHERE {a} <> {x}) FROM {t}",
    "SELECT {a} IN (SELECT {b} FROM {t}) FROM {t}",
]


#: These only show `{a}`, and so must work whatever its type is. Each has one answer, or ties only between equal rows.
SHOWING = [
    "SELECT count({a}) FROM (SELECT * FROM {t} ORDER BY id LIMIT 1000) first",
    "SELECT {a}, rank() OVER (ORDER BY id) FROM {t}",
    "SELECT count(*), count({a}) >= 0 FROM (SELECT DISTINCT ON (id) id, {a} FROM {t} ORDER BY id) one",
    "SELECT {a}, (SELECT count(*) FROM {t} WHERE id < o.id) FROM {t} o",
    "SELECT l.{a}, r.{a} FROM {t} l LEFT JOIN {t} r ON l.id = r.id + 1",
    "SELECT CASE WHEN id > 3 THEN {a} END FROM {t} UNION ALL SELECT {a} FROM {t}",
]


def named(name):
    return next(kind for kind in KINDS if kind.name == name)


def bounds(partition):
    """Four partitions have three ids each."""
    return f"FOR VALUES IN ({partition}, {partition + 4}, {partition + 8})"


class Table:
    """A table upstream. It knows which errors its history would excuse in a table that follows it."""

    def __init__(self, random, name, has_linguistic_default):
        self.random, self.name, self.count, self.has_linguistic_default = random, name, 0, has_linguistic_default
        self.columns = {f"c{number}": random.choice(KINDS) for number in range(random.randint(1, 5))}
        usable = [column for column, kind in self.columns.items() if kind.can_be_key]
        self.key = random.choice([["id"], ["id"], ["id", *usable[:1]], usable[:1], []])
        self.columns["id"] = Kind("int", [f"'{number}'" for number in range(12)])
        self.followed = list(self.columns)
        self.is_partitioned = "id" in self.key and random.random() < 0.4
        #: Whether it has had DDL after which it needn't be followed.
        self.may_stop = False
        #: Whether it has had DDL since the last check that may call for a new copy.
        self.may_recopy = False
        #: The columns to which a value may have been written that Seamline needn't hold.
        self.odd_columns = set()
        #: The columns that have had another type, whose values needn't fit the one that they are stored in.
        self.retyped_columns = set()
        #: Whether odd values are still being written.
        self.takes_odd = random.random() < 0.4

    def fill(self, template):
        template += ' COLLATE "C"' * (self.has_linguistic_default and template in ONLY_IN_C)
        return template.replace("{table}", self.name).replace("{pick}", str(self.random.randrange(100)))

    def fresh(self, prefix):
        self.count += 1
        return f"{prefix}{self.count}"

    def value(self, column):
        kind, is_key = self.columns[column], column in self.key
        if not is_key and self.random.random() < 0.15:
            return "NULL"
        is_odd = self.takes_odd and kind.odd and self.random.random() < 0.2
        if is_odd:
            self.odd_columns.add(column)
        return self.fill(self.random.choice(kind.odd if is_odd else kind.values))

    def create(self):
        name, columns = self.name, [f"{column} {self.fill(kind.name)}" for column, kind in self.columns.items()]
        key = [f"PRIMARY KEY ({', '.join(self.key)})"] if self.key else []
        identity = "DEFAULT" if self.key and self.random.random() < 0.8 else "FULL"
        partitions = "; ".join(["PARTITION BY LIST (id)", *map(self.add_partition, range(3))]) * self.is_partitioned
        return f"""CREATE TYPE {name}_mood AS ENUM ('sad', 'ok', 'happy'); CREATE TYPE {name}_pair AS (n int, m {name}_mood);
            CREATE TABLE {name} ({", ".join(["unused int", *columns, *key])}) {partitions};
            ALTER TABLE {name} REPLICA IDENTITY {identity}"""

    def add_partition(self, number):
        return f"CREATE TABLE {self.name}_part{number} PARTITION OF {self.name} {bounds(number)}"

    def write(self):
        """One statement, which PostgreSQL may well refuse."""
        random, name = self.random, self.name
        some = f"WHERE id % {random.randint(1, 5)} = {random.randint(0, 1)}"
        one = f"WHERE ctid = (SELECT min(ctid) FROM {name} {some})"
        column, draw = random.choice(list(self.columns)), random.random()
        if draw < 0.5:
            values = ", ".join(map(self.value, self.columns))
            return f"INSERT INTO {name} ({', '.join(self.columns)}) VALUES ({values})"
        if draw < 0.88:
            return f"UPDATE {name} SET {column} = {self.value(column)} {random.choice([some, one])}"
        return f"DELETE FROM {name} {random.choice([some, one, one])}"

    def add_column(self, column=None):
        column, kind = column or self.fresh("added"), self.random.choice(KINDS[:12])
        self.columns[column] = kind
        default = self.random.choice([kind.values[0], f"CASE WHEN random() < 2 THEN {kind.values[0]}::{kind.name} END"])
        return f"ALTER TABLE {self.name} ADD {column} {kind.name} DEFAULT {default}"

    def harmless_ddl(self):
        """DDL that changes no value. It needs no new copy, if Seamline has seen the table since the DDL before."""
        name, column = self.name, self.random.choice(self.followed)
        kinds = [self.columns[column].name for column in self.followed]
        choices = [
            f"ALTER TABLE {name} ADD {self.fresh('extra')} int DEFAULT {self.random.choice(['7', 'random()'])}",
            f"ALTER TABLE {name} ADD {self.fresh('twice')} bigint GENERATED ALWAYS AS (id * 2) STORED",
            f"ALTER TABLE {name} DROP IF EXISTS unused",
            f"ALTER TABLE {name} ALTER unused TYPE bigint USING 5",
            f"ALTER TABLE {name} ALTER {column} SET STATISTICS 10",
            f"ALTER TABLE {name} REPLICA IDENTITY FULL",
            f"ALTER TABLE {name} RENAME TO {name}_moved; ALTER TABLE {name}_moved RENAME TO {name}",
            f"CREATE INDEX ON {name} ({column})",
            f"VACUUM FULL {name}",
            f"TRUNCATE {name}",
        ]
        if "{table}_mood[]" not in kinds and "{table}_pair" not in kinds:
            choices += [f"ALTER TYPE {name}_mood ADD VALUE '{self.fresh('label')}' BEFORE 'ok'"] * 2
        choices += [self.add_partition(3)] * 2 * self.is_partitioned
        short = [column for column in self.followed if self.columns[column].name == "varchar(5)" and column not in self.key]
        if short and self.random.random() < 0.5:
            self.columns[short[0]] = wider = Kind(self.random.choice(["varchar(50)", "text"]), [*WORDS, "'no longer short'"])
            return f"ALTER TABLE {name} ALTER {short[0]} TYPE {wider.name}"
        ddl = self.random.choice(choices)
        # A partition that `ALTER TABLE` has rewritten can't be told from one that has also been unlogged.
        self.may_recopy |= self.is_partitioned and any(word in ddl for word in ["random()", "STORED", "unused TYPE"])
        return ddl

    def harmful_ddl(self):
        """Transactions that may change what queries give without a row in the log."""
        random, name = self.random, self.name
        column, other = random.choice(self.followed), random.choice(self.followed)
        kind, alter, label, child = self.columns[column], f"ALTER TABLE {name}", self.fresh("label"), self.fresh(f"{name}_child")
        constant = kind.values[-1] if kind.values[-1].startswith("'") else "NULL"
        swap = f"{alter} RENAME {column} TO spare; {alter} RENAME {other} TO {column}; {alter} RENAME spare TO {other}"
        rename = f"ALTER TYPE {name}_mood RENAME VALUE '{{}}' TO '{{}}'".format
        moods = [f"UPDATE {name} SET {it} = '{label}'" for it in self.followed if self.columns[it].name == "{table}_mood"]
        publication = f"""DO $$ BEGIN EXECUTE format('ALTER PUBLICATION %I {{}} TABLE {name}',
            (SELECT min(pubname) FROM pg_publication)); END $$""".format

        def retype(new, using):
            self.columns[column] = new
            self.retyped_columns.add(column)
            return [f"{alter} ALTER {column} TYPE {self.fill(new.name)} {using}"]

        def swap_names():
            """After a `REFRESH`, each of the two names may have the other's type and values."""
            if self.columns[column] != self.columns[other]:
                self.retyped_columns |= {column, other}
            if self.odd_columns & {column, other}:
                self.odd_columns |= {column, other}
            return [swap, self.write(), *random.choice([[], [swap]])]

        def widen():
            wider = {
                "smallint": named("int"),
                "int": named("bigint"),
                "real": named("float8"),
                "numeric(6, 2)": random.choice([named("numeric"), Kind("numeric(9, 2)", ["'1234567.5'", "'1'"])]),
                "char(4)": Kind("char(6)", WORDS),
                "timestamp": named("timestamptz"),
                "text": named('text COLLATE "en-x-icu"'),
            }
            return retype(wider.get(kind.name, named("text")), "")

        number = random.randrange(4)
        part = f"{name}_part{number}"
        detach, attach = f"{alter} DETACH PARTITION {part}", f"{alter} ATTACH PARTITION {part} {bounds(number)}"
        of_partitions = [
            lambda: [f"DROP TABLE {part}", self.write(), self.add_partition(number)],
            lambda: [f"TRUNCATE {part}"],
            lambda: [f"CREATE TABLE {name}_part3 (LIKE {name}); INSERT INTO {name}_part3 SELECT * FROM {name} LIMIT 1; "
                f"UPDATE {name}_part3 SET id = 3; {alter} ATTACH PARTITION {name}_part3 {bounds(3)}"],
            lambda: [detach, f"DELETE FROM {part} WHERE id > 3", *random.choice([[], [attach]])],
            lambda: [f"CREATE TABLE {child} AS TABLE {part}; DROP TABLE {part}; CREATE TABLE {part} (LIKE {name}); "
                f"INSERT INTO {part} SELECT * FROM {child} LIMIT 2; {attach}"],
        ]  # fmt: skip
        of_enums = [
            lambda: [rename("sad", label), self.write(), *random.choice([[], [rename(label, "sad")]])],
            lambda: [f"ALTER TYPE {name}_mood ADD VALUE '{label}'", *moods, rename(label, f"{label}x")],
            lambda: [
                f"ALTER TYPE {name}_mood ADD VALUE '{label}'; ALTER TYPE {name}_mood ADD VALUE '{label}x'",
                *moods,
                "; ".join([rename(label, "spare"), rename(f"{label}x", label), rename("spare", f"{label}x")]),
            ],
        ]
        own_types = {self.columns[it].name for it in self.followed if "{table}" in self.columns[it].name}
        mended_by_a_copy = [
            lambda: [f"{alter} ALTER {column} TYPE {self.fill(kind.name)} USING {constant}"],
            lambda: [f"{alter} ALTER id TYPE int USING id + 1"],
            lambda: [f"{alter} ALTER id TYPE bigint"],
            *of_enums * 4 * bool(own_types),
            *[lambda: [f"ALTER TYPE {name}_pair ADD ATTRIBUTE {self.fresh('field')} int"]] * 4 * ("{table}_pair" in own_types),
            *of_partitions * 3 * self.is_partitioned,
        ]
        if random.random() < 0.75:
            self.may_recopy = True
            return random.choice(mended_by_a_copy)()
        self.may_stop = self.may_recopy = True
        return random.choice([
            lambda: retype(random.choice(KINDS), "USING NULL"),
            widen,
            widen,
            lambda: [f"{alter} DROP {column}; {alter} ADD {column} {self.fill(kind.name)} DEFAULT {constant}"],
            swap_names,
            lambda: [f"CREATE TABLE {child} () INHERITS ({name}); INSERT INTO {child} SELECT * FROM ONLY {name}"],
            lambda: [publication("DROP"), self.write(), self.write(), publication("ADD")],
            lambda: [
                f"{alter} DROP CONSTRAINT {name}_pkey; INSERT INTO {name} SELECT * FROM {name}",
                f"DELETE FROM {name} WHERE ctid = (SELECT max(ctid) FROM {name})",
                f"DELETE FROM {name} l USING {name} r WHERE l.ctid > r.ctid AND l::text = r::text",
                f"{alter} ADD PRIMARY KEY ({', '.join(self.key or ['id'])})",
            ],
        ])()  # fmt: skip

    def query(self):
        a, b = self.random.choice(self.followed), self.random.choice([*self.followed, None])
        literals = [value for value in self.columns[a].values if value.startswith(("'", "E'"))] or ["'ok'", "'sad'", "'none'"]
        return self.random.choice(QUERIES).format(t=self.name, a=a, b=b or a, x=self.random.choice(literals))

    def showing_query(self):
        return self.random.choice(SHOWING).format(t=self.name, a=self.random.choice(self.followed))
