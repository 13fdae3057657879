-- One `Shape` for each table whose OID the last line lists. A row's xmin is the transaction that last wrote it.
SELECT json_build_object(
    'oid', c.oid::int8,
    'name', format('%I.%I', n.nspname, c.relname),
    'is_owned', pg_has_role(c.relowner, 'USAGE'),
    'has_c_default', (
        SELECT datctype IN ('C', 'POSIX') AND coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') = 'c'
        FROM pg_database d WHERE datname = current_database()),
    'has_linguistic_default', (
        SELECT datcollate !~* '^(C|POSIX|C\.utf-?8)$' OR coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') <> 'c'
            OR NOT bytes.sort_as_utf8
        FROM pg_database d WHERE datname = current_database()),
    'has_other_byte_order', NOT bytes.sort_as_utf8,
    'encoding', getdatabaseencoding(),
    'odd_case', (
        SELECT json_build_object(
            'lower', coalesce(string_agg(x, '') FILTER (WHERE lower(x) <> lower(x COLLATE "C")), ''),
            'upper', coalesce(string_agg(x, '') FILTER (WHERE upper(x) <> upper(x COLLATE "C")), ''),
            'initcap', coalesce(string_agg(x, '') FILTER (WHERE initcap(words) <> initcap(words COLLATE "C")), ''))
        -- Each at a word's start, between letters and between digits. Dutch capitalizes ij as one.
        FROM generate_series(1, 127) code, chr(code) x, format('%1$sj a%1$sa 1%1$s1a', x) words),
    'has_children', c.relkind <> 'p' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = c.oid),
    'members', family.members,
    'may_have_children', c.relkind = 'p' OR c.relhassubclass,
    'version', c.xmin::text,
    'layout', logged.names,
    'unsent_defaults', CASE WHEN current_setting('server_version_num') ~ '^(15000[0-5]|16000[01])$' THEN ARRAY(
        SELECT attname FROM pg_attribute JOIN pg_class m ON m.oid = attrelid
        WHERE attrelid = ANY(family.oids) AND m.relkind = 'r' AND atthasmissing) END,
    'key_index', i.indexrelid::int8,
    'key_constraint', (
        SELECT oid::int8 FROM pg_constraint WHERE conrelid = c.oid AND conindid = i.indexrelid AND contype IN ('p', 'u')),
    'key', ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY(i.indkey[0:i.indnkeyatts - 1])),
    'publications', coalesce(published.versions, '{}'),
    'unlisted_in', coalesce(published.unlisted, '{}'),
    'via_root_in', coalesce(published.via_root, '{}'),
    'columns', ARRAY(
        SELECT json_build_object(
            'name', a.attname,
            'number', a.attnum,
            'version', a.xmin::text,
            'is_generated', a.attgenerated <> '',
            'has_stored_default', a.atthasmissing,
            'default', (SELECT oid::int8 FROM pg_attrdef WHERE adrelid = c.oid AND adnum = a.attnum),
            'type_oid', a.atttypid::int8,
            'base_oid', base.oid::int8,
            'base_name', format_type(base.oid, base.modifier),
            'collation', CASE
                WHEN a.attcollation = 0 THEN 'c'
                WHEN NOT l.collisdeterministic THEN 'nondeterministic'
                WHEN NOT bytes.sort_as_utf8 THEN 'linguistic'
                WHEN locale.name IN ('C', 'POSIX') AND locale.ctype IN ('C', 'POSIX') THEN 'c'
                WHEN locale.name ~* '^(C|POSIX|C\.utf-?8)$' THEN 'code_points'
                ELSE 'linguistic' END,
            'counts_bytes', getdatabaseencoding() = 'SQL_ASCII',
            'labels', CASE WHEN base.typtype = 'e' THEN (
                SELECT coalesce(json_object_agg(enumlabel, concat(oid, ':', xmin)), '{}')
                FROM pg_enum WHERE enumtypid = base.oid) END,
            'field_count', CASE WHEN base.typtype = 'c' THEN (
                SELECT count(*) FROM pg_attribute WHERE attrelid = base.typrelid AND attnum > 0 AND NOT attisdropped) END,
            'part_types', parts.types,
            'part_relations', parts.relations,
            'prints_names', parts.print_names,
            'parts_version', md5(concat(
                (SELECT string_agg(concat(oid, ':', xmin), ',' ORDER BY oid)
                    FROM pg_enum WHERE enumtypid = ANY(parts.types::oid[]) AND enumtypid <> base.oid),
                (SELECT string_agg(concat(attnum, ':', xmin), ',' ORDER BY attrelid, attnum)
                    FROM pg_attribute WHERE attrelid = ANY(parts.relations::oid[]) AND attnum > 0))))
        FROM pg_attribute a
        LEFT JOIN pg_collation l ON l.oid = a.attcollation
        -- Through JSON, because these columns differ between versions. An ICU collation gets no name.
        LEFT JOIN LATERAL (
            SELECT l.collcollate::text, l.collctype::text WHERE l.collprovider = 'c'
            UNION ALL SELECT datcollate::text, datctype::text FROM pg_database d WHERE l.collprovider = 'd'
                AND datname = current_database() AND coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') = 'c'
            ) locale(name, ctype) ON true
        -- The type under any domains.
        CROSS JOIN LATERAL (
            WITH RECURSIVE chain(oid, modifier) AS (
                SELECT a.atttypid, a.atttypmod
                UNION ALL SELECT typbasetype, typtypmod FROM chain JOIN pg_type t USING (oid) WHERE typtype = 'd')
            SELECT oid, modifier, typtype, typrelid FROM chain JOIN pg_type USING (oid) WHERE typtype <> 'd') base
        -- That type and those that it is made of: elements, fields and the bounds of ranges.
        CROSS JOIN LATERAL (
            WITH RECURSIVE part(oid) AS (
                SELECT base.oid
                UNION SELECT inside FROM part JOIN pg_type t USING (oid), LATERAL (
                    VALUES (t.typbasetype), (t.typelem)
                    UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
                    UNION ALL SELECT rngsubtype FROM pg_range r WHERE t.typtype IN ('r', 'm')
                        AND t.oid IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)) found(inside))
            SELECT array_agg(oid::int8) AS types,
                coalesce(array_agg(typrelid::int8) FILTER (WHERE typrelid <> 0), '{}') AS relations,
                bool_or(typnamespace = 'pg_catalog'::regnamespace AND typname ~ '^(reg|aclitem)') AS print_names
            FROM part JOIN pg_type USING (oid)) parts
        WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped
        ORDER BY a.attnum))
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
-- The collation C sorts by the bytes of the database's own encoding.
CROSS JOIN (SELECT getdatabaseencoding() IN ('UTF8', 'LATIN1', 'SQL_ASCII')) bytes(sort_as_utf8)
CROSS JOIN LATERAL (
    SELECT coalesce(array_agg(attname ORDER BY attnum), '{}') FROM pg_attribute
    WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '') logged(names)
