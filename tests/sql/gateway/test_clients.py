"""Real clients work with their default settings."""

import datetime
import decimal
import signal
import subprocess

import pandas as pd
import polars as pl
import psycopg
import pytest
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from cluster_control import wait_until
from sql.client_programs import run_program
from sql.write_comparison import fetch_rows, fetch_value
from sqlalchemy import orm


@pytest.fixture
def orders(session):
    session.execute(
        "CREATE TABLE orders (id bigint PRIMARY KEY, customer varchar(20) NOT NULL,"
        " total numeric(10, 2) DEFAULT 0, placed_on date) WITH (tablets = 3)"
    )
    session.execute("INSERT INTO orders VALUES (1, 'Ada', 12.5, '2026-03-01')")
    return session


@pytest.fixture
def engine(schema_dsn):
    parameters = psycopg.conninfo.conninfo_to_dict(schema_dsn)
    new_engine = sa.create_engine("postgresql+psycopg://", connect_args=parameters)
    yield new_engine
    new_engine.dispose()


def test_psql_describes_and_copies(orders, schema_dsn, tmp_path):
    (tmp_path / "in.csv").write_text('id,customer\n2,"Grace, H"\n3,Alan\n')
    commands = [
        r"\dt+",
        r"\d+ orders",
        rf"\copy orders (id, customer) FROM '{tmp_path}/in.csv' CSV HEADER",
        rf"\copy orders TO '{tmp_path}/out.csv' CSV",
    ]
    output = run_program(
        "psql", "-X", "-vON_ERROR_STOP=1", schema_dsn, *(f"-c{c}" for c in commands)
    )
    for expected in ("| orders | table", "numeric(10,2)", "PRIMARY KEY", "tablets=3", "COPY 2"):
        assert expected in output
    assert '2,"Grace, H",0.00,' in (tmp_path / "out.csv").read_text().splitlines()


def test_psql_cancels_a_write(orders, schema_dsn):
    statement = "INSERT INTO orders SELECT id, pg_sleep(id / 3 * 999) FROM generate_series(2, 3) id"
    command = ["psql", "-X", schema_dsn, "-c", statement]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_sleeping = (
            "SELECT count(*) FROM pg_stat_activity WHERE query = %s AND wait_event = 'PgSleep'"
        )
        wait_until(lambda: fetch_value(orders, is_sleeping, (statement,)))
        process.send_signal(signal.SIGINT)
        assert "canceling statement due to user request" in process.communicate()[1]
    assert fetch_value(orders, "SELECT count(*) FROM orders") == 1


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
def test_pgbench_executes_a_script(orders, schema_dsn, tmp_path, protocol):
    upsert = (
        "INSERT INTO orders VALUES (:id, 'x', 1)"
        " ON CONFLICT (id) DO UPDATE SET total = orders.total + 1;\n"
    )
    (tmp_path / "script.sql").write_text(
        f"\\set id random(1, 10)\nBEGIN;\n{upsert}"
        "UPDATE orders SET total = total + 1 WHERE id = :id;\n"
        f"SELECT total FROM orders WHERE id = :id;\nEND;\n{upsert}"
    )
    # The block reads a row that it has written, and so can conflict. pgbench then repeats it.
    options = ["-n", "-c4", "-t25", "--max-tries=1000", f"-M{protocol}"]
    report = run_program("pgbench", *options, f"-f{tmp_path}/script.sql", schema_dsn)
    assert "number of failed transactions: 0 " in report, report
    assert fetch_value(orders, "SELECT sum(total) FROM orders") == 312.5


def test_psycopg_reads_its_own_writes(orders, open_session):
    connection = open_session(autocommit=False)
    with connection.cursor() as cursor:
        cursor.executemany(
            "INSERT INTO orders VALUES (%s, %s)", [(key, "x") for key in range(2, 30)]
        )
        assert cursor.rowcount == 28
        cursor.executemany("DELETE FROM orders WHERE id = %s", [(2,), (2,), (99,)])
        assert cursor.rowcount == 1
    with connection.cursor(name="server_side") as cursor:
        assert len(cursor.execute("SELECT * FROM orders").fetchall()) == 28
    connection.commit()
    assert fetch_value(orders, "SELECT count(*) FROM orders") == 28


def test_sqlalchemy_reflects_a_table(orders, engine):
    table = sa.Table("orders", sa.MetaData(), autoload_with=engine)
    assert [column.name for column in table.primary_key] == ["id"]
    assert [str(column.type) for column in table.columns] == [
        "BIGINT",
        "VARCHAR(20)",
        "NUMERIC(10, 2)",
        "DATE",
    ]
    assert sa.inspect(engine).get_table_names() == ["orders"]


def test_sqlalchemy_orm_flushes_and_queries(session, engine):
    class Base(orm.DeclarativeBase):
        pass

    class Account(Base):
        __tablename__ = "accounts"
        name: orm.Mapped[str] = orm.mapped_column(primary_key=True)
        balance: orm.Mapped[int]
        opened_at: orm.Mapped[datetime.datetime] = orm.mapped_column(server_default=sa.func.now())
        version: orm.Mapped[int] = orm.mapped_column()
        __mapper_args__ = {"version_id_col": version}

    Base.metadata.create_all(engine)
    with orm.Session(engine) as unit:
        unit.add_all(Account(name=name, balance=10) for name in "abc")
        unit.get(Account, "a").balance += 5
        unit.delete(unit.get(Account, "b"))
        assert unit.scalar(sa.select(sa.func.sum(Account.balance))) == 25
        unit.commit()
        unit.merge(Account(name="c", balance=1))
        unit.commit()
    rows = fetch_rows(session, "SELECT name, balance, version FROM accounts ORDER BY name")
    assert rows == [("a", 15, 2), ("c", 1, 2)]
    Base.metadata.drop_all(engine)


