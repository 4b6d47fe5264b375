"""The console in Chromium, through playwright-core. .ci/run installs both."""

import itertools
import json
import os
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nyala
import psycopg
import pytest
from cluster_control import REPOSITORY_DIRECTORY, run_nyala, wait_until

NODE_MODULES = REPOSITORY_DIRECTORY / "build/node/node_modules"
CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(
    not (CHROMIUM and (NODE_MODULES / "playwright-core").exists()) and "CI" not in os.environ,
    reason="needs chromium and playwright-core",
)


class Page:
    def __init__(self, url):
        self.process = subprocess.Popen(
            ["node", Path(__file__).parent / "browser.js", CHROMIUM, url],
            env=os.environ | {"NODE_PATH": str(NODE_MODULES)},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def call_method(self, *method_and_arguments):
        print(json.dumps(method_and_arguments), file=self.process.stdin, flush=True)
        response = json.loads(self.process.stdout.readline())
        assert response["errors"] == []
        return response.get("value")

    def evaluate_all(self, selector, expression):
        """Returns `expression` for each `node` that matches `selector`."""
        nodes = f"[...document.querySelectorAll({json.dumps(selector)})]"
        return self.call_method("evaluate", f"{nodes}.map((node) => {expression})")

    def get_text(self, selector):
        return "\n".join(self.evaluate_all(selector, "node.textContent"))

    def get_rows(self, table_id):
        cells = "[...node.cells].map((cell) => cell.textContent)"
        return self.evaluate_all(f"#{table_id} tr:has(td)", cells)

    def get_age_seconds(self, table, state):
        rows = [row for row in self.get_rows("scans") if row[0] == table and state in row[1]]
        return int(rows[0][3].removesuffix(" s")) if rows else 0

    def wait_for_refresh(self):
        update_time = self.call_method("evaluate", "pageState.updateTime")
        wait_until(lambda: self.call_method("evaluate", "pageState.updateTime") != update_time)

    def wait_for_badge(self, text):
        wait_until(lambda: self.get_text("#health").startswith(text))

    def wait_for_problem(self, text):
        wait_until(lambda: text in self.get_text("#problems"))
        assert self.get_text("#health") != "healthy"


@pytest.fixture
def open_console(tmp_path):
    """Opens the console of master-0, and leaves a last screenshot in the test's directory."""
    pages = []

    def open_page(cluster):
        address = cluster.get_node("master-0")["http_address"]
        pages.append(Page(f"http://nyala:{cluster.get_status()['http_password']}@{address}/"))
        pages[-1].wait_for_badge("healthy")
        return pages[-1]

    yield open_page
    for page in pages:
        with page.process:
            page.call_method("screenshot", {"path": str(tmp_path / "console.png")})


@pytest.mark.parametrize("fault", ["pause_nodes", "kill_nodes"])
def test_the_page_of_a_failed_master_is_stale_and_links_to_the_others(
    create_cluster, open_console, fault
):
    cluster = create_cluster(masters=3)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY)")
    page = open_console(cluster)
    wait_until(lambda: len(page.evaluate_all("#masters a", "node.href")) == 3)
    page.call_method("evaluate", "scrollTo(0, document.body.scrollHeight)")
    getattr(cluster, fault)("master-0")
    cluster.kill_nodes("tserver-0", "tserver-1")

    page.wait_for_badge("stale")
    assert "This master" in page.get_text("#stale")
    assert page.call_method("evaluate", "scrollY") > 0
    for box in page.evaluate_all("#health, #stale", "node.getBoundingClientRect().toJSON()"):
        assert 0 <= box["top"] < box["bottom"] < 720
    assert sorted(page.evaluate_all("#stale a", "node.host")) == sorted(
        cluster.get_node(name)["http_address"] for name in ("master-1", "master-2")
    )

    page.call_method("click", "#stale a")
    page.wait_for_problem("tablets are unavailable")
    page.wait_for_problem(f"master {cluster.get_node('master-0')['address']} is down")
    cluster.resume_nodes("master-0")


