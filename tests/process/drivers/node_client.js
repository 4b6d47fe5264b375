// Upserts and queries with parameters, and prints the result as JSON. Argument: a connection URI.
const { Client } = require("pg");

async function runClient(connectionString) {
  const client = new Client({ connectionString });
  await client.connect();
  await client.query("CREATE TABLE node_trucks (id integer PRIMARY KEY, status text)");
  const upsert =
    "INSERT INTO node_trucks SELECT * FROM unnest($1::integer[], $2::text[])" +
    " ON CONFLICT (id) DO UPDATE SET status = excluded.status";
  await client.query(upsert, [[1, 2], ["idle", "idle"]]);
  const { rowCount } = await client.query(upsert, [[2, 3], ["it's moving", null]]);
  const { rows } = await client.query("SELECT * FROM node_trucks WHERE id >= $1 ORDER BY id", [2]);
  console.log(JSON.stringify({ rowCount, rows }));
  await client.end();
}

runClient(process.argv[2]);