CROSS JOIN LATERAL (
    WITH RECURSIVE tree(oid, attachment, was_born_attached) AS (
        SELECT c.oid, '', true
        UNION ALL SELECT inhrelid, concat(attachment, h.xmin, '/'), was_born_attached AND EXISTS (
            -- ATTACH PARTITION updates every column's row, but never that of the system column ctid.
            SELECT FROM pg_attribute own JOIN pg_attribute system USING (attrelid)
            WHERE attrelid = inhrelid AND own.attnum > 0 AND NOT own.attisdropped AND system.attname = 'ctid'
                AND own.xmin = system.xmin AND own.cmin = system.cmin)
        FROM tree JOIN pg_inherits h ON inhparent = tree.oid
        WHERE c.relkind = 'p' AND (to_jsonb(h) ->> 'inhdetachpending') IS DISTINCT FROM 'true')
    SELECT json_object_agg(oid, json_build_object(
        'name', format('%s.%I', relnamespace::regnamespace, relname),
        'is_logged_table', relkind IN ('r', 'p') AND relpersistence = 'p',
        'identity', relreplident,
        'lacks_primary_key', NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = m.oid AND indisprimary AND indimmediate AND indisvalid),
        'has_unlogged_identity', current_setting('server_version_num')::int >= 180000 AND relreplident = 'f' AND EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = m.oid AND NOT attisdropped AND attgenerated <> ''),
        'file', relfilenode::int8,
        'toast', nullif(reltoastrelid::int8, 0),
        -- TRUNCATE numbers the new file of an index or a TOAST table next. A rewrite gives that number to a row type.
        -- SET TABLESPACE can number the files just as TRUNCATE does, so this holds only where there is none to move to.
        -- As one may have been dropped since, the transaction must also have had too few commands for an unlogged load.
        'truncated_in', (
            SELECT m.xmin::text::int8 FROM pg_class part
            WHERE c.relkind = 'p' AND NOT EXISTS (SELECT FROM pg_tablespace WHERE spcname NOT IN ('pg_default', 'pg_global'))
                AND part.oid = ANY(m.reltoastrelid || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = m.oid))
            HAVING min(part.relfilenode::int8) = m.relfilenode::int8 + 1 AND bool_and(part.xmin = m.xmin)
                AND m.xmax = '0' AND m.oid IN (
                    -- In a TRUNCATE, at least every second command leaves a row in pg_class. The two rewrites of an unlogged load
                    -- leave none, and take 6 each or more. A later writer of a row overwrites its cmin, even if it rolls back.
                    SELECT oid FROM (
                        SELECT oid, sum(greatest(step - 2, 0)) OVER (PARTITION BY xid ORDER BY command) FROM (
                            SELECT oid, xid, command, command - lag(command, 1, -1::int8) OVER (PARTITION BY xid ORDER BY command)
                            FROM (SELECT oid, xmin::text::int8, cmin::text::int8 FROM pg_class) versions(oid, xid, command)
                        ) steps(oid, xid, command, step)
                    ) counts(oid, traceless_commands)
                    WHERE traceless_commands < 10)),
        'is_being_altered', c.relkind = 'p' AND writer.is_running,
        'layout', nullif(ARRAY(
            SELECT attname FROM pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
            ORDER BY attnum), logged.names),
        'attachment', attachment,
        'was_born_attached', was_born_attached)) AS members,
        array_agg(oid) AS oids
    FROM tree JOIN pg_class m USING (oid)
    -- A row has only the low 32 bits of a transaction's id.
    CROSS JOIN LATERAL (
        SELECT id <> 0 AND ((id - txid_snapshot_xmax(now)) & 2147483648 = 0 OR id IN (SELECT txid_snapshot_xip(now) & 4294967295))
        FROM (SELECT m.xmax::text::int8, txid_current_snapshot()) seen(id, now)) writer(is_running)) family
