"""One client that runs DDL in transactions, and probes that observe it through every gateway.

| Subject | Changed by | Value |
| CONTENTS | Copy-and-swap, or TRUNCATE and reload | The number in every row of two tables |
| "sequence" | setval | nextval // _SEQUENCE_STEP |
| A table's name | CREATE and GRANT, and then REVOKE or RENAME | 1 if a role can read it, else 0 |
"""

import itertools
import time
from collections import Counter
from dataclasses import replace
from functools import partial
from pathlib import Path

import nyala
import psycopg
import pyarrow as pa
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from history.ddl_checker import CONTENTS, UNDEFINED_TABLE
from history.native_session import NativeSession
from history.record import DdlProbe, DdlTransaction, Outcome, append_event
from history.session import Call, Client, Target
from history.sql_session import SqlSession

_METHODS = ["swap", "reload", "setval", "revoke", "swap", "failed_reload", "rename", "reload"]
_ROW_COUNT = 64
_SEQUENCE_STEP = 10**9
_CHANGE_DELAY_SECONDS = 0.1
_INSUFFICIENT_PRIVILEGE = "42501"


def _split_dsn(dsn: str) -> list[str]:
    """Returns a connection string for each gateway."""
    options = conninfo_to_dict(dsn)
    hosts, ports = str(options["host"]).split(","), str(options.get("port", 5432)).split(",")
    return [
        make_conninfo(dsn, host=host, port=port)
        for host, port in zip(hosts, itertools.cycle(ports))
    ]


