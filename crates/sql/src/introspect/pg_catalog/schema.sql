-- The parts of PostgreSQL's catalog that clients ask about. A DEFAULT is what every row has unless `rows.rs` says
-- otherwise; it is always a string.

CREATE TABLE pg_catalog.pg_namespace (oid oid, nspname text, nspowner oid DEFAULT '10', nspacl text[]);

CREATE TABLE pg_catalog.pg_class (
    oid oid, relname text, relnamespace oid, reltype oid DEFAULT '0', reloftype oid DEFAULT '0',
    relowner oid DEFAULT '10', relam oid, relfilenode oid DEFAULT '0', reltablespace oid DEFAULT '0',
    relpages int DEFAULT '0', reltuples real DEFAULT '-1', reltoastrelid oid DEFAULT '0', relhasindex bool,
    relisshared bool DEFAULT 'f', relpersistence text DEFAULT 'p', relkind text, relnatts smallint,
    relchecks smallint DEFAULT '0', relhasrules bool, relhastriggers bool DEFAULT 'f', relhassubclass bool DEFAULT 'f',
    relrowsecurity bool DEFAULT 'f', relforcerowsecurity bool DEFAULT 'f', relispopulated bool,
    relreplident text DEFAULT 'd', relispartition bool DEFAULT 'f', relacl text[], reloptions text[], relpartbound text,
    relfrozenxid oid DEFAULT '0', relminmxid oid DEFAULT '0', relallvisible int DEFAULT '0', relrewrite oid DEFAULT '0'
);

CREATE TABLE pg_catalog.pg_attribute (
    attrelid oid, attname name, atttypid oid, attstattarget int DEFAULT '-1', attlen smallint, attnum smallint,
    attndims int, atttypmod int, attstorage text, attcompression text DEFAULT '', attnotnull bool, atthasdef bool,
    atthasmissing bool DEFAULT 'f', attidentity text DEFAULT '', attgenerated text DEFAULT '',
    attisdropped bool DEFAULT 'f', attislocal bool DEFAULT 't', attinhcount int DEFAULT '0',
    attcollation oid DEFAULT '0', attacl text[], attoptions text[], attfdwoptions text[], attalign text DEFAULT 'i',
    attmissingval text
);

CREATE TABLE pg_catalog.pg_attrdef (oid oid, adrelid oid, adnum smallint, adbin text);

CREATE TABLE pg_catalog.pg_type (
    oid oid, typname text, typnamespace oid DEFAULT '11', typowner oid DEFAULT '10', typlen smallint,
    typtype text DEFAULT 'b', typcategory text, typisdefined bool DEFAULT 't', typdelim text DEFAULT ',',
    typrelid oid DEFAULT '0', typelem oid DEFAULT '0', typarray oid DEFAULT '0', typinput regproc DEFAULT '0',
    typreceive regproc DEFAULT '0', typsend regproc DEFAULT '0',
    typnotnull bool DEFAULT 'f', typbasetype oid DEFAULT '0', typtypmod int DEFAULT '-1', typndims int DEFAULT '0',
    typcollation oid DEFAULT '0', typdefault text, typacl text[], typstorage text, typdefaultbin text
);

CREATE TABLE pg_catalog.pg_index (
    indexrelid oid, indrelid oid, indnatts smallint, indnkeyatts smallint, indisunique bool,
    indnullsnotdistinct bool DEFAULT 'f', indisprimary bool, indisexclusion bool DEFAULT 'f',
    indimmediate bool DEFAULT 't', indisclustered bool DEFAULT 'f', indisvalid bool, indisready bool DEFAULT 't',
    indislive bool DEFAULT 't', indisreplident bool DEFAULT 'f', indkey int2vector, indcollation oidvector,
    indclass oidvector, indoption int2vector, indexprs text, indpred text, indcheckxmin bool DEFAULT 'f'
);

CREATE TABLE pg_catalog.pg_constraint (
    oid oid, conname text, connamespace oid, contype text DEFAULT 'p', condeferrable bool DEFAULT 'f',
    condeferred bool DEFAULT 'f', convalidated bool DEFAULT 't', conrelid oid, contypid oid DEFAULT '0', conindid oid,
    conparentid oid DEFAULT '0', confrelid oid DEFAULT '0', confupdtype text DEFAULT ' ', confdeltype text DEFAULT ' ',
    confmatchtype text DEFAULT ' ', conislocal bool DEFAULT 't', conkey smallint[], confkey smallint[], conbin text,
    coninhcount int DEFAULT '0', connoinherit bool DEFAULT 't', conpfeqop oid[], conppeqop oid[], conffeqop oid[],
    confdelsetcols smallint[], conexclop oid[]
);

