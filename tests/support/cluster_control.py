"""Controls a local cluster of real processes through the `nyala` command."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psycopg

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("NYALA_BUILD", "build/release")
PYTHON_DIRECTORY = Path(os.environ.get("NYALA_PYTHON_BUILD", BUILD_DIRECTORY)) / "python"
SANITIZER_REPORT = re.compile(r"ERROR: \w+Sanitizer|\w+\.\w+:\d+:\d+: runtime error: ")


def poll_until[T](condition: Callable[[], T], timeout: float = 60) -> T | None:
    """Returns the first truthy result of `condition`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.05)
    return result


def wait_until[T](condition: Callable[[], T], timeout: float = 120) -> T:
    """Returns the first truthy result of `condition`, or raises after `timeout` seconds."""
    if not (result := poll_until(condition, timeout)):
        raise TimeoutError(f"the condition is still false after {timeout} s")
    return result


def run_nyala(*arguments, check: bool = True, timeout: float = 600) -> subprocess.CompletedProcess:
    """Runs `nyala` and captures its output. With `check`, a nonzero exit code raises."""
    command = [str(BUILD_DIRECTORY / "bin" / "nyala"), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
        )
    return result


def has_sanitizer(process_id: int) -> bool:
    return bool(re.search(r"lib[at]san", Path(f"/proc/{process_id}/maps").read_text()))


def read_peak_resident_bytes(process_id: int) -> int:
    """Returns 0 under a sanitizer, which multiplies the resident size, so that no bound applies."""
    if has_sanitizer(process_id):
        return 0
    status = Path(f"/proc/{process_id}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s+(\d+) kB", status)[1])


def fetch_page(address, path, password=None, **headers):
    """Returns the status code and the body. The code is None if nothing listens."""
    if password is not None:
        headers["Authorization"] = "Basic " + base64.b64encode(f"user:{password}".encode()).decode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(
            urllib.request.Request(f"http://{address}{path}", headers=headers)
        ) as page:
            return page.status, page.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


