"""Runs the transaction examples of docs/guide/python-client.md."""

import re
from concurrent.futures import ThreadPoolExecutor

import nyala
import pytest
from cluster_control import REPOSITORY_DIRECTORY
from process.interchange.table_helpers import create_table, read_rows


def run_example(identifying_text, cluster, **table_names):
    """Executes the code block that contains `identifying_text`, and returns its variables."""
    manual = (REPOSITORY_DIRECTORY / "docs/guide/python-client.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    (source,) = (block for block in blocks if identifying_text in block)
    client = nyala.connect(cluster.directory)
    variables = {variable: client.open_table(name) for variable, name in table_names.items()}
    variables |= {"client": client, "nyala": nyala}
    exec(source, variables)
    return variables


def test_transfer_needs_both_accounts(cluster, connection):
    accounts = create_table(connection, "id int PRIMARY KEY, balance int")
    transfers = create_table(connection, "id int PRIMARY KEY, amount int")
    connection.execute(f"INSERT INTO {accounts} VALUES (1, 80)")
    with pytest.raises(nyala.Error, match="NOT_FOUND"):
        run_example("transfers", cluster, accounts=accounts, transfers=transfers)
    assert read_rows(connection, accounts) == ["(1,80)"]
    assert read_rows(connection, transfers) == []
    connection.execute(f"INSERT INTO {accounts} VALUES (2, 0)")
    run_example("transfers", cluster, accounts=accounts, transfers=transfers)
    assert read_rows(connection, accounts) == ["(1,30)", "(2,50)"]
    assert read_rows(connection, transfers) == ["(7,50)"]


def test_each_batch_applies_once_among_concurrent_consumers(cluster, connection):
    offsets = create_table(connection, "partition int PRIMARY KEY, end_offset bigint")
    visits = create_table(connection, "page text PRIMARY KEY, total bigint")

    def consume_batches(_):
        variables = run_example("def apply_batch", cluster, offsets=offsets, visits=visits)
        rows = {"page": ["a", "b"], "total": [1, 2]}
        return sum(variables["apply_batch"](0, end_offset, rows) for end_offset in range(1, 21))

    with ThreadPoolExecutor() as executor:
        assert sum(executor.map(consume_batches, range(3))) == 20
    assert read_rows(connection, visits) == ["(a,20)", "(b,40)"]
