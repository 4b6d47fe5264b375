"""ADD COLUMN with a large default takes a stored row past the 32 MiB limit, so the table's own
export does not import.

journal/bug-added-default-exceeds-row-limit.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_added_default_exceeds_row_limit(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="2GiB")
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE documents (id int PRIMARY KEY, a text, b text) WITH (tablets = 1)"
    )
    session.execute(
        "INSERT INTO documents VALUES (1, repeat('a', 16700000), repeat('b', 16700000))"
    )
    try:
        session.execute(f"ALTER TABLE documents ADD c text DEFAULT repeat('c', {400_000})")
    except psycopg.errors.ProgramLimitExceeded:
        assert_equal("54000", "54000")
        return
    size_bytes = session.execute(
        "SELECT length(a) + length(b) + length(c) FROM documents"
    ).fetchone()[0]
    path = cluster.scratch_directory / "documents.parquet"
    cluster.run_command("export", "documents", path)
    result = cluster.run_command("import", "documents", path, check=False)
    print(size_bytes, result.stderr)
    results = {"is_within_limit": size_bytes <= 32 << 20, "is_imported": result.returncode == 0}
    assert_equal(dict.fromkeys(results, True), results)
