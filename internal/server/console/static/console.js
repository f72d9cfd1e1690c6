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
/** Figures are marked as old after this time without an answer. */
const STALE_MILLISECONDS = 5000;
const UNKNOWN = "–";

/** The performance.now() of the last answer. @type {?number} */
let answerTime = null;
/** The pointer's position in each chart that it is over. @type {Map<string, number>} */
const pointerOffsets = new Map();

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
const formatLatency = (seconds) =>
  `${(seconds < 1 ? seconds * 1000 : seconds).toLocaleString("en-US", { maximumSignificantDigits: 3 })} ${seconds < 1 ? "ms" : "s"}`;
/** @param {number} milliseconds */
const formatTime = (milliseconds) => `${new Date(milliseconds).toISOString().slice(11, 19)} UTC`;
/** @param {number} milliseconds */
const formatDate = (milliseconds) => `${new Date(milliseconds).toISOString().slice(0, 10)} ${formatTime(milliseconds)}`;

/** @param {string} text */
const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);

/** @param {number} byteCount */
function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/**
 * Gives target the children of source, but keeps the nodes that are unchanged, so that selected text stays selected.
 * @param {Element} target @param {Element} source
 */
function updateChildren(target, source) {
  const getKey = (/** @type {?Element} */ element) => element?.getAttribute("data-key") ?? null;
  const children = [...source.children];
  const keys = new Set(children.map(getKey));
  for (const child of [...target.children]) if (!keys.has(getKey(child))) child.remove();
  children.forEach((child, index) => {
    const existing = target.children.item(index);
    if (!existing || getKey(existing) !== getKey(child)) target.insertBefore(child, existing);
    else if (child.matches("tbody, tr")) updateChildren(existing, child);
    else if (!existing.isEqualNode(child)) existing.replaceWith(child);
  });
  for (const surplus of [...target.children].slice(children.length)) surplus.remove();
}

/** @param {string} selector @param {string} text */
function updateText(selector, text) {
  const element = findElement(selector);
  if (element.textContent !== text) element.textContent = text;
}

/** @param {string} section @param {?Row[]} rows @param {string} caption @param {Column[]} columns */
function renderTable(section, rows, caption, columns) {
  const heading = createElement("tr", "", ...columns.map(([title, , className = ""]) => createElement("th", className, title)));
  const lines = (rows ?? []).map((row) => {
    const line = createElement("tr", "");
    line.dataset.key = row.id ?? row.name ?? "";
    for (const [title, getContent, className = ""] of columns) {
      line.appendChild(createElement("td", className, createElement("div", "", getContent(row)))).dataset.title = title;
    }
    return line;
  });
  updateChildren(findElement(`#${section} table`), createElement("table", "", createElement("caption", "muted", caption),
    createElement("thead", "", ...(lines.length ? [heading] : [])), createElement("tbody", "", ...lines)));
}

/**
 * @param {string} section @param {Point[]} points
 * @param {Record<string, (point: Point) => ?number>} series @param {(value: number) => string} formatValue
 * @param {number} idleMaximum The top of the axis while every value is zero.
 * @param {boolean} hasCurrentPoint
 */
