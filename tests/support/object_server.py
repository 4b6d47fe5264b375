"""A MinIO server on loopback, and the environment with which clients reach only that server."""

import os
import signal
import subprocess
from pathlib import Path

import pyarrow.fs
from cluster_control import fetch_page, wait_until

ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"
BUCKET = "bucket"


class ObjectServer:
    def __init__(self, directory: Path, address: str):
        self.directory = directory
        self.address = address
        self.process: subprocess.Popen | None = None
        (directory / "data" / BUCKET).mkdir(parents=True)

    def get_client_environment(self) -> dict[str, str]:
        return {
            "AWS_ENDPOINT_URL": f"http://{self.address}",
            "AWS_ENDPOINT_URL_S3": f"http://{self.address}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def start_server(self) -> None:
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "GOMAXPROCS": "4",
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        command = ["minio", "server", "--quiet", "--address", self.address, self.directory / "data"]
        with (self.directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        wait_until(lambda: fetch_page(self.address, "/minio/health/cluster")[0] == 200)

    def kill_server(self) -> None:
        if self.process is not None:
            self.process.send_signal(signal.SIGKILL)
            self.process.wait()

    def open_bucket(self) -> pyarrow.fs.FileSystem:
        """Requires that the process has the variables of get_client_environment."""
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=SECRET_KEY,
            region="us-east-1",
            scheme="http",
            endpoint_override=self.address,
        )
        return pyarrow.fs.SubTreeFileSystem(BUCKET, file_system)
