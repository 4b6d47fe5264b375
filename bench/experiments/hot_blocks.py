"""Runs pgbench scripts on ten hot rows, and checks their sums. Usage: SCRIPT CONNINFO [NAME...]"""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import psycopg

SESSION_COUNTS = [4, 32]
DURATION_SECONDS = 4
UPDATE = "UPDATE hot SET value = value + 1 WHERE id = :{}"
UPSERT = "INSERT INTO hot VALUES (:{}, 1) ON CONFLICT (id) DO UPDATE SET value = hot.value + 1"
RETURNING = f"{UPDATE} RETURNING value"
QUERY = "SELECT value FROM hot WHERE id = :first"
BLOCKS = {
    "blind": [UPDATE.format("first"), UPDATE.format("second")],
    "returning": [RETURNING.format("first")],
    "two_returning": [RETURNING.format("first"), RETURNING.format("second")],
    "update_query": [UPDATE.format("first"), QUERY],
    "update_sum": [UPDATE.format("first"), "SELECT sum(value) FROM hot"],
    "upsert_query": [UPSERT.format("first"), QUERY],
    "upsert_returning": [UPSERT.format("first"), RETURNING.format("second")],
    "transfer_query": [UPDATE.format("first"), UPDATE.format("second"), QUERY],
}


def run_block(name: str, session_count: int, directory: Path) -> int:
    """Prints the rate, the retries and the greatest latency. Returns the number of commits."""
    script = directory / "script.sql"
    script.write_text(
        "\\set first random(1, 10)\n\\set second random(1, 10)\n"
        + "".join(f"{statement};\n" for statement in ["BEGIN", *BLOCKS[name], "END"])
    )
    options = [f"-c{session_count}", f"-T{DURATION_SECONDS}", "--max-tries=1000", "-Mprepared"]
    report = subprocess.check_output(
        ["pgbench", "-nl", *options, f"-f{script}", sys.argv[1]], cwd=directory, text=True
    )
    records = [line.split() for line in next(directory.glob("*log*")).read_text().splitlines()]
    latencies = [int(record[2]) for record in records if record[2].isdigit()]
    rate = re.findall(r"tps = (\d+)", report)[0]
    print(
        f"{name} sessions={session_count} commits/s={rate} max_ms={max(latencies) // 1000}"
        f" commits={len(latencies)} retries={sum(int(record[-1]) for record in records)}"
        f" failures={len(records) - len(latencies)}",
        flush=True,
    )
    return len(latencies)


def main() -> None:
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        for name in sys.argv[2:] or BLOCKS:
            for session_count in SESSION_COUNTS:
                connection.execute("DROP TABLE IF EXISTS hot")
                connection.execute("CREATE TABLE hot (id int PRIMARY KEY, value int)")
                connection.execute("INSERT INTO hot SELECT generate_series(1, 10), 0")
                with tempfile.TemporaryDirectory() as directory:
                    commit_count = run_block(name, session_count, Path(directory))
                write_count = sum("UPDATE" in statement for statement in BLOCKS[name])
                total = connection.execute("SELECT sum(value) FROM hot").fetchone()
                assert total == (commit_count * write_count,), (total, commit_count)


if __name__ == "__main__":
    main()
