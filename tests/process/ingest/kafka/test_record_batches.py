"""Record batches that neither the producer nor the mock brokers write."""

import socket
import struct

TRANSACTIONAL_CONTROL_ATTRIBUTES = 0x30


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def prefix_length(data):
    return struct.pack(">i", len(data)) + data


def append_commit_marker(stream, is_corrupt=False):
    # The lengths are zigzag varints. The key has version 0 and the type COMMIT.
    record = bytes([32, 0, 0, 0, 8, 0, 0, 0, 1, 12]) + bytes(7)
    append_batch(stream, record, TRANSACTIONAL_CONTROL_ATTRIBUTES, is_corrupt=is_corrupt)


def append_batch(stream, record, attributes=0, offset_count=1, is_corrupt=False):
    """Sends a Produce request of version 3 to the stream's only broker."""
    body = struct.pack(">hiqqqhii", attributes, offset_count - 1, 0, 0, -1, -1, -1, offset_count)
    body += record
    header = struct.pack(">ibI", 0, 2, compute_crc32c(body) ^ is_corrupt)
    request = struct.pack(">hhihhhiih", 0, 3, 1, -1, -1, 1, 60_000, 1, len(stream.name))
    request += stream.name.encode() + struct.pack(">ii", 1, 0)
    request += prefix_length(bytes(8) + prefix_length(header + body))
    with socket.create_connection(tuple(stream.kafka.brokers.split(":"))) as broker:
        broker.sendall(prefix_length(request))
        assert broker.recv(4096)
    stream.message_count += offset_count


def test_position_passes_the_marker_of_a_transaction(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    process = stream.start_ingest()
    for key in range(2):
        stream.send_messages([{"id": key}])
        stream.wait_for_commit(process)
        append_commit_marker(stream)
        stream.wait_for_commit(process)
    assert stream.list_rows() == [(0,), (1,)]
    assert stream.list_dead_letters() == []


def test_tombstone_applies_if_compaction_has_removed_its_deletion(cluster, create_stream):
    stream = create_stream(
        cluster, "(id int PRIMARY KEY, version int NOT NULL) WITH (version_column = version)"
    )
    stream.send_messages([{"op": "c", "after": {"id": key, "version": 5}} for key in (1, 2)])
    # The record has offset delta 1, the key "1" and no value.
    append_batch(stream, bytes([14, 0, 0, 2, 2, ord("1"), 1, 0]), offset_count=2)
    stream.ingest_messages([], "--format=debezium")
    assert stream.list_rows() == [(2, 5)]


def test_corrupt_batch_stops_the_process(cluster, create_stream):
    stream = create_stream(cluster, "(id int)")
    append_commit_marker(stream, is_corrupt=True)
    stream.send_messages([{"id": 1}])
    assert "CRC32C" in stream.start_ingest().wait_for_failure()
    assert stream.get_committed_count() == 0