class DdlClients:
    def __init__(self, target: Target, output_path: Path, delay_seconds: float) -> None:
        self._target = target
        self._output_path = output_path
        self._delay_seconds = delay_seconds
        self._items = f"{target.table}_items"
        # Has one row, which is written together with the DDL.
        self._marker = f"{target.table}_marker"
        self._sequence = f"{target.table}_sequence"
        self._role = f"{target.table}_role"
        self._change_count = 0
        self._granted_table: str | None = None
        self._revoked_table: str | None = None

    def list_creation_statements(self) -> list[str]:
        """Each can be repeated after an unknown outcome."""
        return [
            *(self._make_creation(table, 3) for table in (self._items, self._marker)),
            f"INSERT INTO {self._items} SELECT generate_series(1, {_ROW_COUNT}), 0 "
            "ON CONFLICT DO NOTHING",
            f"INSERT INTO {self._marker} VALUES (1, 0) ON CONFLICT DO NOTHING",
            f"CREATE SEQUENCE IF NOT EXISTS {self._sequence}",
            f"DO $$ BEGIN CREATE ROLE {self._role}; EXCEPTION WHEN duplicate_object THEN END $$",
        ]

    def make_clients(self, probe_dsn: str) -> dict[str, Client]:
        delay_seconds = 2 * self._delay_seconds
        changer, native = SqlSession(self._target), NativeSession(self._target, 30)
        clients = {
            "ddl_changer": Client(
                changer, ["ddl"], partial(self._make_next_change, changer), _CHANGE_DELAY_SECONDS
            ),
            "ddl_probe_native": Client(
                native, [CONTENTS], partial(self._probe_native, native), delay_seconds
            ),
        }
        methods = [CONTENTS, "sequence", "access"]
        for index, dsn in enumerate(_split_dsn(probe_dsn)):
            session = SqlSession(replace(self._target, dsn=dsn))
            probe = partial(self._probe_gateway, session)
            clients[f"ddl_probe_{index}"] = Client(session, methods, probe, delay_seconds)
        return clients

    @staticmethod
    def _make_creation(table: str, tablet_count: int) -> str:
        return (
            f"CREATE TABLE IF NOT EXISTS {table} (id int PRIMARY KEY, value bigint) "
            f"WITH (tablets = {tablet_count})"
        )

    def _make_next_change(self, session: SqlSession, call: Call) -> bool:
        """Runs the next step of a fixed cycle. A step does not depend on earlier successes."""
        method = _METHODS[self._change_count % len(_METHODS)]
        self._change_count += 1
        number, items = self._change_count, self._items
        execute_change = partial(self._execute_change, session, call.client)
        mark = f"UPDATE {self._marker} SET value = {number} WHERE id = 1"
        reload = [
            f"TRUNCATE {items}",
            f"INSERT INTO {items} SELECT generate_series(1, {_ROW_COUNT}), {number}",
            mark,
        ]
        match method:
            case "swap":
                statements = [
                    self._make_creation(f"{items}_next", 3),
                    f"INSERT INTO {items}_next SELECT id, {number} FROM {items}",
                    f"DROP TABLE {items}",
                    f"ALTER TABLE {items}_next RENAME TO {items}",
                    mark,
                ]
                return execute_change(method, CONTENTS, number, statements)
            case "reload":
                return execute_change(method, CONTENTS, number, reload)
            case "failed_reload":
                duplicate = f"INSERT INTO {self._marker} VALUES (1, 0)"
                return execute_change(method, CONTENTS, number, [*reload, duplicate])
            case "setval":
                statement = f"SELECT setval('{self._sequence}', {number * _SEQUENCE_STEP})"
                return execute_change(method, "sequence", number, [statement])
        table = f"{self._target.table}_granted_{number}"
        statements = [
            self._make_creation(table, 1),
            f"INSERT INTO {table} VALUES (1, 1)",
            f"GRANT SELECT ON {table} TO {self._role}",
        ]
        if not execute_change("grant", table, 1, statements):
            return False
        self._granted_table = table
        time.sleep(_CHANGE_DELAY_SECONDS)
        statement = (
            f"REVOKE SELECT ON {table} FROM {self._role}"
            if method == "revoke"
            else f"ALTER TABLE {table} RENAME TO {table}_renamed"
        )
        if not execute_change(method, table, 0, [statement]):
            return False
        # No role can read this table any longer, so dropping it changes no subject.
        if revoked_table := self._revoked_table:
            session.execute_statement(
                f"DROP TABLE IF EXISTS {revoked_table}, {revoked_table}_renamed"
            )
        self._revoked_table = table
        return True

    def _execute_change(
        self,
        session: SqlSession,
        client: str,
        method: str,
        subject: str,
        value: int,
        statements: list[str],
    ) -> bool:
        change = DdlTransaction(client, method, time.monotonic_ns(), subject, value)
        is_committing = False
        try:
            with session.open_transaction():
                for statement in statements:
                    session.connection.execute(statement)
                is_committing = True
            change.outcome = Outcome.APPLIED
        except psycopg.Error as error:
            outcome, change.error = session.handle_error(error)
            change.outcome = outcome if is_committing else Outcome.NOT_APPLIED
        return self._record_request(change)

    def _probe_gateway(self, session: SqlSession, call: Call) -> bool:
        probe = DdlProbe(call.client, time.monotonic_ns(), call.method)
        if call.method == CONTENTS:
            query = f"SELECT value FROM {self._items} UNION ALL SELECT value FROM {self._marker}"
            probe.expected_row_count = _ROW_COUNT + 1
        elif call.method == "sequence":
            query = f"SELECT nextval('{self._sequence}') / {_SEQUENCE_STEP}"
        elif table := self._granted_table:
            probe.subject = table
            query = f"SET LOCAL ROLE {self._role}; SELECT value FROM {table}"
        else:
            return True
        try:
            cursor = session.connection.execute(query)
            cursor.nextset()
            probe.value_counts = list(map(list, Counter(value for (value,) in cursor).items()))
        except psycopg.Error as error:
            _, message = session.handle_error(error)
            is_refused = error.sqlstate in (_INSUFFICIENT_PRIVILEGE, UNDEFINED_TABLE)
            if call.method == "access" and is_refused:
                probe.value_counts = [[0, 1]]
            else:
                probe.error = message
        return self._record_request(probe)

    def _probe_native(self, session: NativeSession, call: Call) -> bool:
        probe = DdlProbe(call.client, time.monotonic_ns(), CONTENTS, expected_row_count=_ROW_COUNT)
        try:
            rows = session.client.open_table(self._items).scan(["value"]).read_all()
            probe.value_counts = list(map(list, Counter(rows["value"].to_pylist()).items()))
        except (nyala.Error, pa.ArrowException, OSError) as error:
            probe.error = str(error)
        return self._record_request(probe)

    def _record_request(self, request: DdlTransaction | DdlProbe) -> bool:
        request.end = time.monotonic_ns()
        append_event(self._output_path, request)
        return request.error is None
