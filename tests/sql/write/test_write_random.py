"""Seeded random transactions give the same results as on a PostgreSQL heap table."""

import random

import pytest
from sql.write_comparison import WriteComparison

COLUMNS = """
    depot text, id bigint, version integer NOT NULL DEFAULT 0, amount numeric(20, 2) DEFAULT 1,
    note text CHECK (note <> 'n0'), PRIMARY KEY (depot, id)
"""
COUNT_CALL = """
    CREATE FUNCTION count_call() RETURNS int LANGUAGE plpgsql
    AS 'BEGIN UPDATE calls SET total = total + 1 WHERE id = 1; RETURN 1; END'
"""


ROW_FUNCTIONS = {
    "get_value": "SELECT value INTO result FROM t WHERE id = key",
    "count_rows": "SELECT count(*) INTO result FROM t WHERE id <> key",
    "increment_row": "UPDATE t SET value = value + 1 WHERE id = key RETURNING value INTO result",
    "delete_row": "DELETE FROM t WHERE id = key; result := 5 * found::int",
    "upsert_row": "INSERT INTO t VALUES (key, 7) ON CONFLICT (id) DO UPDATE SET value = 8",
    "try_insert": "INSERT INTO t VALUES (key, count_rows(key)) RETURNING value INTO result;"
    " EXCEPTION WHEN unique_violation THEN result := 3",
    "undo_delete": "result := delete_row(key) + count_rows(0); RAISE 'undo';"
    " EXCEPTION WHEN raise_exception THEN NULL",
}


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def make_keys(self):
        numbers = self.random.sample(range(24), self.random.choice([1, 1, 2, 6]))
        return [f"'d{number % 3}', {number // 3}" for number in numbers]

    def make_note(self, can_be_invalid=True):
        number = self.random.randrange(0 if can_be_invalid else 1, 30)
        return self.random.choice(["NULL", f"'n{number}'"])

    def make_rows(self, defect):
        """A statement has one `defect`, because the order of different errors is unspecified."""
        keys = self.make_keys()
        if defect == "key":
            keys += self.random.choices(keys, k=self.random.choice([0, 0, 0, 1, 2]))
        return ", ".join(
            f"({key}, {self.random.randrange(20)}, {self.make_note(defect == 'note')})"
            for key in keys
        )

    def make_condition(self):
        number = self.random.randrange(20)
        by_key = f"(depot, id) IN ({', '.join(f'({key})' for key in self.make_keys())})"
        return self.random.choice(
            [
                by_key,
                by_key,
                f"{by_key} AND version < {number}",
                f"{by_key} AND note IS NULL",
                f"depot = 'd1' AND id < {number % 8}",
                f"version % 7 = {number % 7}",
                f"version IN (SELECT id FROM t WHERE depot = 'd{number % 3}')",
            ]
        )

    def make_assignment(self):
        return self.random.choice(
            [
                "amount = t.amount + count_call()",
                f"amount = (SELECT sum(version) FROM t WHERE id = {self.random.randrange(8)})",
                f"note = {self.make_note()}",
                f"version = {self.random.randrange(20)}, amount = NULL",
                f"version = t.version + 1, amount = t.amount - {self.random.randrange(999) / 200}",
                "amount = coalesce(t.amount, 1) * 0.5 + t.version",
            ]
        )

    def make_insert(self):
        guard = self.random.choice(
            ["", "WHERE t.version < excluded.version", "WHERE t.note > excluded.note"]
        )
        conflict = "ON CONFLICT (depot, id) DO UPDATE SET"
        clause, defect = self.random.choice(
            [
                ("", "key"),
                ("ON CONFLICT DO NOTHING", "note"),
                ("ON CONFLICT DO NOTHING", "key"),
                (f"{conflict} version = excluded.version, note = excluded.note {guard}", "note"),
                (f"{conflict} version = excluded.version, note = excluded.note {guard}", "key"),
                (f"{conflict} {self.make_assignment()} {guard}", "note"),
                (f"{conflict} amount = 100 / (excluded.version % 4) {guard}", None),
            ]
        )
        rows = self.make_rows(defect)
        return f"INSERT INTO t (depot, id, version, note) VALUES {rows} {clause}"

    def make_statement(self):
        returning = self.random.choice(["", "", "", " RETURNING *"])
        return self.random.choice(
            [
                self.make_insert() + returning,
                self.make_insert() + returning,
                f"UPDATE t SET {self.make_assignment()} WHERE {self.make_condition()}{returning}",
                f"DELETE FROM t WHERE {self.make_condition()}{returning}",
                f"SELECT * FROM t WHERE {self.make_condition()}",
                "SELECT * FROM calls",
                "SELECT depot, count(*), sum(amount), max(note) FROM t GROUP BY depot",
                "SELECT * FROM t ORDER BY version DESC, depot, id LIMIT 3",
            ]
        )


