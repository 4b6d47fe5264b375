"""An import into a table without a primary key stores each row of its files exactly once."""

import nyala
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from process.interchange.table_helpers import (
    ALL_TYPES_COLUMNS,
    EXTREME_ROWS,
    assert_rejected,
    create_table,
    make_table_name,
    read_rows,
)

STOP_ROWS = ["(1,Oslo)", "(2,Riga)"]
STOPS = "id,city\n1,Oslo\n2,Riga\n"


@pytest.mark.parametrize("extension", ["csv", "tsv", "parquet"])
@pytest.mark.parametrize(
    ("columns", "rows"),
    [
        ("level float8", "(1.5), (NULL), (2.5), (NULL)"),
        ("level float8", "(NULL)"),
        ("word text", "(NULL), (''), ('word'), (' ')"),
        ("word text", "('word'), ('a'), ('Word'), ('word'), ('b'), (NULL)"),
        ("name text, city text", "('name', 'city'), (NULL, NULL), ('Ada', 'Oslo')"),
        ("amount numeric, rates numeric[]", "(1.234, '{1.234}'), (-12.340, NULL), (NULL, NULL)"),
        (ALL_TYPES_COLUMNS.replace(" PRIMARY KEY", ""), EXTREME_ROWS),
    ],
    ids=["number", "null", "text", "header_words", "header_text", "numeric", "all_types"],
)
def test_an_export_imports_whole(cluster, connection, tmp_path, extension, columns, rows):
    source, target, copied = (create_table(connection, columns) for _ in range(3))
    connection.execute(f"INSERT INTO {source} VALUES {rows}; INSERT INTO {source} DEFAULT VALUES")
    path = tmp_path / f"rows.{extension}"
    cluster.run_command("export", source, path)
    cluster.run_command("import", target, path)
    assert read_rows(connection, target) == read_rows(connection, source)
    created = make_table_name()
    if extension == "parquet" or len(rows) < 100:
        cluster.run_command("import", "--create", created, path)
        assert len(read_rows(connection, created)) == len(read_rows(connection, source))
    if extension != "parquet":
        delimiter = "," if extension == "csv" else "\t"
        options = f"FORMAT csv, HEADER match, DELIMITER '{delimiter}'"
        with connection.cursor().copy(f"COPY {copied} FROM STDIN ({options})") as copy:
            copy.write(path.read_bytes())
        assert read_rows(connection, copied) == read_rows(connection, source)


@pytest.mark.parametrize("text", [STOPS + ",\n", 'id,city\r\n1,"Oslo"\r\n2,"Riga"\r\n,\r\n'])
def test_an_empty_row_of_a_spreadsheet_needs_an_option(cluster, connection, write_file, text):
    table, path = create_table(connection, "id int, city text"), write_file("rows.csv", text)
    assert_rejected(cluster, ["import", table, path], "line 4", "--empty-rows")
    cluster.run_command("import", table, path, "--empty-rows=skip")
    assert read_rows(connection, table) == STOP_ROWS
    cluster.run_command("import", table, path, "--empty-rows=null")
    assert read_rows(connection, table) == sorted(["(,)", *STOP_ROWS * 2])
    table = create_table(connection, "id int NOT NULL, city text")
    cluster.run_command("import", table, path)
    assert read_rows(connection, table) == STOP_ROWS


@pytest.mark.parametrize("delimiter", [",", ";"])
@pytest.mark.parametrize("title", ["Stops,\n", "Stops\n\nMay\n", "\n", ",\n", "sep=,\n"])
def test_a_title_is_skipped(cluster, connection, write_file, title, delimiter):
    path = write_file("rows.csv", (title + STOPS + "\n").replace(",", delimiter))
    for options in [], ["--ignore-unknown-columns"], ["--create"]:
        is_created = "--create" in options
        if is_created and "May" in title and delimiter == ";":
            assert_rejected(cluster, ["import", "--create", "absent", path], "--header-line 4")
            options.append("--header-line=4")
        table = make_table_name() if is_created else create_table(connection, "id int, city text")
        assert "are skipped" in cluster.run_command("import", table, path, *options).stderr
        assert read_rows(connection, table) == STOP_ROWS


def test_a_title_that_may_be_the_header_needs_an_option(cluster, connection, write_file):
    path, table = write_file("rows.csv", "Report,2024\n" + STOPS), make_table_name()
    assert_rejected(cluster, ["import", "--create", table, path], "--header-line 2")
    cluster.run_command("import", "--create", table, path, "--header-line=2")
    assert read_rows(connection, table) == STOP_ROWS
    path = write_file("rows.csv", "City,\n" + STOPS)
    assert_rejected(cluster, ["import", table, path], "--header-line 2")
    cluster.run_command("import", table, write_file("rows.csv", "City,Oslo\n" + STOPS))
    assert read_rows(connection, table) == sorted(STOP_ROWS * 2)