def test_the_page_recovers_with_its_master(create_cluster, open_console):
    cluster = create_cluster(masters=1)
    page = open_console(cluster)
    wait_until(lambda: page.evaluate_all("#charts polyline", "node.tagName"))
    cluster.pause_nodes("master-0")
    pause_time = page.call_method("evaluate", "Date.now()")
    page.wait_for_badge("stale")
    is_gap = f"Date.now() - {pause_time} > MAX_DATA_AGE_MS"
    wait_until(lambda: page.call_method("evaluate", is_gap))
    cluster.resume_nodes("master-0")
    page.wait_for_badge("healthy")
    segment_count = "node.querySelectorAll('polyline').length"
    wait_until(lambda: min(page.evaluate_all("#charts svg", segment_count)) > 1)
    assert page.evaluate_all("#stale", "node.hidden") == [True]


def test_an_empty_cluster_with_a_dead_process_is_not_healthy(create_cluster, open_console):
    cluster = create_cluster(masters=3)
    page = open_console(cluster)
    wait_until(lambda: page.get_rows("gateways"))
    assert "3 of 3" in page.get_text("#summary")
    assert cluster.get_node("tserver-2")["address"] in page.get_text("#servers")
    for names, problem in [
        (["gateway-0"], "no gateway is live"),
        (cluster.list_node_names("tserver"), "no tablet server is live"),
        (["master-2"], f"master {cluster.get_node('master-2')['address']} is down"),
    ]:
        cluster.kill_nodes(*names)
        page.wait_for_problem(problem)
        assert problem in cluster.run_command("status").stdout
        cluster.start_nodes(*names)
        page.wait_for_badge("healthy")


def test_long_queries_and_cursors_are_listed_with_table_and_age(create_cluster, open_console):
    cluster = create_cluster(masters=1)
    page = open_console(cluster)

    with cluster.open_connection() as sleeper, cluster.open_connection() as holder:
        for table in ("slow", "held"):
            holder.execute(f"CREATE TABLE {table} (id int PRIMARY KEY)")
            holder.execute(f"INSERT INTO {table} VALUES (1), (2)")
        holder.execute("BEGIN; DECLARE rows CURSOR FOR SELECT * FROM held; FETCH 1 FROM rows")
        with ThreadPoolExecutor() as pool:
            query = pool.submit(sleeper.execute, "SELECT pg_sleep(300) FROM slow")
            try:
                wait_until(lambda: page.get_age_seconds("slow", "running") >= 3)
                wait_until(lambda: page.get_age_seconds("held", "cursor") >= 3)
            finally:
                sleeper.cancel()
            assert isinstance(query.exception(), psycopg.errors.QueryCanceled)
    wait_until(lambda: page.get_rows("scans") == [])


def test_busy_cursors_and_row_streams_are_listed_with_their_age(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    page = open_console(cluster)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE notes (id int PRIMARY KEY, body text) WITH (history_window = '1h')"
    )
    session.execute(
        "INSERT INTO notes SELECT n, repeat(n::text, 50) FROM generate_series(1, 1e6) n"
    )
    session.execute("BEGIN; DECLARE rows CURSOR FOR SELECT pg_sleep(0.5) FROM notes LIMIT 999")
    with ThreadPoolExecutor() as pool:
        fetches = pool.submit(session.cursor().executemany, "FETCH 1 FROM rows", [[]] * 999)
        try:
            wait_until(lambda: page.get_age_seconds("notes", "cursor") >= 3)
        finally:
            wait_until(lambda: session.cancel() or fetches.done())
    session.execute("ROLLBACK")
    wait_until(lambda: page.get_rows("scans") == [])

    table = nyala.connect(cluster.directory).open_table("notes")
    batches = itertools.chain.from_iterable(iter(table.scan, None))
    wait_until(lambda: next(batches) and page.get_age_seconds("notes", "running") >= 2)


