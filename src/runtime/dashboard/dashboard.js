// Polls GET /v1/mesh and draws it.
import {fetchJson, hasCredential, watchToken} from "/dashboard/api.js";
import {lookUpCall} from "/dashboard/call_lookup.js";
import {createElement, fillList, fillTable, findElement, formatCount, formatMilliseconds, formatPath, formatPercent, formatRate}
  from "/dashboard/elements.js";
import {LAYER_NAMES, LINK_STATES, buildModel, compareLinks, computeOnTimePercents, sumValues} from "/dashboard/mesh_model.js";

// Four load reports, so that every relay has new counters.
const POLL_INTERVAL_MS = 2000;
// The page is marked as old when a reply is overdue by a second, long before its request times out.
const MAX_DATA_AGE_MS = POLL_INTERVAL_MS + 1000;
const MAX_SHARE_SPAN_MS = 5 * POLL_INTERVAL_MS;
const HISTORY_LENGTH = 60;
const MAX_PROBLEM_COUNT = 6;
const MAX_MAP_LINK_COUNT = 160;
const MAX_LABEL_WIDTH = 141;
const CHARACTER_WIDTH_EM = 0.6;
const MAP_RADIUS = 200;
const MATRIX_SIZE = 640;
// The promise for audio, and the CPU load at which a relay is about to shed.
const MIN_ON_TIME_PERCENT = 98;
const HIGH_CPU_LOAD = 0.8;
// With more regions, the drawings keep a readable size on a narrow screen, and scroll.
const MAX_SMALL_REGION_COUNT = 8;

let model = null;
let previousRelaysById = new Map();
let onTimeHistory = [];
let pollTimer = 0;
let pollCount = 0;
let stalenessTimer = 0;
let updateTimeMs = 0;
let updateTimeText = "";

const countCallers = (relays, key) => sumValues(relays.filter((relay) => relay.state !== "down"), (relay) => relay[key] ?? 0);
const isKnown = (relay) => relay.state !== "unknown";
const formatCallers = (relays, key) => formatCount(relays.length > 0 && relays.every(isKnown) ? countCallers(relays, key) : null);
const countReady = (relays) => relays.filter((relay) => relay.state === "ready").length;
const drawTable = (id, ...content) => fillTable(findElement(id), ...content);
const matchesFilter = (...regions) => !findElement("region-filter").value || regions.includes(findElement("region-filter").value);

function shortenLabel(name) {
  const maxLength = Math.floor(MAX_LABEL_WIDTH / parseFloat(getComputedStyle(findElement("map")).fontSize) / CHARACTER_WIDTH_EM);
  return name.length > maxLength ? `${name.slice(0, maxLength - 1)}…` : name;
}

const formatLossWindow = (link) => link.loss_window_s && link.state !== "unknown" ? ` (${link.loss_window_s} s mean)` : "";
const formatLoss = (link) => formatPercent(["down", "unknown"].includes(link.state) ? null : link.loss_percent);

function describeLink(link) {
  const figures = link.state === "down" ? "down" :
    `${formatLoss(link)} loss${formatLossWindow(link)}, ${formatRate(link.send_kbit_s)}`;
  return createElement("title", {}, `${link.from} → ${link.to}: ${figures}`);
}

const formatReadyCount = (relays) => `${relays.length > 0 && !relays.some(isKnown) ? "?" : countReady(relays)} of ${relays.length}`;

function formatHighestCpuLoad(relays) {
  const loads = relays.filter((relay) => isKnown(relay) && relay.state !== "down").map((relay) => 100 * relay.cpu_load);
  return formatPercent(loads.length > 0 ? Math.max(...loads) : null, 0);
}

function getRegionState(region) {
  if (!region.relays.some(isKnown)) return "unknown";
  if (countReady(region.relays) === 0 || countCallers(region.relays, "degraded_callers") > 0) return "bad";
  return countReady(region.relays) < region.relays.length ? "lossy" : "good";
}

