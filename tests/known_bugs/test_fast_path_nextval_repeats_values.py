"""nextval through the protocol's FunctionCall message (libpq's PQfn) returns duplicate values.

journal/bug-fast-path-nextval-repeats-values.md has the cause.
"""

import ctypes

from known_bugs.marks import assert_equal, deterministic_bug

RESULT_SIZE = 8


class FunctionArgument(ctypes.Structure):
    _fields_ = [("length", ctypes.c_int), ("is_integer", ctypes.c_int), ("value", ctypes.c_long)]


def call_nextval(cluster, gateway):
    """Returns the value, or None if the call is refused."""
    function_id, sequence_id = (
        cluster.open_connection(gateway)
        .execute("SELECT 'pg_catalog.nextval'::regproc::oid, 'numbers'::regclass::oid")
        .fetchone()
    )
    libpq = ctypes.CDLL("libpq.so.5")
    libpq.PQconnectdb.restype = ctypes.c_void_p
    connection = ctypes.c_void_p(libpq.PQconnectdb(cluster.get_dsn(gateway).encode()))
    result, result_size = ctypes.create_string_buffer(RESULT_SIZE), ctypes.c_int()
    libpq.PQfn(
        connection,
        function_id,
        result,
        ctypes.byref(result_size),
        0,
        ctypes.byref(FunctionArgument(4, 1, sequence_id)),
        1,
    )
    return int.from_bytes(result.raw) if result_size.value == RESULT_SIZE else None


def select_nextval(cluster, gateway):
    return cluster.open_connection(gateway).execute("SELECT nextval('numbers')").fetchone()[0]


@deterministic_bug
def test_fast_path_nextval_repeats_values(create_cluster):
    cluster = create_cluster(gateways=2)
    cluster.open_connection().execute("CREATE SEQUENCE numbers")
    take_value = call_nextval
    values = [
        take_value(cluster, "gateway-0"),
        take_value(cluster, "gateway-1"),
        select_nextval(cluster, "gateway-0"),
    ]
    values = sorted(value for value in values if value is not None)
    assert_equal(sorted(set(values)), values)
