// @ts-check
// Keys and names come from users. They reach the page only as text nodes.

/**
 * @typedef {{time: number, write_rate: number, read_rate: number, write_p99: ?number, read_p99: ?number}} Point
 * @typedef {Record<string, any>} Row A node, shard or purge, as defined in console.go.
 * @typedef {[title: string, getContent: (row: Row) => string | Node, className?: string]} Column
 */

const REFRESH_MILLISECONDS = 2000;
/** Points further apart than this are not joined: nobody watched in between. */
const MAX_GAP_MILLISECONDS = 16000;

/** @param {string} selector @returns {HTMLElement} */
const findElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));

/** @param {string} tag @param {string} className @param {...(string | Node)} children */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @param {number} value */
const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
/** @param {number} count @param {string} noun */
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
/** @param {number} seconds */
const formatLatency = (seconds) => `${(seconds * 1000).toLocaleString("en-US", { maximumSignificantDigits: 3 })} ms`;
/** @param {number} milliseconds */
const formatTime = (milliseconds) => new Date(milliseconds).toLocaleTimeString("en-GB");
/** @param {number} milliseconds */
const formatDate = (milliseconds) => new Date(milliseconds).toLocaleString("sv-SE");

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {string} section @param {?Row[]} rows @param {string} emptyText @param {Column[]} columns */
function renderTable(section, rows, emptyText, columns) {
  const heading = createElement("tr", "", ...columns.map(([title, , className = ""]) => createElement("th", className, title)));
  const lines = (rows ?? []).map((row) =>
    createElement("tr", "", ...columns.map(([, getContent, className = ""]) => createElement("td", className, getContent(row)))));
  findElement(`#${section} table`).replaceChildren(...(lines.length ? [heading, ...lines] : [createElement("caption", "muted", emptyText)]));
}

/**
 * @param {string} section @param {Point[]} points
 * @param {Record<string, (point: Point) => ?number>} series @param {(value: number) => string} formatValue
 * @param {number} idleMaximum The top of the axis while every value is zero.
 */
function renderChart(section, points, series, formatValue, idleMaximum) {
  const chart = findElement(`#${section} svg`);
  const [left, right, top, bottom] = [62, chart.clientWidth - 4, 12, chart.clientHeight - 22];
  const endTime = points.at(-1)?.time ?? Date.now();
  const startTime = Math.min(points[0]?.time ?? endTime, endTime - 30000);
  const highest = Math.max(0, ...points.flatMap((point) => Object.values(series).map((getValue) => getValue(point) ?? 0))) || idleMaximum;
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const maximum = magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= highest) ?? 10);
  const getY = (/** @type {number} */ value) => bottom - (value / maximum) * (bottom - top);

  chart.replaceChildren(
    ...[0, maximum / 2, maximum].flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value))]),
    createShape("text", { x: left, y: bottom + 17 }, formatTime(startTime)),
    createShape("text", { x: right, y: bottom + 17, "text-anchor": "end" }, formatTime(endTime)));
  const legend = findElement(`#${section} .legend`);
  legend.replaceChildren();
  for (const [name, getValue] of Object.entries(series)) {
    let path = "";
    let previousTime = 0;
    for (const point of points) {
      const value = getValue(point);
      if (value !== null) {
        const x = left + ((point.time - startTime) / (endTime - startTime)) * (right - left);
        path += `${point.time - previousTime > MAX_GAP_MILLISECONDS ? "M" : "L"}${x},${getY(value)}h0`;
      }
      previousTime = value === null ? 0 : point.time;
    }
    chart.append(createShape("path", { class: name, d: path }));
    const latest = points.length ? getValue(points[points.length - 1]) : null;
    legend.append(createElement("span", name, `● ${name}: ${latest === null ? "–" : formatValue(latest)}`));
  }
}

/** @param {string} className @param {string} verdict @param {string} detail */
function renderHealth(className, verdict, detail) {
  findElement("#health").className = className;
  findElement("#verdict").textContent = verdict;
  findElement("#detail").textContent = detail;
}

