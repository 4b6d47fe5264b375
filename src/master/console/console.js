// Polls the master and draws the page. Names come from users, so they only ever become text nodes.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
// Above the two seconds for which the page's master tries to reach the leading one.
const REQUEST_TIMEOUT_MS = 3000;
const MAX_DATA_AGE_MS = 5500;
const MAX_LISTED_PROBLEM_COUNT = 20;
const MAX_LISTED_STATEMENT_COUNT = 20;
const CHART_WINDOW_MS = 5 * 60 * 1000;
const MIN_CHART_WINDOW_MS = 30 * 1000;

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= base && index < units.length - 1; index++) value /= base;
  return Number(value.toPrecision(value >= 1000 ? 4 : 3)) + units[index];
}

const formatCount = (count) => formatScaled(Math.round(count), 1000, ["", " k", " M", " G", " T"]);
const formatRate = (rate) => (rate < 10 ? String(Number(rate.toFixed(1))) : formatCount(rate));
// Rounds up to the three digits that formatCount shows.
function formatUpperBound(count) {
  const unit = 10 ** Math.max(0, String(count).length - 3);
  return `\u2264 ${formatCount(Math.ceil(count / unit) * unit)}`;
}

const formatBytes = (bytes) =>
  formatScaled(Math.round(bytes), 1024, [" B", " KiB", " MiB", " GiB", " TiB"]);
// A server reports the percentile of an interval without requests as 0.
const formatSeconds = (seconds) =>
  seconds === 0 ? "no requests" : formatScaled(seconds * 1000, 1000, [" ms", " s"]);
const formatByteRate = (bytes) => `${formatBytes(bytes)}/s`;
const formatAge = (ms) => (ms < 120000 ? `${Math.floor(ms / 1000)} s` : `${Math.floor(ms / 60000)} min`);
const formatId = (id) => BigInt(id).toString(16).padStart(16, "0");

const getMetric = (server, name) => server.metrics.find((each) => each.name === name)?.value ?? 0;
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const findMaximum = (values) => Math.max(0, ...values);

// Each has a title, a metric, the function that combines the processes' values, and a formatter.
const CHARTS = [
  ["Rows written per second", "nyala_written_rows_total:rate", sumValues, formatCount],
  ["Write p99, slowest server", "nyala_write_seconds:p99", findMaximum, formatSeconds],
  ["SQL statements per second", "nyala_gateway_statement_seconds:rate", sumValues, formatRate],
  ["SQL statement p99, slowest gateway", "nyala_gateway_statement_seconds:p99", findMaximum, formatSeconds],
  ["Rows scanned per second", "nyala_scanned_rows_total:rate", sumValues, formatCount],
  ["Scan request p99, slowest server", "nyala_scan_seconds:p99", findMaximum, formatSeconds],
  ["Safe-time wait p99, slowest server", "nyala_safe_time_wait_seconds:p99", findMaximum, formatSeconds],
  ["Memory", "nyala_memory_bytes", sumValues, formatBytes],
  ["Old row versions", "nyala_history_bytes", sumValues, formatBytes],
  ["Unflushed writes", "nyala_unflushed_bytes", sumValues, formatBytes],
  ["Delta depth: most rowsets awaiting a merge", "nyala_merge_backlog", findMaximum, formatCount],
  ["Most rowsets in one replica", "nyala_max_rowsets", findMaximum, formatCount],
  ["Running scan requests", "nyala_running_scans", sumValues, formatCount],
  ["Replica copy traffic", "nyala_copy_sent_bytes_total:rate", sumValues, formatByteRate],
].map(([title, metric, combineValues, formatValue]) => ({
  title, metric, combineValues, formatValue, samples: [],
}));