@pytest.mark.parametrize(
    ("text", "expected_rows"),
    [
        ("country,2023\nNorway,5\n", ["(Norway,5)"]),
        ("note\na;b\nc;d\n", ["(a;b)", "(c;d)"]),
        ("name,age\nAda,N/A\nBo,5\nCy,6\n", ["(Ada,N/A)", "(Bo,5)", "(Cy,6)"]),
        ("name,age\nAda,\nBo,5\nCy,6\n", ["(Ada,)", "(Bo,5)", "(Cy,6)"]),
        ('name,code\n"Ada","x"\n"Bo","5"\n"Cy","6"\n', ["(Ada,x)", "(Bo,5)", "(Cy,6)"]),
        ("note,id\na;b;c,x\n1;2;3,y\n", ["(1;2;3,y)", "(a;b;c,x)"]),
    ],
)
def test_a_header_is_no_title(cluster, connection, write_file, text, expected_rows):
    table = make_table_name()
    cluster.run_command("import", "--create", table, write_file("rows.csv", text))
    assert read_rows(connection, table) == expected_rows


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (",city\nada,Oslo\nbo,Rome\n", "no name"),
        ('"","city"\n"ada","Oslo"\n"bo","5"\n', "no name"),
        ("tags\nred|blue\ngreen|5\n", "--header-line 1"),
        ("id\n1\n2\n\n", "--empty-rows"),
    ],
)
def test_no_row_is_lost_or_added_by_a_guess(cluster, write_file, text, message):
    assert_rejected(
        cluster, ["import", "--create", "absent", write_file("rows.csv", text)], message
    )


@pytest.mark.parametrize(
    ("text", "line_number"),
    [
        ("Bus stops,Europe\n" + STOPS, 2),
        ("Bus stops,Europe\nAuthor,Ada\n" + STOPS, 3),
        ("Bus stops,Europe,Draft\n" + STOPS, 2),
        ("Bus stops,Europe\n\ncode,city\nOSL,Oslo\nRIX,Riga\n", 3),
    ],
)
def test_a_title_of_several_cells_needs_an_option(
    cluster, connection, write_file, text, line_number
):
    table, option = make_table_name(), f"--header-line {line_number}"
    arguments = ["import", "--create", table, write_file("rows.csv", text)]
    assert_rejected(cluster, arguments, option)
    cluster.run_command(*arguments, *option.split())
    assert sorted(connection.execute(f"SELECT city FROM {table}")) == [("Oslo",), ("Riga",)]


def test_a_quoted_header_in_one_column_needs_an_option(cluster, connection, write_file):
    table = create_table(connection, "word text")
    path = write_file("rows.csv", 'word\n"a"\n"word"\n"b"\n')
    assert_rejected(cluster, ["import", table, path], "line 3", "--repeated-header data")
    cluster.run_command("import", table, path, "--repeated-header=data")
    assert read_rows(connection, table) == ["(a)", "(b)", "(word)"]


def test_an_export_may_have_many_rows_that_equal_its_header(cluster, connection, tmp_path):
    source, target = (create_table(connection, "word text") for _ in range(2))
    for word, count in ("word", 300_000), ("other", 100_000):
        connection.execute(f"INSERT INTO {source} SELECT '{word}' FROM generate_series(1, {count})")
    cluster.run_command("export", source, tmp_path / "rows.csv")
    cluster.run_command("import", target, tmp_path / "rows.csv")
    counts = connection.execute(f"SELECT word, count(*) FROM {target} GROUP BY 1 ORDER BY 1")
    assert counts.fetchall() == [("other", 100_000), ("word", 300_000)]


def test_a_file_without_a_known_column_is_rejected(cluster, connection, write_file, tmp_path):
    table = create_table(connection, "id int, city text")
    pq.write_table(pa.table({"town": ["Oslo"]}), tmp_path / "rows.parquet")
    paths = [write_file("rows.csv", "town\nOslo\n"), write_file("rows.jsonl", '{"town": "Oslo"}')]
    for path in [*paths, tmp_path / "rows.parquet"]:
        assert_rejected(cluster, ["import", table, path, "--ignore-unknown-columns"], '"city"')


def test_rows_without_columns_are_inserted(cluster, connection, write_file):
    name = create_table(connection, "id int, city text")
    client = nyala.connect(cluster.directory)
    table = client.open_table(name)
    assert len(table.insert([{}, {}]).outcomes) == 2
    table.insert(pd.DataFrame(index=range(3)))
    cluster.run_command("import", name, write_file("rows.jsonl", "{}\n"))
    assert read_rows(connection, name) == ["(,)"] * 6
    with pytest.raises(nyala.Error, match='"id"'):
        client.open_table(create_table(connection, "id int PRIMARY KEY")).insert([{}])


def test_a_table_without_columns_is_not_exported(cluster, connection, tmp_path):
    table = create_table(connection, "")
    assert_rejected(cluster, ["export", table, tmp_path / "rows.csv"], "has no column")
    connection.execute(f"DROP TABLE {table}")
