"""A position belongs to one cluster, table and topic, and exists from a partition's first claim."""

import random
import time
from itertools import pairwise

import pytest
from cluster_control import run_nyala, wait_until
from kafka_cluster import KafkaCluster
from sql.client_programs import run_program

pytestmark = pytest.mark.slow

DELETE_POSITIONS = "DELETE FROM nyala_ingest_positions WHERE stream = 'nyala.$table'"


@pytest.mark.parametrize("is_added", [False, True])
def test_expiry_in_partition_without_messages_is_detected(cluster, create_stream, is_added):
    stream = create_stream(cluster, "(id int)", partition_count=2)
    stream.ingest_messages([{"id": 0}])
    if is_added:
        # A mock broker cannot add a partition, so this stores the state of a topic with one.
        stream.run_sql(f"{DELETE_POSITIONS} AND source_partition = '$table/1'")
        stream.run_sql(
            "UPDATE nyala_ingest_positions SET source_state = '1' WHERE source_partition = '$table'"
        )
    for index in range(1, 9):
        stream.send_messages([(random.randbytes(1 << 20), {"id": index})], partition=1)
    assert "messages may be lost" in stream.start_ingest().wait_for_failure()
    assert stream.list_rows() == [(0,)]


def test_deleted_positions_replay_idle_topic(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest()
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    stream.run_sql(DELETE_POSITIONS)
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(1,), (1,)]


@pytest.mark.parametrize(
    "statement", ["", "ALTER TABLE $table ALTER id TYPE bigint;"], ids=["plain", "rewritten"]
)
def test_renamed_table_needs_its_former_group(cluster, create_stream, statement):
    stream = create_stream(cluster, "(id int)")
    stream.ingest_messages([{"id": 1}])
    stream.run_sql(f"{statement} ALTER TABLE $table RENAME TO $table_renamed")
    stream.send_messages([{"id": 2}])
    process = stream.start_ingest(table_suffix="_renamed")
    assert f'--group "nyala.{stream.name}"' in process.wait_for_failure()
    process = stream.start_ingest(f"--group=nyala.{stream.name}", table_suffix="_renamed")
    stream.wait_for_commit(process)
    assert stream.run_sql("TABLE $table_renamed ORDER BY id") == [(1,), (2,)]