// `updateTime` is on the wall clock, which unlike performance.now() runs while the computer sleeps.
const pageState = {
  updateTime: Date.now(), error: null, consoles: [], downMasters: [], refreshNumber: 0, tableId: undefined,
};

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// Makes the children of `parent` equal to `children`. It keeps the nodes that it can, because
// replacing one loses its focus, its selection and a click in progress.
function updateChildren(parent, ...children) {
  const cloneShallow = (node) => node.cloneNode(false);
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (cloneShallow(current).isEqualNode(cloneShallow(child))) updateChildren(current, ...child.childNodes);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

const updateText = (element, text) => updateChildren(element, new Text(text));

function createLink(href, text) {
  return Object.assign(createElement("a", "", text), { href });
}

const createTableLink = (id, name) => createLink(`#table=${id}`, name);

// Returns null until the master has told its console's address.
function createConsoleLink(masterAddress) {
  const found = pageState.consoles.find((each) => each.master_address === masterAddress);
  return found ? createLink(`${location.protocol}//${found.http_address}/`, found.http_address) : null;
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function createPanel(label, value, valueClass, ...details) {
  return createElement("div", "panel", createElement("div", "label", label),
    createElement("div", `value ${valueClass}`, value), ...details);
}

// Returns a text and the class that colors it.
function describeHealth(health, includesCount = true) {
  const describeCount = (count, state) => (includesCount ? `${count} ${state}` : state);
  if (health.unavailable_count) return [describeCount(health.unavailable_count, "unavailable"), "bad"];
  if (health.leaderless_count) return [describeCount(health.leaderless_count, "leaderless"), "bad"];
  if (health.under_replicated_count) {
    return [describeCount(health.under_replicated_count, "under-replicated"), "warning"];
  }
  if (health.misplaced_count) return [describeCount(health.misplaced_count, "misplaced"), "warning"];
  return ["healthy", "good"];
}

function describeServerState(server) {
  if (!server.is_live) return [server.is_replaced ? "replaced" : "down", "bad"];
  if (server.disks?.some((disk) => disk.failure)) return ["disk failed", "bad"];
  if (getMetric(server, "nyala_disk_full")) return ["disk full", "bad"];
  if (server.is_memory_full) return ["memory full", "bad"];
  if (server.exhausted_resource) return [`too little ${server.exhausted_resource}`, "warning"];
  if (server.mode === "SERVER_MODE_MAINTENANCE") return ["maintenance", "warning"];
  if (server.mode === "SERVER_MODE_DECOMMISSIONING") return ["leaving", "warning"];
  return ["live", "good"];
}

function describeVolumes(server) {
  const prefix = "nyala_volume_bytes:";
  const volumes = server.metrics.filter(({ name, value }) => name.startsWith(prefix) && value > 0)
    .map(({ name, value: totalBytes }) => {
      const path = name.slice(prefix.length);
      const freeBytes = getMetric(server, `nyala_volume_free_bytes:${path}`);
      const usedBytes = getMetric(server, `nyala_volume_used_bytes:${path}`);
      // As in df, reserved blocks are neither used nor free.
      return { path, usedBytes, totalBytes, percentage: Math.ceil((100 * usedBytes) / (usedBytes + freeBytes)) };
    });
  const texts = volumes.map(({ path, usedBytes, totalBytes, percentage }) =>
    `${volumes.length > 1 ? `${path}: ` : ""}${percentage}%, ${formatBytes(usedBytes)} of ${formatBytes(totalBytes)}`);
  return [texts.join("; "), volumes.some(({ percentage }) => percentage > 85) ? "warning" : ""];
}

function describeMasterState(master, leaderId) {
  if (master.member.server_id === leaderId) return ["leader", "good"];
  if (!master.is_live) return ["down", "bad"];
  return master.member.is_learner ? ["joining", "warning"] : ["follower", ""];
}

// `columns` maps a heading to a function that returns a text, a node, or a text and a class.
function drawTable(id, rows, columns) {
  const createCell = (content) =>
    Array.isArray(content) ? createElement("td", content[1], content[0]) : createElement("td", "", content);
  updateChildren(document.getElementById(id),
    createElement("tr", "", ...Object.keys(columns).map((name) => createElement("th", "", name))),
    ...rows.map((row) =>
      createElement("tr", "", ...Object.values(columns).map((getCell) => createCell(getCell(row))))));
}

function drawChart(chart, processes, now) {
  const value = chart.combineValues(processes.map((process) => getMetric(process, chart.metric)));
  chart.samples = [...chart.samples.filter((old) => now - old.time < CHART_WINDOW_MS), { time: now, value }];
  const windowMs = Math.max(MIN_CHART_WINDOW_MS, now - chart.samples[0].time);
  const peak = findMaximum(chart.samples.map((sample) => sample.value));
  // A period without data is a gap between two segments.
  const segments = [];
  chart.samples.forEach((sample, index) => {
    if (index === 0 || sample.time - chart.samples[index - 1].time > MAX_DATA_AGE_MS) segments.push([]);
    segments.at(-1).push([100 - (100 * (now - sample.time)) / windowMs, 98 - (90 * sample.value) / (peak || 1)]);
  });
  const plot = createShape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" },
    ...segments.flatMap((points) => [
      createShape("polygon", { points: [[points[0][0], 100], ...points, [points.at(-1)[0], 100]].join(" ") }),
      createShape("polyline", { points: points.join(" ") }),
    ]));
  const axis = createElement("div", "label axis",
    createElement("span", "", `last ${Math.round(windowMs / 1000)} s`),
    createElement("span", "", `peak: ${chart.formatValue(peak)}`));
  return createPanel(chart.title, chart.formatValue(value), "", plot, axis);
}

function drawSummary({ servers, health, open_scans: scans }) {
  const liveCount = servers.filter((server) => server.is_live).length;
  const sumMetric = (name) => sumValues(servers.map((server) => getMetric(server, name)));
  updateChildren(document.getElementById("summary"),
    createPanel("Live tablet servers", `${liveCount} of ${servers.length}`,
      liveCount === 0 ? "bad" : liveCount < servers.length ? "warning" : ""),
    createPanel("Tablets", health.tablet_count, ""),
    createPanel("Unavailable", health.unavailable_count, health.unavailable_count ? "bad" : ""),
    createPanel("Under-replicated", health.under_replicated_count,
      health.under_replicated_count ? "warning" : ""),
    createPanel("Running copies", health.moving_count, ""),
    createPanel("Oldest open query", scans.length ? formatAge(scans[0].max_age_ms) : "none", ""),
    createPanel("Files of all replicas", formatBytes(sumMetric("nyala_disk_bytes")), ""));
}

// A partial sum would look like a smaller table.
const showStatistic = (name, formatValue) => ({ statistics }) =>
  statistics.unreported_tablet_count ? ["unknown", "warning"] : formatValue(Number(statistics[name]));

const STATISTICS_COLUMNS = {
  "Estimated rows": showStatistic("row_count", formatUpperBound),
  "Flushed size of one replica": showStatistic("disk_bytes", formatBytes),
};

function drawTables(status, tables) {
  drawTable("tables", tables, {
    Name: (entry) => createTableLink(entry.table.table_id, entry.table.name),
    Health: (entry) => describeHealth(entry.health),
    Tablets: (entry) => entry.health.tablet_count,
    Replicas: (entry) => entry.table.replication_factor,
    ...STATISTICS_COLUMNS,
    "History window": (entry) => `${entry.table.history_window_ms / 1000} s`,
  });
  drawTable("scans", status.open_scans, {
    Table: (scans) => createTableLink(scans.table_id, scans.table_name),
    State: (scans) => (scans.is_lease ? "held by a cursor or transaction" : "running"),
    Count: (scans) => scans.count,
    Oldest: (scans) => formatAge(scans.max_age_ms),
  });
  const showMetric = (name, formatValue) => (server) =>
    server.is_live ? formatValue(getMetric(server, name)) : "";
  drawTable("servers", status.servers, {
    Address: (server) => server.address,
    State: describeServerState,
    Rack: (server) => server.rack,
    Replicas: (server) => server.replica_count,
    Leaders: (server) => server.leader_count,
    "Rows/s": showMetric("nyala_written_rows_total:rate", formatCount),
    "Write p99": showMetric("nyala_write_seconds:p99", formatSeconds),
    "Scan request p99": showMetric("nyala_scan_seconds:p99", formatSeconds),
    Scans: showMetric("nyala_running_scans", formatCount),
    "Most rowsets": showMetric("nyala_max_rowsets", formatCount),
    Memory: showMetric("nyala_memory_bytes", formatBytes),
    Limit: showMetric("nyala_memory_limit_bytes", formatBytes),
    "Tablet files": showMetric("nyala_disk_bytes", formatBytes),
    Disks: describeVolumes,
  });
  drawTable("masters", status.masters, {
    Address: (master) => master.member.address,
    State: (master) => describeMasterState(master, status.leader_id),
    "Server ID": (master) => formatId(master.member.server_id),
    Console: (master) => (master.is_live && createConsoleLink(master.member.address)) || "",
  });
  drawTable("gateways", status.gateways, {
    Address: (gateway) => gateway.address,
    State: (gateway) => (gateway.is_live ? ["live", "good"] : ["down", "bad"]),
  });
}

function drawStatements(statements, masters) {
  const addresses = masters.map((master) => master.member.address).join(",");
  drawTable("statements", statements.slice(0, MAX_LISTED_STATEMENT_COUNT), {
    Age: (statement) => formatAge(statement.age_ms),
    User: (statement) => statement.user_name,
    Gateway: (statement) => statement.gateway,
    Text: (statement) => [statement.query, "statement"],
    "To cancel it": (statement) =>
      createElement("code", "", `nyala statement cancel ${statement.id} --dir DIRECTORY`),
  });
  updateText(document.getElementById("cancel-flags"), statements.length === 0 ? "" :
    `DIRECTORY is that of a local cluster. For any other, use --masters ${addresses} and its --credentials instead.`);
  const omittedCount = statements.length - MAX_LISTED_STATEMENT_COUNT;
  updateText(document.getElementById("omitted-statements"),
    omittedCount > 0 ? `nyala statement list shows ${omittedCount} more.` : "");
}

// `table` is null if it does not exist.
function drawTablePage(table) {
  updateText(document.getElementById("table-name"), table?.name ?? "This table does not exist");
  drawTable("columns", table?.columns ?? [], {
    Name: (column) => column.name,
    Type: (column) => column.type,
    Nullable: (column) => (column.is_nullable ? "yes" : "no"),
    "Primary key position": (column) => column.key_position || "",
  });
  const createReplicaLabel = (replica) => createElement("span", replica.is_healthy ? "" : "bad",
    replica.address, replica.is_leader ? " (leader)" : "", replica.is_learner ? " (copying)" : "",
    replica.is_healthy || replica.is_learner ? "" : " (down)", "\u2003");
  drawTable("tablets", table?.tablets ?? [], {
    ID: (tablet) => tablet.tablet_id,
    Health: (tablet) => describeHealth(tablet.health, false),
    Bucket: (tablet) => (tablet.subbucket ? `${tablet.bucket} (${tablet.subbucket})` : tablet.bucket),
    Range: (tablet) => tablet.range,
    Replicas: (tablet) => createElement("span", "", ...tablet.replicas.map(createReplicaLabel)),
    ...STATISTICS_COLUMNS,
  });
}

function drawBadge([text, className]) {
  const badge = document.getElementById("health");
  updateText(badge, text);
  badge.className = `badge ${className}`;
}

function drawProblems(problems) {
  const [first = ["healthy", "good"], ...others] = problems;
  drawBadge([first[0] + (others.length ? `, and ${others.length} more` : ""), first[1]]);
  const list = document.getElementById("problems");
  list.hidden = problems.length === 0;
  updateChildren(list, ...problems.slice(0, MAX_LISTED_PROBLEM_COUNT)
    .map(([text, className]) => createElement("li", className, text)));
}

// Has its own timer, so that it does not depend on any request ending.
function drawStaleness() {
  const ageMs = Date.now() - pageState.updateTime;
  const isStale = pageState.error !== null || ageMs > MAX_DATA_AGE_MS;
  const banner = document.getElementById("stale");
  document.body.classList.toggle("stale", isStale);
  banner.hidden = !isStale;
  if (!isStale) return banner.replaceChildren();
  drawBadge(["stale", "bad"]);
  // The links are created once, so that a redraw does not swallow a click.
  if (!banner.hasChildNodes()) {
    const links = pageState.consoles
      .filter((each) => !each.is_local && !pageState.downMasters.includes(each.master_address))
      .map((each) => createConsoleLink(each.master_address));
    banner.append(createElement("span", ""), links.length ? " Other consoles, which ask for the password of --http-password-file again:" : "", ...links);
  }
  banner.firstChild.textContent =
    `These figures are ${formatAge(ageMs)} old. ${pageState.error ?? "This master does not respond."}`;
}

// Returns null for status 404.
async function fetchJson(path) {
  // Without credentials in the address, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("This master does not respond.");
  });
  if (response.status === 404) return null;
  if (response.status === 503) throw new Error("This master cannot reach a leading master.");
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function drawPage(status, activity, details, showsTable) {
  const now = Date.now();
  updateText(document.getElementById("cluster"), `cluster ${formatId(status.cluster_id)}`);
  updateChildren(document.getElementById("charts"),
    ...CHARTS.map((chart) => drawChart(chart, [...status.servers, ...activity.gateways], now)));
  drawProblems(status.problems.map((each) => [each.description, each.is_critical ? "bad" : "warning"]));
  document.getElementById("overview").hidden = showsTable;
  document.getElementById("table-page").hidden = !showsTable;
  if (showsTable) return drawTablePage(details);
  drawSummary(status);
  drawStatements(activity.statements, status.masters);
  drawTables(status, details.tables);
}

// A later call supersedes this one and its timer.
async function refreshPage() {
  const refreshNumber = ++pageState.refreshNumber;
  const isSuperseded = () => refreshNumber !== pageState.refreshNumber;
  const tableId = /^#table=(\d+)$/.exec(location.hash)?.[1];
  try {
    const [status, activity, details] = await Promise.all([
      fetchJson("api/status"),
      fetchJson("api/statements"),
      fetchJson(tableId ? `api/tables/${tableId}` : "api/tables"),
      fetchJson("api/consoles").then((response) => (pageState.consoles = response.consoles)),
    ]);
    if (isSuperseded()) return;
    pageState.downMasters = status.masters.filter((each) => !each.is_live).map((each) => each.member.address);
    drawPage(status, activity, details, tableId !== undefined);
    if (tableId !== pageState.tableId) scrollTo(0, 0);
    Object.assign(pageState, { updateTime: Date.now(), error: null, tableId });
  } catch (error) {
    if (isSuperseded()) return;
    pageState.error = error.message;
  }
  drawStaleness();
  setTimeout(() => isSuperseded() || refreshPage(), REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", refreshPage);
setInterval(drawStaleness, 500);
refreshPage();
