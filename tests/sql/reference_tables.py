"""Compares queries on Nyala tables with the same queries on temporary heap tables."""

import json
import random
import uuid
from collections import Counter
from contextlib import contextmanager
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import psycopg

FLOAT_TYPE_IDS = (700, 701)

SAMPLE_COLUMNS = """
    id bigint PRIMARY KEY, flag boolean, small smallint, medium integer, large bigint,
    single real, measure double precision, price numeric(12,2), rate numeric(7,4),
    wide numeric(30,6), label text, code varchar(8), payload bytea, token uuid, day date,
    local_time timestamp, started timestamptz, finished timestamptz, depot_id integer"""

COUNT_CALL_DEFINITION = """
    CREATE FUNCTION count_call() RETURNS integer LANGUAGE plpgsql AS $$
    DECLARE call_count integer := nullif(current_setting('test.call_count', true), '');
    BEGIN RETURN set_config('test.call_count', (coalesce(call_count, 0) + 1)::text, true); END $$"""

LABELS = ["", "a", "A", "ab", "a_b", "a%b", "a\\b", "delivered", "Zebra", "é", "éa", "日本", " b "]
# The Kelvin sign and the dotted I have ASCII letters as their lower case.
LABELS += ["\u212a\u0130", "ki", "Éa"]
TOKENS = [uuid.UUID(int=value) for value in (0, 1, 255 << 120, 2**127 - 1, 2**128 - 1)]
# Instants near changes of the UTC offset in the zones that the tests use.
TRANSITIONS = [
    datetime(*fields, tzinfo=UTC)
    for fields in [
        (1883, 11, 18, 17),
        (1969, 12, 31, 23),
        (1972, 1, 7, 0, 44),
        (1985, 12, 31, 18, 30),
        (2010, 11, 7, 2, 31),
        (2011, 12, 30, 10),
        (2018, 2, 18, 2),
        (2018, 11, 4, 3),
        (2024, 3, 10, 7),
        (2024, 4, 6, 15),
        (2024, 10, 5, 15, 30),
        (2024, 11, 3, 6),
    ]
]
TIME_ZONES = [
    "UTC",
    "America/New_York",
    "America/Sao_Paulo",
    "America/St_Johns",
    "Africa/Monrovia",
    "Asia/Kathmandu",
    "Asia/Kolkata",
    "Australia/Lord_Howe",
    "Pacific/Apia",
    "<+0007>-00:07",
]


def generate_sample_rows(row_count, seed=1):
    """Floating-point values are multiples of 1/8, so that their sums are exact in any order."""
    generator = random.Random(seed)

    def make_instant():
        spread_hours = generator.choice([2, 30, 9000])
        offset = timedelta(hours=generator.uniform(-spread_hours, spread_hours))
        return generator.choice(TRANSITIONS) + offset

    for row_id in range(row_count):
        started = make_instant()
        values = [
            generator.random() < 0.5,
            generator.randint(-5, 5),
            generator.randint(-1000, 1000),
            generator.randint(-(10**12), 10**12),
            generator.randint(-80, 80) / 8,
            generator.randint(-8000, 8000) / 8,
            Decimal(generator.randint(-50_000, 50_000)).scaleb(-2),
            Decimal(generator.randint(0, 20) * 625).scaleb(-4),
            Decimal(generator.randint(-(10**27), 10**27)).scaleb(-6),
            generator.choice(LABELS),
            generator.choice(LABELS[:7]),
            generator.choice([b"", b"\0", b"\0\xff", b"a", b"\xff"]),
            generator.choice(TOKENS),
            date(2024, 3, 10) + timedelta(days=generator.randint(-400, 400)),
            make_instant().replace(tzinfo=None),
            started,
            started + timedelta(hours=generator.uniform(-30, 80)),
            generator.randint(0, 24),
        ]
        yield [row_id] + [None if generator.random() < 0.1 else value for value in values]


def list_plan_nodes(node):
    return [node] + [
        descendant for child in node.get("Plans", []) for descendant in list_plan_nodes(child)
    ]