class Cluster:
    """A local cluster. Nodes are named master-N, tserver-N and gateway-N, from 0."""

    def __init__(self, directory: Path):
        self.directory = Path(directory)

    @property
    def scratch_directory(self) -> Path:
        """A directory for the test's own files, which destroy_cluster removes."""
        path = self.directory.with_name(f"{self.directory.name}-scratch")
        path.mkdir(exist_ok=True)
        return path

    def run_command(self, *arguments, check: bool = True) -> subprocess.CompletedProcess:
        """Runs `nyala ARGUMENTS --dir DIRECTORY`."""
        return run_nyala(*arguments, "--dir", self.directory, check=check)

    def start_cluster(self, *flags: str, **options) -> None:
        """Starts the stopped nodes. The option memory_limit="1GiB" becomes --memory-limit=1GiB."""
        option_flags = [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]
        self.run_command("cluster", "start", *flags, *option_flags)

    def stop_cluster(self) -> None:
        self.run_command("cluster", "stop")

    def destroy_cluster(self) -> None:
        """Stops the cluster and removes its data, but not its logs."""
        if not (self.directory / "cluster.json").exists():
            return
        self.stop_cluster()
        for node in self.get_status()["nodes"]:
            if node["role"] == "gateway" and Path(node["log_path"]).exists():
                shutil.copy(node["log_path"], self.directory / "logs" / f"{node['name']}.log")
            shutil.rmtree(node["data_directory"], ignore_errors=True)
        (self.directory / "cluster.json").unlink()
        shutil.rmtree(self.scratch_directory, ignore_errors=True)
        # They would last as long as the logs.
        for link in self.list_port_reservations():
            link.unlink(missing_ok=True)
        self._check_sanitizer_reports()

    def list_port_reservations(self) -> list[Path]:
        reservations = []
        for link in Path(f"/tmp/nyala-ports-{os.geteuid()}").glob("*"):
            with suppress(OSError):
                if link.samefile(self.directory):
                    reservations.append(link)
        return reservations

    def get_status(self) -> dict:
        return json.loads(self.run_command("cluster", "status", "--json").stdout)

    def get_node(self, name: str) -> dict:
        return next(node for node in self.get_status()["nodes"] if node["name"] == name)

    def list_node_names(self, role: str | None = None) -> list[str]:
        return [node["name"] for node in self.get_status()["nodes"] if role in (None, node["role"])]

    def get_dsn(self, gateway: str | None = None) -> str:
        """Returns the superuser's connection string for all gateways, or for the named one."""
        dsn = self.get_status()["dsn"]
        if gateway is None:
            return dsn
        host, port = self.get_node(gateway)["address"].rsplit(":", 1)
        return psycopg.conninfo.make_conninfo(dsn, host=host, port=port)

    def open_connection(self, gateway: str | None = None, **options) -> psycopg.Connection:
        """Connects in autocommit mode, unless `options` for psycopg.connect say otherwise."""
        return psycopg.connect(self.get_dsn(gateway), **{"autocommit": True, **options})

    def start_nodes(self, *names: str, wait: bool = True) -> None:
        self.run_command("cluster", "start", *([] if wait else ["--no-wait"]), "--node", *names)

    def stop_nodes(self, *names: str) -> None:
        """Shuts the nodes down gracefully."""
        self.run_command("cluster", "stop", "--node", *names)

    def kill_nodes(self, *names: str) -> None:
        """Sends SIGKILL to all the nodes, and then waits until they have exited."""
        self.send_signal(signal.SIGKILL, *names)
        self.run_command("cluster", "stop", "--kill", "--node", *names)

    def restart_nodes(self, *names: str) -> None:
        """Kills the nodes and starts them again."""
        self.kill_nodes(*names)
        self.start_nodes(*names)

    def pause_nodes(self, *names: str) -> None:
        self.send_signal(signal.SIGSTOP, *names)

    def resume_nodes(self, *names: str) -> None:
        self.send_signal(signal.SIGCONT, *names)

    def wipe_node(self, name: str) -> None:
        """Kills the node and deletes its data directory."""
        self.kill_nodes(name)
        shutil.rmtree(self.get_node(name)["data_directory"])

    def save_disk(self, name: str, image_directory: Path) -> None:
        """Copies the data directory of a node, which must be stopped or paused."""
        shutil.copytree(self.get_node(name)["data_directory"], image_directory)

    def restore_disk(self, name: str, image_directory: Path) -> None:
        """Kills the node and replaces its data directory with a copy from save_disk."""
        self.wipe_node(name)
        shutil.copytree(image_directory, self.get_node(name)["data_directory"])

    def send_signal(self, signal_number: int, *names: str) -> None:
        for node in self.get_status()["nodes"]:
            if node["name"] in names and node["pid"] is not None:
                os.kill(node["pid"], signal_number)

    def read_peak_resident_bytes(self, name: str = "tserver-0") -> int:
        return read_peak_resident_bytes(self.get_node(name)["pid"])

    def _check_sanitizer_reports(self) -> None:
        """Replication hides the exit of one server from a test, so this reads the logs."""
        for path in (self.directory / "logs").glob("*.log"):
            log = path.read_text(errors="replace")
            if report := SANITIZER_REPORT.search(log):
                raise AssertionError(f"{path}:\n{log[report.start() :][:8000]}")


def sum_server_counter(cluster: Cluster, name: str) -> float:
    """Returns the sum of a metric over the tablet servers."""
    status = cluster.get_status()
    pages = [
        fetch_page(node["http_address"], "/metrics", status["http_password"])[1]
        for node in status["nodes"]
        if node["role"] == "tserver"
    ]
    pattern = re.compile(rf"^{name}\S* (\S+)", re.MULTILINE)
    return sum(float(pattern.search(page)[1]) for page in pages)
