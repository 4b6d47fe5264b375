"""Sends protocol messages in an order that libpq cannot produce."""

import os
import socket
import struct


def encode_message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


def encode_parse(text):
    return encode_message(b"P", b"\0" + text + bytes(3))


def encode_bind(value):
    return encode_message(b"B", bytes(4) + struct.pack("!hi", 1, len(value)) + value + bytes(2))


EXECUTE = encode_message(b"E", bytes(5))
SYNC = encode_message(b"S")


def exchange_messages(session, messages, ready_count):
    """Returns the command tags and SQLSTATEs up to `ready_count` ReadyForQuery messages."""
    assert not session.pgconn.ssl_in_use
    outcomes = []
    with socket.socket(fileno=os.dup(session.fileno())) as stream, stream.makefile("rb") as reader:
        stream.settimeout(120)
        stream.sendall(messages)
        while ready_count > 0:
            kind, size_bytes = struct.unpack("!ci", reader.read(5))
            fields = reader.read(size_bytes - 4).split(b"\0")
            ready_count -= kind == b"Z"
            if kind == b"C":
                outcomes.append(fields[0])
            elif kind == b"E":
                outcomes += [field[1:] for field in fields if field.startswith(b"C")]
    return outcomes
