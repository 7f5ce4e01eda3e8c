// Polls GET /v1/mesh and draws it. Names reach the page only as text nodes.
import {LAYER_NAMES, LINK_STATES, buildModel, computeOnTimePercents, sumValues} from "/dashboard/mesh_model.js";

// Four load reports, so that every relay has new counters.
const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const HISTORY_LENGTH = 60;
const MAX_ROW_COUNT = 10;
const MAX_MAP_LINK_COUNT = 160;
const MAX_LABEL_LENGTH = 18;
const MAP_RADIUS = 200;
const MATRIX_SIZE = 640;
// The promise for audio, and the CPU load at which a relay is about to shed.
const MIN_ON_TIME_PERCENT = 98;
const HIGH_CPU_LOAD = 0.8;
const SVG_TAGS = new Set(["svg", "g", "path", "circle", "rect", "text", "title", "polyline"]);

const findElement = (id) => document.getElementById(id);
let model = null;
let previousRelaysById = new Map();
let onTimeHistory = [];
let pollTimer = 0;

function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const formatCount = (count) => count.toLocaleString("en");
const formatPercent = (percent, digits = 1) => percent === null ? "–" : `${percent.toFixed(digits)}%`;
const formatRate = (kbit) => kbit >= 1e6 ? `${(kbit / 1e6).toFixed(1)} Gbit/s` : `${(kbit / 1e3).toFixed(1)} Mbit/s`;
const shortenLabel = (name) => name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name;
const countCallers = (relays, key) => sumValues(relays.filter((relay) => relay.state !== "down"), (relay) => relay[key]);
const countReady = (relays) => relays.filter((relay) => relay.state === "ready").length;
const matchesFilter = (...regions) => !findElement("region-filter").value || regions.includes(findElement("region-filter").value);

function describeLink(link) {
  const figures = link.state === "down" ? "down" : `${formatPercent(link.loss_percent)} loss, ${formatRate(link.send_kbit_s)}`;
  return createElement("title", {}, `${link.from} → ${link.to}: ${figures}`);
}

function compareLinks(first, second) {
  return LINK_STATES.indexOf(first.state) - LINK_STATES.indexOf(second.state) || second.send_kbit_s - first.send_kbit_s;
}

function getRegionState(region) {
  if (countReady(region.relays) === 0 || countCallers(region.relays, "degraded_callers") > 0) return "bad";
  return countReady(region.relays) < region.relays.length ? "lossy" : "good";
}

function drawTiles() {
  const relays = [...model.relaysById.values()];
  const createTile = (label, value, state, ...rest) =>
    createElement("div", {class: `tile ${state}`}, createElement("span", {}, label), createElement("strong", {}, value), ...rest);
  const degradedCount = countCallers(relays, "degraded_callers");
  const layerTiles = LAYER_NAMES.map((name, layer) => {
    const percents = onTimeHistory.map((entry) => entry[layer]);
    const measured = percents.filter((percent) => percent !== null);
    const lowest = Math.min(MIN_ON_TIME_PERCENT, ...measured);
    const points = measured.map((percent, index) => `${index},${1 + 18 * (100 - percent) / (100 - lowest)}`).join(" ");
    const latest = percents.at(-1) ?? null;
    return createTile(`${name} on time`, formatPercent(latest, 2), latest !== null && latest < MIN_ON_TIME_PERCENT ? "bad" : "good",
        createElement("svg", {viewBox: `0 0 ${Math.max(measured.length - 1, 1)} 20`, preserveAspectRatio: "none"},
            createElement("polyline", {points})));
  });
  findElement("tiles").replaceChildren(
      createTile("Relays ready", `${countReady(relays)} of ${relays.length}`, countReady(relays) < relays.length ? "lossy" : ""),
      createTile("Admitted calls", formatCount(model.callCount), ""),
      createTile("Degraded callers", formatCount(degradedCount), degradedCount > 0 ? "bad" : ""),
      ...layerTiles);
}

