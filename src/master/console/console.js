// Polls the master and draws the page. Names come from users, so they only ever become text nodes.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
// Above the two seconds for which the page's master tries to reach the leading one.
const REQUEST_TIMEOUT_MS = 3000;
const MAX_DATA_AGE_MS = 5500;
const MAX_LISTED_PROBLEM_COUNT = 20;
const MAX_LISTED_STATEMENT_COUNT = 20;
const MIN_CHART_WINDOW_MS = 30 * 1000;
const DEFAULT_PERIOD_SECONDS = 300;
// A longer period costs the masters more, and so is read less often.
const MIN_HISTORY_INTERVAL_MS = 5000;
const HISTORY_INTERVAL_MS_PER_SECOND = 15;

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
const formatTime = (seconds) => formatScaled(seconds * 1000, 1000, [" ms", " s"]);
// A server reports the percentile of an interval without requests as 0.
const formatSeconds = (seconds) => (seconds === 0 ? "no requests" : formatTime(seconds));
const formatByteRate = (bytes) => `${formatBytes(bytes)}/s`;
const formatAge = (ms) => (ms < 120000 ? `${Math.floor(ms / 1000)} s` : `${Math.floor(ms / 60000)} min`);
const formatId = (id) => BigInt(id).toString(16).padStart(16, "0");

const getMetric = (server, name) => server.metrics.find((each) => each.name === name)?.value ?? 0;
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const findMaximum = (values) => Math.max(0, ...values);

// The title and the formatter of each metric of chart_history.cc.
const CHARTS = {
  "nyala_gateway_statement_seconds:rate": ["SQL statements per second", formatRate],
  "nyala_gateway_statement_seconds:p99": ["SQL statement p99, slowest gateway", formatSeconds],
  "nyala_gateway_errors_total:rate": ["SQL errors and rejections per second", formatRate],
  "nyala_scan_cpu_seconds_total:rate": ["CPUs used by scans", formatRate],
  "nyala_written_rows_total:rate": ["Rows written per second", formatCount],
  "nyala_write_seconds:p99": ["Write p99, slowest server", formatSeconds],
  "nyala_scanned_rows_total:rate": ["Rows scanned per second", formatCount],
  "nyala_scan_seconds:p99": ["Scan request p99, slowest server", formatSeconds],
  "nyala_safe_time_wait_seconds:p99": ["Safe-time wait p99, slowest server", formatSeconds],
  "nyala_memory_bytes": ["Memory", formatBytes],
  "nyala_history_bytes": ["Old row versions", formatBytes],
  "nyala_unflushed_bytes": ["Unflushed writes", formatBytes],
  "nyala_merge_backlog": ["Delta depth: most rowsets awaiting a merge", formatCount],
  "nyala_max_rowsets": ["Most rowsets in one replica", formatCount],
  "nyala_running_scans": ["Running scan requests", formatCount],
  "nyala_copy_sent_bytes_total:rate": ["Replica copy traffic", formatByteRate],
};

// `updateTime` is on the wall clock, which unlike performance.now() runs while the computer sleeps.
const pageState = {
  updateTime: Date.now(), error: null, consoles: [], downMasters: [], refreshNumber: 0, showsTable: false,
  charts: null, topStatements: [], historyHash: null, historyTime: 0,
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

const makeTableHash = (table, name) => `#${new URLSearchParams({ table, name })}`;
const createTableLink = (id, name) => createLink(makeTableHash(id, name), name);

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

const getChartWindowMs = ({ points }) => Math.max(MIN_CHART_WINDOW_MS, points[0]?.age_ms ?? 0);

function drawChart(charts, index) {
  const [title, formatValue] = CHARTS[charts.metrics[index]];
  const windowMs = getChartWindowMs(charts);
  const getX = (ageMs) => 100 - (100 * ageMs) / windowMs;
  const peak = findMaximum(charts.points.map((point) => point.values[index]));
  const segments = [];
  for (const point of charts.points) {
    if (point.follows_gap) segments.push([]);
    segments.at(-1).push([getX(point.age_ms), 98 - (90 * point.values[index]) / (peak || 1)]);
  }
  const { since, until } = getPeriod();
  const selection = isPeriodChosen() ? [createShape("rect", {
    x: getX(charts.time_ms - 1000 * since), width: (100000 * Math.max(0, until - since)) / windowMs, height: 100,
  })] : [];
  const plot = createShape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...selection,
    ...segments.flatMap((points) => [
      createShape("polygon", { points: [[points[0][0], 100], ...points, [points.at(-1)[0], 100]].join(" ") }),
      createShape("polyline", { points: points.join(" ") }),
    ]));
  const axis = createElement("div", "label axis",
    createElement("span", "", `last ${formatAge(windowMs)}`),
    createElement("span", "", `peak: ${formatValue(peak)}`));
  return createPanel(title, formatValue(charts.points.at(-1)?.values[index] ?? 0), "", plot, axis);
}

