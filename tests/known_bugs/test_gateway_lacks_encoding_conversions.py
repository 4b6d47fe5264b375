"""Clients with a Japanese, Chinese, Korean or KOI8 encoding cannot log in, or COPY such files.

journal/bug-gateway-lacks-encoding-conversions.md has the cause.
"""

import psycopg
from known_bugs.marks import assert_equal, deterministic_bug

ENCODINGS = ["SJIS", "EUC_JP", "GBK", "BIG5", "UHC", "KOI8R"]


@deterministic_bug
def test_gateway_lacks_encoding_conversions(create_cluster):
    cluster = create_cluster(tservers=1, masters=1)
    failures = []
    for encoding in ENCODINGS:
        try:
            cluster.open_connection(client_encoding=encoding).execute("SELECT 1")
        except psycopg.OperationalError as error:
            if "not supported" not in str(error):
                failures.append(f"{encoding}: {str(error).split('FATAL:')[-1].strip()}")
    assert_equal([], failures)
