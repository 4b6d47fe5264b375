"""NumPy and pandas dates that pyarrow alone would change."""

import datetime

import numpy as np
import nyala
import pandas as pd
import pytest


def test_dates_keep_their_day(create_cluster):
    cluster = create_cluster(masters=1, tservers=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE visits (id int PRIMARY KEY, day date)")
    table = nyala.connect(cluster.directory).open_table("visits")
    for days in (
        pd.Series([pd.Timestamp("2020-01-01", tz="Europe/Riga"), pd.NaT]).astype("category"),
        np.ma.array(np.array(["2020-01-01", "NaT"], "M8[D]"), mask=[False, False]),
        np.ma.array(np.array(["2020-01-01", "2020-01-02"], "M8[D]"), mask=[False, True]),
    ):
        table.upsert({"id": [1, 2], "day": days})
        assert sorted(session.execute("TABLE visits")) == [
            (1, datetime.date(2020, 1, 1)),
            (2, None),
        ]
    with pytest.raises(nyala.Error, match="day"):
        table.upsert({"id": [1], "day": np.array([2**32], "M8[D]")})