function renderChart(section, points, series, formatValue, idleMaximum, hasCurrentPoint) {
  const chart = findElement(`#${section} svg`);
  chart.onpointermove = chart.onpointerleave = (event) => {
    if (event.type === "pointerleave") pointerOffsets.delete(section);
    else pointerOffsets.set(section, event.clientX - chart.getBoundingClientRect().left);
    renderChart(section, points, series, formatValue, idleMaximum, hasCurrentPoint);
  };
  const endTime = points.at(-1)?.time ?? Date.now();
  const startTime = Math.min(points[0]?.time ?? endTime, endTime - 30000);
  const highest = Math.max(0, ...points.flatMap((point) => Object.values(series).map((getValue) => getValue(point) ?? 0))) || idleMaximum;
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const maximum = magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => factor * magnitude >= highest) ?? 10);
  const labelWidth = 7 * Math.max(formatValue(maximum).length, formatValue(maximum / 2).length);
  const [left, right, top, bottom] = [labelWidth + 14, chart.clientWidth - 4, 12, chart.clientHeight - 22];
  const getX = (/** @type {Point} */ point) => left + ((point.time - startTime) / (endTime - startTime)) * (right - left);
  const getY = (/** @type {number} */ value) => bottom - (value / maximum) * (bottom - top);

  chart.replaceChildren(
    ...[0, maximum / 2, maximum].flatMap((value) => [
      createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
      createShape("text", { x: left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value))]),
    createShape("text", { x: left, y: bottom + 17 }, formatTime(startTime)),
    createShape("text", { x: right, y: bottom + 17, "text-anchor": "end" }, formatTime(endTime)));
  const legend = findElement(`#${section} .legend`);
  legend.replaceChildren();
  const pointerOffset = pointerOffsets.get(section);
  const getDistance = (/** @type {Point} */ point) => Math.abs(getX(point) - (pointerOffset ?? right));
  const candidates = hasCurrentPoint || pointerOffset !== undefined ? [...points] : [];
  const selected = candidates.sort((first, second) => getDistance(first) - getDistance(second)).at(0);
  for (const [name, getValue] of Object.entries(series)) {
    let path = "";
    let previousTime = 0;
    for (const point of points) {
      const value = getValue(point);
      if (value !== null) {
        path += `${point.time - previousTime > MAX_GAP_MILLISECONDS ? "M" : "L"}${getX(point)},${getY(value)}h0`;
      }
      previousTime = value === null ? 0 : point.time;
    }
    chart.append(createShape("path", { class: name, d: path }));
    const value = selected ? getValue(selected) : null;
    legend.append(createElement("span", name, `● ${name}: ${value === null ? UNKNOWN : formatValue(value)}`));
  }
  if (selected && pointerOffset !== undefined) {
    chart.append(createShape("line", { class: "cursor", x1: getX(selected), x2: getX(selected), y1: top, y2: bottom }));
    legend.append(createElement("span", "muted", `at ${formatTime(selected.time)}`));
  }
}

/** @param {string} className @param {string} verdict @param {string} detail */
function renderHealth(className, verdict, detail) {
  findElement("#health").className = className;
  updateText("#verdict", verdict);
  updateText("#detail", detail);
}

/** @param {Row} state */
function renderSummary(state) {
  /** @type {Row[]} */
  const answering = state.nodes.filter((/** @type {Row} */ node) => node.state !== "unreachable");
  const directoryNote = state.directory_problem && ` The directory is unavailable: ${state.directory_problem}.`;
  const hasSpareNode = state.tolerated_failure_count > 0;
  const isHealthy = state.under_replicated_shard_count === 0 && answering.length === state.nodes.length;
  const className = state.verdict !== "AVAILABLE" || !hasSpareNode ? "bad" : isHealthy ? "good" : "warning";
  renderHealth(className, capitalizeText(state.verdict.toLowerCase()), `${capitalizeText(state.reason)}.${directoryNote}`);
  findElement("#warnings").hidden = !state.warnings;
  renderTable("warnings", state.warnings, "", [["Warning", (warning) => String(warning)]]);
  updateText("#identity", `Cluster ${state.cluster_id}, as seen from node ${state.node_id}`);
  const sumField = (/** @type {string} */ field) => answering.reduce((sum, node) => sum + node[field], 0);
  updateChildren(findElement("#totals"), createElement("dl", "", ...[
    ["Nodes that answer", `${formatNumber(answering.length)} of ${formatNumber(state.nodes.length)}`],
    ["Shards", formatNumber(state.shard_count)],
    ["Unavailable shards", formatNumber(state.unavailable_shard_count)],
    ["Under-replicated", formatNumber(state.under_replicated_shard_count)],
    [answering.length < state.nodes.length ? "Stored, nodes that answer" : "Stored, all replicas", formatBytes(sumField("stored_bytes"))],
    ["CPU cores in use", answering.some((node) => node.core_count === null) ? UNKNOWN : sumField("core_count").toFixed(2)],
    ...(state.backup_age ? [["Backups", state.backup_age]] : []),
    ...(state.feeds ? [["Feeds", state.feeds]] : []),
  ].map(([name, value]) => createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)))));
}