CREATE TABLE pg_catalog.pg_rewrite (
    oid oid, rulename text DEFAULT '_RETURN', ev_class oid, ev_type text DEFAULT '1', ev_enabled text DEFAULT 'O',
    is_instead bool DEFAULT 't'
);

CREATE TABLE pg_catalog.pg_depend (
    classid oid, objid oid, objsubid int DEFAULT '0', refclassid oid, refobjid oid, refobjsubid int DEFAULT '0',
    deptype text
);

CREATE TABLE pg_catalog.pg_am (oid oid, amname text, amtype text, amhandler regproc DEFAULT '0');

CREATE TABLE pg_catalog.pg_database (
    oid oid DEFAULT '5', datname text DEFAULT 'seamline', datdba oid DEFAULT '10', encoding int DEFAULT '6',
    datlocprovider text DEFAULT 'c', datistemplate bool DEFAULT 'f', datallowconn bool DEFAULT 't',
    datconnlimit int DEFAULT '-1', dattablespace oid DEFAULT '1663', datcollate text DEFAULT 'C',
    datctype text DEFAULT 'C.utf8', daticulocale text, datacl text[], datfrozenxid oid DEFAULT '0',
    datminmxid oid DEFAULT '0', datcollversion text
);

CREATE TABLE pg_catalog.pg_roles (
    rolname text, rolsuper bool, rolinherit bool DEFAULT 't', rolcreaterole bool, rolcreatedb bool DEFAULT 'f',
    rolcanlogin bool DEFAULT 't', rolreplication bool DEFAULT 'f', rolconnlimit int DEFAULT '-1',
    rolvaliduntil timestamptz, rolbypassrls bool DEFAULT 'f', rolconfig text[], oid oid,
    rolpassword text DEFAULT '********'
);

CREATE TABLE pg_catalog.pg_auth_members (roleid oid, member oid, grantor oid DEFAULT '10', admin_option bool);

CREATE TABLE pg_catalog.pg_db_role_setting (setdatabase oid DEFAULT '0', setrole oid, setconfig text[]);

CREATE TABLE pg_catalog.pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype text, defaclacl text[]);

-- Not PostgreSQL's. It has what `aclexplode` gives there for each `relacl`.
CREATE TABLE pg_catalog.pg_table_grants (relation oid, grantor oid, grantee oid, privilege_type text, is_grantable bool);

CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid int, description text);
CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, objsubid int, description text);

-- What Seamline has none of.

CREATE TABLE pg_catalog.pg_collation (
    oid oid, collname text, collnamespace oid, collowner oid, collencoding int, collprovider text DEFAULT 'c',
    collisdeterministic bool DEFAULT 't', collcollate text, collctype text, colliculocale text, collversion text
);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (
    oid oid, extname text, extnamespace oid, extversion text, extrelocatable bool, extconfig oid[], extcondition text[],
    extowner oid
);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int, inhdetachpending bool);
CREATE TABLE pg_catalog.pg_opclass (
    oid oid, opcname text, opcdefault bool, opcmethod oid, opcnamespace oid, opcowner oid, opcfamily oid, opcintype oid,
    opckeytype oid
);
CREATE TABLE pg_catalog.pg_policy (
    oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[], polqual text, polwithcheck text
);
CREATE TABLE pg_catalog.pg_proc (
    oid oid, proname text, pronamespace oid, proowner oid, prokind text, prorettype oid, proargtypes oidvector,
    proallargtypes oid[], proargmodes text[], proargnames text[], prolang oid, pronargs smallint, proacl text[],
    proretset bool DEFAULT 'f', prosrc text, probin text, provolatile text DEFAULT 'v', proisstrict bool,
    prosecdef bool DEFAULT 'f', proconfig text[], procost real DEFAULT '100', prorows real DEFAULT '0',
    proleakproof bool DEFAULT 'f', protrftypes oid[], proparallel text DEFAULT 'u', prosupport regproc DEFAULT '0',
    provariadic oid DEFAULT '0', pronargdefaults smallint DEFAULT '0', proargdefaults text
);
CREATE TABLE pg_catalog.pg_publication (
    oid oid, pubname text, puballtables bool, pubowner oid, pubinsert bool, pubupdate bool, pubdelete bool,
    pubtruncate bool, pubviaroot bool
);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_sequence (
    seqrelid oid, seqtypid oid, seqstart bigint, seqincrement bigint, seqmax bigint, seqmin bigint, seqcache bigint,
    seqcycle bool
);
CREATE TABLE pg_catalog.pg_statistic_ext (
    oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget int, stxkind text[], stxowner oid,
    stxkeys int2vector, stxexprs text
);
CREATE TABLE pg_catalog.pg_tablespace (oid oid, spcname text, spcowner oid DEFAULT '10', spcacl text[], spcoptions text[]);
CREATE TABLE pg_catalog.pg_trigger (
    oid oid, tgrelid oid, tgname text, tgenabled text, tgisinternal bool, tgfoid oid, tgparentid oid,
    tgtype smallint, tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool, tginitdeferred bool,
    tgnargs smallint, tgattr int2vector, tgargs bytea, tgqual text, tgoldtable text, tgnewtable text
);

