-- The type of a row of pg_attribute, and those of its parts if it has composites or ranges. Each has a `query`, which selects from
-- `whole` the text that was sent for the part and the value that it became, and the `widths` of the composites that this splits.
WITH RECURSIVE part(oid, modifier, query, widths) AS (
    SELECT atttypid, atttypmod, 'SELECT whole.sent, whole.typed' COLLATE "C", ''
    UNION ALL
    SELECT inside.oid, inside.modifier, format('SELECT %s FROM (%s) p(sent, typed)', pair, query), widths || width
    FROM part JOIN pg_type t USING (oid), LATERAL $SCALAR_TYPE beneath, LATERAL (
        SELECT t.typbasetype, t.typtypmod, 'sent, typed', '' WHERE t.typtype = 'd'
        UNION ALL
        SELECT t.typelem, part.modifier, 'unnest(sent::text[]), unnest(typed)', '' WHERE t.typtype <> 'd' AND t.typcategory = 'A'
        UNION ALL
        SELECT f.atttypid, f.atttypmod, format('(sent::pg_temp.seamline_fields_%s).f%s, (typed).%I',
            count(*) OVER (), rank() OVER (ORDER BY f.attnum), f.attname), ' ' || count(*) OVER ()
        FROM pg_attribute f WHERE f.attrelid = t.typrelid AND f.attnum > 0 AND NOT f.attisdropped
        UNION ALL
        -- Bounds are quoted as fields are. Each is read anew, since a range may have shifted it, or dropped it for being empty.
        SELECT rngsubtype, -1, format('%1$s, %1$s::%2$s', bound, format_type(rngsubtype, -1)), ' 2'
        FROM pg_range, generate_series(1, 2) place,
            format($$(('(' || substring(sent, '[[(](.*)[])]') || ')')::pg_temp.seamline_fields_2).f%s$$, place) bound
        WHERE rngtypid = t.oid
        UNION ALL
        SELECT rngtypid, -1, format('(regexp_matches(sent, %L, ''g''))[1], NULL', $$[[(](?:[^])"\\]|\\.|"(?:[^"\\]|\\.)*")*[])]$$), ''
        FROM pg_range r WHERE t.typtype = 'm' AND (to_jsonb(r) ->> 'rngmultitypid')::oid = t.oid
    ) inside(oid, modifier, pair, width)
    WHERE beneath.typcategory IN ('C', 'R'))
TABLE part