/** @param {Row[]} nodes */
function renderNodes(nodes) {
  /** @param {string} title @param {(node: Row) => string} format @returns {Column} */
  const createMeasure = (title, format) => [title, (node) => (node.state === "unreachable" ? UNKNOWN : format(node)), "number"];
  const getClass = (/** @type {Row} */ node) => (node.state === "up" ? "good" : node.state === "unreachable" ? "bad" : "warning");
  renderTable("nodes", [...nodes].sort((left, right) => Number(left.state === "up") - Number(right.state === "up")), "", [
    ["Node", (node) => node.id],
    ["State", (node) => createElement("span", getClass(node), `●\u00a0${node.state}`)],
    ["Address", (node) => node.address],
    ["Zone", (node) => node.zone || "–", "short"],
    createMeasure("Replicas", (node) => formatNumber(node.replica_count)),
    createMeasure("Leaders", (node) => formatNumber(node.leader_count)),
    createMeasure("Cores", (node) => node.core_count?.toFixed(2) ?? UNKNOWN),
    createMeasure("Memory", (node) => formatBytes(node.resident_bytes)),
    createMeasure("Data", (node) => formatBytes(node.stored_bytes)),
    createMeasure("Disk free", (node) => formatBytes(node.disk_available_bytes)),
    createMeasure("Version", (node) => node.version),
  ]);
}

/** @param {Row} purge */
function describeErasure(purge) {
  if (purge.final_state) return createElement("span", "warning", `●\u00a0${purge.final_state}`);
  const backupNote = purge.backups && `; ${purge.backups}`;
  if (purge.is_erased) {
    const className = purge.is_restorable ? "bad" : purge.is_late ? "warning" : "good";
    return createElement("span", className, `●\u00a0purged rows erased from every disk${purge.is_late ? ", after the deadline" : ""}${backupNote}`);
  }
  const progress = Object.assign(document.createElement("progress"),
    { value: purge.deadline_fraction, title: "Share of the erasure deadline that has passed" });
  const isOverdue = purge.deadline_fraction >= 1;
  const description = createElement("span", isOverdue ? "bad" : "", progress, `${isOverdue ? "overdue: " : ""}${purge.delay}${backupNote}`);
  return Object.assign(description, { title: purge.delay_details });
}

/** @param {string} section @param {?Row} list Null if the purges could not be read. @param {string} caption */
function renderPurges(section, list, caption) {
  const limitNote = list?.has_more ? `Only ${list.rows.length} are shown; "tidemark purge list" has all. ` : "";
  renderTable(section, list?.rows, list ? limitNote + caption : "Purges cannot be listed, because the directory does not answer.", [
    ["Name and ID",
      (purge) => createElement("div", "", createElement("div", "", purge.policy_id ? `retention ${purge.policy_id}` : purge.name),
        createElement("div", "short muted", purge.id)), "key"],
    ["Spans", (purge) => purge.spans, "key"],
    ["Cutoff (newer rows stay)",
      (purge) => Object.assign(createElement("span", "", formatDate(purge.cutoff_time)), { title: purge.cutoff }), "short"],
    ["Committed", (purge) => formatDate(purge.commit_time), "short"],
    ["Erasure", describeErasure, "erasure"]]);
}

/** @param {Row} state */
function renderState(state) {
  renderSummary(state);
  renderNodes(state.nodes);
  const points = state.points ?? [];
  renderChart("throughput", points, { writes: (point) => point.write_rate, reads: (point) => point.read_rate }, formatNumber, 10,
    state.has_current_point);
  renderChart("latency", points, { writes: (point) => point.write_p99, reads: (point) => point.read_p99 }, formatLatency, 0.01,
    state.has_current_point);
  findElement("#problems").hidden = !state.problems?.length;
  renderTable("problems", state.problems, "", [
    ["Shards", (group) => createElement("span", group.is_available ? "warning" : "bad",
      `${formatNumber(group.shard_count)}\u00a0${group.is_available ? "under\u2011replicated" : "unavailable"}`)],
    ["Reason", (group) => group.explanation],
    ["First span", (group) => group.first_span, "key"]]);
  renderTable("shards", state.hot_shards, state.hot_shards ? "At most ten, by their requests since the last update." : "No shard is known.", [
    ["Shard", (shard) => shard.id],
    ["Span", (shard) => shard.span, "key"],
    ["Leader", (shard) => (shard.leader_node_id ? `node ${shard.leader_node_id}` : "none"), "number"],
    ["Size", (shard) => (shard.stored_bytes === null ? UNKNOWN : formatBytes(shard.stored_bytes)), "number"],
    ["Requests/s", (shard) => (shard.request_rate === null ? UNKNOWN : formatNumber(shard.request_rate)), "number"]]);
  updateText("#purges h2 span",
    state.erased_through ? `Everything deleted up to ${formatDate(state.erased_through)} is erased from every disk.` : "");
  renderPurges("purges", state.recent_purges, state.recent_purges?.rows ? "" : "No purge has a receipt.");
  // A list that could not be read is null. Its panel is hidden only if it is known to be empty.
  findElement("#overdue").hidden = state.overdue_purges?.rows === null;
  renderPurges("overdue", state.overdue_purges, `As of ${formatTime(Date.now())}.`);
  findElement("#holds").hidden = state.holds?.length === 0;
  renderTable("holds", state.holds, state.holds ? "Rows that are deleted in these spans are not erased until the hold ends." :
    "Holds cannot be listed, because the directory does not answer.", [
    ["Name", (hold) => hold.name, "key"],
    ["Span", (hold) => hold.span, "key"],
    ["Readable from", (hold) => (hold.is_pending ? "not confirmed yet" : formatDate(hold.start_time)), "short"],
    ["Ends", (hold) => (hold.expiration_time ? formatDate(hold.expiration_time) : "when released"), "short"],
    ["Created by", (hold) => hold.principal || UNKNOWN]]);
  findElement("#seals").hidden = state.seals?.rows === null;
  const advice = state.seals?.is_partial ? " This list is incomplete; run “tidemark seal list”." : "";
  renderTable("seals", state.seals?.rows, state.seals ? `Puts in these spans are refused.${advice}` :
    "Seals cannot be listed, because a shard does not answer in time; run “tidemark seal list”.", [
    ["Name", (seal) => seal.seal_name || UNKNOWN, "key"],
    ["Span", (seal) => seal.span, "key"]]);
}

