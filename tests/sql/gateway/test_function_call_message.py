"""The protocol's FunctionCall message, which bypasses the planner."""

import ctypes


class FunctionArgument(ctypes.Structure):
    _fields_ = [("length", ctypes.c_int), ("is_integer", ctypes.c_int), ("value", ctypes.c_long)]


def call_function(dsn, function_id, argument):
    """Calls a function of one 4-byte argument. Returns its integer result or the SQLSTATE."""
    libpq = ctypes.CDLL("libpq.so.5")
    libpq.PQconnectdb.restype = libpq.PQfn.restype = ctypes.c_void_p
    libpq.PQresultErrorField.restype = ctypes.c_char_p
    connection = ctypes.c_void_p(libpq.PQconnectdb(dsn.encode()))
    value, value_size = ctypes.create_string_buffer(8), ctypes.c_int()
    arguments = ctypes.byref(FunctionArgument(4, 1, argument))
    result = ctypes.c_void_p(
        libpq.PQfn(connection, function_id, value, ctypes.byref(value_size), 0, arguments, 1)
    )
    sqlstate = libpq.PQresultErrorField(result, ord("C"))
    libpq.PQclear(result)
    libpq.PQfinish(connection)
    return sqlstate.decode() if sqlstate else int.from_bytes(value.raw[: value_size.value])


def test_function_with_the_state_of_one_gateway_is_rejected(session, schema_dsn):
    session.execute("CREATE SEQUENCE numbers")
    [(nextval_id, absolute_id, sequence_id)] = session.execute(
        "SELECT 'pg_catalog.nextval'::regproc::oid, 'int4abs'::regproc::oid,"
        " 'numbers'::regclass::oid"
    )
    assert call_function(schema_dsn, absolute_id, -5) == 5
    assert call_function(schema_dsn, nextval_id, sequence_id) == "0A000"
    assert session.execute("SELECT nextval('numbers')").fetchall() == [(1,)]
