"""Injects faults into a local cluster while a workload runs.

Each fault lasts until the clients have shown the progress, or the refusal, that it calls for. It
then restores the cluster, and raises TimeoutError if a client does not recover.
"""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import psycopg
from cluster_control import Cluster, wait_until
from faults.clock_slew import restart_with_slewed_clock

from history.dashboard_schema import TABLE_SUFFIX
from history.record import Fault
from history.stalls import StallInjector
from history.workload import NATIVE_CLIENTS, Workload

# Above the time after which the participants of a transaction fence its coordinator.
_GATEWAY_PAUSE_SECONDS = 1
_MAX_SLEW_PERIOD_SECONDS = 4
_MAX_SPLIT_TABLET_COUNT = 100
# A gateway restarts its sessions after a crash, which clients cannot tell from an injected kill.
_CRASH_PATTERN = re.compile(r"(: check failed: |was terminated by signal (?!9:)).*")


def _is_process_stopped(pid: int) -> bool:
    """SIGSTOP is asynchronous, so this examines every thread."""
    paths = Path(f"/proc/{pid}/task").glob("*/stat")
    return all(path.read_text().rpartition(") ")[2].startswith("T") for path in paths)


def _list_child_pids(pid: int) -> list[int]:
    child_pids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(path.read_text().rpartition(") ")[2].split()[1]) == pid:
                child_pids.append(int(path.parent.name))
    return child_pids


def _send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def _invert_byte(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        (byte,) = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))


