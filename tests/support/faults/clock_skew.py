"""Tables on servers whose wall clocks differ."""

from faults.placement import get_server_names
from faults.preload import restart_with_clock_offset


def create_skewed_tables(cluster):
    """Creates the tables `fast` and `slow`, which share no server. The clock of `fast` is ahead."""
    with cluster.open_connection() as session:
        for name in ("fast", "slow"):
            session.execute(
                f"CREATE TABLE {name} (id bigint PRIMARY KEY)"
                f" WITH (tablets = 1, replication_factor = 1)"
            )
    (fast_server,) = get_server_names(cluster, "fast")
    assert get_server_names(cluster, "slow") != [fast_server]
    restart_with_clock_offset(cluster, fast_server, 200)
