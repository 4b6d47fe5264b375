"""See journal/bugs/open/backslash-replays-with-other-value.md."""

from compatibility.conftest import isolate_stored_servers  # noqa: F401
from compatibility.stored_backslash import EXPECTED_ROW, FIXTURE_NAME, QUERY
from compatibility.test_stored_data import start_from_fixture
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_each_view_keeps_its_value(create_cluster):
    session = start_from_fixture(create_cluster, FIXTURE_NAME).open_connection()
    assert_equal(EXPECTED_ROW, session.execute(QUERY).fetchone())