def test_a_refresh_keeps_clicks_focus_and_selection(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    cluster.open_connection().execute(
        "CREATE TABLE events (id int PRIMARY KEY) WITH (tablets = 64)"
    )
    page = open_console(cluster)
    page.call_method("evaluate", "getSelection().selectAllChildren(servers.rows[1].cells[0])")
    page.wait_for_refresh()
    selection = page.call_method("evaluate", "String(getSelection())")
    assert selection == cluster.get_node("tserver-0")["address"]
    page.call_method("focus", "#tables a")
    page.wait_for_refresh()
    assert page.evaluate_all("a:focus", "node.textContent") == ["events"]

    page.call_method("evaluate", "tables.scrollIntoView({block: 'center'})")
    assert page.call_method("evaluate", "scrollY") > 0
    page.call_method("click", "#tables a", {"delay": 3000})
    wait_until(lambda: page.get_text("#table-name") == "events")
    assert page.call_method("evaluate", "scrollY") == 0


def test_a_table_page_shows_columns_and_tablets_as_text(create_cluster, open_console):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute(
            'CREATE TABLE "<b>t</b>" (id int, day date, "<img src=x>" numeric(8, 3),'
            " document jsonb, code char(4), PRIMARY KEY (id, day))"
            " PARTITION BY RANGE (day) WITH (tablets = 2)"
        )
        connection.execute(
            "SELECT nyala.add_range_partition('\"<b>t</b>\"', '2026-01-01', '2026-02-01')"
        )
    page = open_console(cluster)
    page.call_method("click", "#tables a")
    wait_until(lambda: page.get_text("#table-name") == "<b>t</b>")
    assert page.get_rows("columns") == [
        ["id", "integer", "no", "1"],
        ["day", "date", "no", "2"],
        ["<img src=x>", "numeric(8,3)", "yes", ""],
        ["document", "jsonb", "yes", ""],
        ["code", "character(4)", "yes", ""],
    ]
    tablets = page.get_rows("tablets")
    assert [row[1:4] for row in tablets] == [
        ["healthy", bucket, "[2026-01-01, 2026-02-01)"] for bucket in "01"
    ]
    for row in tablets:
        assert len(re.findall(r":\d+", row[4])) == 3
        assert row[4].count("(leader)") == 1
    assert page.evaluate_all("b, img", "node.tagName") == []


def test_row_counts_are_marked_as_bounds_or_unknown(create_cluster, open_console):
    cluster = create_cluster(masters=1)
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE events (id int PRIMARY KEY)")
        connection.execute("INSERT INTO events SELECT generate_series(1, 12340)")
    page = open_console(cluster)
    wait_until(lambda: page.get_rows("tables")[0][4] == "≤ 12.4 k")
    assert "Flushed size" in page.get_text("#tables th")
    wait_until(lambda: "Write p99, slowest serverno requests" in page.get_text("#charts"))
    assert "Estimated rows" in page.get_text("#tables th")
    cluster.kill_nodes("tserver-0", "tserver-1", "master-0")
    cluster.start_nodes("master-0", wait=False)
    page.wait_for_problem("tablets are unavailable")
    wait_until(lambda: page.get_rows("tables")[0][4] == "unknown")
    assert "unknown" in cluster.run_command("tables").stdout


def test_statements_are_listed_as_text_with_the_command_that_cancels_them(
    create_cluster, open_console
):
    cluster = create_cluster(masters=1, tservers=1)
    page = open_console(cluster)
    session = cluster.open_connection()
    session.pgconn.send_query(b"SELECT pg_sleep(600), 'secret' AS \"<b>\"")
    [row] = wait_until(lambda: page.get_rows("statements"))
    assert (row[1], row[3]) == ("postgres", 'SELECT pg_sleep(?), ? AS "<b>"')
    assert "--masters 127.0.0.1:" in page.get_text("#cancel-flags")
    run_nyala(*(cluster.directory if word == "DIRECTORY" else word for word in row[4].split()[1:]))
    assert b"canceling statement" in session.pgconn.get_result().error_message
    wait_until(lambda: page.get_rows("statements") == [])

    session = cluster.open_connection()
    wait_until(
        lambda: (
            session.execute("SELECT pg_sleep(1.2)")
            and re.search(r"slowest gateway[\d.]+ s", page.get_text("#charts"))
        )
    )


def test_a_disk_shows_its_used_and_total_space(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    page = open_console(cluster)
    text = wait_until(lambda: page.get_rows("servers")[0][-1])
    total, unit = re.fullmatch(r"\d+%, [\d.]+ .iB of ([\d.]+) (.)iB", text).groups()
    expected_bytes = shutil.disk_usage(cluster.directory).total
    assert float(total) * 1024 ** " KMGT".index(unit) == pytest.approx(expected_bytes, rel=0.01)

    def matches_df():
        usage = shutil.disk_usage(cluster.directory)
        percentage = int(page.get_rows("servers")[0][-1].partition("%")[0])
        return abs(percentage - 100 * usage.used / (usage.used + usage.free)) < 2

    wait_until(matches_df)


def test_range_bounds_show_infinities_and_the_time_zone(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute(
        "CREATE TABLE t (id int, at timestamptz, PRIMARY KEY (id, at)) PARTITION BY RANGE (at)"
    )
    session.execute("SELECT nyala.add_range_partition('t', '2026-01-01 02:00+02', 'infinity')")
    page = open_console(cluster)
    page.call_method("click", "#tables a")
    tablets = wait_until(lambda: page.get_rows("tablets"))
    assert tablets[0][3] == "[2026-01-01 00:00:00+00, infinity)"


def test_a_click_on_a_chart_lists_the_statements_of_that_time(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    page = open_console(cluster)

    def get_error_peak():
        with pytest.raises(psycopg.errors.UndefinedTable):
            session.execute("SELECT * FROM absent")
        return re.search(r"SQL errors.*?peak: ([\d.]+)", page.get_text("#charts"))[1]

    wait_until(lambda: get_error_peak() != "0")
    session.execute("SELECT pg_sleep(0.2), 'secret' AS \"<b>\"")
    point_count = page.call_method("evaluate", "pageState.charts.points.length")
    page.call_method("click", "#charts svg", {"position": {"x": 250, "y": 30}})
    page.call_method("reload")
    page.wait_for_badge("healthy")
    assert page.call_method("evaluate", "pageState.charts.points.length") >= point_count
    assert page.evaluate_all("#charts rect", "node.tagName") == ["rect"] * 16

    page.call_method("selectOption", "#order", "max_seconds")
    rows = wait_until(lambda: len(page.get_rows("top")) == 2 and page.get_rows("top"))
    assert ['SELECT pg_sleep(?), ? AS "<b>"', "postgres", "1", "0"] in [row[:4] for row in rows]
    page.call_method("selectOption", "#order", "error_count")
    assert page.get_rows("top")[0][0] == "SELECT * FROM absent"

    page.call_method("fill", "#since", "2001-01-01T00:00")
    page.call_method("fill", "#until", "2001-01-02T00:00")
    wait_until(lambda: page.get_text("#top-note") == "No statement ended in this period.")
    page.call_method("selectOption", "#preset", "86400")
    wait_until(lambda: page.get_rows("top"))


def test_a_statement_is_whole_and_legible_on_a_phone(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    page = open_console(cluster)
    page.call_method("setViewportSize", {"width": 390, "height": 800})
    session = cluster.open_connection()
    session.pgconn.send_query(rb"SELECT pg_sleep(600), 'C:\' AS directory, E'\'' AS quote")
    [row] = wait_until(lambda: page.get_rows("statements"))
    assert row[3] == "SELECT pg_sleep(?), ? AS directory, E? AS quote"
    assert min(page.evaluate_all("#statements .statement", "node.clientWidth")) > 250
    assert page.call_method("evaluate", "document.documentElement.scrollWidth") == 390


def test_a_table_page_follows_a_rewrite_and_a_rename(create_cluster, open_console):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute('CREATE TABLE "a&b" (id int PRIMARY KEY, n int)')
    page = open_console(cluster)
    page.call_method("click", "#tables a")
    wait_until(lambda: page.get_text("#table-name") == "a&b")
    session.execute('ALTER TABLE "a&b" RENAME TO c')
    wait_until(lambda: page.get_text("#table-name") == "c")
    session.execute("ALTER TABLE c ALTER n TYPE text")
    wait_until(lambda: ["n", "text", "yes", ""] in page.get_rows("columns"))
    session.execute("DROP TABLE c")
    wait_until(lambda: page.get_text("#table-name") == "This table does not exist")