-- More of those, which only pg_dump asks about.

CREATE TABLE pg_catalog.pg_amop (oid oid, amopfamily oid);
CREATE TABLE pg_catalog.pg_amproc (oid oid, amprocfamily oid);
CREATE TABLE pg_catalog.pg_cast (
    oid oid, castsource oid, casttarget oid, castfunc oid, castcontext text, castmethod text
);
CREATE TABLE pg_catalog.pg_conversion (
    oid oid, conname text, connamespace oid, conowner oid, conforencoding int, contoencoding int, conproc regproc,
    condefault bool
);
CREATE TABLE pg_catalog.pg_event_trigger (
    oid oid, evtname text, evtenabled text, evtevent text, evtowner oid, evttags text[], evtfoid oid
);
CREATE TABLE pg_catalog.pg_foreign_data_wrapper (
    oid oid, fdwname text, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[], fdwoptions text[]
);
CREATE TABLE pg_catalog.pg_foreign_server (
    oid oid, srvname text, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]
);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_catalog.pg_init_privs (objoid oid, classoid oid, objsubid int, privtype text, initprivs text[]);
CREATE TABLE pg_catalog.pg_language (
    oid oid, lanname text, lanispl bool, lanpltrusted bool, lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl text[], lanowner oid
);
CREATE TABLE pg_catalog.pg_operator (
    oid oid, oprname text, oprnamespace oid, oprowner oid, oprkind text, oprleft oid, oprright oid, oprcode oid,
    oprcanmerge bool, oprcanhash bool, oprresult oid, oprcom oid, oprnegate oid, oprrest regproc, oprjoin regproc
);
CREATE TABLE pg_catalog.pg_opfamily (oid oid, opfmethod oid, opfname text, opfnamespace oid, opfowner oid);
CREATE TABLE pg_catalog.pg_seclabels (objoid oid, classoid oid, objsubid int, provider text, label text);
CREATE TABLE pg_catalog.pg_shseclabel (objoid oid, classoid oid, provider text, label text);
CREATE TABLE pg_catalog.pg_subscription (
    oid oid, subdbid oid, subname text, subowner oid, subconninfo text, subslotname text, subsynccommit text,
    subpublications text[], subbinary bool, substream bool, subtwophasestate text, subdisableonerr bool,
    subenabled bool, subskiplsn text
);
CREATE TABLE pg_catalog.pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);
CREATE TABLE pg_catalog.pg_ts_config (oid oid, cfgname text, cfgnamespace oid, cfgowner oid, cfgparser oid);
CREATE TABLE pg_catalog.pg_ts_dict (
    oid oid, dictname text, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text
);
CREATE TABLE pg_catalog.pg_ts_parser (
    oid oid, prsname text, prsnamespace oid, prsstart oid, prstoken oid, prsend oid, prsheadline oid, prslextype oid
);
CREATE TABLE pg_catalog.pg_ts_template (oid oid, tmplname text, tmplnamespace oid, tmplinit oid, tmpllexize oid);

-- Views.

CREATE VIEW pg_catalog.pg_tables AS
SELECT nspname AS schemaname, relname AS tablename, pg_get_userbyid(relowner) AS tableowner, NULL::name AS tablespace,
    relhasindex AS hasindexes, relhasrules AS hasrules, relhastriggers AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT nspname AS schemaname, relname AS viewname, pg_get_userbyid(relowner) AS viewowner,
    pg_get_viewdef(c.oid) AS definition
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT nspname AS schemaname, relname AS matviewname, pg_get_userbyid(relowner) AS matviewowner, NULL::name AS tablespace,
    relhasindex AS hasindexes, relispopulated AS ispopulated, pg_get_viewdef(c.oid) AS definition
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT nspname AS schemaname, t.relname AS tablename, i.relname AS indexname, NULL::name AS tablespace,
    pg_get_indexdef(indexrelid) AS indexdef
