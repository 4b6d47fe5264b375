"""Generates DDL of every supported kind over a few names, so that statements interact."""

TEMPLATES = [
    "CREATE ROLE {role} LOGIN PASSWORD 'secret'",
    "ALTER ROLE {role} CONNECTION LIMIT {number} VALID UNTIL '2999-01-01'",
    "ALTER ROLE {role} SET work_mem = '{number}MB'",
    "ALTER DATABASE nyala SET cursor_tuple_fraction = 0.{number}",
    "GRANT {role} TO {other_role} WITH INHERIT FALSE",
    "REASSIGN OWNED BY {role} TO postgres; DROP OWNED BY {role}; DROP ROLE {role}",
    "CREATE SCHEMA {schema} AUTHORIZATION {role}",
    "DROP SCHEMA {schema} CASCADE",
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO {role}",
    "ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT USAGE ON SEQUENCES TO {role}",
    "CREATE TABLE {table} (id serial PRIMARY KEY, note text DEFAULT 'none') WITH (tablets = 1)",
    'CREATE TABLE {table} (id int GENERATED ALWAYS AS IDENTITY, note text COLLATE "en-US-x-icu")',
    "CREATE TABLE {table} WITH (tablets = 1) AS SELECT {number} AS id, 'copied'::text AS note",
    "CREATE TABLE {ranged_table} (id int, day int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day)",
    "CREATE TABLE day_{number} PARTITION OF {ranged_table}"
    " FOR VALUES FROM ({number}0) TO ({number}5)",
    "ALTER TABLE {table} ADD {column} int NOT NULL DEFAULT {number}",
    "ALTER TABLE {table} ADD {column} timestamptz DEFAULT 'now'",
    "ALTER TABLE {table} ADD {column} {enum}",
    "ALTER TABLE {table} ADD {column} {domain}",
    "ALTER TABLE {table} ALTER {column} TYPE bigint",
    "ALTER TABLE {table} ALTER {column} TYPE text USING id + {number}",
    "ALTER TABLE {table} ALTER {column} SET NOT NULL",
    "ALTER TABLE {table} ADD {column} int; UPDATE {table} SET {column} = id",
    "ALTER TABLE {table} DROP {column} CASCADE",
    "ALTER TABLE {table} ADD CHECK (id <> -{number})",
    "CREATE INDEX ON {table} (note)",
    "ALTER TABLE {table} ADD PRIMARY KEY (id)",
    "ALTER TABLE {table} RENAME TO {other_table}",
    "ALTER TABLE {table} OWNER TO {role}",
    "ALTER TABLE {table} ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY {policy} ON {table} TO {role} USING (id > {number})",
    "DROP POLICY {policy} ON {table}",
    "GRANT SELECT (note), INSERT ON {table} TO {role} WITH GRANT OPTION",
    "REVOKE ALL ON {table} FROM {role}",
    "COMMENT ON TABLE {table} IS '{long_text}'",
    "COMMENT ON ROLE {role} IS '{long_text}'",
    "TRUNCATE {table} RESTART IDENTITY",
    "INSERT INTO {table} DEFAULT VALUES",
    "ANALYZE {table}",
    "DROP TABLE {table} CASCADE",
    "CREATE OR REPLACE VIEW {view} AS SELECT id, 'now'::timestamptz AS creation_time FROM {table}",
    "ALTER VIEW {view} SET SCHEMA {schema}",
    "CREATE MATERIALIZED VIEW {summary} AS SELECT count(*) FROM {table}",
    "REFRESH MATERIALIZED VIEW {summary}",
    "CREATE OR REPLACE FUNCTION {function}() RETURNS int RETURN {number}",
    "CREATE OR REPLACE FUNCTION {function}() RETURNS int SECURITY DEFINER LANGUAGE plpgsql"
    " AS 'BEGIN RETURN {number}; END'",
    "DROP FUNCTION {function}",
    "CREATE TYPE {enum} AS ENUM ('low', 'high')",
    "ALTER TYPE {enum} ADD VALUE 'level_{number}' BEFORE 'high'",
    "CREATE DOMAIN {domain} AS int CHECK (VALUE < {number})",
    "CREATE SEQUENCE {sequence} INCREMENT {number}",
    "CREATE UNLOGGED SEQUENCE {sequence} START {number}",
    "ALTER SEQUENCE {sequence} RESTART {number}",
    "ALTER SEQUENCE {sequence} OWNED BY {table}.id",
    "SELECT setval('{sequence}', {number})",
    "SELECT nextval('{sequence}')",
    # These change the rows that initdb has written.
    "GRANT CREATE ON SCHEMA public TO {role}",
    "GRANT CREATE ON DATABASE nyala TO {role}",
    "GRANT SELECT, SELECT (rolname) ON pg_authid TO {role}",
    "REVOKE EXECUTE ON FUNCTION pg_sleep FROM PUBLIC",
]
NAME_KINDS = (
    "role schema table ranged_table column policy view summary function enum domain sequence"
)


def generate_statement(random):
    names = {
        prefix + kind: f"{kind}_{random.randrange(4)}"
        for kind in NAME_KINDS.split()
        for prefix in ("", "other_")
    }
    return random.choice(TEMPLATES).format(
        number=random.randrange(1, 100), long_text=random.randbytes(10_000).hex(), **names
    )