// The address has the period, so that it survives a reload and can be passed on.
const getParameter = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
const isPeriodChosen = () => getParameter("since") !== null;

// Returns Unix seconds.
function getPeriod() {
  if (isPeriodChosen()) return { since: Number(getParameter("since")), until: Number(getParameter("until")) };
  const until = Math.ceil(pageState.charts.time_ms / 1000);
  return { since: until - Number(getParameter("last") ?? DEFAULT_PERIOD_SECONDS), until };
}

function choosePeriod(since, until) {
  location.hash = new URLSearchParams({ since, until });
}

function chooseClickedPeriod(event) {
  const box = event.target.closest("svg")?.getBoundingClientRect();
  if (!box) return;
  const ageMs = (getChartWindowMs(pageState.charts) * (box.right - event.clientX)) / box.width;
  const minute = 60 * Math.floor((pageState.charts.time_ms - ageMs) / 60000);
  choosePeriod(minute - 60, minute + 120);
  document.getElementById("top-heading").scrollIntoView({ block: "center" });
}

function chooseTypedPeriod() {
  const [since, until] = ["since", "until"].map((id) => Date.parse(document.getElementById(id).value) / 1000);
  if (since >= 0 && until >= 0) choosePeriod(since, until);
}

function drawPeriod({ since_seconds: since, until_seconds: until }) {
  document.getElementById("preset").value = isPeriodChosen() ? "" : getParameter("last") ?? DEFAULT_PERIOD_SECONDS;
  for (const [id, seconds] of Object.entries({ since, until })) {
    const input = document.getElementById(id);
    const localTimeMs = 1000 * seconds - 60000 * new Date(1000 * seconds).getTimezoneOffset();
    if (input !== document.activeElement) input.value = new Date(localTimeMs).toISOString().slice(0, 16);
  }
}

function drawTopStatements() {
  const order = document.getElementById("order").value;
  const statements = pageState.topStatements.toSorted((left, right) => right[order] - left[order]);
  drawTable("top", statements.slice(0, MAX_LISTED_STATEMENT_COUNT), {
    Text: (statement) => [statement.query, "statement"],
    User: ({ user_name: user, resource_group: group }) => (group ? `${user} (${group})` : user),
    Calls: (statement) => formatCount(statement.call_count),
    Errors: ({ error_count: count }) => [formatCount(count), count ? "bad" : ""],
    "CPU time": (statement) => formatTime(statement.cpu_seconds),
    "Total time": (statement) => formatTime(statement.total_seconds),
    Waits: (statement) => formatTime(statement.wait_seconds),
    Mean: (statement) => formatTime(statement.total_seconds / (statement.call_count || 1)),
    "Slowest call": (statement) => formatTime(statement.max_seconds),
    "Slowest server": (statement) => statement.slowest_server,
  });
}

