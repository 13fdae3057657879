-- For test_rights.py. Each paragraph names a user, and then has its statements, one a line.

-- seamline
CREATE ROLE team
CREATE ROLE team
CREATE ROLE public
GRANT team TO nobody
GRANT team TO ana
GRANT ana TO team

-- seamline
CREATE TABLE t (id int PRIMARY KEY, n int)
INSERT INTO t VALUES (1, 1)
CREATE SCHEMA s AUTHORIZATION team

-- ana
SELECT * FROM t
SELECT count(*) FROM t WHERE false
EXPLAIN SELECT * FROM t
INSERT INTO t VALUES (2, 2)
TRUNCATE t

-- ana
DROP TABLE t
ALTER TABLE t ADD x int
ALTER TABLE t RENAME TO z
CREATE INDEX ON t (n)
COMMENT ON TABLE t IS 'a'

-- ana
CREATE TABLE u (id int)
CREATE VIEW v AS SELECT 1
CREATE TABLE u AS SELECT 1 AS a
CREATE SCHEMA own
CREATE ROLE r

-- ana
GRANT SELECT ON t TO ana
ALTER TABLE t OWNER TO ana
GRANT team TO bob
ALTER USER bob PASSWORD 'x'
ALTER USER ana SUPERUSER

-- ana
CREATE MATERIALIZED VIEW s.m AS SELECT * FROM t
CREATE TABLE s.u AS SELECT * FROM t
CREATE VIEW s.v AS SELECT * FROM t

-- ana
SELECT * FROM s.v
CREATE MATERIALIZED VIEW s.m AS SELECT * FROM s.v
SELECT (SELECT max(n) FROM t)

-- seamline
GRANT INSERT, UPDATE, DELETE ON t TO team
GRANT USAGE ON t TO team
GRANT nonsense ON t TO team
GRANT SELECT ON z TO team

-- ana
INSERT INTO t VALUES (2, 2)
INSERT INTO t VALUES (3, 3) RETURNING id
INSERT INTO t VALUES (3, 3) RETURNING 1

-- ana
INSERT INTO t VALUES (2, 2) ON CONFLICT DO NOTHING
INSERT INTO t VALUES (2, 2) ON CONFLICT (id) DO NOTHING

-- ana
INSERT INTO t VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET n = 5
INSERT INTO t SELECT id + 10, n FROM t

-- ana
UPDATE t SET n = 7
UPDATE t SET n = n + 1
UPDATE t SET n = 8 WHERE id = 1
DELETE FROM t WHERE id = 3
DELETE FROM t RETURNING *

-- seamline
GRANT SELECT ON t TO team WITH GRANT OPTION
GRANT SELECT ON t TO PUBLIC WITH GRANT OPTION
REVOKE UPDATE ON t FROM team

-- ana
SELECT * FROM s.v
INSERT INTO t VALUES (2, 2) ON CONFLICT (id) DO UPDATE SET n = 5
CREATE TABLE s.u AS SELECT * FROM t

-- ana
CREATE MATERIALIZED VIEW s.m AS SELECT count(*) FROM s.v
CREATE INDEX i ON s.m (count)
GRANT SELECT ON s.v, s.m TO bob

-- bob
SELECT * FROM s.v
SET search_path = s, public
SELECT * FROM v
SELECT current_schema

-- ana
GRANT USAGE ON SCHEMA s TO bob
GRANT SELECT, TRUNCATE ON t TO cy
SELECT relacl::text FROM pg_class WHERE relname = 't'

-- bob
SELECT * FROM v
SELECT * FROM m
SELECT * FROM t
SELECT * FROM u
DROP VIEW v
DROP INDEX i
REFRESH MATERIALIZED VIEW m

-- bob
CREATE VIEW w AS SELECT 1
GRANT SELECT ON v TO cy
SELECT has_table_privilege('cy', 's.v', 'SELECT')

-- bob
SELECT table_name::text FROM information_schema.tables WHERE table_schema IN ('s', 'public')

-- cy
SELECT * FROM t
TRUNCATE t
SELECT has_table_privilege('t', 'insert, SELECT'), has_table_privilege('t', 'SELECT WITH GRANT OPTION')

-- seamline
REVOKE SELECT ON t FROM cy
REVOKE SELECT ON t FROM team
REVOKE GRANT OPTION FOR SELECT ON t FROM team CASCADE

-- cy
SELECT * FROM t
SET ROLE team
SET ROLE nobody
SELECT set_config('role', 'seamline', false)
SELECT current_user::text