class FunctionStatementGenerator:
    """Writes whose functions read and write the same table.

    The order of a scan is unspecified, so UPDATE and DELETE have one row.
    """

    def __init__(self, seed):
        self.random = random.Random(seed)

    def make_key(self):
        return str(self.random.randrange(10))

    def make_value(self, *columns):
        argument = self.random.choice([self.make_key(), *columns])
        return f"{self.random.choice([*ROW_FUNCTIONS, *[''] * 4])}({argument})"

    def make_insert(self):
        rows = ", ".join(
            f"({self.make_key()}, {self.make_value()})" for _ in range(self.random.randrange(1, 5))
        )
        update = "ON CONFLICT (id) DO UPDATE SET value ="
        clause = self.random.choice(
            [
                "",
                "ON CONFLICT DO NOTHING",
                f"{update} excluded.value",
                f"{update} t.value + 1 WHERE t.value < excluded.value",
                f"{update} {self.make_value('t.id')}",
                f"{update} t.value + 1 WHERE {self.make_value('t.id')} > 4",
            ]
        )
        return f"INSERT INTO t VALUES {rows} {clause}"

    def make_statement(self):
        # A plan may test this condition first, and must then make no call for other rows.
        key = self.make_key()
        call = f"CASE WHEN id = {key} + 0 * length(t::text) THEN {self.make_value('id')} END"
        condition = f"WHERE id = {key}" + self.random.choice(["", f" AND {call} > 2"])
        write = self.random.choice(
            [
                self.make_insert(),
                self.make_insert(),
                f"UPDATE t SET value = {self.make_value('id')} {condition}",
                f"UPDATE t SET id = id {condition}",
                f"DELETE FROM t {condition}",
                f"UPDATE t SET id = {self.make_key()}, value = {self.make_value('id')} {condition}",
                f"MERGE INTO t USING (SELECT) s ON id = {key}"
                f" WHEN MATCHED THEN UPDATE SET value = {self.make_value('id')}"
                f" WHEN NOT MATCHED THEN INSERT VALUES ({key}, {self.make_value()})",
            ]
        )
        return write + self.random.choice(["", f" RETURNING *, {self.make_value('id')}"])


class MergeStatementGenerator:
    """MERGE, updates of a key and writes in WITH, whose results do not depend on scan order."""

    def __init__(self, seed):
        self.random = random.Random(seed)

    def make_rows(self):
        keys = self.random.sample(range(16), self.random.randrange(1, 7))
        return ", ".join(f"({key}, {self.random.randrange(9)})" for key in keys)

    def make_clauses(self, kind, conditions, actions):
        chosen = self.random.sample(conditions, self.random.randrange(3))
        guards = [f"AND {condition}" for condition in chosen] + [""] * self.random.randrange(2)
        return [f"WHEN {kind} {guard} THEN {self.random.choice(actions)}" for guard in guards]

    def make_merge(self):
        source = self.random.choice(
            [
                f"(VALUES {self.make_rows()})",
                "archive",
                "(SELECT id + 1, max(value) FROM t GROUP BY 1)",
                f"(archive FULL JOIN (VALUES {self.make_rows()}) v (id, other) USING (id))",
            ]
        )
        target_conditions = ["t.value % 2 = 0", "EXISTS (SELECT FROM archive WHERE id = t.value)"]
        target_actions = [
            "DELETE",
            "DO NOTHING",
            "UPDATE SET value = t.value + 1, note = DEFAULT",
        ]
        row_update = (
            "UPDATE SET (value, note) = (SELECT count(*), 'a' FROM archive WHERE id < t.value)"
        )
        clauses = [
            *self.make_clauses(
                "MATCHED",
                [*target_conditions, "t.value < s.value"],
                [*target_actions, row_update, "UPDATE SET id = s.id, value = s.value, note = NULL"],
            ),
            *self.make_clauses("NOT MATCHED BY SOURCE", target_conditions, target_actions),
            *self.make_clauses(
                "NOT MATCHED",
                ["s.value > 3", "s.id % 2 = 0"],
                [
                    "DO NOTHING",
                    "INSERT VALUES (s.id, s.value, 'new')",
                    "INSERT (id) VALUES (s.id)",
                    "INSERT VALUES (s.id, (SELECT count(*) FROM t WHERE id < s.id))",
                ],
            ),
        ] or ["WHEN MATCHED THEN DO NOTHING"]
        # PostgreSQL's own MERGE can crash if several clauses have this form.
        if sum(row_update in clause for clause in clauses) > 1:
            return self.make_merge()
        return f"MERGE INTO t USING {source} s (id, value) ON t.id = s.id {' '.join(clauses)}"

    def make_write(self):
        key = self.random.randrange(16)
        return self.random.choice(
            [
                self.make_merge(),
                f"UPDATE t SET id = {self.random.randrange(16)} WHERE id = {key}",
                f"UPDATE t SET id = id + 1, value = id WHERE id % 4 = {key % 4}",
                f"DELETE FROM t WHERE value = {key}",
                f"INSERT INTO t VALUES {self.make_rows()} ON CONFLICT DO NOTHING",
            ]
        )

    def make_statement(self):
        changed = f"WITH changed AS ({self.make_write()} RETURNING t.value, t.id)"
        return self.random.choice(
            [
                self.make_write(),
                f"{self.make_write()} RETURNING old, new",
                f"{self.make_merge()} RETURNING merge_action(), *, old, new",
                f"INSERT INTO archive VALUES {self.make_rows()}, ({self.random.randrange(16)}, 0)"
                " ON CONFLICT (id) DO UPDATE SET id = archive.id + excluded.value RETURNING *",
                f"{changed} TABLE t",
                f"{changed} SELECT * FROM changed LEFT JOIN t USING (id)",
                f"{changed} INSERT INTO archive SELECT id, max(value) FROM changed GROUP BY id"
                " ON CONFLICT (id) DO UPDATE SET value = (SELECT count(*) FROM changed)",
                f"{changed}, removed AS (DELETE FROM archive WHERE id IN (SELECT id FROM changed))"
                " TABLE archive",
                f"{changed} UPDATE t SET note = 'rest' WHERE (SELECT count(*) FROM changed) > 0",
                "WITH removed AS (DELETE FROM t WHERE value > 4 RETURNING id)"
                " INSERT INTO t SELECT id, 0 FROM removed",
            ]
        )