def test_swapped_table_does_not_take_the_position_of_its_name(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    stream.run_sql("CREATE TABLE $table_new (id int)")
    stream.send_messages([{"id": 1}])
    process = stream.start_ingest(table_suffix="_new")
    process.wait_for_output("events=1 ")
    process.stop_process()
    stream.ingest_messages([{"id": 2}])
    stream.run_sql("DROP TABLE $table; ALTER TABLE $table_new RENAME TO $table")
    assert f'--group "nyala.{stream.name}_new"' in stream.start_ingest().wait_for_failure()


def test_position_continues_in_the_successors_of_its_table(cluster, create_stream):
    stream = create_stream(cluster, "(id int)", partition_count=2)
    process = stream.start_ingest()
    copy = (
        "CREATE TABLE $table_copy AS TABLE $table; DROP TABLE $table;"
        "ALTER TABLE $table_copy RENAME TO $table"
    )
    for index, script in enumerate(
        ["SELECT", "ALTER TABLE $table ALTER id TYPE bigint", copy, copy]
    ):
        for statement in script.split(";"):
            stream.run_sql(statement)
        stream.send_messages([{"id": index}])
        stream.wait_for_commit(process)
    process.stop_process()
    # The idle partition's position still names the first table.
    stream.send_messages([{"id": 4}], partition=1)
    stream.ingest_messages([])
    assert stream.list_rows() == [(index,) for index in range(5)]


def test_position_follows_repeated_swaps_with_a_rewritten_copy(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    process = stream.start_ingest()
    for key in range(3):
        stream.send_messages([{"id": key}])
        stream.wait_for_commit(process)
        stream.run_sql("CREATE TABLE $table_copy AS TABLE $table")
        stream.run_sql("ALTER TABLE $table_copy ADD PRIMARY KEY (id)")
        stream.run_sql("DROP TABLE $table; ALTER TABLE $table_copy RENAME TO $table")
    assert stream.list_rows() == [(0,), (1,), (2,)]


def test_swapped_copy_may_have_the_former_name_of_a_recreated_table(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    stream.ingest_messages([{"id": 1}])
    for statement in [
        "CREATE TABLE $table_copy (id int)",
        "DROP TABLE $table_copy; CREATE TABLE $table_copy (id int)",
        "DROP TABLE $table_copy; CREATE TABLE $table_copy AS TABLE $table",
        "ALTER TABLE $table_copy ADD PRIMARY KEY (id)",
        "DROP TABLE $table; ALTER TABLE $table_copy RENAME TO $table",
    ]:
        stream.run_sql(statement)
    stream.ingest_messages([{"id": 2}])
    assert stream.list_rows() == [(1,), (2,)]


def test_rewritten_copy_of_a_recreated_table_needs_new_positions(cluster, create_stream):
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    stream.ingest_messages([{"id": 1}])
    for statement in [
        "DROP TABLE $table; CREATE TABLE $table (id int)",
        "CREATE TABLE $table_copy AS TABLE $table",
        "ALTER TABLE $table_copy ADD PRIMARY KEY (id)",
        "DROP TABLE $table; ALTER TABLE $table_copy RENAME TO $table",
    ]:
        stream.run_sql(statement)
    assert "restored or created again" in stream.start_ingest().wait_for_failure()


def test_restored_positions_continue_in_their_original_table(
    create_cluster, create_stream, tmp_path
):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    stream = create_stream(cluster, "(id int PRIMARY KEY)")
    stream.ingest_messages([{"id": 1}])
    cluster.run_command("backup", tmp_path / "backup")
    stream.ingest_messages([{"id": 2}])
    stream.run_sql("DROP TABLE nyala_ingest_positions")
    cluster.run_command("restore", tmp_path / "backup", "nyala_ingest_positions")
    stream.ingest_messages([{"id": 3}])
    assert stream.list_rows() == [(1,), (2,), (3,)]


@pytest.mark.parametrize("replacement", ["earlier_backup", "new_table", "same_backup", "rewrite"])
def test_restored_positions_need_the_table_of_their_backup(
    create_cluster, create_stream, tmp_path, replacement
):
    source, target = (
        create_cluster(masters=1, tservers=1, memory_limit="256MiB") for _ in range(2)
    )
    stream = create_stream(source, "(id int)")
    for key, name in enumerate(["earlier_backup", "same_backup"]):
        stream.ingest_messages([{"id": key}])
        source.run_command("backup", tmp_path / name)
    target.run_command("restore", tmp_path / "same_backup")
    stream.cluster, stream.connection = target, target.open_connection()
    is_rewrite = replacement == "rewrite"
    stream.run_sql("ALTER TABLE $table ALTER id TYPE bigint" if is_rewrite else "DROP TABLE $table")
    if replacement == "new_table":
        stream.run_sql("CREATE TABLE $table (id int)")
    elif not is_rewrite:
        target.run_command("restore", tmp_path / replacement, stream.name)
    if replacement in ("earlier_backup", "new_table"):
        assert "restored or created again" in stream.start_ingest().wait_for_failure()
    else:
        stream.ingest_messages([{"id": 2}])
        assert stream.list_rows() == [(0,), (1,), (2,)]


def create_dumped_stream(create_cluster, create_stream, directory, definition):
    """Writes the dumps `earlier` and `later`, and moves the stream to an empty cluster."""
    source, target = (
        create_cluster(masters=1, tservers=1, memory_limit="256MiB") for _ in range(2)
    )
    stream = create_stream(source, definition)
    for key, name in enumerate(["earlier", "later"]):
        stream.ingest_messages([{"id": key}])
        run_program("pg_dump", "-Fc", "-f", directory / name, source.get_dsn())
    stream.cluster, stream.connection = target, target.open_connection()
    return stream


def confirm_positions(stream):
    """Runs the statement with which a process stops."""
    error = stream.start_ingest().wait_for_failure()
    stream.connection.execute(error[error.index("UPDATE ") :].splitlines()[0])


def restore_dump(stream, path, *flags):
    run_program("pg_restore", "-d", stream.cluster.get_dsn(), *flags, path)


@pytest.mark.parametrize("definition", ["(id int)", "(id int PRIMARY KEY)"])
@pytest.mark.parametrize("flag", ["--jobs=1", "--jobs=3", "--single-transaction"])
def test_dumped_positions_continue_once_they_are_confirmed(
    create_cluster, create_stream, tmp_path, definition, flag
):
    stream = create_dumped_stream(create_cluster, create_stream, tmp_path, definition)
    restore_dump(stream, tmp_path / "later", flag)
    stream.send_messages([{"id": 2}])
    confirm_positions(stream)
    stream.ingest_messages([])
    assert stream.list_rows() == [(0,), (1,), (2,)]
    restore_dump(stream, tmp_path / "earlier", "--clean", flag)
    for statement in [
        "ALTER TABLE $table ALTER id TYPE bigint",
        "CREATE TABLE $table_copy AS TABLE $table",
        "DROP TABLE $table; ALTER TABLE $table_copy RENAME TO $table",
    ]:
        stream.run_sql(statement)
    confirm_positions(stream)
    stream.ingest_messages([])
    assert stream.list_rows() == [(0,), (1,), (2,)]


@pytest.mark.parametrize("definition", ["(id int)", "(id int PRIMARY KEY)"])
@pytest.mark.parametrize("flag", ["--data-only", "--clean"])
def test_dumped_positions_reject_an_earlier_table(
    create_cluster, create_stream, tmp_path, definition, flag
):
    stream = create_dumped_stream(create_cluster, create_stream, tmp_path, definition)
    restore_dump(stream, tmp_path / "earlier")
    stream.run_sql("DELETE FROM nyala_ingest_positions")
    list_path = tmp_path / "list"
    entries = run_program("pg_restore", "--list", tmp_path / "later").splitlines(keepends=True)
    list_path.write_text("".join(entry for entry in entries if "nyala_ingest_positions" in entry))
    restore_dump(stream, tmp_path / "later", flag, "--use-list", list_path)
    stream.send_messages([{"id": 2}])
    process = stream.start_ingest()
    wait_until(lambda: process.process.poll() or (2,) in stream.list_rows())
    assert stream.list_rows() == [(0,)]
    assert "restored or created again" in process.wait_for_failure()


@pytest.mark.parametrize("replacement", ["earlier_dump", "new_table", "renamed_table", "omitted"])
def test_dumped_positions_reject_a_later_table(
    create_cluster, create_stream, tmp_path, replacement
):
    stream = create_dumped_stream(create_cluster, create_stream, tmp_path, "(id int)")
    if replacement == "omitted":
        list_path = tmp_path / "list"
        entries = run_program("pg_restore", "--list", tmp_path / "later").splitlines(keepends=True)
        list_path.write_text("".join(entry for entry in entries if stream.name not in entry))
        restore_dump(stream, tmp_path / "later", "--use-list", list_path)
    else:
        restore_dump(stream, tmp_path / "later")
        stream.run_sql("DROP TABLE $table")
    if replacement == "new_table":
        stream.run_sql("CREATE TABLE $table (id int)")
    elif replacement == "renamed_table":
        stream.run_sql("CREATE TABLE $table_new (id int); ALTER TABLE $table_new RENAME TO $table")
    else:
        restore_dump(stream, tmp_path / "earlier", "--table", stream.name)
    stream.send_messages([{"id": 2}])
    process = stream.start_ingest()
    wait_until(lambda: process.process.poll() or (2,) in stream.list_rows())
    assert (2,) not in stream.list_rows()
    assert "restored or created again" in process.wait_for_failure()


def create_enum_stream(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1, memory_limit="256MiB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE TYPE plan AS ENUM ('premium', 'basic')")
    return create_stream(cluster, "(id int PRIMARY KEY, plan plan)")


@pytest.mark.parametrize("change", ["ADD VALUE", "RENAME VALUE 'basic' TO"], ids=["add", "rename"])
def test_enum_label_is_not_resolved_without_the_masters(create_cluster, create_stream, change):
    stream = create_enum_stream(create_cluster, create_stream)
    process = stream.start_ingest()
    stream.send_messages([{"id": 1, "plan": "premium"}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TYPE plan RENAME VALUE 'premium' TO 'legacy'")
    stream.run_sql(f"ALTER TYPE plan {change} 'premium'")
    stream.cluster.pause_nodes("master-0")
    stream.send_messages([{"id": 2, "plan": "premium"}])
    # Longer than the writer waits for the table's definition.
    time.sleep(8)
    stream.cluster.resume_nodes("master-0")
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(1, "legacy"), (2, "premium")]


def test_former_enum_label_is_a_dead_letter_without_the_masters(create_cluster, create_stream):
    stream = create_enum_stream(create_cluster, create_stream)
    process = stream.start_ingest("--request-timeout=2")
    stream.send_messages([{"id": 1, "plan": "premium"}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TYPE plan RENAME VALUE 'premium' TO 'legacy'")
    send_without_masters(stream, process, [{"id": 2, "plan": "premium"}])
    assert stream.list_rows() == [(1, "legacy")]
    assert stream.list_dead_letters("message_offset") == [(1,)]


def send_without_masters(stream, process, messages):
    """Pauses the masters until `process` has committed `messages` or has timed out."""
    masters = stream.cluster.list_node_names("master")
    stream.cluster.pause_nodes(*masters)
    retry_count = process.read_output().count("retrying")
    stream.send_messages(messages)
    process.wait_until(
        lambda: (
            process.read_output().count("retrying") > retry_count
            or f"events={stream.message_count} " in process.read_output()
        )
    )
    stream.cluster.resume_nodes(*masters)
    stream.wait_for_commit(process)


def test_table_with_an_enum_takes_messages_without_the_masters(create_cluster, create_stream):
    stream = create_enum_stream(create_cluster, create_stream)
    process = stream.start_ingest()
    stream.send_messages([{"id": 1, "plan": "premium"}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TYPE plan ADD VALUE 'free'")
    stream.cluster.pause_nodes("master-0")
    stream.send_messages([{"id": 2, "plan": "basic"}])
    process.wait_for_output("events=2 ")
    stream.cluster.resume_nodes("master-0")
    assert stream.list_rows() == [(1, "premium"), (2, "basic")]


@pytest.mark.parametrize(
    "statements",
    [
        ["DROP TABLE $table", "CREATE TABLE $table (id int)"],
        ["DROP TABLE $table; CREATE TABLE $table (id int)"],
        ["ALTER TABLE $table RENAME TO $table_damaged", "CREATE TABLE $table (id int)"],
    ],
)
def test_recreated_table_needs_new_positions(cluster, create_stream, statements):
    stream = create_stream(cluster, "(id int)")
    stream.ingest_messages([{"id": 1}])
    for statement in statements:
        stream.run_sql(statement)
    assert "restored or created again" in stream.start_ingest().wait_for_failure()
    stream.run_sql(DELETE_POSITIONS)
    stream.ingest_messages([{"id": 2}])
    assert stream.list_rows() == [(1,), (2,)]


def test_restored_table_needs_the_positions_of_its_backup(create_cluster, create_stream, tmp_path):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest()
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    cluster.run_command("backup", tmp_path / "backup")
    stream.send_messages([{"id": 2}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TABLE $table RENAME TO damaged")
    cluster.run_command("restore", tmp_path / "backup", stream.name)
    stream.send_messages([{"id": 3}])
    assert "restored or created again" in process.wait_for_failure()
    stream.run_sql("ALTER TABLE $table ALTER id TYPE bigint")
    assert "restored or created again" in stream.start_ingest().wait_for_failure()
    stream.run_sql(
        "UPDATE nyala_ingest_positions SET source_offset = 1, source_state = '' "
        "WHERE stream = 'nyala.$table'"
    )
    stream.ingest_messages([])
    assert stream.list_rows() == [(1,), (2,), (3,)]

    stream.cluster = create_cluster(masters=1, tservers=1)
    stream.cluster.run_command("restore", tmp_path / "backup")
    stream.connection = stream.resources.enter_context(stream.cluster.open_connection())
    stream.ingest_messages([])
    assert stream.list_rows() == [(1,), (2,), (3,)]


def test_position_of_release_0_5_0_continues(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    stream.ingest_messages([{"id": 1}])
    stream.run_sql("DELETE FROM nyala_ingest_positions WHERE stream = 'kafka_topics:nyala.$table'")
    stream.run_sql(
        "UPDATE nyala_ingest_positions SET source_state = source_state::jsonb ->> 'topic_id' "
        "WHERE stream = 'nyala.$table'"
    )
    stream.ingest_messages([{"id": 2}])
    assert stream.list_rows() == [(1,), (2,)]


@pytest.mark.parametrize(
    ("epochs", "is_truncated"),
    [([1, 1, 1], False), ([1, 1, 2], False), ([1, 2, 2], True), ([0, 0, 0], True)],
)
def test_truncated_partition_is_detected(cluster, create_stream, resources, epochs, is_truncated):
    def replace_log(leader_epochs):
        stream.kafka, stream.message_count = resources.enter_context(KafkaCluster()), 0
        stream.kafka.omit_topic_ids()
        stream.kafka.create_topic(stream.name)
        for index, (previous, epoch) in enumerate(pairwise([0, *leader_epochs])):
            for _ in range(epoch - previous):
                stream.kafka.move_leader(stream.name, 0, 1)
            stream.send_messages([{"id": index}])

    stream = create_stream(cluster, "(id int)")
    replace_log([1, 1])
    stream.ingest_messages([])
    replace_log(epochs)
    if is_truncated:
        assert "messages may be lost" in stream.start_ingest().wait_for_failure()
    else:
        stream.ingest_messages([])
    assert stream.list_rows() == [(0,), (1,)] + [(2,)] * (not is_truncated)


def test_renamed_dead_letter_table_is_created_again(create_cluster, create_stream):
    stream = create_stream(create_cluster(masters=1, tservers=1), "(id int)")
    process = stream.start_ingest()
    process.wait_for_output("reading")
    stream.run_sql("ALTER TABLE nyala_ingest_dead_letters RENAME TO archived")
    stream.send_messages(["invalid"])
    stream.wait_for_commit(process)
    assert stream.list_dead_letters("message_value") == [(b"invalid",)]


def test_dead_letters_of_recreated_topic_are_kept_once(cluster, create_stream, resources):
    stream = create_stream(cluster, "(id int)")
    for value in ["first", "second", "second", "third"]:
        stream.kafka, stream.message_count = resources.enter_context(KafkaCluster()), 0
        stream.kafka.create_topic(stream.name)
        stream.ingest_messages([value])
        stream.run_sql(DELETE_POSITIONS)
    assert sorted(stream.list_dead_letters("message_value")) == [
        (b"first",),
        (b"second",),
        (b"third",),
    ]


def test_running_process_detects_recreated_topic(cluster, create_stream, resources):
    stream = create_stream(cluster, "(id int)")
    successor = resources.enter_context(KafkaCluster())
    successor.create_topic(stream.name)
    successor.send_messages(stream.name, [{"id": 2}, {"id": 3}])
    process = stream.start_ingest("-Xtopic.metadata.refresh.interval.ms=500")
    stream.send_messages([{"id": 1}])
    stream.wait_for_commit(process)
    stream.kafka.advertise_port(1, int(successor.brokers.rpartition(":")[2]))
    process.wait_for_failure()
    assert "another topic of that name" in process.read_output()
    assert stream.list_rows() == [(1,)]


def test_each_cluster_reads_all_partitions(cluster, create_cluster, create_stream):
    stream = create_stream(cluster, "(id int)", partition_count=2)
    process = stream.start_ingest()
    process.wait_for_output("reading")
    stream.cluster = create_cluster(masters=1, tservers=1)
    with stream.cluster.open_connection() as connection:
        connection.execute(f"CREATE TABLE {stream.name} (id int)")
    stream.start_ingest().wait_for_output(f"reading {stream.name}/0, {stream.name}/1")
    for partition in range(2):
        stream.send_messages([{"id": partition}], partition)
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,)]


def test_batch_waits_for_the_current_definition(create_cluster, create_stream):
    cluster = create_cluster(masters=1, tservers=1)
    stream = create_stream(cluster, "(id int PRIMARY KEY, speed int)")
    process = stream.start_ingest("--request-timeout=2")
    stream.send_messages([{"id": 1, "speed": 50}])
    stream.wait_for_commit(process)
    stream.run_sql("ALTER TABLE $table RENAME speed TO previous; ALTER TABLE $table ADD speed int")
    cluster.pause_nodes("master-0")
    retry_count = process.read_output().count("retrying")
    stream.send_messages([{"id": 1, "speed": 80}])
    process.wait_until(
        lambda: (
            process.read_output().count("retrying") > retry_count
            or "events=2 " in process.read_output()
        )
    )
    cluster.resume_nodes("master-0")
    stream.wait_for_commit(process)
    assert stream.list_rows() == [(1, 50, 80)]


def test_read_write_credentials_follow_a_rewrite(cluster, create_stream, tmp_path):
    # The first run creates the tables of positions and dead letters.
    create_stream(cluster, "(id int)").ingest_messages([{"id": 1}])
    credentials = tmp_path / "credentials"
    authority = cluster.directory / "credentials"
    run_nyala("credentials", "issue", authority, "--role", "read-write", "--output", credentials)
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest("--credentials", credentials)
    for index, statement in enumerate(["SELECT", "ALTER TABLE $table ALTER id TYPE bigint"]):
        stream.run_sql(statement)
        stream.send_messages([{"id": index}])
        stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,)]
