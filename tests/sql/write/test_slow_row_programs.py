"""A write whose condition is slow delays no other table."""

import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

import pytest

UPSERT = (
    "INSERT INTO notes SELECT generate_series(1, 32)"
    " ON CONFLICT (id) DO UPDATE SET tag = notes.tag + 1"
)


# The shorter rows stay cached, which would let the event loop itself evaluate them.
@pytest.mark.parametrize("repeat_count", [80_000, 300_000])
def test_other_tables_are_read_during_a_slow_upsert(create_cluster, repeat_count):
    cluster = create_cluster(
        "--tserver-flag=--threads=2", tservers=1, masters=1, memory_limit="2GiB"
    )
    writer = cluster.open_connection(options="-c nyala.commit_timeout=600s")
    reader = cluster.open_connection()
    writer.execute("CREATE TABLE notes (id int PRIMARY KEY, body text, tag int) WITH (tablets = 1)")
    writer.execute("CREATE TABLE trucks (id int PRIMARY KEY)")
    writer.execute(
        f"INSERT INTO notes SELECT id, repeat('On the road. ', {repeat_count}), 0"
        " FROM generate_series(1, 32) id"
    )
    # This loads the pages that the slow upsert needs.
    writer.execute(f"{UPSERT} WHERE notes.body LIKE 'On%'")
    condition = " AND ".join(f"lower(notes.body) NOT LIKE '%term{index}%'" for index in range(20))

    answer_times = [time.monotonic()]
    with ThreadPoolExecutor() as executor:
        upsert = executor.submit(writer.execute, f"{UPSERT} WHERE {condition}")
        while not upsert.done():
            assert reader.execute("SELECT count(*) FROM trucks").fetchone() == (0,)
            answer_times.append(time.monotonic())
            time.sleep(0.02)

    assert upsert.result().rowcount == 32
    assert reader.execute("SELECT sum(tag) FROM notes").fetchone() == (64,)
    # The dry run and the execution each take half of the upsert, and no query may span either.
    longest_gap = max(later - earlier for earlier, later in pairwise(answer_times))
    assert longest_gap < (answer_times[-1] - answer_times[0]) / 3