def create_tables(comparison):
    comparison.create_table("t", COLUMNS)
    comparison.create_table("calls", "id int PRIMARY KEY, total int")
    comparison.compare_statement("INSERT INTO calls VALUES (1, 0)")
    comparison.connection.execute(COUNT_CALL)


def compare_transaction(comparison, generator):
    level = generator.random.choice(["READ COMMITTED", "READ COMMITTED", "REPEATABLE READ"])
    comparison.compare_statement(f"BEGIN ISOLATION LEVEL {level}")
    comparison.compare_statement("SAVEPOINT step")
    for _ in range(generator.random.randrange(16)):
        has_failed = isinstance(comparison.compare_statement(generator.make_statement()), str)
        choice = generator.random.random()
        if has_failed or choice < 0.1:
            comparison.compare_statement("ROLLBACK TO step")
        elif choice < 0.6:
            comparison.compare_statement("SAVEPOINT step")
    comparison.compare_statement(generator.random.choice(["COMMIT"] * 4 + ["ROLLBACK"]))


def compare_random_writes(comparison, generator, transaction_count):
    for _ in range(transaction_count):
        for _ in range(3):
            comparison.compare_statement(generator.make_statement())
        compare_transaction(comparison, generator)
        comparison.compare_tables()


@pytest.mark.parametrize("seed", range(4))
def test_random_writes_match_postgresql(comparison, seed):
    create_tables(comparison)
    compare_random_writes(comparison, StatementGenerator(seed), transaction_count=80)


@pytest.mark.parametrize("seed", range(3))
def test_random_writes_with_functions_match_postgresql(comparison, seed):
    comparison.create_table("t", "id int PRIMARY KEY, value int")
    comparison.connection.execute(
        ";".join(
            f"CREATE FUNCTION {name}(key int, OUT result int) LANGUAGE plpgsql"
            f" AS $$ BEGIN {body}; END $$"
            for name, body in ROW_FUNCTIONS.items()
        )
    )
    compare_random_writes(comparison, FunctionStatementGenerator(seed), transaction_count=80)


@pytest.mark.parametrize("key", ["PRIMARY KEY", ""])
@pytest.mark.parametrize("seed", range(2))
def test_random_merges_match_postgresql(comparison, seed, key):
    comparison.create_table("t", f"id int {key}, value int, note text DEFAULT 'none'")
    comparison.create_table("archive", "id int PRIMARY KEY, value int")
    compare_random_writes(comparison, MergeStatementGenerator(seed), transaction_count=60)


def test_random_writes_survive_a_crash_of_every_process(open_session, create_cluster):
    crashing_cluster = create_cluster()
    with open_session() as reference_connection:
        reference_connection.execute(COUNT_CALL)
        comparison = WriteComparison(crashing_cluster.open_connection(), reference_connection)
        create_tables(comparison)
        for seed in (100, 101):
            compare_random_writes(comparison, StatementGenerator(seed), transaction_count=20)
            crashing_cluster.kill_nodes(*crashing_cluster.list_node_names())
            crashing_cluster.start_cluster()
            comparison.connection.close()
            comparison.connection = crashing_cluster.open_connection()
            comparison.compare_tables()
        comparison.connection.close()
