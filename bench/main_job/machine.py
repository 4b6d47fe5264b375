"""The processes of one machine. Its directory holds their data, logs and PID files."""

import os
import shutil
import signal
import subprocess
import sys
import time
import zlib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from deployment import UsageError, load_deployment

REQUEST_LOG_FLAGS = ["--log-level=debug", "--slow-request-ms=0"]


def read_start_ticks(process_id: int) -> str | None:
    """Returns what tells the process from a later one with its ID, or None if it has exited."""
    with suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        state, thread_count, start_ticks = fields[0], fields[17], fields[19]
        if state != "Z" or thread_count != "1":
            return start_ticks
    return None


class Machine:
    def __init__(self, bundle_directory: Path, name: str) -> None:
        self.bundle_directory = bundle_directory.resolve()
        self.deployment = load_deployment(bundle_directory)
        if name not in self.deployment.hosts:
            raise UsageError(f"--machine={name} is not one of {', '.join(self.deployment.hosts)}")
        self.name = name
        self.directory = Path(self.deployment.data_directory) / name
        self.secret_directory = self.directory / "secrets"

    def install_package(self, package: str) -> Path:
        """Returns its bin directory. Each version of an archive is unpacked once."""
        if package not in self.deployment.packages:
            raise UsageError(f"--package={package} is not one of {self.deployment.packages}")
        path = self.bundle_directory / "packages" / package
        if path.is_dir():
            return path.resolve() / "bin"
        target = self.directory / f"package-{zlib.crc32(path.read_bytes()):08x}"
        if not target.exists():
            partial = target.with_suffix(".partial")
            partial.mkdir(parents=True, exist_ok=True)
            subprocess.run(["tar", "--zstd", "-xf", path, "-C", partial], check=True)
            partial.rename(target)
        return target / "nyala/bin"

    def run_nyala(
        self, arguments: Sequence[str], captures_output: bool = False
    ) -> subprocess.CompletedProcess[str]:
        """Runs the first package's `nyala` as the cluster's administrator."""
        command = [str(self.install_package(self.deployment.packages[0]) / "nyala"), *arguments]
        command += ["--masters=" + self.deployment.get_master_addresses()]
        command += [f"--credentials={self.secret_directory}/admin"]
        output = subprocess.PIPE if captures_output else None
        return subprocess.run(command, stdout=output, text=True, env=self.make_environment())

    def make_environment(self) -> dict[str, str]:
        password = (self.bundle_directory / "secrets/gateway_password").read_text()
        return {**os.environ, "PGPASSWORD": password}

    def find_process(self, role: str) -> int | None:
        with suppress(FileNotFoundError):
            process_id, start_ticks = (self.directory / f"{role}.pid").read_text().split()
            if read_start_ticks(int(process_id)) == start_ticks:
                return int(process_id)
        return None

    def spawn_process(self, role: str, command: Sequence[str | Path]) -> None:
        with (self.directory / f"{role}.log").open("a") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        start_ticks = read_start_ticks(process.pid)
        (self.directory / f"{role}.pid").write_text(f"{process.pid} {start_ticks}")

    def spawn_server(self, role: str, bin_directory: Path, flags: Sequence[str]) -> None:
        deployment = self.deployment
        self.spawn_process(
            role,
            [
                bin_directory / f"nyala-{role}",
                f"--data-directory={self.directory / role}",
                "--listen=" + deployment.get_listen_address(self.name, role),
                "--advertise=" + deployment.get_address(self.name, role),
                f"--http=127.0.0.1:{deployment.get_port(self.name, role + '_http')}",
                "--masters=" + deployment.get_master_addresses(),
                f"--credentials={self.secret_directory}/server",
                *flags,
            ],
        )

    def start_gateway(self, bin_directory: Path) -> None:
        """Returns once the masters, which may start concurrently, have accepted it."""
        deployment = self.deployment
        command = [str(bin_directory / "nyala"), "gateway", "start"]
        command += [
            f"--data-directory={self.directory}/gateway",
            "--host=" + deployment.get_listen_host(self.name),
            f"--port={deployment.get_port(self.name, 'gateway')}",
            f"--http=127.0.0.1:{deployment.get_port(self.name, 'gateway_http')}",
            "--masters=" + deployment.get_master_addresses(),
            f"--credentials={self.secret_directory}/admin",
            f"--password-file={self.secret_directory}/gateway_password",
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_processes(self, package: str, tserver_flags: Sequence[str]) -> None:
        """Replaces any running processes, and keeps their data."""
        deployment = self.deployment
        bin_directory = self.install_package(package)
        self.stop_processes()
        # The way by which the bundle came may have dropped its file modes.
        self.secret_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for source in sorted((self.bundle_directory / "secrets").rglob("*")):
            target = self.secret_directory / source.relative_to(self.bundle_directory / "secrets")
            if source.is_dir():
                target.mkdir(mode=0o700, exist_ok=True)
            else:
                shutil.copyfile(source, target).chmod(0o600)
        sampler_command = [sys.executable, str(Path(__file__).with_name("sampler.py"))]
        self.spawn_process("sampler", [*sampler_command, self.bundle_directory, self.name])
        if self.name in deployment.masters:
            self.spawn_server("master", bin_directory, [])
        if self.name in deployment.servers:
            servers = deployment.servers
            rack_index = servers.index(self.name) * deployment.rack_count // len(servers)
            flags = [f"--rack=rack-{rack_index}", f"--memory-limit={deployment.memory_limit}"]
            self.spawn_server("tserver", bin_directory, [*flags, *tserver_flags])
            echo_address = deployment.get_listen_address(self.name, "echo")
            self.spawn_process(
                "echo", [self.bundle_directory / "fan_out_echo", "serve", echo_address]
            )
        if self.name in deployment.gateways:
            self.start_gateway(bin_directory)

    def stop_processes(self) -> None:
        if (self.directory / "gateway").exists():
            program = self.install_package(self.deployment.packages[0]) / "nyala"
            flag = f"--data-directory={self.directory}/gateway"
            subprocess.run([program, "gateway", "stop", flag], check=True)
        for role in ("tserver", "master", "echo", "sampler"):
            if process_id := self.find_process(role):
                os.kill(process_id, signal.SIGKILL)
            while self.find_process(role):
                time.sleep(0.02)
