// Polls the master and draws the page. Names come from users, so they only ever become text nodes.
"use strict";

const REFRESH_INTERVAL_MS = 2000;
const CHART_WINDOW_MS = 5 * 60 * 1000;
const MIN_CHART_WINDOW_MS = 30 * 1000;

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= base && index < units.length - 1; index++) value /= base;
  return Number(value.toPrecision(value >= 1000 ? 4 : 3)) + units[index];
}

const formatCount = (count) => formatScaled(Math.round(count), 1000, ["", " k", " M", " G", " T"]);
const formatBytes = (bytes) =>
  formatScaled(Math.round(bytes), 1024, [" B", " KiB", " MiB", " GiB", " TiB"]);
const formatSeconds = (seconds) => formatScaled(seconds * 1000, 1000, [" ms", " s"]);
const formatByteRate = (bytes) => `${formatBytes(bytes)}/s`;
const formatId = (id) => BigInt(id).toString(16).padStart(16, "0");

const getMetric = (server, name) => server.metrics.find((each) => each.name === name)?.value ?? 0;
const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);
const findMaximum = (values) => Math.max(0, ...values);

// Each has a title, a metric, the function that combines the servers' values, and a formatter.
const CHARTS = [
  ["Rows written per second", "nyala_written_rows_total:rate", sumValues, formatCount],
  ["Write p99, slowest server", "nyala_write_seconds:p99", findMaximum, formatSeconds],
  ["Rows scanned per second", "nyala_scanned_rows_total:rate", sumValues, formatCount],
  ["Query p99, slowest server", "nyala_scan_seconds:p99", findMaximum, formatSeconds],
  ["Safe-time wait p99, slowest server", "nyala_safe_time_wait_seconds:p99", findMaximum, formatSeconds],
  ["Memory", "nyala_memory_bytes", sumValues, formatBytes],
  ["Old row versions", "nyala_history_bytes", sumValues, formatBytes],
  ["Unflushed writes", "nyala_unflushed_bytes", sumValues, formatBytes],
  ["Delta depth: most rowsets awaiting a merge", "nyala_merge_backlog", findMaximum, formatCount],
  ["Most rowsets in one replica", "nyala_max_rowsets", findMaximum, formatCount],
  ["Running scans", "nyala_running_scans", sumValues, formatCount],
  ["Replica copy traffic", "nyala_copy_sent_bytes_total:rate", sumValues, formatByteRate],
].map(([title, metric, combineValues, formatValue]) => ({
  title, metric, combineValues, formatValue, samples: [],
}));

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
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
function describeHealth(health) {
  if (health.unavailable_count) return [`${health.unavailable_count} unavailable`, "bad"];
  if (health.leaderless_count) return [`${health.leaderless_count} leaderless`, "bad"];
  if (health.under_replicated_count) {
    return [`${health.under_replicated_count} under-replicated`, "warning"];
  }
  return ["healthy", "good"];
}

function describeServerState(server) {
  if (!server.is_live) return [server.is_replaced ? "replaced" : "down", "bad"];
  if (getMetric(server, "nyala_disk_full")) return ["disk full", "bad"];
  if (server.mode === "SERVER_MODE_MAINTENANCE") return ["maintenance", "warning"];
  if (server.mode === "SERVER_MODE_DECOMMISSIONING") return ["leaving", "warning"];
  return ["live", "good"];
}

function describeMasterState(master, leaderId) {
  if (master.member.server_id === leaderId) return ["leader", "good"];
  if (!master.is_live) return ["down", "bad"];
  return master.member.is_learner ? ["joining", "warning"] : ["follower", ""];
}

// `columns` maps a heading to a function that returns a text, or a text and a class.
function drawTable(id, rows, columns) {
  const createCell = (content) =>
    Array.isArray(content) ? createElement("td", content[1], content[0]) : createElement("td", "", content);
  document.getElementById(id).replaceChildren(
    createElement("tr", "", ...Object.keys(columns).map((name) => createElement("th", "", name))),
    ...rows.map((row) =>
      createElement("tr", "", ...Object.values(columns).map((getCell) => createCell(getCell(row))))));
}