FROM pg_catalog.pg_index JOIN pg_catalog.pg_class t ON t.oid = indrelid JOIN pg_catalog.pg_class i ON i.oid = indexrelid
    JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolconfig AS useconfig
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_available_extensions AS
SELECT name, default_version, NULL::text COLLATE "C" AS installed_version, comment FROM pg_catalog.pg_available_extensions();

CREATE VIEW pg_catalog.pg_user_mappings AS
SELECT oid AS umid, oid AS srvid, srvname, srvowner AS umuser, NULL::name AS usename, srvoptions AS umoptions
FROM pg_catalog.pg_foreign_server;

CREATE VIEW pg_catalog.pg_largeobject_metadata AS SELECT 0::oid AS oid, 0::oid AS lomowner, NULL::text[] AS lomacl WHERE false;

-- Unlike PostgreSQL's, these two list materialized views too.
CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(grantor) AS grantor, coalesce(pg_get_userbyid(grantee), 'PUBLIC') AS grantee,
    'seamline' AS table_catalog, nspname AS table_schema, relname AS table_name, privilege_type,
    CASE WHEN is_grantable THEN 'YES' ELSE 'NO' END AS is_grantable,
    CASE privilege_type WHEN 'SELECT' THEN 'YES' ELSE 'NO' END AS with_hierarchy
FROM pg_catalog.pg_table_grants JOIN pg_catalog.pg_class c ON c.oid = relation
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE grantee = 0 OR pg_has_role(grantor, 'USAGE') OR pg_has_role(grantee, 'USAGE');

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC' OR pg_has_role(grantor, 'USAGE');

CREATE VIEW information_schema.schemata AS
SELECT 'seamline' AS catalog_name, nspname AS schema_name, pg_get_userbyid(nspowner) AS schema_owner
FROM pg_catalog.pg_namespace WHERE pg_has_role(nspowner, 'USAGE') OR has_schema_privilege(oid, 'CREATE, USAGE');

-- As in PostgreSQL, these leave materialized views out.
CREATE VIEW information_schema.tables AS
SELECT 'seamline' AS table_catalog, nspname AS table_schema, relname AS table_name,
    CASE WHEN relpersistence = 't' THEN 'LOCAL TEMPORARY' WHEN relkind = 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    CASE WHEN relkind = 'r' AND nspname <> 'pg_catalog' THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'v') AND NOT pg_is_other_temp_schema(n.oid)
    AND has_table_privilege(pg_class.oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, SELECT WITH GRANT OPTION');

CREATE VIEW information_schema.views AS
SELECT 'seamline' AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition,
    'NONE' AS check_option, 'NO' AS is_updatable, 'NO' AS is_insertable_into
FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
SELECT 'seamline' AS table_catalog, nspname AS table_schema, relname AS table_name, attname::text AS column_name,
    attnum::int AS ordinal_position, adbin AS column_default,
    CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
    CASE WHEN attndims > 0 THEN 'ARRAY' ELSE format_type(atttypid, NULL) END AS data_type,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(atttypmod, -1) - 4 END AS character_maximum_length,
    CASE WHEN typname IN ('varchar', 'bpchar') THEN (nullif(atttypmod, -1) - 4) * 4 END AS character_octet_length,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) / 65536 WHEN typname = 'float4' THEN 24
        WHEN typname = 'float8' THEN 53 WHEN typname LIKE 'int_' THEN typlen * 8 END AS numeric_precision,
    CASE WHEN typname = 'numeric' THEN 10 WHEN typname LIKE 'int_' OR typname LIKE 'float_' THEN 2 END
        AS numeric_precision_radix,
    CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) % 65536 WHEN typname LIKE 'int_' THEN 0 END
        AS numeric_scale,
    CASE WHEN typname = 'date' THEN 0 WHEN typcategory IN ('D', 'T') THEN coalesce(nullif(atttypmod, -1), 6) END
        AS datetime_precision,
    collname AS collation_name, NULL AS domain_name, 'seamline' AS udt_catalog, 'pg_catalog' AS udt_schema,
    typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated, NULL AS generation_expression,
    NULL AS identity_generation, NULL AS identity_start, NULL AS identity_increment, NULL AS identity_maximum,
    NULL AS identity_minimum, 'NO' AS identity_cycle, NULL AS interval_type, NULL::int AS interval_precision,
    NULL AS character_set_catalog, NULL AS character_set_schema, NULL AS character_set_name, NULL AS domain_catalog,
    NULL AS domain_schema, CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable
