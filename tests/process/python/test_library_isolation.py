"""The native module shares no library and no symbol with other versions in its process."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from cluster_control import PYTHON_DIRECTORY
from process.interchange.table_helpers import make_table_name

PROGRAM = """
import os, sys
sys.setdlopenflags(os.RTLD_NOW | os.{scope})
import pyarrow, pyarrow.compute, nyala, pyarrow.parquet, ssl
schema = pyarrow.schema([("id", pyarrow.int64())])
table = nyala.connect(sys.argv[1]).create_table(sys.argv[2], schema, "id", tablet_count=1)
table.insert([dict(id=7)])
print(table.scan().read_all().to_pylist())
"""
BINDING_PATTERN = r"binding file (\S+) \[0\] to (\S+) \[0\]: \w+ symbol `(.+)'(?: \[(.+)\])?"


@pytest.mark.parametrize("scope", ["RTLD_LOCAL", "RTLD_GLOBAL"])
def test_only_symbols_of_python_and_the_c_runtime_are_shared(cluster, scope):
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM.format(scope=scope), cluster.directory, make_table_name()],
        env=os.environ | {"PYTHONPATH": str(PYTHON_DIRECTORY), "LD_DEBUG": "bindings"},
        capture_output=True,
        text=True,
    )
    assert (result.returncode, result.stdout) == (0, "[{'id': 7}]\n")
    package_prefix = f"{PYTHON_DIRECTORY}/nyala/"
    shared_symbols = {
        symbol
        for user, provider, symbol, version in re.findall(BINDING_PATTERN, result.stderr)
        if user.startswith(package_prefix) != provider.startswith(package_prefix)
        and not version.startswith("GLIBC_")
        and Path(provider).name not in ("libc.so.6", "libm.so.6", "libgcc_s.so.1")
    }
    assert "PyErr_Occurred" in shared_symbols
    assert {symbol for symbol in shared_symbols if not re.match("_?Py", symbol)} == set()
