// Draws the report. Every string of the report enters the page as a text node, never as markup.
"use strict";

const report = JSON.parse(document.getElementById("report").textContent);
const timeline = report.timeline;
const page = document.getElementById("page").appendChild(document.createElement("div"));
const LAYERS = ["audio", "video0", "video1", "video2"];
// The Okabe-Ito palette, which readers with colour blindness can tell apart.
const COLORS = ["#0072b2", "#009e73", "#e69f00", "#cc79a7", "#56b4e9", "#d55e00", "#000000", "#999999"];
// drawPage sets width to that of a section, so that a unit is a pixel and text keeps its size on any screen.
const CHART = { width: 0, height: 170, left: 44, right: 12, top: 8, bottom: 22 };
const MAX_LISTED_PATHS = 14;
// With more regions than this, names are set radially and idle links are left out.
const MAX_SMALL_REGION_COUNT = 12;
// The padding and borders of a section.
const SECTION_INSET = 34;
const MAX_NARROW_WIDTH = 560;
// Each is called with the selected time in seconds.
let timeListeners = [];
let selectedTime = report.duration_s * 0.4;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// A value that is not whole is never shown as whole, so that 99.9996% does not read as no loss.
function formatNumber(value, unit = "", digitCount = 5) {
  if (typeof value !== "number") return value === null || value === undefined ? "–" : String(value);
  const rounded = Number(value.toPrecision(digitCount));
  return (Number.isInteger(rounded) ? value : rounded).toLocaleString("en", { maximumFractionDigits: 6 }) + unit;
}