function drawMap() {
  const angles = new Map(model.regions.map((region, index) => [region.name, 360 * index / model.regions.length - 90]));
  const getPoint = (name, radius) => [Math.cos, Math.sin].map((project) => radius * project(angles.get(name) * Math.PI / 180));
  const maxLoad = Math.max(1, ...model.links.map((link) => link.send_kbit_s));
  const matchingLinks = model.links.filter((link) => matchesFilter(link.from, link.to));
  const showsIdleLinks = matchingLinks.length <= MAX_MAP_LINK_COUNT;
  const curves = matchingLinks.filter((link) => showsIdleLinks || link.audio_kbit_s > 0).sort(compareLinks)
      .slice(0, MAX_MAP_LINK_COUNT).reverse().map((link) => {
        const [[x1, y1], [x2, y2]] = [getPoint(link.from, MAP_RADIUS), getPoint(link.to, MAP_RADIUS)];
        // The sideways term separates the two directions.
        const controlPoint = [0.25 * (x1 + x2) + 0.04 * (y2 - y1), 0.25 * (y1 + y2) - 0.04 * (x2 - x1)];
        return createElement("path", {
          "class": link.state, "d": `M${x1},${y1} Q${controlPoint} ${x2},${y2}`, "stroke-width": 0.8 + 7 * link.send_kbit_s / maxLoad,
        }, describeLink(link));
      });
  const maxCallers = Math.max(1, ...model.regions.map((region) => countCallers(region.relays, "primary_callers")));
  const nodes = model.regions.map((region) => {
    const angle = angles.get(region.name);
    const [cx, cy] = getPoint(region.name, MAP_RADIUS);
    const callerCount = countCallers(region.relays, "primary_callers");
    const isLeft = angle > 90;
    const node = createElement("g", {class: getRegionState(region)},
        createElement("title", {}, `${region.name}: ${formatCount(callerCount)} callers`),
        createElement("circle", {cx, cy, r: 4 + 9 * Math.sqrt(callerCount / maxCallers)}),
        createElement("text", {
          "transform": `translate(${getPoint(region.name, MAP_RADIUS + 17)}) rotate(${isLeft ? angle - 180 : angle})`,
          "text-anchor": isLeft ? "end" : "start",
        }, shortenLabel(region.name)));
    node.addEventListener("click", () => {
      findElement("region-filter").value = findElement("region-filter").value === region.name ? "" : region.name;
      drawPage();
    });
    return node;
  });
  findElement("map").replaceChildren(...curves, ...nodes);
}

function drawMatrix() {
  const cellSize = MATRIX_SIZE / Math.max(model.regions.length, 8);
  const offsets = new Map(model.regions.map((region, index) => [region.name, index * cellSize]));
  const showsLoss = findElement("matrix-metric").value === "loss";
  const maxLoad = Math.max(1, ...model.links.map((link) => link.send_kbit_s));
  const cells = model.links.map((link) => {
    const intensity = showsLoss ? Math.min(link.loss_percent / 15, 1) : link.send_kbit_s / maxLoad;
    return createElement("rect", {
      class: showsLoss || link.state === "down" ? link.state : "good",
      x: offsets.get(link.to), y: offsets.get(link.from), width: 0.92 * cellSize, height: 0.92 * cellSize,
      opacity: link.state === "down" ? 0.7 : 0.12 + 0.88 * Math.sqrt(intensity),
    }, describeLink(link));
  });
  const labels = model.regions.flatMap(({name}) => {
    const middle = offsets.get(name) + cellSize / 2;
    return [createElement("text", {"x": -5, "y": middle, "text-anchor": "end"}, shortenLabel(name)),
      createElement("text", {transform: `translate(${middle},-5) rotate(-90)`}, shortenLabel(name))];
  });
  findElement("matrix").replaceChildren(...cells, ...labels);
}

// describeItem returns a row's state, then its cells.
function drawTable(id, headings, items, describeItem) {
  const rows = items.slice(0, MAX_ROW_COUNT).map(describeItem).map(([state, ...cells]) =>
    createElement("tr", {class: state}, ...cells.map((cell) => createElement("td", {}, cell))));
  const hiddenCount = items.length - rows.length;
  const note = hiddenCount > 0 ? `and ${formatCount(hiddenCount)} more` : "";
  findElement(id).replaceChildren(createElement("caption", {}, items.length === 0 ? "None." : note),
      createElement("tr", {}, ...headings.map((heading) => createElement("th", {}, heading))), ...rows);
}