function drawProblems() {
  fillList(findElement("problems"), model.problems.slice(0, MAX_PROBLEM_COUNT));
  fillList(findElement("policy"), model.policySentences);
  const furtherProblems = model.problems.slice(MAX_PROBLEM_COUNT);
  const details = findElement("further-problems");
  details.hidden = furtherProblems.length === 0;
  details.firstElementChild.textContent = `${formatCount(furtherProblems.length)} more`;
  fillList(details.lastElementChild, details.open ? furtherProblems : []);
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
  const suspectCount = model.suspectNames.size;
  const servingCount = model.controlNodes.filter((node) => node.state === "serving").length;
  const leader = model.controlNodes.find((node) => node.is_leader);
  findElement("tiles").replaceChildren(
      createTile("Control nodes", `${servingCount} of ${model.controlNodes.length}`,
          !leader ? "bad" : servingCount < model.controlNodes.length ? "lossy" : "", leader ? `${leader.name} leads` : "No leader"),
      createTile("Relays ready", formatReadyCount(relays), countReady(relays) < relays.length || suspectCount > 0 ? "lossy" : "",
          suspectCount > 0 ? `${suspectCount} suspect` : ""),
      createTile("Admitted calls", formatCount(model.callCount), ""),
      createTile("Degraded callers", formatCallers(relays, "degraded_callers"), degradedCount > 0 ? "bad" : ""),
      ...layerTiles);
}

function drawMap() {
  const angles = new Map(model.regions.map((region, index) => [region.name, 360 * index / model.regions.length - 90]));
  const getPoint = (name, radius) => [Math.cos, Math.sin].map((project) => radius * project(angles.get(name) * Math.PI / 180));
  const maxLoad = Math.max(1, ...model.links.map((link) => link.send_kbit_s));
  const matchingLinks = model.links.filter((link) => matchesFilter(link.from, link.to));
  const showsIdleLinks = matchingLinks.length <= MAX_MAP_LINK_COUNT;
  const curves = matchingLinks.filter((link) => showsIdleLinks || link.audio_kbit_s > 0 || link.state === "down").sort(compareLinks)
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
        createElement("title", {}, `${region.name}: ${formatCallers(region.relays, "primary_callers")} callers`),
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
  const cellSize = MATRIX_SIZE / Math.max(model.regions.length, MAX_SMALL_REGION_COUNT);
  const offsets = new Map(model.regions.map((region, index) => [region.name, index * cellSize]));
  const showsLoss = findElement("matrix-metric").value === "loss";
  const maxLoad = Math.max(1, ...model.links.map((link) => link.send_kbit_s));
  const cells = model.links.map((link) => {
    const intensity = showsLoss ? Math.min(link.loss_percent / 15, 1) : link.send_kbit_s / maxLoad;
    return createElement("rect", {
      class: showsLoss || link.state === "down" ? link.state : "good",
      x: offsets.get(link.to), y: offsets.get(link.from), width: 0.92 * cellSize, height: 0.92 * cellSize,
      opacity: link.state === "down" ? 1 : 0.12 + 0.88 * Math.sqrt(intensity),
    }, describeLink(link));
  });
  const labels = model.regions.flatMap(({name}) => {
    const middle = offsets.get(name) + cellSize / 2;
    return [createElement("text", {"x": -5, "y": middle, "text-anchor": "end"}, shortenLabel(name)),
      createElement("text", {transform: `translate(${middle},-5) rotate(-90)`}, shortenLabel(name))];
  });
  findElement("matrix").replaceChildren(...cells, ...labels);
}

function drawTables() {
  drawTable("links", ["Link", "Delay", "Loss", "Load", "Capacity", "Sheds from"],
      model.links.filter((link) => matchesFilter(link.from, link.to)).sort(compareLinks),
      (link) => [link.state, formatPath([link.from, link.to]),
        link.state === "down" ? "down" : formatMilliseconds(link.delay_ms),
        formatLoss(link) + formatLossWindow(link), formatRate(link.send_kbit_s),
        link.capacity_kbit_s === null ? "–" : formatRate(link.capacity_kbit_s), link.shed_layer ?? "–"]);
  drawTable("paths", ["Path", "Flows"], model.paths.filter((path) => matchesFilter(...path.regions)),
      (path) => ["", formatPath(path.regions), formatCount(path.flow_count)]);
  const regions = model.regions.filter((region) => matchesFilter(region.name)).sort((first, second) =>
    LINK_STATES.indexOf(getRegionState(first)) - LINK_STATES.indexOf(getRegionState(second)) ||
    countCallers(second.relays, "primary_callers") - countCallers(first.relays, "primary_callers"));
  drawTable("regions", ["Region", "Relays ready", "Callers", "Degraded", "Audio on time", "Highest CPU"], regions,
      (region) => [getRegionState(region), region.name, formatReadyCount(region.relays),
        formatCallers(region.relays, "primary_callers"), formatCallers(region.relays, "degraded_callers"),
        formatPercent(computeOnTimePercents(region.relays, previousRelaysById)[0], 2),
        formatHighestCpuLoad(region.relays)]);
  const relays = regions.flatMap((region) => region.relays)
      .filter((relay) => relay.state !== "ready" || relay.degraded_callers > 0 || relay.cpu_load > HIGH_CPU_LOAD ||
        model.suspectNames.has(relay.name))
      .sort((first, second) => (first.state === "ready") - (second.state === "ready") || second.degraded_callers - first.degraded_callers);
  drawTable("relays", ["Relay", "State", "Callers", "Degraded", "CPU"], relays,
      (relay) => [relay.degraded_callers > 0 || relay.state === "down" ? "bad" : "lossy", relay.name,
        model.suspectNames.has(relay.name) ? `${relay.state}, suspect` : relay.state,
        formatCallers([relay], "primary_callers"), formatCallers([relay], "degraded_callers"), formatHighestCpuLoad([relay])]);
  drawTable("control-nodes", ["Node", "State", "Role", "Calls", "Version"], model.controlNodes,
      (node) => [node.state === "serving" && !node.problem ? "" : "bad", node.name === model.nodeName ? `${node.name} (this page)` : node.name,
        node.state, node.is_leader ? "leader" : "–", formatCount(node.call_count), node.version ?? "–"]);
}

