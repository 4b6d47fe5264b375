"""The format version by which older releases refuse a data directory."""

import struct

import pytest

HIGHEST_VERSION_OF_0_4_0 = 2


@pytest.mark.parametrize("name", ["master-0", "tserver-0"])
def test_the_directory_version_is_above_that_of_0_4_0(cluster, name):
    header = (cluster.directory / name / "identity").read_bytes()
    magic, version = struct.unpack_from("<4sI", header)
    assert magic == b"NYMD"
    assert version > HIGHEST_VERSION_OF_0_4_0
