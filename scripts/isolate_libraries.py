"""Usage: isolate_libraries.py MODULE TOOLCHAIN_DIRECTORY

Gives a Python extension module private copies of the toolchain's shared libraries, in `_libraries`
beside it. The copies have other file names and other symbol names than the originals, so they share
nothing with another version in the process. File names alone would not suffice: the dynamic linker
merges the STB_GNU_UNIQUE symbols of all libraries. See journal/design/python-library-isolation.md.
"""

import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LIBRARY_DIRECTORY_NAME = "_libraries"
# The C library uses the process's unwinder for pthread_exit, which passes the module's frames.
UNWINDER_NAME = "libgcc_s.so.1"


def run_program(*arguments: str | Path) -> str:
    return subprocess.check_output(arguments, text=True)


def list_dependencies(path: Path) -> dict[str, Path]:
    """Returns the direct and indirect dependencies by soname."""
    matches = re.findall(r"^\s*(\S+) => (/.*) \(0x", run_program("ldd", path), re.MULTILINE)
    return {name: Path(location).resolve() for name, location in matches}


def list_symbols(path: Path, *nm_flags: str) -> set[str]:
    """Returns the dynamic symbols, except for the absolute ones that name symbol versions."""
    lines = run_program("nm", "--dynamic", "--portability", *nm_flags, path).splitlines()
    return {name.split("@")[0] for name, kind, *_ in map(str.split, lines) if kind != "A"}


def list_defined_symbols(paths: list[Path]) -> set[str]:
    with ThreadPoolExecutor() as executor:
        return set().union(*executor.map(lambda path: list_symbols(path, "--defined-only"), paths))


def make_private_name(soname: str) -> str:
    return f"nyala-{soname}"


def patch_file(path: Path, symbols: set[str], sonames: set[str], search_path: str) -> None:
    """Renames the file's definitions and uses of `symbols`, and its dependencies on `sonames`."""
    with tempfile.NamedTemporaryFile("w") as renames:
        renames.writelines(f"{name} {name}.nyala\n" for name in list_symbols(path) & symbols)
        renames.flush()
        run_program("patchelf", "--rename-dynamic-symbols", renames.name, path)
    flags = ["--set-soname", path.name]
    for soname in sorted(sonames):
        flags += ["--replace-needed", soname, make_private_name(soname)]
    run_program("patchelf", *flags, path)
    run_program("patchelf", "--set-rpath", search_path, path)


def copy_libraries(libraries: dict[str, Path], symbols: set[str], output_directory: Path) -> None:
    """Does nothing if `output_directory` is up to date."""
    sources = [Path(__file__), *sorted(libraries.values())]
    stamp = "".join(f"{path.name} {path.stat().st_mtime_ns}\n" for path in sources)
    stamp_path = output_directory / "sources.txt"
    if stamp_path.exists() and stamp_path.read_text() == stamp:
        return
    shutil.rmtree(output_directory, ignore_errors=True)
    output_directory.mkdir()

    def copy_library(soname: str) -> None:
        path = output_directory / make_private_name(soname)
        run_program("strip", "-o", path, libraries[soname])
        patch_file(path, symbols, set(libraries), "$ORIGIN")

    with ThreadPoolExecutor() as executor:
        list(executor.map(copy_library, libraries))
    stamp_path.write_text(stamp)


def isolate_module(module_path: Path, toolchain_directory: Path) -> None:
    dependencies = list_dependencies(module_path)
    libraries = {
        soname: path
        for soname, path in dependencies.items()
        if path.is_relative_to(toolchain_directory) and soname != UNWINDER_NAME
    }
    system_symbols = list_defined_symbols(
        [path for soname, path in dependencies.items() if soname not in libraries]
    )
    symbols = list_defined_symbols(list(libraries.values())) - system_symbols
    copy_libraries(libraries, symbols, module_path.with_name(LIBRARY_DIRECTORY_NAME))
    symbols |= {
        name for name in list_defined_symbols([module_path]) if not name.startswith("PyInit_")
    }
    patch_file(module_path, symbols, set(libraries), f"$ORIGIN/{LIBRARY_DIRECTORY_NAME}")


if __name__ == "__main__":
    isolate_module(Path(sys.argv[1]), Path(sys.argv[2]).resolve())