class ReferenceTables:
    """Keeps each table twice under one name: in a schema of its own and in pg_temp."""

    def __init__(self, connection):
        self.connection = connection
        self.schema = f"reference_{uuid.uuid4().hex[:12]}"
        connection.execute(f"CREATE SCHEMA {self.schema}")
        connection.execute(f"SET search_path = {self.schema}, pg_temp")

    def drop_tables(self):
        self.connection.execute(f"DROP SCHEMA {self.schema} CASCADE")

    def create_table(self, name, columns, rows, tablet_count=3):
        rows = list(rows)
        self.connection.execute(f"CREATE TEMPORARY TABLE {name} ({columns}) USING heap")
        self.connection.execute(
            f"CREATE TABLE {self.schema}.{name} ({columns}) WITH (tablets = {tablet_count})"
        )
        for schema in ("pg_temp", self.schema):
            with self.connection.cursor().copy(f"COPY {schema}.{name} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)

    def create_sample_tables(self):
        """Some depot IDs of `samples` are absent from `depots`."""
        self.create_table("samples", SAMPLE_COLUMNS, generate_sample_rows(1500))
        countries = ["Chile", "chile", "France", "Japan", None]
        depots = [(index, countries[index % 5], index % 7 or None) for index in range(20)]
        self.create_table(
            "depots", "depot_id smallint PRIMARY KEY, country text, fee numeric(5,1)", depots, 2
        )
        # Depots have up to four tariffs, and some have two for one code.
        codes = ["a", "ab", "a", None]
        tariffs = [
            (depot_id * 4 + index, depot_id, codes[index], countries[(depot_id + index) % 5])
            for depot_id in range(20)
            for index in range(depot_id % 5)
        ]
        self.create_table(
            "tariffs",
            "tariff_id integer PRIMARY KEY, depot_id integer, tariff_code text, country text",
            tariffs,
        )
        self.connection.execute(COUNT_CALL_DEFINITION)

    @contextmanager
    def use_setting(self, name, value):
        (previous_value,) = self.connection.execute(f"SHOW {name}").fetchone()
        self.connection.execute("SELECT set_config(%s, %s, false)", [name, value])
        try:
            yield
        finally:
            self.connection.execute("SELECT set_config(%s, %s, false)", [name, previous_value])

    def get_outcome(self, query):
        """Returns the SQLSTATE, or the column types and the rows in their text format."""
        try:
            result = self.connection.execute(query, prepare=False).pgresult
        except psycopg.DataError as error:
            return error.sqlstate
        except psycopg.Error as error:
            error.add_note(query)
            raise
        types = [result.ftype(column) for column in range(result.nfields)]

        def get_cell(row, column):
            text = result.get_value(row, column)
            # Which of the equal values 0 and -0 represents a group depends on the row order.
            return b"0" if text == b"-0" and types[column] in FLOAT_TYPE_IDS else text

        columns = range(result.nfields)
        rows = [tuple(get_cell(row, column) for column in columns) for row in range(result.ntuples)]
        return types, rows

    def get_expected_outcome(self, query):
        with self.use_setting("search_path", f"pg_temp, {self.schema}"):
            return self.get_outcome(query)

    def assert_same_outcome(self, query, expected=None):
        """Compares the order of the rows too if `query` ends with a LIMIT. Returns the outcome."""
        expected = expected or self.get_expected_outcome(query)
        actual = self.get_outcome(query)
        if isinstance(expected, str) or isinstance(actual, str):
            assert actual == expected, f"{query}: {actual!s:.200}, expected {expected!s:.200}"
            return actual
        assert actual[0] == expected[0], query
        unexpected_rows = list(Counter(actual[1]) - Counter(expected[1]))
        missing_rows = list(Counter(expected[1]) - Counter(actual[1]))
        assert not unexpected_rows + missing_rows, (query, unexpected_rows[:3], missing_rows[:3])
        if " LIMIT " in query.rpartition(")")[2]:
            assert actual[1] == expected[1], query
        return actual

    def explain_query(self, query):
        """Runs `query` and returns its plan nodes in preorder."""
        cursor = self.connection.execute(
            f"EXPLAIN (ANALYZE, VERBOSE, FORMAT JSON) {query}", prepare=False
        )
        return list_plan_nodes(json.loads(cursor.pgresult.get_value(0, 0))[0]["Plan"])

    def classify_execution(self, query):
        """Returns the first that applies of fallback, regrouped, local and pushed.

        "local" means that PostgreSQL filtered or aggregated the rows of a NyalaScan.
        """
        nodes = self.explain_query(query)
        providers = [node.get("Custom Plan Provider") for node in nodes]
        if any("Fallbacks" in node for node in nodes):
            return "fallback"
        if "NyalaGroups" in providers:
            return "regrouped"
        if "NyalaAggregate" in providers:
            return "pushed"
        is_local = any(
            "Filter" in node or node["Node Type"] in ("Aggregate", "Group", "Unique")
            for node in nodes
        )
        return "local" if is_local else "pushed"

    def assert_execution(self, query, expected_execution="pushed"):
        outcome = self.assert_same_outcome(query)
        assert not isinstance(outcome, str), f"SQLSTATE {outcome}: {query}"
        execution = self.classify_execution(query)
        assert execution == expected_execution, (query, execution)
