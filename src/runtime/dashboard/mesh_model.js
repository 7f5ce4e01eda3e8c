// Derives what the dashboard shows from the reply of GET /v1/mesh.

export const LAYER_NAMES = ["audio", "video0", "video1", "video2"];
// From the worst.
export const LINK_STATES = ["down", "bad", "shedding", "lossy", "unknown", "good"];

const LOSSY_PERCENT = 2;
const BAD_PERCENT = 10;

export function sumValues(items, getValue) {
  return items.reduce((total, item) => total + getValue(item), 0);
}

function getLinkState(link) {
  if (!link.usable) return "down";
  if (link.is_loss_known === false) return "unknown";
  if (link.loss_percent >= BAD_PERCENT) return "bad";
  if (link.shed_layer) return "shedding";
  return link.loss_percent >= LOSSY_PERCENT ? "lossy" : "good";
}

// The worst first. Links without notable loss are ordered by load.
export function compareLinks(first, second) {
  const getNotableLoss = (link) => link.loss_percent >= LOSSY_PERCENT ? link.loss_percent : 0;
  return LINK_STATES.indexOf(first.state) - LINK_STATES.indexOf(second.state) || getNotableLoss(second) - getNotableLoss(first) ||
    second.send_kbit_s - first.send_kbit_s;
}

// The share of each layer that was on time since the previous reply, or null without traffic.
export function computeOnTimePercents(relays, previousRelaysById) {
  return LAYER_NAMES.map((layer) => {
    let expected = 0;
    let onTime = 0;
    for (const relay of relays) {
      const [current, previous] = [relay.layers?.[layer], previousRelaysById.get(relay.id)?.layers?.[layer]];
      // A restart resets the counters.
      if (!current || !previous || current.expected_packets < previous.expected_packets) continue;
      expected += current.expected_packets - previous.expected_packets;
      onTime += current.on_time_packets - previous.on_time_packets;
    }
    return expected > 0 ? Math.min(100 * onTime / expected, 100) : null;
  });
}

// Prices are left out, because a mesh can have one for each link.
function describePolicyRules(rules) {
  return rules.flatMap((rule) => {
    const target = rule.link ? `the link between ${rule.link.join(" and ")}` : rule.region ? `region ${rule.region}` : `relay ${rule.relay}`;
    return [...rule.drain ? [`The policy drains ${target}.`] : [], ...rule.transit === false ? [`The policy denies transit through ${target}.`] : []];
  });
}

export function buildModel(mesh) {
  const regions = new Map(mesh.relays.map((relay) => [relay.region, {name: relay.region, relays: []}]));
  for (const relay of mesh.relays) regions.get(relay.region).relays.push(relay);
  return {
    nodeName: mesh.node,
    controlNodes: mesh.control_nodes,
    problems: mesh.problems,
    policySentences: describePolicyRules(mesh.policy_rules ?? []),
    suspectNames: new Set(mesh.suspect_groups?.flat()),
    callCount: mesh.call_count,
    relaysById: new Map(mesh.relays.map((relay) => [relay.id, relay])),
    regions: [...regions.values()].sort((first, second) => first.name.localeCompare(second.name)),
    links: mesh.region_links.filter((link) => link.was_usable).map((link) => ({...link, state: getLinkState(link)})),
    // Paths inside one region come last.
    paths: [...mesh.region_routes].sort((first, second) =>
      (first.regions.length === 1) - (second.regions.length === 1) || second.flow_count - first.flow_count),
  };
}