/** Returns the JSON at path, or throws an error whose message is a sentence for the page. @param {string} path */
async function fetchJSON(path) {
  let [status, text] = [0, ""];
  try {
    const response = await fetch(path, { signal: AbortSignal.timeout(15000) });
    if (response.ok) return await response.json();
    [status, text] = [response.status, await response.text()];
  } catch (error) {
    console.warn(error);
  }
  if (status === 502) throw new Error(capitalizeText(text));
  if (status === 403) throw new Error("Your certificate's user lacks the role monitor.");
  throw new Error(`This node ${status ? "cannot serve the console now" : "does not answer"}. Try another node's address.`);
}

/** @param {string} reason */
function markStale(reason) {
  renderHealth("bad", "No answer", `${reason} The figures below are old.`);
  document.body.className = "stale";
}

function renderAge() {
  const age = performance.now() - (answerTime ?? 0);
  if (answerTime !== null) updateText("#age", `Updated ${Math.floor(age / 1000)} s ago`);
  if (age > STALE_MILLISECONDS && !document.body.className) markStale("This node is slow or does not answer.");
}

async function refreshPage() {
  const startTime = performance.now();
  try {
    renderState(await fetchJSON("console/state"));
    answerTime = performance.now();
    document.body.className = "";
    renderAge();
  } catch (error) {
    markStale(/** @type {Error} */ (error).message);
  }
  setTimeout(refreshPage, startTime + REFRESH_MILLISECONDS - performance.now());
}

/** Counts the searches, so that a slow one cannot replace the result of a later one. */
let searchCount = 0;

/** @param {Row} found */
function describeSearch(found) {
  if (!found.rows) return "No receipt matches: no purge has this name or ID. To search by key, end the prefix with its separator, or quote it.";
  return `As of ${formatTime(Date.now())}.`;
}

/** Shows the purges that match query, until the next search: even an erased one can be undone. @param {string} query @param {number} searchNumber */
async function refreshSearch(query, searchNumber) {
  if (searchNumber !== searchCount) return;
  const [list, caption] = await fetchJSON(`console/purges?${new URLSearchParams({ query })}`).then(
    (found) => [found, describeSearch(found)],
    (error) => [{}, `The search failed. ${error.message}`]);
  if (searchNumber !== searchCount) return;
  renderPurges("search", list, caption);
  findElement("#unidentified").hidden = !list.rows || list.is_identified;
  setTimeout(refreshSearch, REFRESH_MILLISECONDS, query, searchNumber);
}

/** @param {Event} event */
function searchPurges(event) {
  event.preventDefault();
  const query = /** @type {HTMLInputElement} */ (findElement("#query")).value;
  const searchNumber = ++searchCount;
  findElement("#search table").hidden = !query;
  findElement("#unidentified").hidden = true;
  if (!query) return;
  renderPurges("search", {}, "Searching…");
  refreshSearch(query, searchNumber);
}

findElement("#search form").addEventListener("submit", searchPurges);
setInterval(renderAge, 500);
refreshPage();
