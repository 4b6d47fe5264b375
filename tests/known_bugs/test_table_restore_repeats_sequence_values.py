"""After `nyala restore --tables-only`, sequences return values that are already in use.

journal/bug-table-restore-repeats-sequence-values.md has the cause.
"""

import time

from known_bugs.marks import assert_equal, timing_dependent_bug


@timing_dependent_bug
def test_table_restore_repeats_sequence_values(create_cluster):
    cluster = create_cluster()
    session = cluster.open_connection()

    def restore_tables(backup_name, *table_names):
        backup_directory = cluster.scratch_directory / backup_name
        time.sleep(2)
        cluster.run_command("backup", backup_directory)
        session.execute(f"DROP TABLE {', '.join(table_names)}")
        cluster.run_command("restore", backup_directory, *table_names)

    def insert_row(table_name):
        return session.execute(f"INSERT INTO {table_name} DEFAULT VALUES RETURNING id").fetchone()[
            0
        ]

    session.execute("CREATE TABLE orders (id bigserial PRIMARY KEY)")
    session.execute("CREATE TABLE express_orders (LIKE orders INCLUDING ALL)")
    insert_row("orders")
    restore_tables("shared", "orders", "express_orders")
    shared_ids = [insert_row("orders"), insert_row("express_orders")]

    session.execute("CREATE TABLE invoices (id bigserial PRIMARY KEY)")
    used_invoice_ids = [insert_row("invoices") for _ in range(5)]
    session.execute("DELETE FROM invoices")
    session.execute("ALTER SEQUENCE invoices_id_seq RESTART WITH 2027000")
    restore_tables("restarted", "invoices")
    invoice_id = insert_row("invoices")

    session.execute("CREATE TABLE jobs (id bigserial PRIMARY KEY)")
    used_job_ids = [insert_row("jobs") for _ in range(5)]
    session.execute("DELETE FROM jobs")
    restore_tables("first", "jobs")
    restore_tables("second", "jobs")
    job_id = insert_row("jobs")

    print(f"{shared_ids=} {used_invoice_ids=} {invoice_id=} {used_job_ids=} {job_id=}")
    repeats_value = {
        "shared": shared_ids[0] == shared_ids[1],
        "restarted": invoice_id in used_invoice_ids,
        "restored_twice": job_id in used_job_ids,
    }
    assert_equal(dict.fromkeys(repeats_value, False), repeats_value)