function drawTables() {
  drawTable("links", ["Link", "Delay", "Loss", "Load", "Capacity", "Sheds from"],
      model.links.filter((link) => matchesFilter(link.from, link.to)).sort(compareLinks),
      (link) => [link.state, `${link.from} → ${link.to}`,
        link.state === "down" ? "–" : `${link.delay_ms.toFixed(0)} ms`,
        formatPercent(link.state === "down" ? null : link.loss_percent), formatRate(link.send_kbit_s),
        link.capacity_kbit_s === null ? "–" : formatRate(link.capacity_kbit_s), link.shed_layer ?? "–"]);
  drawTable("paths", ["Path", "Flows"], model.paths.filter((path) => matchesFilter(...path.regions)),
      (path) => ["", path.regions.join(" → "), formatCount(path.flow_count)]);
  const regions = model.regions.filter((region) => matchesFilter(region.name)).sort((first, second) =>
    LINK_STATES.indexOf(getRegionState(first)) - LINK_STATES.indexOf(getRegionState(second)) ||
    countCallers(second.relays, "primary_callers") - countCallers(first.relays, "primary_callers"));
  drawTable("regions", ["Region", "Relays ready", "Callers", "Degraded", "Audio on time", "Highest CPU"], regions,
      (region) => [getRegionState(region), region.name, `${countReady(region.relays)} of ${region.relays.length}`,
        formatCount(countCallers(region.relays, "primary_callers")), formatCount(countCallers(region.relays, "degraded_callers")),
        formatPercent(computeOnTimePercents(region.relays, previousRelaysById)[0], 2),
        formatPercent(100 * Math.max(...region.relays.map((relay) => relay.cpu_load)), 0)]);
  const relays = regions.flatMap((region) => region.relays)
      .filter((relay) => relay.state !== "ready" || relay.degraded_callers > 0 || relay.cpu_load > HIGH_CPU_LOAD)
      .sort((first, second) => (first.state === "ready") - (second.state === "ready") || second.degraded_callers - first.degraded_callers);
  drawTable("relays", ["Relay", "State", "Callers", "Degraded", "CPU"], relays,
      (relay) => [relay.degraded_callers > 0 || relay.state === "down" ? "bad" : "lossy", relay.name, relay.state,
        formatCount(countCallers([relay], "primary_callers")), formatCount(countCallers([relay], "degraded_callers")),
        formatPercent(relay.state === "down" ? null : 100 * relay.cpu_load, 0)]);
}

function drawPage() {
  if (!model) return;
  const filter = findElement("region-filter");
  if (filter.length !== model.regions.length + 1 || model.regions.some(({name}, index) => filter[index + 1].value !== name)) {
    const selectedRegion = filter.value;
    filter.replaceChildren(new Option("All", ""),
        ...model.regions.map(({name}) => new Option(name, name, false, name === selectedRegion)));
  }
  drawTiles();
  drawMap();
  drawMatrix();
  drawTables();
  findElement("mesh").hidden = false;
}

function showConnection(text, isError) {
  findElement("connection").textContent = text;
  findElement("connection").className = isError ? "bad" : "";
  findElement("mesh").className = isError ? "stale" : "";
}

async function pollMesh() {
  clearTimeout(pollTimer);
  const token = sessionStorage.getItem("token");
  findElement("login").hidden = token !== null;
  if (token === null) return;
  try {
    const response = await fetch("/v1/mesh?details=false", {headers: {Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    const body = await response.json();
    if (response.status === 401) {
      sessionStorage.removeItem("token");
      findElement("login").hidden = false;
    }
    if (!response.ok) throw new Error(body.error.message);
    previousRelaysById = model?.relaysById ?? new Map();
    model = buildModel(body);
    onTimeHistory = [...onTimeHistory, computeOnTimePercents(body.relays, previousRelaysById)].slice(-HISTORY_LENGTH);
    drawPage();
    showConnection(`Updated at ${new Date().toLocaleTimeString("en-GB")}`, false);
  } catch (error) {
    showConnection(`No current data: ${error.message}`, true);
  }
  pollTimer = setTimeout(pollMesh, POLL_INTERVAL_MS);
}

function connectWithToken(token) {
  if (token) sessionStorage.setItem("token", token.trim());
  pollMesh();
}

findElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  connectWithToken(findElement("token").value);
});
findElement("region-filter").addEventListener("change", drawPage);
findElement("matrix-metric").addEventListener("change", drawPage);
// A URL fragment is never sent to a server. It is also removed from the address bar.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
history.replaceState(null, "", location.pathname);
connectWithToken(fragmentToken);
