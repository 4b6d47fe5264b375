"""Usage: copy_licenses.py TOOLCHAIN PACKAGE

Copies the licenses of the conda packages that have code in PACKAGE to its share/licenses.
"""

import json
import shutil
import sys
from pathlib import Path

HEADER_LIBRARIES = {"asio", "cli11", "cpp-httplib", "nanobind", "nlohmann_json"}


def copy_licenses(toolchain: Path, package: Path) -> None:
    bundled_paths = {
        f"{name}/{path.name}" for name in ("bin", "lib") for path in (package / name).iterdir()
    }
    output_directory = package / "share/licenses"
    output_directory.mkdir(exist_ok=True)
    index_lines = []
    for record_path in sorted(toolchain.glob("conda-meta/*.json")):
        record = json.loads(record_path.read_text())
        name = record["name"]
        if name not in HEADER_LIBRARIES and bundled_paths.isdisjoint(record["files"]):
            continue
        index_lines.append(f"{name} {record['version']}: {record['license']}\n")
        # Only the package cache has the texts.
        info_directory = Path(record["extracted_package_dir"]) / "info"
        if (info_directory / "licenses").is_dir():
            shutil.copytree(info_directory / "licenses", output_directory / name)
        else:
            print(f"warning: {info_directory} has no license text", file=sys.stderr)
    (output_directory / "INDEX").write_text("".join(index_lines))


if __name__ == "__main__":
    copy_licenses(Path(sys.argv[1]), Path(sys.argv[2]))