FROM pg_catalog.pg_attribute
    JOIN pg_catalog.pg_class c ON c.oid = attrelid
    JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
    JOIN pg_catalog.pg_type t ON t.oid = atttypid
    LEFT JOIN pg_catalog.pg_attrdef ON adrelid = attrelid AND adnum = attnum
    LEFT JOIN pg_catalog.pg_collation co ON co.oid = attcollation
WHERE relkind IN ('r', 'v') AND NOT pg_is_other_temp_schema(n.oid)
    AND has_table_privilege(c.oid, 'SELECT, INSERT, UPDATE, SELECT WITH GRANT OPTION');

CREATE VIEW information_schema.table_constraints AS
SELECT 'seamline' AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
    'seamline' AS table_catalog, nspname AS table_schema, relname AS table_name, 'PRIMARY KEY' AS constraint_type,
    'NO' AS is_deferrable, 'NO' AS initially_deferred, 'YES' AS enforced
FROM pg_catalog.pg_constraint JOIN pg_catalog.pg_class c ON c.oid = conrelid
    JOIN pg_catalog.pg_namespace n ON n.oid = connamespace;

CREATE VIEW information_schema.key_column_usage AS
SELECT 'seamline' AS constraint_catalog, nspname AS constraint_schema, conname AS constraint_name,
    'seamline' AS table_catalog, nspname AS table_schema, relname AS table_name, attname::text AS column_name,
    array_position(conkey, attnum) AS ordinal_position, NULL::int AS position_in_unique_constraint
FROM pg_catalog.pg_constraint
    JOIN pg_catalog.pg_class c ON c.oid = conrelid
    JOIN pg_catalog.pg_namespace n ON n.oid = connamespace
    JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey);

-- The only constraints are primary keys.
CREATE VIEW information_schema.constraint_column_usage AS
SELECT table_catalog, table_schema, table_name, column_name, constraint_catalog, constraint_schema, constraint_name
FROM information_schema.key_column_usage;

CREATE VIEW information_schema.referential_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name, NULL AS unique_constraint_catalog,
    NULL AS unique_constraint_schema, NULL AS unique_constraint_name, NULL AS match_option, NULL AS update_rule,
    NULL AS delete_rule
FROM information_schema.table_constraints WHERE constraint_type = 'FOREIGN KEY';

CREATE VIEW pg_catalog.pg_settings (name, setting) AS
VALUES ('default_transaction_isolation', current_setting('default_transaction_isolation')),
    ('max_identifier_length', current_setting('max_identifier_length')),
    ('max_index_keys', current_setting('max_index_keys')),
    ('search_path', current_setting('search_path')),
    ('server_version', current_setting('server_version')),
    ('server_version_num', current_setting('server_version_num')),
    ('TimeZone', current_setting('TimeZone'));

CREATE VIEW pg_catalog.pg_stat_activity AS
SELECT 5::oid AS datid, 'seamline'::name AS datname, pid, NULL::int AS leader_pid, r.oid AS usesysid, user_name COLLATE "C" AS usename,
    application_name, NULL AS client_addr, NULL AS client_hostname, NULL::int AS client_port,
    started_at AS backend_start, transaction_started_at AS xact_start, query_started_at AS query_start,
    state_changed_at AS state_change, NULL AS wait_event_type, NULL AS wait_event, state, NULL AS backend_xid,
    NULL AS backend_xmin, NULL::bigint AS query_id, query, 'client backend' AS backend_type
FROM seamline.sessions LEFT JOIN pg_catalog.pg_roles r ON rolname = user_name;

-- There are no statistics, so the counters are NULL.
CREATE VIEW pg_catalog.pg_stat_user_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname, NULL::bigint AS seq_scan, NULL::bigint AS idx_scan,
    NULL::bigint AS n_tup_ins, NULL::bigint AS n_tup_upd, NULL::bigint AS n_tup_del, NULL::bigint AS n_live_tup,
    NULL::bigint AS n_dead_tup, NULL::timestamptz AS last_vacuum, NULL::timestamptz AS last_analyze
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'm') AND nspname <> 'pg_catalog';

CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT c.oid AS relid, nspname AS schemaname, relname, NULL::bigint AS heap_blks_read, NULL::bigint AS heap_blks_hit,
    NULL::bigint AS idx_blks_read, NULL::bigint AS idx_blks_hit
FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'm');
