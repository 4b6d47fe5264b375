"""`nyala import --time-zone` stores other instants than SQL does for the same local times.

journal/bug-import-uses-other-time-zone-data.md has the cause.
"""

from known_bugs.marks import assert_equal, deterministic_bug

LOCAL_TIME = "2027-01-15 12:00:00"
ZONES = ["America/Vancouver", "America/Edmonton", "Africa/Casablanca"]


@deterministic_bug
def test_import_uses_other_time_zone_data(create_cluster):
    cluster = create_cluster(tservers=1, masters=1)
    session = cluster.open_connection()
    session.execute("CREATE TABLE events (id int PRIMARY KEY, event_time timestamptz)")
    path = cluster.scratch_directory / "events.csv"
    path.write_text(f"id,event_time\n1,{LOCAL_TIME}\n")
    local_times = {}
    for zone in ZONES:
        cluster.run_command("import", "events", path, "--time-zone", zone)
        cursor = session.execute("SELECT (event_time AT TIME ZONE %s)::text FROM events", [zone])
        local_times[zone] = cursor.fetchone()[0]
    assert_equal(dict.fromkeys(ZONES, LOCAL_TIME), local_times)
