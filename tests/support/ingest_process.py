"""Runs `nyala ingest` in the background."""

import signal
import subprocess
import tempfile
from pathlib import Path

from cluster_control import BUILD_DIRECTORY, poll_until


class IngestProcess:
    """`nyala ingest ARGUMENTS` on `cluster`. As a context manager, it kills the process."""

    def __init__(self, cluster, *arguments, masters=None):
        program = BUILD_DIRECTORY / "bin" / "nyala"
        options = ["--report-interval=0.1"]
        if masters:
            credentials = cluster.directory / "credentials" / "admin"
            options += ["--masters", masters, "--credentials", credentials]
        else:
            options += ["--dir", cluster.directory]
        self.command = list(map(str, [program, "ingest", *arguments, *options]))
        self.output_path = Path(tempfile.mkdtemp(dir=cluster.scratch_directory)) / "output"
        self.start_process()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.kill_process()
        print(*self.list_messages()[-30:], sep="\n")

    def start_process(self) -> None:
        with self.output_path.open("a") as output:
            self.process = subprocess.Popen(self.command, stdout=output, stderr=output)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def restart_process(self) -> None:
        self.assert_running()
        self.kill_process()
        self.start_process()

    def stop_process(self) -> None:
        self.send_signal(signal.SIGTERM)
        assert self.process.wait(120) == 0, self.list_messages()

    def send_signal(self, signal_number: int) -> None:
        self.assert_running()
        self.process.send_signal(signal_number)

    def assert_running(self) -> None:
        assert self.process.poll() is None, self.list_messages()[-5:]

    def read_output(self) -> str:
        """Returns the complete lines of all runs."""
        return self.output_path.read_text(errors="replace").rpartition("\n")[0]

    def list_messages(self) -> list[str]:
        return [line for line in self.read_output().split("\n") if not line.startswith("events=")]

    def get_last_report(self) -> dict[str, int]:
        reports = [line for line in self.read_output().split("\n") if line.startswith("events=")]
        fields = [field.split("=") for field in "".join(reports[-1:]).split()]
        return {name: int(value) for name, value in fields}

    def wait_until(self, condition) -> None:
        """Fails as soon as the process has exited."""
        assert poll_until(lambda: condition() or self.assert_running(), timeout=180)

    def wait_for_output(self, text: str, count: int = 1) -> None:
        self.wait_until(lambda: self.read_output().count(text) >= count)

    def wait_for_failure(self) -> str:
        """Returns the error message."""
        assert self.process.wait(180) == 1, self.list_messages()
        return self.list_messages()[-1]