CROSS JOIN LATERAL (
    SELECT json_object_agg(pubname, concat(p.xmin, ':', coalesce(r.oid::text, in_schema.version))),
        array_agg(pubname) FILTER (WHERE r.oid IS NULL), array_agg(pubname) FILTER (WHERE via.is_root)
    FROM pg_publication p
    LEFT JOIN pg_publication_rel r ON r.prpubid = p.oid AND r.prrelid = c.oid
    CROSS JOIN LATERAL (SELECT (to_jsonb(p) ->> 'pubviaroot' = 'true') IS TRUE) via(is_root)
    -- Through pg_depend, as pg_publication_namespace is new in 15. The table's own row there changes when it moves.
    CROSS JOIN LATERAL (
        SELECT min(concat(entry.objid, ':', own.xmin)) FROM pg_depend entry
        JOIN pg_depend listed USING (classid, objid)
        JOIN pg_depend own ON (own.refclassid, own.refobjid) = (listed.refclassid, listed.refobjid)
        WHERE entry.refclassid = 'pg_publication'::regclass AND entry.refobjid = p.oid
            AND own.classid = 'pg_class'::regclass AND own.objid = c.oid AND own.refclassid = 'pg_namespace'::regclass
        ) in_schema(version)
    WHERE pubinsert AND pubupdate AND pubdelete AND pubtruncate
        AND (puballtables OR r.oid IS NOT NULL OR in_schema.version IS NOT NULL)
        AND NOT (via.is_root AND (c.relkind = 'p' OR c.relispartition))
        AND NOT EXISTS (
            SELECT FROM pg_publication_rel part WHERE part.prpubid = p.oid AND part.prrelid = ANY(family.oids)
                AND coalesce(to_jsonb(part) ->> 'prqual', to_jsonb(part) ->> 'prattrs') IS NOT NULL)
    ) published(versions, unlisted, via_root)
LEFT JOIN pg_index i ON i.indrelid = c.oid AND i.indimmediate AND i.indisvalid
    AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary END
WHERE c.oid IN ($OIDS)