-- ana
CREATE OR REPLACE VIEW s.v AS SELECT * FROM t WHERE nonsense
CREATE VIEW s.w AS SELECT 1 AS a
GRANT SELECT ON s.w TO bob

-- seamline
CREATE OR REPLACE VIEW s.w AS SELECT 2 AS a
ACLS
DROP VIEW s.w

-- ana
ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT SELECT ON TABLES TO bob
ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT ALL ON TABLES TO ana

-- ana
ALTER DEFAULT PRIVILEGES FOR ROLE team GRANT INSERT ON TABLES TO cy
CREATE TABLE s.w (a int)
ACLS
DROP TABLE s.w

-- ana
BEGIN
SET LOCAL ROLE team
CREATE TABLE s.w (a int)
INSERT INTO s.w VALUES (1)
GRANT SELECT ON s.w TO PUBLIC
COMMIT
ACLS

-- ana
SET ROLE team
RESET ALL
SELECT current_user::text, session_user::text
SELECT * FROM s.u
RESET ROLE
SELECT * FROM s.u

-- ana
SELECT grantor::text, grantee::text, table_name::text, privilege_type::text FROM information_schema.role_table_grants WHERE table_name IN ('t', 'v', 'w')

-- ana
ALTER TABLE s.u OWNER TO bob
ALTER VIEW s.u OWNER TO team
ALTER TABLE s.u OWNER TO team
ALTER MATERIALIZED VIEW s.m OWNER TO team
ACLS

-- ana
ALTER TABLE s.u SET SCHEMA public
ALTER SCHEMA s RENAME TO z
ALTER SCHEMA s OWNER TO ana
REVOKE DELETE ON s.u FROM team
DELETE FROM s.u

-- seamline
GRANT CREATE ON DATABASE seamline TO ana
GRANT CREATE ON SCHEMA s TO bob
GRANT team TO cy WITH ADMIN OPTION
ALTER ROLE cy NOINHERIT

-- bob
CREATE TABLE s.his (a int)
DROP SCHEMA s CASCADE

-- ana
SELECT * FROM s.his
DROP TABLE s.his
CREATE SCHEMA own
CREATE SCHEMA his AUTHORIZATION bob
ALTER TABLE s.u SET SCHEMA own

-- ana
COMMENT ON SCHEMA own IS 'mine'
COMMENT ON COLUMN own.u.n IS $$a number$$
COMMENT ON VIEW own.u IS 'a'
COMMENT ON COLUMN own.u.z IS 'a'

-- ana
GRANT USAGE ON SCHEMA own TO bob
ALTER SCHEMA own RENAME TO s
ALTER SCHEMA own RENAME TO hers
SELECT col_description('hers.u'::regclass, 2)

-- bob
SELECT nspname::text, pg_get_userbyid(nspowner)::text, nspacl::text, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname IN ('s', 'hers')

-- cy
SELECT * FROM t
SELECT pg_has_role('team', 'MEMBER'), pg_has_role('team', 'USAGE')
GRANT team TO bob
SET ROLE team
SELECT * FROM t
RESET ROLE

-- bob
SELECT * FROM t
SELECT has_table_privilege('nobody', 't', 'SELECT')
SELECT has_table_privilege('t', 'USAGE')

-- bob
SELECT rolname::text, p, has_schema_privilege(rolname, 'hers', p), has_database_privilege(oid, 'seamline', 'CREATE') FROM pg_roles, unnest(ARRAY['usage', 'CREATE']) p WHERE rolname IN ('ana', 'bob', 'cy')

-- bob
ALTER USER bob SET statement_timeout = '1min'
ALTER USER ana SET statement_timeout = 1
ALTER ROLE ALL SET statement_timeout = 1

-- bob
ALTER USER CURRENT_USER SET statement_timeout = 'soon'
ALTER USER bob SET nonsense = 1
SELECT rolconfig FROM pg_roles WHERE rolname = 'bob'

-- seamline
BEGIN
CREATE ROLE new
GRANT SELECT ON ALL TABLES IN SCHEMA s TO new
GRANT SELECT ON t TO new
COMMIT
ACLS
DROP ROLE new

-- seamline
BEGIN
DROP OWNED BY new
DROP ROLE new
ROLLBACK
DROP ROLE new
DROP OWNED BY new
DROP ROLE new, team

-- seamline
REASSIGN OWNED BY team TO bob
DROP ROLE team
DROP OWNED BY team
DROP ROLE new, team
ACLS
DROP OWNED BY ana

-- seamline
DROP OWNED BY ana CASCADE
DROP USER ana
DROP ROLE IF EXISTS ana
ACLS