function drawPage() {
  if (!model) return;
  const filter = findElement("region-filter");
  if (filter.length !== model.regions.length + 1 || model.regions.some(({name}, index) => filter[index + 1].value !== name)) {
    const selectedRegion = filter.value;
    filter.replaceChildren(new Option("All", ""),
        ...model.regions.map(({name}) => new Option(name, name, false, name === selectedRegion)));
  }
  findElement("mesh").classList.toggle("large", model.regions.length > MAX_SMALL_REGION_COUNT);
  drawProblems();
  drawTiles();
  drawMap();
  drawMatrix();
  drawTables();
  if (!findElement("mesh").hidden) return;
  findElement("mesh").hidden = false;
  const mapSection = findElement("map").parentElement;
  mapSection.scrollLeft = (mapSection.scrollWidth - mapSection.clientWidth) / 2;
}

function showConnection(text, isError) {
  findElement("connection").textContent = text;
  findElement("connection").className = isError ? "bad" : "";
  findElement("mesh").classList.toggle("stale", isError);
}

function showFailure(cause) {
  clearTimeout(stalenessTimer);
  showConnection(`No current data: ${cause}${model ? ` (last update at ${updateTimeText})` : ""}`, true);
}

function showMesh(mesh) {
  // A share is not computed over an outage of this node, or over the time in which the tab slept.
  const isContinuous = model && !findElement("mesh").classList.contains("stale") && Date.now() - updateTimeMs < MAX_SHARE_SPAN_MS;
  previousRelaysById = isContinuous ? model.relaysById : new Map();
  updateTimeMs = Date.now();
  model = buildModel(mesh);
  onTimeHistory = [...onTimeHistory, computeOnTimePercents(mesh.relays, previousRelaysById)].slice(-HISTORY_LENGTH);
  drawPage();
  updateTimeText = new Date().toLocaleTimeString("en-GB");
  showConnection(`Updated at ${updateTimeText} from ${model.nodeName}`, false);
  clearTimeout(stalenessTimer);
  stalenessTimer = setTimeout(() => showFailure(`${model.nodeName} does not answer`), MAX_DATA_AGE_MS);
}

async function pollMesh() {
  clearTimeout(pollTimer);
  // A new token starts a poll while an earlier one may be waiting, which then ends without effect.
  const pollIndex = ++pollCount;
  if (!hasCredential()) return showFailure("enter the API token");
  try {
    const mesh = await fetchJson("/v1/mesh?details=false");
    if (pollIndex === pollCount) showMesh(mesh);
  } catch (error) {
    if (pollIndex === pollCount) showFailure(error.status || !model ? error.message : `${model.nodeName} does not answer (${error.message})`);
  }
  if (pollIndex === pollCount) pollTimer = setTimeout(pollMesh, POLL_INTERVAL_MS);
}

findElement("call-form").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpCall(findElement("call-id").value);
});
findElement("further-problems").addEventListener("toggle", drawProblems);
findElement("region-filter").addEventListener("change", drawPage);
findElement("matrix-metric").addEventListener("change", drawPage);
watchToken(pollMesh);
