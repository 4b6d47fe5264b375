"""A table that is restored alone from an old backup can differ from the original.

journal/bugs/open/old-backup-lacks-table-details.md has the cause.
"""

from compatibility.stored_backups import restore_tables
from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement


@deterministic_bug
def test_sequence_keeps_its_options_without_the_ddl_log(create_cluster):
    query = "SELECT increment_by FROM pg_sequences WHERE sequencename = 'tickets_id_seq'"
    assert_equal([(10,)], try_statement(restore_tables(create_cluster, "0.2.0-tables"), query))


@deterministic_bug
def test_dotted_name_is_kept_without_the_ddl_log(create_cluster):
    session = restore_tables(create_cluster, "0.3.0-tables")
    assert_equal([(1,)], try_statement(session, 'TABLE "rates.2027"'))
