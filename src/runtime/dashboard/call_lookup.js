// Finds a call by its ID: a live one through the leader, or else its records on this node.
import {fetchJson} from "/dashboard/api.js";
import {createElement, fillList, fillTable, findElement, formatCount, formatMilliseconds, formatPath, formatPercent}
  from "/dashboard/elements.js";

// The first request makes the leader ask the relays, which answer within two load reports.
const FETCH_INTERVAL_MS = 500;
const MAX_FETCH_COUNT = 5;
// A node gives a search of its records an hour.
const SEARCH_TIMEOUT_MS = 3600000;

let lookupCount = 0;

const createTable = (headings, items, describeItem) => fillTable(createElement("table", {}), headings, items, describeItem, Infinity);
const createParagraph = (text) => createElement("p", {}, text);
const formatTime = (time) => new Date(time).toLocaleString("en-GB");

async function fetchLiveCall(callId) {
  for (let fetchCount = 1; ; ++fetchCount) {
    const call = await fetchJson(`/v1/calls/${encodeURIComponent(callId)}/diagnostics`);
    call.callers = call.callers.filter((caller) => caller.primary);
    if (call.callers.length >= 2 || fetchCount === MAX_FETCH_COUNT) return call;
    await new Promise((resolve) => setTimeout(resolve, FETCH_INTERVAL_MS));
  }
}

function describeLiveCall(call) {
  return [createElement("h3", {}, `${call.call_id} is admitted, as of ${formatTime(Date.now())}`),
    call.findings.length > 0 ? fillList(createElement("ul", {class: "bad"}), call.findings) :
      createParagraph("Nothing on its routes is shed or lossy."),
    createTable(["Sender", "Route", "Route delay", "Access RTT", "Downlink loss", "Longest gap", "Failovers"], call.callers,
        (caller) => [caller.degraded ? "bad" : "", caller.id, formatPath(caller.route),
          formatMilliseconds(caller.route.length > 0 ? caller.route_delay_ms : null),
          formatMilliseconds(caller.access_round_trip_ms), formatPercent(caller.downlink_loss_percent),
          formatMilliseconds(caller.longest_audio_gap_ms), formatCount(caller.failovers)])];
}

function describeRecord(record) {
  const sessions = record.participants.flatMap(({id, sessions}) => sessions.map((session) => ({id, ...session})));
  const degradations = sessions.flatMap(({id, degradations}) => degradations.map((degradation) => ({id, ...degradation})))
      .sort((first, second) => first.start_time.localeCompare(second.start_time));
  const omittedCount = sessions.reduce((total, session) => total + session.omitted_degradations, record.omitted_sessions);
  return [createElement("h3", {}, `${record.call_id} ended on ${formatTime(record.end_time)}`),
    ...omittedCount > 0 ? [createParagraph(`${omittedCount} sessions or short degradations are not in the record.`)] : [],
    ...record.is_complete === false && record.omitted_sessions === 0 ?
      [createParagraph("Sessions may be missing, because a relay of the call stopped or its reports have a gap.")] : [],
    createTable(["Receiver", "Audio on time", "video0 on time", "Bad windows", "Longest gap", "Freezes", "Failovers"], record.participants,
        ({id, quality}) => [quality?.bad_window_count > 0 ? "bad" : "", id, formatPercent(quality?.layers.audio.on_time_percent),
          formatPercent(quality?.layers.video0.on_time_percent), formatCount(quality?.bad_window_count),
          formatMilliseconds(quality?.longest_audio_gap_ms), formatCount(quality?.video_freeze_count), formatCount(quality?.failover_count)]),
    createElement("h4", {}, "Sessions"),
    createTable(["Caller", "Primary", "From", "Duration", "End", "Routes"], sessions,
        (session) => ["", session.id, session.relay, formatTime(session.start_time), `${formatCount(session.duration_s)} s`, session.end,
          session.routes.map(formatPath).join("; ")]),
    createElement("h4", {}, "Degradations"),
    createTable(["Caller", "Cause", "Lowest layer", "From", "Duration"], degradations,
        (entry) => ["bad", entry.id, entry.cause, entry.lowest_layer, formatTime(entry.start_time),
          entry.duration_s < 0.1 ? "under 0.1 s" : `${entry.duration_s.toFixed(1)} s`])];
}

async function describeCall(callId) {
  try {
    return describeLiveCall(await fetchLiveCall(callId));
  } catch (error) {
    // Records need no leader, so they are searched after any failure.
    const {records} = await fetchJson(`/v1/call-records?call_id=${encodeURIComponent(callId)}`, SEARCH_TIMEOUT_MS);
    const problems = error.status === 404 ? [] :
      [createElement("p", {class: "bad"}, `Whether ${callId} is live now is unknown: ${error.message}`)];
    if (records.length > 0) return [...problems, ...records.reverse().flatMap(describeRecord)];
    // An ID may contain spaces, so those of a pasted one are removed only if it is not found with them.
    if (![callId, ""].includes(callId.trim())) return describeCall(callId.trim());
    if (error.status !== 404) throw error;
    return [createParagraph(`${callId} is not a live call, and this control node has no record of it. ` +
      "A record is written within 15 s of a call's deletion, and may be on another node only. " +
      "`wovenline call` searches all nodes and exported files.")];
  }
}

export async function lookUpCall(callId) {
  const lookupIndex = ++lookupCount;
  findElement("call").replaceChildren(createParagraph("Searching…"));
  const elements = await describeCall(callId).catch((error) => [createElement("p", {class: "bad"}, `The lookup failed: ${error.message}`)]);
  if (lookupIndex === lookupCount) findElement("call").replaceChildren(...elements);
}
