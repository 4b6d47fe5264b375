"""JDBC and node-postgres, which .ci/run installs."""

import json
import os
import subprocess
from pathlib import Path

import psycopg
import pytest
from cluster_control import REPOSITORY_DIRECTORY

JDBC_JAR = Path("/usr/share/java/postgresql.jar")
NODE_MODULES = REPOSITORY_DIRECTORY / "build/node/node_modules"
SOURCE_DIRECTORY = Path(__file__).parent


def require_driver(path):
    return pytest.mark.skipif(
        not path.exists() and "CI" not in os.environ, reason=f"{path} is not installed"
    )


def run_jdbc_program(cluster, file_name):
    parameters = psycopg.conninfo.conninfo_to_dict(cluster.get_dsn())
    url = "jdbc:postgresql://{host}:{port}/{dbname}".format(**parameters)
    command = ["java", "-cp", JDBC_JAR, SOURCE_DIRECTORY / file_name, url]
    output = subprocess.check_output(
        [*command, parameters["user"], parameters["password"]], text=True
    )
    return output.splitlines()


@require_driver(JDBC_JAR)
def test_jdbc_overwrites_a_table_as_spark_does(cluster):
    assert run_jdbc_program(cluster, "JdbcOverwrite.java") == ["3000 rows of 1", "3000 rows of 2"]


@require_driver(JDBC_JAR)
def test_jdbc_batches_fetches_and_reads_metadata(cluster):
    assert run_jdbc_program(cluster, "JdbcClient.java") == [
        "inserted 1000",
        "total 1250.00",
        "column id int8",
        "column total numeric",
        "key id",
    ]


@require_driver(NODE_MODULES / "pg")
def test_node_upserts_and_queries(cluster):
    command = ["node", SOURCE_DIRECTORY / "node_client.js", cluster.get_dsn()]
    output = subprocess.check_output(command, env=os.environ | {"NODE_PATH": str(NODE_MODULES)})
    assert json.loads(output) == {
        "rowCount": 2,
        "rows": [{"id": 2, "status": "it's moving"}, {"id": 3, "status": None}],
    }