// Its failure does not make the page stale.
async function refreshTopStatements() {
  const { hash } = location;
  const { since, until } = getPeriod();
  const intervalMs = Math.max(MIN_HISTORY_INTERVAL_MS, (until - since) * HISTORY_INTERVAL_MS_PER_SECOND);
  if (hash === pageState.historyHash && Date.now() - pageState.historyTime < intervalMs) return;
  Object.assign(pageState, { historyHash: hash, historyTime: Date.now() });
  let note = "Click a chart to see the statements that ended around that time.";
  let statements = [];
  try {
    if (since >= until) throw new Error("The period must end after its start.");
    const response = await fetch(makeUrl(`api/history/${since}-${until}`));
    if (!response.ok) throw new Error(await response.text());
    const top = await response.json();
    if (hash === location.hash) drawPeriod(top);
    statements = top.statements;
    if (statements.length === 0) note = "No statement ended in this period.";
  } catch (error) {
    note = error.message;
  }
  if (hash !== location.hash) return;
  pageState.topStatements = statements;
  drawTopStatements();
  updateText(document.getElementById("top-note"), note);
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

// Without credentials in the address, which fetch refuses.
const makeUrl = (path) => new URL(path, location.origin + location.pathname);

// Returns null for status 404.
async function fetchJson(path) {
  const response = await fetch(makeUrl(path), { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch(() => {
    throw new Error("This master does not respond.");
  });
  if (response.status === 404) return null;
  if (response.status === 503) throw new Error("This master cannot reach a leading master.");
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// A rewrite gives a table another ID and a rename another name, so the address has both.
async function fetchTable(id, name) {
  let table = await fetchJson(`api/tables/${id}`);
  if (table === null) {
    const { tables } = await fetchJson("api/tables");
    id = tables.find((entry) => entry.table.name === name)?.table.table_id;
    table = id === undefined ? null : await fetchJson(`api/tables/${id}`);
  }
  return table && { ...table, id };
}

function drawPage(status, activity, details, showsTable) {
  const { charts } = pageState;
  updateText(document.getElementById("cluster"), `cluster ${formatId(status.cluster_id)}`);
  updateChildren(document.getElementById("charts"), ...charts.metrics.map((_, index) => drawChart(charts, index)));
  drawProblems(status.problems.map((each) => [each.description, each.is_critical ? "bad" : "warning"]));
  document.getElementById("overview").hidden = showsTable;
  document.getElementById("table-page").hidden = !showsTable;
  const hash = showsTable && details ? makeTableHash(details.id, details.name) : location.hash;
  if (hash !== location.hash) location.replace(hash);
  if (showsTable) return drawTablePage(details);
  refreshTopStatements();
  drawSummary(status);
  drawStatements(activity.statements, status.masters);
  drawTables(status, details.tables);
}

// A later call supersedes this one and its timer.
async function refreshPage() {
  const refreshNumber = ++pageState.refreshNumber;
  const isSuperseded = () => refreshNumber !== pageState.refreshNumber;
  const showsTable = /^\d+$/.test(getParameter("table"));
  try {
    const [status, activity, details, charts] = await Promise.all([
      fetchJson("api/status"),
      fetchJson("api/statements"),
      showsTable ? fetchTable(getParameter("table"), getParameter("name")) : fetchJson("api/tables"),
      fetchJson("api/charts"),
      fetchJson("api/consoles").then((response) => (pageState.consoles = response.consoles)),
    ]);
    if (isSuperseded()) return;
    pageState.downMasters = status.masters.filter((each) => !each.is_live).map((each) => each.member.address);
    pageState.charts = charts;
    drawPage(status, activity, details, showsTable);
    if (showsTable !== pageState.showsTable) scrollTo(0, 0);
    Object.assign(pageState, { updateTime: Date.now(), error: null, showsTable });
  } catch (error) {
    if (isSuperseded()) return;
    pageState.error = error.message;
  }
  drawStaleness();
  setTimeout(() => isSuperseded() || refreshPage(), REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", refreshPage);
document.getElementById("charts").addEventListener("click", chooseClickedPeriod);
document.getElementById("preset").addEventListener("change", ({ target }) => (location.hash = `last=${target.value}`));
document.getElementById("order").addEventListener("change", drawTopStatements);
for (const id of ["since", "until"]) document.getElementById(id).addEventListener("change", chooseTypedPeriod);
setInterval(drawStaleness, 500);
refreshPage();