// On a narrow screen, each cell of a table with over two columns shows its data-label.
function createTable(headings, rows) {
  const createRow = (tag, cells) => createHtml("tr", {}, ...cells.map((cell, index) => createHtml(tag, { "data-label": headings[index] }, cell)));
  return createHtml("table", { class: headings.length > 2 ? "wide" : "" }, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

function addSection(title, ...children) {
  page.append(createHtml("section", {}, createHtml("h2", {}, title), ...children));
}

function addCollapsedSection(title, ...children) {
  page.append(createHtml("section", {}, createHtml("details", {}, createHtml("summary", {}, title), ...children)));
}

function selectTime(seconds) {
  selectedTime = Math.max(0, Math.min(seconds, report.duration_s - 1e-6));
  for (const listener of timeListeners) listener(selectedTime);
}

function shortenText(text, maxLength) {
  return text.length > maxLength ? `${text.slice(0, maxLength - 1)}…` : text;
}

function formatPath(regions) {
  const names = regions.map((index) => timeline.regions[index].name);
  return names.length === 1 ? `within ${names[0]}` : names.join(" → ");
}

function addOverview() {
  const source = report.mode === "run" ? "Measured on real processes" : "Simulated on virtual time";
  const relayCount = timeline.regions.reduce((sum, region) => sum + region.relays, 0);
  const setup = `${source}: ${relayCount} relays in ${timeline.regions.length} regions, ${report.duration_s} s, seed ${report.seed}.`;
  const tiles = [
    ["bad audio windows", formatNumber(report.audio.bad_window_percent, "%")],
    ["audio on time", formatNumber(report.audio.on_time_percent, "%")],
    ["longest audio gap", formatNumber(report.audio.max_gap_ms, " ms")],
    ["audio latency, p99", formatNumber(report.audio.latency_p99_ms, " ms")],
    [`calls admitted, ${formatNumber(report.calls.refused)} refused`, formatNumber(report.calls.admitted)],
    ["wire bytes per payload byte", formatNumber(report.wire.bytes_per_payload_byte)],
  ];
  page.append(
    createHtml("p", { class: "muted" }, [setup, ...report.notes].join(" ")),
    createHtml("div", { class: "tiles" }, ...tiles.map(([label, value]) => createHtml("div", {}, createHtml("b", {}, value), label))));
}

function addBounds() {
  const violations = Object.entries(report.violations).filter(([, count]) => count > 0)
    .map(([name, count]) => ({ field: `violations.${name}`, min: null, max: 0, value: count, met: false }));
  const labelBounds = (bounds, kind, failure) => bounds.map((bound) => ({ ...bound, kind, result: bound.met ? "met" : failure }));
  const formatValue = (bound, value) => bound.met ? formatNumber(value) : formatNumber(value, "", 15);
  const rows = [...labelBounds(violations, "promise", "failed"), ...labelBounds(report.expect, "expect", "failed"),
    ...labelBounds(report.target, "target", "missed")]
    .sort((first, second) => first.met - second.met)
    .map((bound) => [bound.field, createHtml("span", { class: bound.result }, bound.result), bound.kind, formatValue(bound, bound.value),
      [bound.min === null ? "" : `≥ ${formatValue(bound, bound.min)}`, bound.max === null ? "" : `≤ ${formatValue(bound, bound.max)}`].join(" ")]);
  if (rows.length > 0) addSection("Bounds", createTable(["Field", "Result", "Kind", "Value", "Bound"], rows));
}

// Regions on a circle, each followed by its nearest remaining neighbour, so that most links are short chords.
function layOutRegions(radius) {
  const delays = timeline.regions.map(() => new Map());
  for (const { regions: [first, second], delay_ms: delay } of timeline.links) {
    delays[first].set(second, delay);
    delays[second].set(first, delay);
  }
  const remaining = timeline.regions.map((region, index) => index);
  const positions = [];
  for (let step = 0, current = 0; remaining.length > 0; ++step) {
    const getDelay = (index) => delays[current].get(index) ?? Number.MAX_VALUE;
    if (step > 0) remaining.sort((first, second) => getDelay(first) - getDelay(second));
    current = remaining.shift();
    const angle = Math.PI + 2 * Math.PI * step / timeline.regions.length;
    positions[current] = { angle, x: radius * Math.cos(angle), y: radius * Math.sin(angle) };
  }
  return positions;
}

function createRegionName(name, { angle, x, y }, isSmall) {
  if (isSmall && CHART.width <= MAX_NARROW_WIDTH) {
    return createSvg("text", { class: "region-name", "text-anchor": "middle", x, y: y + (y < -1 ? -22 : 32) }, shortenText(name, 14));
  }
  const isLeft = x < -1;
  const attributes = { class: "region-name", "text-anchor": isLeft ? "end" : "start", "dominant-baseline": "middle" };
  const rotation = isSmall ? 0 : angle * 180 / Math.PI + (isLeft ? 180 : 0);
  const distance = isSmall ? 26 : 16;
  attributes.transform = `translate(${x + distance * Math.cos(angle)} ${y + distance * Math.sin(angle)}) rotate(${rotation})`;
  return createSvg("text", attributes, shortenText(name, 22));
}

function drawTopology(drawing, positions, paths, faults) {
  const isSmall = timeline.regions.length <= MAX_SMALL_REGION_COUNT;
  const createLink = ([first, second], attributes) => {
    const [from, to] = [positions[first], positions[second]];
    const pull = isSmall ? 0.5 : 0.25;
    return createSvg("path", { d: `M${from.x} ${from.y}Q${(from.x + to.x) * pull} ${(from.y + to.y) * pull} ${to.x} ${to.y}`, ...attributes });
  };
  const linkFlows = new Map();
  const regionFlows = timeline.regions.map(() => 0);
  for (const { regions, flows } of paths) {
    regions.forEach((region, index) => {
      regionFlows[region] += flows;
      if (index === 0) return;
      const key = [regions[index - 1], region].sort().join();
      linkFlows.set(key, (linkFlows.get(key) ?? 0) + flows);
    });
  }
  const maxLinkFlows = Math.max(1, ...linkFlows.values());
  const maxRegionFlows = Math.max(1, ...regionFlows);
  const faultyRegions = new Set(faults.filter((fault) => new Set(fault.regions).size === 1).map((fault) => fault.regions[0]));
  drawing.replaceChildren(
    ...(isSmall ? timeline.links : []).map((link) => createLink(link.regions, { class: "idle-link" })),
    ...[...linkFlows].map(([key, flows]) => createLink(key.split(","), { class: "used-link", "stroke-width": 0.6 + 9 * flows / maxLinkFlows })),
    ...faults.flatMap((fault) => fault.regions.length === 2 ? [fault.regions] : fault.partitioned_links)
      .map((regions) => createLink(regions, { class: "faulty-link" })),
    ...timeline.regions.flatMap((region, index) => [
      createSvg("circle", {
        class: faultyRegions.has(index) ? "region faulty" : "region", cx: positions[index].x, cy: positions[index].y,
        r: (isSmall ? 9 : 5) + 8 * Math.sqrt(regionFlows[index] / maxRegionFlows),
      }, createSvg("title", {}, `${region.name}: ${region.relays} relays, ${Math.round(regionFlows[index])} flows`)),
      createRegionName(region.name, positions[index], isSmall),
    ]));
}

function addTopology() {
  const isSmall = timeline.regions.length <= MAX_SMALL_REGION_COUNT;
  const [radius, viewBox] = !isSmall ? [230, "-410 -410 820 820"] :
    CHART.width <= MAX_NARROW_WIDTH ? [115, "-170 -155 340 310"] : [160, "-340 -210 680 420"];
  const positions = layOutRegions(radius);
  const drawing = createSvg("svg", { id: "topology", class: isSmall ? "" : "large", viewBox });
  const details = createHtml("div");
  const slider = createHtml("input", { type: "range", min: 0, max: report.duration_s, step: timeline.interval_s, "aria-label": "time" });
  slider.addEventListener("input", () => selectTime(Number(slider.value)));
  timeListeners.push((time) => {
    const index = Math.floor(time / timeline.interval_s);
    const paths = timeline.paths
      .map((path) => ({ regions: path.regions, flows: path.flows[index] }))
      .filter((path) => path.flows > 0)
      .sort((first, second) => (second.regions.length > 1) - (first.regions.length > 1) || second.flows - first.flows);
    const faults = timeline.faults.filter((fault) => fault.start_s <= time && time < fault.end_s);
    slider.value = time;
    drawTopology(drawing, positions, paths, faults);
    details.replaceChildren(
      createHtml("b", {}, `At ${time.toFixed(1)} s`),
      ...faults.map((fault) => createHtml("div", { class: "failed" }, fault.description)),
      createTable([`Path (${paths.length} in use)`, "Flows"],
        paths.slice(0, MAX_LISTED_PATHS).map((path) => [formatPath(path.regions), formatNumber(Math.round(path.flows))])));
  });
  addSection("Topology and paths in use",
    createHtml("div", { class: "muted" }, "Width shows the flows whose audio arrived over a link, and red marks a fault. Move the slider to select a time."),
    slider, createHtml("div", { class: "topology" }, createHtml("div", {}, drawing), details));
}

function getChartX(seconds) {
  return CHART.left + (CHART.width - CHART.left - CHART.right) * seconds / report.duration_s;
}

// The smallest of 1, 2 and 5 times a power of ten that divides range into at most tickCount steps.
function getTickStep(range, tickCount) {
  const power = 10 ** Math.floor(Math.log10(range / tickCount));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => range / step <= tickCount);
}

function createTimeAxis(height) {
  const drawing = createSvg("svg", { class: "chart", viewBox: `0 0 ${CHART.width} ${height}` });
  const bottom = height - CHART.bottom;
  for (const fault of timeline.faults) {
    const x = getChartX(fault.start_s);
    drawing.append(createSvg("rect", { class: "fault-band", x, y: 0, width: Math.max(0, getChartX(fault.end_s) - x), height: bottom }),
      createSvg("line", { class: "fault-start", x1: x, x2: x, y1: 0, y2: bottom }));
  }
  const step = getTickStep(report.duration_s, CHART.width / 60);
  for (let time = 0; time < report.duration_s; time += step) {
    drawing.append(createSvg("text", { x: getChartX(time), y: height - 6, "text-anchor": "middle" }, formatNumber(time, " s")));
  }
  const cursor = createSvg("line", { class: "cursor", y1: 0, y2: bottom });
  drawing.append(cursor);
  timeListeners.push((time) => fillElement(cursor, { x1: getChartX(time), x2: getChartX(time) }, []));
  drawing.addEventListener("click", (event) => {
    const bounds = drawing.getBoundingClientRect();
    const x = (event.clientX - bounds.left) * CHART.width / bounds.width;
    selectTime((x - getChartX(0)) / (getChartX(1) - getChartX(0)));
  });
  return drawing;
}

function createFaultChart() {
  const rowHeight = 18;
  const drawing = createTimeAxis(timeline.faults.length * rowHeight + CHART.bottom);
  [...timeline.faults].sort((first, second) => first.start_s - second.start_s).forEach((fault, row) => {
    const [start, end] = [getChartX(fault.start_s), getChartX(fault.end_s)];
    // A character is under 7 pixels wide on average.
    const name = shortenText(fault.description, Math.floor(CHART.width / 7));
    const nameX = Math.min(start + 4, CHART.width - 7 * name.length);
    drawing.append(createSvg("rect", { class: "fault-bar", x: start, y: row * rowHeight + 1, width: Math.max(3, end - start), height: rowHeight - 2 }),
      createSvg("text", { class: "fault-name", x: nameX, y: row * rowHeight + 13 }, name));
  });
  return [createHtml("h3", {}, "Faults"), drawing];
}

// series holds [name, values] pairs, with one value or null per interval seconds.
function createLineChart(title, unit, series, interval) {
  const shown = series.map(([name, values], index) => ({ name, values, color: COLORS[index] }))
    .filter(({ values }) => values.some((value) => value !== null));
  if (shown.length === 0) return [];
  const maxValue = Math.max(...shown.map(({ values }) => values.reduce((first, second) => Math.max(first, second), 0))) || 1;
  const step = getTickStep(maxValue, 5);
  const tickCount = Math.ceil(maxValue / step);
  const getY = (value) => CHART.top + (CHART.height - CHART.top - CHART.bottom) * (1 - value / (tickCount * step));
  const drawing = createTimeAxis(CHART.height);
  for (let tick = 0; tick <= tickCount; ++tick) {
    const y = getY(tick * step);
    drawing.append(createSvg("line", { class: "grid", x1: CHART.left, x2: CHART.width - CHART.right, y1: y, y2: y }),
      createSvg("text", { x: CHART.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(tick * step)));
  }
  for (const { values, color } of [...shown].reverse()) {
    const segments = values.map((value, index) => value === null ? "" :
      `${index === 0 || values[index - 1] === null ? "M" : "L"}${getChartX((index + 0.5) * interval).toFixed(1)} ${getY(value).toFixed(1)}`);
    drawing.append(createSvg("path", { class: "series", stroke: color, d: segments.join("") }));
  }
  const legend = createHtml("div", { class: "legend" });
  timeListeners.push((time) => legend.replaceChildren(...shown.map(({ name, values, color }) =>
    createHtml("span", {}, createHtml("i", { style: `background: ${color}` }), `${name}: ${formatNumber(values[Math.floor(time / interval)], unit)}`))));
  return [createHtml("h3", {}, `${title}, ${unit.trim()}`), legend, drawing];
}

function addCharts() {
  const interval = timeline.interval_s;
  const missedAudio = timeline.on_time_percent.audio.map((value) => value === null ? null : 100 - value);
  const getPathSeries = (paths, field) => paths.map((path) => [formatPath(path.regions), path[field]]);
  const groups = Object.entries(timeline.group_on_time_percent);
  addSection("Over time",
    createHtml("div", { class: "muted" }, "Packets count at the time that they were sent. Click a chart to select a time; the legends show its values."),
    ...(timeline.faults.length > 0 ? createFaultChart() : []),
    ...createLineChart("On time per layer", "%", Object.entries(timeline.on_time_percent), interval),
    ...(groups.length > 1 ? groups : []).flatMap(([name, layers]) =>
      createLineChart(`On time in group ${name}`, "%", Object.entries(layers), interval)),
    ...createLineChart("Audio missed", "%", [["audio", missedAudio]], interval),
    ...createLineChart("Audio latency", " ms", Object.entries(timeline.latency_ms), interval),
    ...createLineChart("Load offered to the busiest links", " Mbit/s", getPathSeries(timeline.link_loads, "mbit_s"), 1),
    ...createLineChart("Dropped by the caps of the worst links", "%", getPathSeries(timeline.link_drops, "drop_percent"), 1),
    ...createLineChart("Moves, by the new path", ` per ${interval} s`, getPathSeries(timeline.moves, "count"), interval));
}

function addBreakdown() {
  const scopes = [["all calls", report]];
  const addGroups = (prefix, groups) => {
    if (Object.keys(groups).length > 1) scopes.push(...Object.entries(groups).map(([name, fields]) => [`${prefix}group ${name}`, fields]));
  };
  addGroups("", report.groups);
  for (const [name, fields] of Object.entries(report.windows)) {
    scopes.push([`window ${name}`, fields]);
    addGroups(`window ${name}, `, fields.groups);
  }
  addSection("Groups and windows", createTable(["Scope", ...LAYERS.map((layer) => `${layer} on time`), "Bad windows", "Longest gap", "Concealed", "video0 frozen", "Moves per flow"],
    scopes.map(([name, fields]) => [name, ...LAYERS.map((layer) => formatNumber(fields[layer].on_time_percent, "%")),
      formatNumber(fields.audio.bad_window_percent, "%"), formatNumber(fields.audio.max_gap_ms, " ms"),
      formatNumber(fields.audio.concealed_time_percent, "%"), formatNumber(fields.video0.synchronized_frozen_percent, "%"), formatNumber(fields.routing.moves_per_flow)])));
}

function addWorstFlows() {
  addCollapsedSection("Worst flows", createTable(["Flow", "Audio", "Losses", "Routes", "Receiver's status"], report.worst_flows.map((flow) => [
    `${flow.call_id}, group ${flow.group}\n${flow.from} → ${flow.to}`,
    `${flow.missed_audio} missed, ${flow.violations} violations\ngap of ${formatNumber(flow.max_gap_ms, " ms")} at ${flow.max_gap_start_s.toFixed(2)} s`,
    flow.losses.join("\n"), flow.routes.join("\n"), flow.receiver_statuses.join("\n")])));
}

function listFields(prefix, value) {
  if (Array.isArray(value) || value === timeline) return [];
  if (value === null || typeof value !== "object") return [[prefix, formatNumber(value)]];
  return Object.entries(value).flatMap(([name, child]) => listFields(prefix ? `${prefix}.${name}` : name, child));
}

function drawPage() {
  if (CHART.width === page.clientWidth - SECTION_INSET) return;
  CHART.width = page.clientWidth - SECTION_INSET;
  page.replaceChildren();
  timeListeners = [];
  addOverview();
  addBounds();
  addTopology();
  addCharts();
  addBreakdown();
  addWorstFlows();
  addCollapsedSection("All fields", createTable(["Field", "Value"], listFields("", report)));
  selectTime(selectedTime);
}

drawPage();
window.addEventListener("resize", drawPage);