def test_pandas_appends_and_reads(orders, engine):
    frame = pd.DataFrame({"id": [2, 3], "customer": ["Grace", "Alan"], "total": [1.25, None]})
    frame.to_sql("orders", engine, if_exists="append", index=False)
    result = pd.read_sql("SELECT count(*), sum(total) FROM orders", engine, coerce_float=False)
    assert result.values.tolist() == [[3, decimal.Decimal("13.75")]]
    assert sorted(pd.read_sql("orders", engine)["customer"]) == ["Ada", "Alan", "Grace"]


def test_sqlalchemy_orm_generates_integer_keys(engine):
    class Base(orm.DeclarativeBase):
        pass

    class Event(Base):
        __tablename__ = "events"
        id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
        payload: orm.Mapped[dict] = orm.mapped_column(sa.JSON)

    Base.metadata.create_all(engine)
    with orm.Session(engine) as unit:
        events = [Event(payload={"number": number}) for number in range(1, 21)]
        unit.add_all(events)
        unit.commit()
        assert [(event.id, event.payload["number"]) for event in events] == [
            (number, number) for number in range(1, 21)
        ]
    Base.metadata.drop_all(engine)


def test_pandas_creates_a_table_with_a_key(session, engine):
    frame = pd.DataFrame({"id": [1, 2], "name": ["a", None], "score": [0.5, 1.5]})
    session.execute(pd.io.sql.get_schema(frame, "scores", keys="id", con=engine))
    frame.to_sql("scores", engine, if_exists="append", index=False)
    assert fetch_rows(session, "TABLE scores ORDER BY id") == [(1, "a", 0.5), (2, None, 1.5)]


def test_pandas_creates_and_replaces_a_table(session, engine):
    frame = pd.DataFrame({"lane": ["a", "a"], "margin": [0.5, 0.5]}, index=[7, 7])
    frame.to_sql("margins", engine)
    assert fetch_rows(session, "SELECT * FROM margins WHERE index = 7") == [(7, "a", 0.5)] * 2
    frame.head(1).to_sql("margins", engine, if_exists="replace")
    assert pd.read_sql("margins", engine).values.tolist() == [[7, "a", 0.5]]


def test_polars_creates_and_reads_a_table(session, engine):
    frame = pl.DataFrame({"lane": ["a", None], "day": [datetime.date(2027, 1, 2)] * 2})
    frame.write_database("lanes", engine)
    assert pl.read_database("SELECT * FROM lanes ORDER BY lane", session).equals(frame)


def test_alembic_migrates_a_table_to_its_model(orders, engine):
    model = sa.MetaData()
    sa.Table(
        "orders",
        model,
        sa.Column("id", sa.BigInteger, primary_key=True),
        sa.Column("customer", sa.Text, nullable=False, index=True),
        sa.Column("cents", sa.Integer, nullable=False),
        sa.Column("order_date", sa.Date),
    )
    with engine.begin() as connection:
        context = MigrationContext.configure(connection)
        assert compare_metadata(context, model) != []
        operations = Operations(context)
        operations.add_column("orders", sa.Column("cents", sa.Integer))
        operations.execute("UPDATE orders SET cents = total * 100")
        operations.alter_column("orders", "cents", nullable=False)
        operations.drop_column("orders", "total")
        operations.alter_column("orders", "customer", type_=sa.Text)
        operations.alter_column("orders", "placed_on", new_column_name="order_date")
        operations.create_index("ix_orders_customer", "orders", ["customer"])
    with engine.connect() as connection:
        assert compare_metadata(MigrationContext.configure(connection), model) == []
    assert fetch_rows(orders, "TABLE orders") == [(1, "Ada", datetime.date(2026, 3, 1), 1250)]


def test_pgbench_initializes_and_runs_its_own_script(session, schema_dsn):
    run_program("pgbench", "--initialize", schema_dsn)
    run_program("pgbench", "-c2", "-t25", "--max-tries=1000", schema_dsn)
    total = fetch_value(session, "SELECT sum(abalance) FROM pgbench_accounts")
    assert fetch_rows(session, "SELECT count(*), sum(delta) FROM pgbench_history") == [(50, total)]


def test_pg_dumpall_saves_roles_and_definitions(create_cluster, monkeypatch):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE ROLE analyst; CREATE VIEW answers AS SELECT 42")
    monkeypatch.setenv("PGPASSWORD", session.info.password)
    script = run_program("pg_dumpall", "--schema-only", "--database=nyala", "-d", cluster.get_dsn())
    assert "CREATE ROLE analyst" in script
    assert "CREATE VIEW public.answers" in script


def test_pg_dump_saves_and_restores_rows(session, schema_name, schema_dsn, tmp_path):
    session.execute("CREATE TABLE notes (id serial PRIMARY KEY, body jsonb)")
    session.execute("INSERT INTO notes (body) VALUES ('[1]'), (NULL)")
    dump_command = ["pg_dump", schema_dsn, "--schema", schema_name]
    assert "SECURITY LABEL" not in run_program(*dump_command)
    run_program(*dump_command, "--data-only", "--file", tmp_path / "rows.sql")
    session.execute("TRUNCATE notes RESTART IDENTITY")
    run_program("psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "rows.sql", schema_dsn)
    session.execute("INSERT INTO notes (body) VALUES ('3')")
    assert fetch_rows(session, "SELECT body FROM notes ORDER BY id") == [([1],), (None,), (3,)]