/** @param {Row} state */
function renderSummary(state) {
  /** @type {Row[]} */
  const answering = state.nodes.filter((/** @type {Row} */ node) => node.state !== "unreachable");
  const directoryNote = state.directory_problem && ` The directory is unavailable: ${state.directory_problem}.`;
  if (state.is_available && state.put_refusing_shard_count > 0) {
    renderHealth("bad", "Puts refused",
      `${state.put_refusing_shard_count} of ${formatCount(state.shard_count, "shard")} refuse puts; "tidemark status" says why.${directoryNote}`);
  } else if (state.is_available) {
    const isDegraded = state.under_replicated_shard_count > 0 || answering.length < state.nodes.length || directoryNote;
    renderHealth(isDegraded ? "warning" : "good", isDegraded ? "Available, degraded" : "Available",
      `Every shard serves reads and writes. Tolerates ${formatCount(state.tolerated_failure_count, "more node failure")}.${directoryNote}`);
  } else {
    renderHealth("bad", "Unavailable", `${state.unavailable_shard_count} of ${formatCount(state.shard_count, "shard")} cannot serve.${directoryNote}`);
  }
  findElement("#identity").textContent = `Cluster ${state.cluster_id}, as seen from node ${state.node_id}`;
  const sumField = (/** @type {string} */ field) => answering.reduce((sum, node) => sum + node[field], 0);
  findElement("#totals").replaceChildren(...[
    ["Nodes that answer", `${formatNumber(answering.length)} of ${formatNumber(state.nodes.length)}`],
    ["Shards", formatNumber(state.shard_count)],
    ["Under-replicated", formatNumber(state.under_replicated_shard_count)],
    ["Stored, all replicas", formatBytes(sumField("stored_bytes"))],
    ["CPU cores in use", sumField("core_count").toFixed(2)],
  ].map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
}

/** @param {Row[]} nodes */
function renderNodes(nodes) {
  /** @param {string} title @param {(node: Row) => string} format @returns {Column} */
  const createMeasure = (title, format) => [title, (node) => (node.state === "unreachable" ? "–" : format(node)), "number"];
  const getClass = (/** @type {Row} */ node) => (node.state === "up" ? "good" : node.state === "unreachable" ? "bad" : "warning");
  renderTable("nodes", [...nodes].sort((left, right) => Number(left.state === "up") - Number(right.state === "up")), "", [
    ["Node", (node) => node.id],
    ["State", (node) => createElement("span", getClass(node), `●\u00a0${node.state}`)],
    ["Address", (node) => node.address],
    ["Zone", (node) => node.zone || "–", "short"],
    createMeasure("Replicas", (node) => formatNumber(node.replica_count)),
    createMeasure("Leaders", (node) => formatNumber(node.leader_count)),
    createMeasure("Cores", (node) => node.core_count.toFixed(2)),
    createMeasure("Memory", (node) => formatBytes(node.resident_bytes)),
    createMeasure("Data", (node) => formatBytes(node.stored_bytes)),
    createMeasure("Disk free", (node) => formatBytes(node.disk_available_bytes)),
    createMeasure("Version", (node) => node.version),
  ]);
}

/** @param {Row} purge */
function describeErasure(purge) {
  if (purge.is_erased) return createElement("span", "good", "●\u00a0erased from every disk");
  const progress = Object.assign(document.createElement("progress"), { value: purge.deadline_fraction, title: "Share of the erasure deadline that has passed" });
  const isOverdue = purge.deadline_fraction >= 1;
  const description = createElement("span", isOverdue ? "bad" : "", progress, `${isOverdue ? "overdue: " : ""}${purge.delay}`);
  return Object.assign(description, { title: purge.delay_details });
}

/** @param {Row} state */
function renderState(state) {
  renderSummary(state);
  renderNodes(state.nodes);
  const points = state.points ?? [];
  renderChart("throughput", points, { writes: (point) => point.write_rate, reads: (point) => point.read_rate }, formatNumber, 10);
  renderChart("latency", points, { writes: (point) => point.write_p99, reads: (point) => point.read_p99 }, formatLatency, 0.01);
  findElement("#problems").hidden = !state.problems?.length;
  renderTable("problems", state.problems, "", [
    ["Shards", (group) => createElement("span", group.is_available ? "warning" : "bad",
      `${formatNumber(group.shard_count)}\u00a0${group.is_available ? "under\u2011replicated" : "unavailable"}`)],
    ["Reason", (group) => group.explanation],
    ["First span", (group) => group.first_span, "key"]]);
  renderTable("shards", state.hot_shards, "No shard is known.", [
    ["Shard", (shard) => shard.id],
    ["Span", (shard) => shard.span, "key"],
    ["Leader", (shard) => (shard.leader_node_id ? `node ${shard.leader_node_id}` : "none"), "number"],
    ["Size", (shard) => formatBytes(shard.stored_bytes), "number"],
    ["Requests/s", (shard) => formatNumber(shard.request_rate), "number"]]);
  findElement("#purges h2 span").textContent = state.erased_through ? `Everything deleted up to ${formatDate(state.erased_through)} is erased from every disk.` : "";
  renderTable("purges", state.purges, state.purge_error ? `Purges cannot be listed: ${state.purge_error}` : "No purge has a receipt.", [
    ["Committed", (purge) => formatDate(purge.commit_time), "short"],
    ["Name or ID", (purge) => createElement("span", purge.name ? "" : "short", purge.name || purge.id), "key"],
    ["Spans", (purge) => purge.spans, "key"],
    ["Erasure", describeErasure]]);
}

async function refreshPage() {
  try {
    const response = await fetch("console/state", { signal: AbortSignal.timeout(15000) });
    if (!response.ok) throw new Error(await response.text());
    renderState(await response.json());
    document.body.className = "";
  } catch (error) {
    renderHealth("bad", "No answer", `This node does not answer, so the figures below are old. Try another node's address. (${error})`);
    document.body.className = "stale";
  }
  setTimeout(refreshPage, REFRESH_MILLISECONDS);
}

refreshPage();
