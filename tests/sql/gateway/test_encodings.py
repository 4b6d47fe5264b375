"""The conversions between client encodings and UTF-8."""


def test_the_library_of_every_conversion_loads(connection):
    conversions = connection.execute(
        """SELECT conname, convert('a', pg_encoding_to_char(conforencoding),
                                   pg_encoding_to_char(contoencoding))
           FROM pg_conversion"""
    ).fetchall()
    assert len(conversions) > 100
    assert [name for name, result in conversions if result != b"a"] == []


def test_a_client_can_use_a_japanese_encoding(cluster):
    with cluster.open_connection(client_encoding="SJIS") as session:
        assert session.execute("SELECT '日本', octet_length('日本')").fetchone() == ("日本", 6)
