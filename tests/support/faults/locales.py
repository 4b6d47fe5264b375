"""A locale of the C library that only some processes have."""

import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from faults.namespaces import require_private_namespace

LOCALE_DIRECTORY = Path("/usr/lib/locale")
LOCALE_NAME = "zz_ZZ.utf8"


@contextmanager
def install_locale():
    """Provides LOCALE_NAME in the test's mount namespace."""
    require_private_namespace("mnt")
    if not (LOCALE_DIRECTORY / "C.utf8").exists():
        pytest.skip(f"{LOCALE_DIRECTORY} has no C.utf8 to copy")
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        shutil.copytree(LOCALE_DIRECTORY / "C.utf8", Path(directory) / LOCALE_NAME)
        subprocess.run(["mount", "--bind", directory, LOCALE_DIRECTORY], check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", "--lazy", LOCALE_DIRECTORY], check=True)
