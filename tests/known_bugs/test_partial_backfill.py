"""See journal/bugs/open/partial-backfill-hides-write.md."""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_switch_after_a_partial_backfill_keeps_a_write(create_cluster):
    cluster = create_cluster(masters=1, tservers=1, gateways=2)
    owner, writer = (cluster.open_connection(f"gateway-{index}") for index in range(2))
    owner.execute("""CREATE TABLE t (id int PRIMARY KEY, value int, spare int);
        CREATE VIEW v AS SELECT id, value FROM t; INSERT INTO t VALUES (0, 0)""")
    owner.execute("BEGIN; DROP VIEW v; CREATE SCHEMA unrelated")
    writer.execute("INSERT INTO v VALUES (1, 7)")
    owner.execute("UPDATE t SET spare = value WHERE value = 0")
    owner.execute("CREATE VIEW v AS SELECT id, spare AS value FROM t")
    try_statement(owner, "COMMIT")
    assert_equal([(7,)], try_statement(owner, "SELECT value FROM v WHERE id = 1"))
