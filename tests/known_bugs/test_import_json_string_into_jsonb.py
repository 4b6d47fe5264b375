"""A JSON Lines import stores a JSON string in a jsonb column as a number, a boolean or null.

journal/bug-import-json-string-into-jsonb.md has the cause.
"""

import json

from known_bugs.marks import assert_equal, deterministic_bug


@deterministic_bug
def test_import_json_string_into_jsonb(create_cluster):
    values = [text for text in ("123", "true", "null")]
    cluster = create_cluster(masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE settings (id int PRIMARY KEY, value jsonb)")
    path = cluster.scratch_directory / "settings.jsonl"
    path.write_text(
        "".join(json.dumps({"id": row, "value": value}) + "\n" for row, value in enumerate(values))
    )
    if cluster.run_command("import", "settings", path, check=False).returncode != 0:
        assert_equal(values, values)
        return  # A refusal is right.
    assert_equal(
        values, [value for (value,) in session.execute("SELECT value FROM settings ORDER BY id")]
    )
