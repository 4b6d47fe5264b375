"""A row scan fails with 54000 instead of falling back to the gateway when its pushed filter needs
too much memory: DISTINCT ON whose distinct keys total more than 1/8 of --memory-limit, and a text
expression over large values.

journal/bug-row-scan-lacks-size-fallback.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug
from sql.statements import try_statement

URL_COUNT = 120_000


@deterministic_bug
def test_row_scan_lacks_size_fallback(create_cluster):
    cluster = create_cluster(masters=1, memory_limit="256MiB")
    session = cluster.open_connection()
    session.execute("CREATE TABLE visits (id int PRIMARY KEY, url text)")
    session.execute(
        f"INSERT INTO visits SELECT n, repeat(md5(n::text), 9)"
        f" FROM generate_series(1, {URL_COUNT}) n"
    )
    session.execute("CREATE TABLE documents (id int PRIMARY KEY, title text, body text)")
    session.execute("INSERT INTO documents VALUES (1, 'manual', repeat('Text ', 1500000))")
    session.execute("SET nyala.enable_pushdown = on")
    queries = [
        "SELECT count(id) FROM (SELECT DISTINCT ON (url) id FROM visits"
        " ORDER BY url, id DESC) last_visits",
        "SELECT id FROM documents WHERE length(lower(title || ' ' || body)) > 100",
    ]
    assert_equal([[(URL_COUNT,)], [(1,)]], [try_statement(session, query) for query in queries])
