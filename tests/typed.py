"""A table with a column of each kind of type, for the tests of what leaves the cluster."""

TYPED = """code char(4), at time, flag boolean, small smallint, whole int, big bigint, single real,
    wide double precision, price numeric(12, 2), exact numeric, note text, short varchar(9), bytes bytea, day date,
    moment timestamp, instant timestamptz, span interval, id uuid,
    document jsonb, written json, numbers int[], words text[], PRIMARY KEY (code, at)"""
TYPED_ROWS = rf"""
    ('ab', '23:59:59.999999', true, -32768, 2147483647, -9223372036854775808, 1.5,
     1e300, -1.28, 1.500, E'a "b"\n\\ ü', 'x', '\x00ff', '2026-01-31',
     '1969-12-31 23:59:59.5', '2026-01-31 10:00+02', '1 mon 2 days 03:00', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
     '{{"a": [1, null]}}', '{{"b":2}}', '{{1,NULL}}', '{{"a b",""}}'),
    ('full', '00:00', false, 0, 0, 0, '-Infinity', 0, 1.28, 0, '', '', '', '1900-01-01', 'epoch', 'epoch', '0',
     '00000000-0000-0000-0000-000000000000', '"text"', '1', '{{}}', '{{}}'),
    ('none', '12:00'{", NULL" * 20})"""