function drawChart(chart, servers, now) {
  const value = chart.combineValues(servers.map((server) => getMetric(server, chart.metric)));
  chart.samples = [...chart.samples.filter((old) => now - old.time < CHART_WINDOW_MS), { time: now, value }];
  const windowMs = Math.max(MIN_CHART_WINDOW_MS, now - chart.samples[0].time);
  const peak = findMaximum(chart.samples.map((sample) => sample.value));
  const points = chart.samples.map((sample) => [
    100 - (100 * (now - sample.time)) / windowMs,
    98 - (90 * sample.value) / (peak || 1),
  ]);
  const plot = createShape("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" },
    createShape("polygon", { points: [[points[0][0], 100], ...points, [100, 100]].join(" ") }),
    createShape("polyline", { points: points.join(" ") }));
  const axis = createElement("div", "label axis",
    createElement("span", "", `last ${Math.round(windowMs / 1000)} s`),
    createElement("span", "", `peak ${chart.formatValue(peak)}`));
  return createPanel(chart.title, chart.formatValue(value), "", plot, axis);
}

function drawSummary({ servers, health }) {
  const liveCount = servers.filter((server) => server.is_live).length;
  const sumMetric = (name) => sumValues(servers.map((server) => getMetric(server, name)));
  document.getElementById("summary").replaceChildren(
    createPanel("Live tablet servers", `${liveCount} of ${servers.length}`,
      liveCount < servers.length ? "warning" : ""),
    createPanel("Tablets", health.tablet_count, ""),
    createPanel("Unavailable", health.unavailable_count, health.unavailable_count ? "bad" : ""),
    createPanel("Under-replicated", health.under_replicated_count,
      health.under_replicated_count ? "warning" : ""),
    createPanel("Running copies", health.moving_count, ""),
    createPanel("Running scans", sumMetric("nyala_running_scans"), ""),
    createPanel("Disk, all replicas", formatBytes(sumMetric("nyala_disk_bytes")), ""));
}

function drawTables(status, tables) {
  drawTable("tables", tables, {
    Name: (entry) => entry.table.name,
    Health: (entry) => describeHealth(entry.health),
    Tablets: (entry) => entry.health.tablet_count,
    Replicas: (entry) => entry.table.replication_factor,
    Rows: (entry) => formatCount(Number(entry.statistics.row_count)),
    "Size of one replica": (entry) => formatBytes(Number(entry.statistics.disk_bytes)),
    "History window": (entry) => `${entry.table.history_window_ms / 1000} s`,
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
    "Query p99": showMetric("nyala_scan_seconds:p99", formatSeconds),
    Scans: showMetric("nyala_running_scans", formatCount),
    "Most rowsets": showMetric("nyala_max_rowsets", formatCount),
    Memory: showMetric("nyala_memory_bytes", formatBytes),
    Limit: showMetric("nyala_memory_limit_bytes", formatBytes),
    Disk: showMetric("nyala_disk_bytes", formatBytes),
  });
  drawTable("masters", status.masters, {
    Address: (master) => master.member.address,
    State: (master) => describeMasterState(master, status.leader_id),
    "Server ID": (master) => formatId(master.member.server_id),
  });
}

function drawBadge([text, className]) {
  const badge = document.getElementById("health");
  badge.textContent = text;
  badge.className = `badge ${className}`;
}

async function fetchJson(path) {
  // Without credentials in the address, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname));
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function refreshPage() {
  const errorText = document.getElementById("error");
  try {
    const [status, { tables }] = await Promise.all(["api/status", "api/tables"].map(fetchJson));
    const now = performance.now();
    document.getElementById("cluster").textContent = `cluster ${formatId(status.cluster_id)}`;
    document.getElementById("charts").replaceChildren(
      ...CHARTS.map((chart) => drawChart(chart, status.servers, now)));
    drawBadge(describeHealth(status.health));
    drawSummary(status);
    drawTables(status, tables);
    errorText.hidden = true;
  } catch (error) {
    drawBadge(["no leading master", "bad"]);
    errorText.textContent = `The figures below are not current: ${error.message}`;
    errorText.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
