"""A Polars frame with a Categorical or Enum column cannot be written to a text column.

journal/bug-python-refuses-polars-categorical.md has the cause.
"""

import nyala
import polars as pl
import pyarrow as pa
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_python_refuses_polars_categorical(create_cluster):
    outcomes = []
    cluster = create_cluster(masters=1, gateways=0)
    schema = pa.schema({"id": pa.int64(), "status": pa.string()})
    table = nyala.connect(cluster.directory).create_table("t", schema, "id")
    for key, data_type in enumerate([pl.Categorical, pl.Enum(["idle", "moving"])]):
        frame = pl.DataFrame({"id": [key], "status": pl.Series(["moving"], dtype=data_type)})
        try:
            table.upsert(frame)
            outcomes += table.get_rows([{"id": key}])["status"].to_pylist()
        except nyala.Error as error:
            outcomes.append(str(error))
    assert_equal(["moving", "moving"], outcomes)