class FaultDriver:
    """Requires three masters, three replicas per tablet and at least three tablet servers."""

    def __init__(
        self, cluster: Cluster, workload: Workload, seed: int, max_extra_seconds: float = 0
    ) -> None:
        """Each fault is prolonged by a random time of up to `max_extra_seconds`."""
        self._cluster = cluster
        self._workload = workload
        self._random = random.Random(seed)
        self._max_extra_seconds = max_extra_seconds
        self._tservers = cluster.list_node_names("tserver")
        self._masters = cluster.list_node_names("master")
        self._gateways = cluster.list_node_names("gateway")
        self._created_tables: list[str] = []
        self._stalls = StallInjector(cluster, seed)

    @contextlib.contextmanager
    def stall_servers(self, fraction: float) -> Iterator[None]:
        """Stops each tablet server for `fraction` of the time, also during other faults."""
        nodes = list(self._tservers)
        with self._record_fault("stalls", nodes), self._stalls.stall_nodes(nodes, fraction):
            yield

    def get_stall_count(self) -> int:
        return self._stalls.stall_count

    def split_tables(self) -> None:
        """Doubles the tablets of the main table and of the dashboards' table, if that exists."""
        main_table = self._workload.get_table_name()
        tables = json.loads(self._cluster.run_command("tables", "--json").stdout)["tables"]
        with self._record_fault("split", []):
            for entry in tables:
                name, tablet_count = entry["table"]["name"], entry["health"]["tablet_count"]
                is_chosen = name in (main_table, f"{main_table}_{TABLE_SUFFIX}")
                if is_chosen and tablet_count < _MAX_SPLIT_TABLET_COUNT:
                    self._cluster.run_command("split", name, 2 * tablet_count)

    def kill_minority(self) -> None:
        with self._kill_nodes([self._random.choice(self._tservers)]):
            self._workload.wait_for_success()

    def pause_minority(self) -> None:
        with self._pause_nodes([self._random.choice(self._tservers)]):
            self._workload.wait_for_success()

    def kill_majority(self) -> None:
        with self._kill_nodes(self._shuffle_nodes(self._tservers)[1:]):
            self._workload.wait_for_write_result()

    def pause_majority(self) -> None:
        with self._pause_nodes(self._shuffle_nodes(self._tservers)[1:]):
            self._workload.wait_for_write_result()

    def isolate_deposed_leaders(self) -> None:
        """Resumes a server that has missed an election, while no peer can tell it so."""
        for deposed_server in self._shuffle_nodes(self._tservers)[:3]:
            with contextlib.ExitStack() as first_pause:
                first_pause.enter_context(self._pause_nodes([deposed_server]))
                self._workload.wait_for_success(["native_writer", "sql_writer"])
                with self._pause_nodes([node for node in self._tservers if node != deposed_server]):
                    first_pause.close()
                    for _ in range(2):
                        self._workload.wait_for_write_result()
            self._workload.wait_for_success()

    def kill_every_process(self) -> None:
        """The cluster must resume while one master and one tablet server are still down."""
        self._create_table()
        nodes = [*self._tservers, *self._masters, *self._gateways]
        absent_nodes = [self._random.choice(self._tservers), self._random.choice(self._masters)]
        self._cluster.kill_nodes(*nodes)
        with self._record_fault("kill", nodes, are_down=True):
            self._workload.wait_for_write_result()
        self._cluster.start_nodes(*(node for node in nodes if node not in absent_nodes))
        self._workload.wait_for_success()
        self._cluster.start_nodes(*absent_nodes)

    def kill_during_recovery(self) -> None:
        """Kills and starts servers repeatedly, without waiting for them to recover."""
        servers = [*self._tservers, *self._masters]
        with self._record_fault("kill_repeatedly", servers):
            for _ in range(8):
                nodes = self._random.sample(servers, self._random.randint(1, 3))
                self._cluster.kill_nodes(*nodes)
                self._cluster.start_nodes(*nodes, wait=False)
                time.sleep(self._random.uniform(0, 1))
        self._cluster.start_nodes(*servers)

    def kill_each_master(self) -> None:
        for master in self._shuffle_nodes(self._masters):
            with self._kill_nodes([master]):
                self._create_table()

    def kill_all_masters_and_minority(self) -> None:
        """One tablet server must restart without the masters, and take over from another."""
        first_server, second_server = self._random.sample(self._tservers, 2)
        with self._kill_nodes(self._masters):
            with self._kill_nodes([first_server]):
                self._workload.wait_for_success()
            with self._kill_nodes([second_server]):
                self._workload.wait_for_success()

    def wipe_gateways(self) -> None:
        with self._kill_nodes(self._gateways):
            for gateway in self._gateways:
                self._cluster.wipe_node(gateway)
            self._workload.wait_for_success(NATIVE_CLIENTS)

    def restart_gateways(self) -> None:
        for gateway in self._gateways:
            self._restart_node(gateway)
            self._workload.wait_for_success()

    def kill_gateways_in_turn(self) -> None:
        """Kills the sessions too, so that their commits lose the coordinator."""
        for gateway in self._gateways:
            with self._pause_gateway(gateway) as pids:
                _send_signal(pids, signal.SIGKILL)
            with self._kill_nodes([gateway]):
                self._workload.wait_for_success(NATIVE_CLIENTS)
            self._workload.wait_for_success()

    def pause_gateways_in_turn(self) -> None:
        """The tablets must resolve its commits without it. It then continues them."""
        for gateway in self._gateways:
            with self._pause_gateway(gateway), self._record_fault("pause", [gateway]):
                time.sleep(_GATEWAY_PAUSE_SECONDS)
                self._workload.wait_for_success(NATIVE_CLIENTS)
            self._workload.wait_for_success()

    def restart_servers(self) -> None:
        for server in [*self._masters, *self._tservers]:
            self._restart_node(server)

    def slew_clocks(self) -> None:
        """Each tablet server keeps its slewed clocks until its next restart."""
        with self._record_fault("slew_clocks", self._tservers):
            for server in self._tservers:
                period_milliseconds = self._random.randint(1000, 1000 * _MAX_SLEW_PERIOD_SECONDS)
                restart_with_slewed_clock(self._cluster, server, period_milliseconds)
            time.sleep(_MAX_SLEW_PERIOD_SECONDS)

    def restart_in_maintenance(self) -> None:
        server = self._random.choice(self._tservers)
        address = self._cluster.get_node(server)["address"]
        with self._record_fault("maintenance", [server]):
            self._cluster.run_command("server", "maintenance", address)
            self._cluster.stop_nodes(server)
            self._workload.wait_for_success()
            self._cluster.start_nodes(server)
            self._cluster.run_command("server", "activate", address)

    def replace_server(self) -> None:
        """Adds a tablet server, and at once decommissions another."""
        self._replace_server(min_leader_count=0)

    def replace_server_after_balancing(self) -> None:
        """The same, once the new server leads a tablet."""
        self._replace_server(min_leader_count=1)

    def _replace_server(self, min_leader_count: int) -> None:
        old_server = self._random.choice(self._tservers)
        with self._record_fault("replace", [old_server]):
            new_server = self._add_node("tserver")
            new_address = self._cluster.get_node(new_server)["address"]
            wait_until(
                lambda: any(
                    server["address"] == new_address and server["leader_count"] >= min_leader_count
                    for server in self._get_cluster_status().get("servers", [])
                )
            )
            old_address = self._cluster.get_node(old_server)["address"]
            self._cluster.run_command("server", "decommission", old_address)
            self._cluster.stop_nodes(old_server)
        self._tservers[self._tservers.index(old_server)] = new_server

    def replace_master(self) -> None:
        """Must be the last fault, because a local cluster keeps the old master's address."""
        old_master, other_master, _ = self._shuffle_nodes(self._masters)
        command = ["master", "remove", self._cluster.get_node(old_master)["address"]]
        with self._record_fault("replace", [old_master]):
            self._add_node("master")
            self._cluster.stop_nodes(old_master)
            wait_until(lambda: self._cluster.run_command(*command, check=False).returncode == 0)
        # The majority now includes the new master.
        with self._kill_nodes([other_master]):
            self._create_table()

    def wipe_tserver_disk(self) -> None:
        self._lose_disk(self._tservers, has_image=False)

    def restore_tserver_disk(self) -> None:
        self._lose_disk(self._tservers, has_image=True)

    def restore_tserver_disk_without_masters(self) -> None:
        self._lose_disk(self._tservers, has_image=True, absent_witnesses=self._masters)

    def wipe_master_disk(self) -> None:
        self._lose_disk(self._masters, has_image=False)

    def restore_master_disk(self) -> None:
        self._lose_disk(self._masters, has_image=True)

    def restore_master_disk_without_tservers(self) -> None:
        self._lose_disk(self._masters, has_image=True, absent_witnesses=self._tservers)

    def corrupt_tserver_files(self) -> None:
        """Inverts bytes in the WAL and the data files of one server."""
        self.check_convergence()
        server = self._random.choice(self._tservers)
        self._cluster.kill_nodes(server)
        with self._record_fault("corrupt_files", [server]):
            directory = Path(self._cluster.get_node(server)["data_directory"])
            paths = sorted(directory.glob("replicas-*/**/*"))
            paths = [path for path in paths if path.is_file() and path.stat().st_size > 0]
            for path in self._random.choices(paths, k=self._random.choice([1, 4, 16])):
                _invert_byte(path, self._random.randrange(path.stat().st_size))
        self._cluster.start_nodes(server)
        self._workload.wait_for_success()
        self.check_convergence()

    def check_convergence(self) -> None:
        """Requires that no process has crashed, that replicas agree, and that every acknowledged
        CREATE TABLE has survived."""
        for node in self._cluster.get_status()["nodes"]:
            if crash := _CRASH_PATTERN.search(Path(node["log_path"]).read_text(errors="replace")):
                raise AssertionError(f"{node['name']} has crashed: {crash[0]}")

        def is_healthy() -> bool:
            if not (health := self._get_cluster_status().get("health")):
                return False
            return not any(count for name, count in health.items() if name != "tablet_count")

        wait_until(is_healthy)
        # The check of a table fails if it is truncated meanwhile.
        stable_tables = [self._workload.get_table_name(), *self._created_tables]
        self._cluster.run_command(
            "check", *(stable_tables if self._workload.is_changing_catalog() else [])
        )
        for gateway in self._gateways:
            with self._cluster.open_connection(gateway) as connection:
                for table in self._created_tables:
                    if (rows := self._execute_sql(connection, f"TABLE {table}").fetchall()) != [
                        (1,)
                    ]:
                        raise AssertionError(f"{table} has rows={rows}, expected [(1,)]")

    def _get_cluster_status(self) -> dict[str, Any]:
        """Empty while the masters do not answer."""
        return json.loads(self._cluster.run_command("status", "--json", check=False).stdout or "{}")

    def _restart_node(self, node: str) -> None:
        with self._record_fault("restart", [node]):
            self._cluster.stop_nodes(node)
            self._cluster.start_nodes(node)

    def _add_node(self, role: str) -> str:
        """Starts a new node with this role, and returns its name."""
        nodes = self._cluster.get_status()["nodes"]
        node_count = sum(node["role"] == role for node in nodes)
        self._cluster.start_cluster(**{f"{role}s": node_count + 1})
        # That has also started the servers that were decommissioned.
        if retired_nodes := [node["name"] for node in nodes if node["pid"] is None]:
            self._cluster.stop_nodes(*retired_nodes)
        return f"{role}-{node_count}"

    def _lose_disk(
        self, nodes: list[str], *, has_image: bool, absent_witnesses: Sequence[str] = ()
    ) -> None:
        """Runs a lagging node and one that has lost its data, without the nodes that have the data.

        The two would form a majority that lacks acknowledged writes if the second could vote.
        """
        self.check_convergence()
        lagging_node, damaged_node, *intact_nodes = self._shuffle_nodes(nodes)
        image_directory = self._cluster.directory / "image"
        if has_image:
            with self._pause_nodes([damaged_node]):
                self._cluster.save_disk(damaged_node, image_directory)
        with self._record_fault("kill", [lagging_node]):
            self._cluster.kill_nodes(lagging_node)
            self._create_table()
            self._workload.wait_for_success()
        down_nodes = [damaged_node, *intact_nodes, *absent_witnesses]
        self._cluster.kill_nodes(*down_nodes)
        if has_image:
            self._cluster.restore_disk(damaged_node, image_directory)
            shutil.rmtree(image_directory)
        else:
            self._cluster.wipe_node(damaged_node)
        name = "restore_disk" if has_image else "wipe_disk"
        with self._record_fault(name, down_nodes, are_down=True):
            self._cluster.start_nodes(lagging_node, damaged_node, wait=False)
            for _ in range(6):
                self._workload.wait_for_write_result()
            if nodes is self._masters and not absent_witnesses:
                self._workload.wait_for_success()
        self._cluster.start_nodes(*nodes, *absent_witnesses)
        self.check_convergence()

    def _create_table(self) -> None:
        table = f"marker_{len(self._created_tables)}"
        with self._cluster.open_connection() as connection:
            self._execute_sql(
                connection, f"CREATE TABLE {table} (id int PRIMARY KEY) WITH (tablets = 1)"
            )
            connection.execute(f"INSERT INTO {table} VALUES (1)")
        self._created_tables.append(table)

    def _execute_sql(self, connection: psycopg.Connection, statement: str) -> psycopg.Cursor:
        """Other DDL can conflict with `statement`, or delay the gateway's catalog by 30 s."""

        def try_statement() -> psycopg.Cursor | None:
            try:
                return connection.execute(statement)
            except (psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable):
                if not self._workload.is_changing_catalog():
                    raise
                return None

        return wait_until(try_statement)

    def _shuffle_nodes(self, nodes: list[str]) -> list[str]:
        return self._random.sample(nodes, len(nodes))

    @contextlib.contextmanager
    def _record_fault(
        self, name: str, nodes: list[str], *, are_down: bool = False
    ) -> Iterator[None]:
        """With `are_down`, none of `nodes` can acknowledge a write during the block."""
        start = time.monotonic_ns()
        yield
        time.sleep(self._random.uniform(0, self._max_extra_seconds))
        is_majority_down = are_down and len(set(self._tservers) - set(nodes)) < 2
        self._workload.append_event(
            Fault(name, nodes, start, time.monotonic_ns(), is_majority_down)
        )

    @contextlib.contextmanager
    def _kill_nodes(self, nodes: list[str]) -> Iterator[None]:
        self._cluster.kill_nodes(*nodes)
        with self._record_fault("kill", nodes, are_down=True):
            yield
        self._cluster.start_nodes(*nodes)

    @contextlib.contextmanager
    def _pause_gateway(self, gateway: str) -> Iterator[list[int]]:
        """Yields the IDs of its processes."""
        pids = [self._cluster.get_node(gateway)["pid"]]
        try:
            _send_signal(pids, signal.SIGSTOP)
            pids += _list_child_pids(pids[0])
            _send_signal(pids, signal.SIGSTOP)
            yield pids
        finally:
            _send_signal(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def _pause_nodes(self, nodes: list[str]) -> Iterator[None]:
        pids = [self._cluster.get_node(node)["pid"] for node in nodes]
        with self._stalls.exempt_nodes(nodes):
            self._cluster.pause_nodes(*nodes)
            try:
                wait_until(lambda: all(map(_is_process_stopped, pids)))
                with self._record_fault("pause", nodes, are_down=True):
                    yield
            finally:
                self._cluster.resume_nodes(*nodes)


# No client with default timeouts may fail during the first two lists.
OPERATIONS = [
    FaultDriver.restart_servers,
    FaultDriver.slew_clocks,
    FaultDriver.restart_in_maintenance,
    FaultDriver.split_tables,
    FaultDriver.replace_server,
    FaultDriver.replace_server_after_balancing,
]
MINORITY_FAULTS = [
    FaultDriver.kill_minority,
    FaultDriver.pause_minority,
    FaultDriver.kill_each_master,
    FaultDriver.kill_all_masters_and_minority,
    FaultDriver.corrupt_tserver_files,
    FaultDriver.wipe_master_disk,
    FaultDriver.restore_master_disk,
]
GATEWAY_FAULTS = [
    FaultDriver.kill_gateways_in_turn,
    FaultDriver.pause_gateways_in_turn,
    FaultDriver.restart_gateways,
]
OUTAGE_FAULTS = [
    FaultDriver.kill_majority,
    FaultDriver.pause_majority,
    FaultDriver.isolate_deposed_leaders,
    FaultDriver.kill_every_process,
    FaultDriver.kill_during_recovery,
    FaultDriver.wipe_gateways,
    FaultDriver.wipe_tserver_disk,
    FaultDriver.restore_tserver_disk,
    FaultDriver.restore_tserver_disk_without_masters,
    FaultDriver.restore_master_disk_without_tservers,
]
