"""Missing text in the records of a pandas frame is stored as the string 'nan'.

journal/bug-python-missing-text-stored-as-nan.md has the cause.
"""

import io

import nyala
import pandas
from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_python_missing_text_stored_as_nan(create_cluster):
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE drivers (id int PRIMARY KEY, name text)")
    table = nyala.connect(cluster.directory).open_table("drivers")
    frame = pandas.read_csv(io.StringIO("id,name\n1,Ada\n2,\n"))
    foreign_errors = []
    for rows in (frame, frame[:1], frame[1:]):
        try:
            table.upsert(rows.to_dict("records"))
        except nyala.Error as error:
            print(error)
        except TypeError as error:
            foreign_errors.append(type(error).__name__)
    stored = session.execute("SELECT name FROM drivers WHERE id = 2 AND name <> 'NaN'").fetchall()
    assert_equal(
        {"stored": [], "foreign_errors": []}, {"stored": stored, "foreign_errors": foreign_errors}
    )
