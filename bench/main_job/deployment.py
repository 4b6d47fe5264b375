"""The bundle that every machine gets: who runs what, the programs and the credentials.

BUNDLE/deployment.json
BUNDLE/secrets/             the output of `nyala credentials create`, and gateway_password
BUNDLE/fan_out_echo
BUNDLE/packages/NAME        an archive of `make package`, or a link to a directory with bin/
"""

import json
import secrets
import shutil
import subprocess
from dataclasses import asdict, dataclass
from pathlib import Path

SERVICES = (
    "master",
    "master_http",
    "tserver",
    "tserver_http",
    "gateway",
    "gateway_http",
    "echo",
    "coordinator",
)


class UsageError(Exception):
    """The arguments, or the state that earlier commands left, do not allow a command."""


@dataclass
class Deployment:
    """The lists hold the names of machines. One machine may be in several."""

    hosts: dict[str, str]
    servers: list[str]
    masters: list[str]
    gateways: list[str]
    clients: list[str]
    rack_count: int
    base_port: int
    data_directory: str
    memory_limit: str
    table_flags: list[str]
    # The first package has the `nyala bench` that drives every release.
    packages: list[str]

    def get_port(self, machine: str, service: str) -> int:
        """Machines that share a host get consecutive blocks of ports."""
        names = [name for name, host in self.hosts.items() if host == self.hosts[machine]]
        return self.base_port + len(SERVICES) * names.index(machine) + SERVICES.index(service)

    def get_address(self, machine: str, service: str) -> str:
        return f"{self.hosts[machine]}:{self.get_port(machine, service)}"

    def get_listen_host(self, machine: str) -> str:
        return "127.0.0.1" if self.hosts[machine] == "127.0.0.1" else "0.0.0.0"

    def get_listen_address(self, machine: str, service: str) -> str:
        return f"{self.get_listen_host(machine)}:{self.get_port(machine, service)}"

    def get_master_addresses(self) -> str:
        return ",".join(self.get_address(machine, "master") for machine in self.masters)

    def get_dsn(self) -> str:
        hosts = ",".join(self.hosts[machine] for machine in self.gateways)
        ports = ",".join(str(self.get_port(machine, "gateway")) for machine in self.gateways)
        return f"host={hosts} port={ports} dbname=nyala user=postgres"


def load_deployment(bundle_directory: Path) -> Deployment:
    return Deployment(**json.loads((bundle_directory / "deployment.json").read_text()))


def create_bundle(
    bundle_directory: Path,
    deployment: Deployment,
    package_paths: list[Path],
    build_directory: Path,
) -> None:
    """Keeps the credentials of an existing bundle, so that its packages can be replaced."""
    package_directory = bundle_directory / "packages"
    package_directory.mkdir(parents=True, exist_ok=True)
    for name, path in zip(deployment.packages, package_paths, strict=True):
        (package_directory / name).unlink(missing_ok=True)
        if path.is_dir():
            (package_directory / name).symlink_to(path.resolve())
        else:
            shutil.copy2(path, package_directory / name)
    shutil.copy2(build_directory / "bench/fan_out_echo", bundle_directory)
    secret_directory = bundle_directory / "secrets"
    if not secret_directory.exists():
        hosts = {deployment.hosts[name] for name in deployment.masters + deployment.gateways}
        command = [str(build_directory / "bin/nyala"), "credentials", "create"]
        command += [str(secret_directory), "--hosts=" + ",".join(sorted(hosts))]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(secret_directory / "authority")
        (secret_directory / "gateway_password").touch(mode=0o600)
        (secret_directory / "gateway_password").write_text(secrets.token_hex(16))
    (bundle_directory / "deployment.json").write_text(json.dumps(asdict(deployment), indent=1))
