// The parsers that keep no session: tickets, ledger batches, scenarios and traces.
#include <absl/strings/escaping.h>

#include <regex>

#include "common/input_error.h"
#include "control/ledger.h"
#include "fuzz/targets/cipher_bypass.h"
#include "fuzz/targets/fuzz_target.h"
#include "lab/scenario/scenario_parser.h"
#include "runtime/control/event_cursor.h"
#include "runtime/control/policy_json.h"
#include "wire/message_codec.h"
#include "wire/opaque_text.h"
#include "wire/region_probe.h"
#include "wire/ticket.h"

namespace wovenline {
namespace {

ByteVector make_sealed_grant() {
  const Grant grant{.call_id = 9, .participant = 1, .rates_kbit_s = {64, 300}, .expiry_time = MeshTime{1'800'000'000s}};
  return seal_grant(grant, make_fuzz_keys().get_active_key());
}

bool check_ticket(std::string_view text) {
  Ticket ticket;
  try {
    ticket = decode_ticket(text);
  } catch (const InputError&) {
    return false;
  }
  require_invariant(decode_ticket(encode_ticket(ticket)) == ticket, "a decoded ticket encodes to itself");
  require_invariant(ticket.participant <= 1 && !ticket.relays.empty(), "a ticket has a participant and a relay");
  return true;
}

// The text is also tried with a correct checksum, so that a mutation reaches the parser behind it.
bool run_ticket(Bytes input) {
  const std::string_view text = to_text(input);
  const std::string_view prefix = text.substr(0, text.find('.') + 1);
  std::string content;
  if (absl::WebSafeBase64Unescape(std::string(text.substr(prefix.size())), &content) &&
      content.size() >= sizeof(uint32_t)) {
    content.resize(content.size() - sizeof(uint32_t));
    const auto checksum = static_cast<uint32_t>(hash_bytes(to_bytes(content)));
    content.append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
    const bool accepted = check_ticket(std::string(prefix) + absl::WebSafeBase64Escape(content));
    require_invariant(accepted || !check_ticket(text), "a valid ticket has this checksum");
  }
  return check_ticket(text);
}

std::vector<ByteVector> make_tickets() {
  RelayContact dual_stack_contact = make_fuzz_contact(2);
  dual_stack_contact.addresses.push_back(*SocketAddress::parse_text("[2001:db8::2]:7000"));
  const Ticket ticket{.call_id = 9,
                      .rates_kbit_s = {64, 300},
                      .sealed_grant = make_sealed_grant(),
                      .region = "r1",
                      .relays = {make_fuzz_contact(1), dual_stack_contact},
                      .peer_relays = {3}};
  return {copy_bytes(to_bytes(encode_ticket(ticket)))};
}

bool run_probe_list(Bytes input) {
  try {
    const ProbeList list = decode_probe_list("wvr3." + encode_opaque_text(input));
    require_invariant(decode_probe_list(encode_probe_list(list)) == list, "a decoded probe list encodes to itself");
    for (const ProbedRegion& region : list.regions) require_invariant(!region.relays.empty(), "a region has a relay");
    return true;
  } catch (const InputError&) {
    return false;
  }
}

std::vector<ByteVector> make_probe_lists() {
  const ProbedRelay relay{make_fuzz_contact(1).addresses};
  return {encode_message(ProbeList{{{"r1", {relay, relay}}, {"r2", {relay}}}})};
}

bool run_region_probe(Bytes input) {
  const std::optional<ByteVector> reply = make_region_probe_reply(input);
  if (!reply) return parse_region_probe_reply(input).has_value();
  require_invariant(reply->size() < input.size() && !make_region_probe_reply(*reply),
                    "a reply is shorter than its probe, and gets no reply");
  return true;
}

bool run_grant(Bytes input) {
  const bool accepted = open_grant(input, make_fuzz_keys()).has_value();
  require_invariant(accepted == (copy_bytes(input) == make_sealed_grant()), "only the unchanged grant opens");
  const CipherBypass bypass(true);
  const std::optional<Grant> grant = open_grant(input, make_fuzz_keys());
  require_invariant(!grant || grant->participant <= 1, "a grant names participant 0 or 1");
  return accepted;
}

// Two batches that put relays and calls, then replace and delete some.
std::vector<ByteVector> make_ledger_batches() {
  Ledger ledger;
  for (RelayId relay = 1; relay <= 3; ++relay) ledger.put_relay(make_fuzz_contact(relay));
  CallRecord record{.call_id = 1,
                    .call_name = "first",
                    .expiry_time = MeshTime{1'800'000'000s},
                    .participants = {{{"p0", "r1", {64, 300}}, {"p1", "r2"}}},
                    .placement = {{{1, 3}, {2, 3}}}};
  ledger.put_call(record);
  std::vector<ByteVector> batches{ledger.take_batch().bytes};
  ledger.confirm_batch();
  ++record.revision;
  ledger.put_call(record);
  record.call_id = 2;
  record.call_name = "second";
  ledger.delete_call(ledger.put_call(record));
  ledger.delete_relay(3);
  batches.push_back(ledger.take_batch().bytes);
  return batches;
}

// The input is a batch without its checksum, so that a mutation reaches the parser behind it.
bool run_ledger_batch(Bytes input) {
  ByteVector batch = copy_bytes(input);
  batch.resize(input.size() + sizeof(uint64_t));
  ByteWriter(MutableBytes(batch).last(sizeof(uint64_t))).write<uint64_t>(hash_bytes(input));

  static const std::vector<ByteVector> stored_batches = make_ledger_batches();
  Ledger empty_ledger;
  const bool accepted = empty_ledger.apply_batch(batch);
  if (accepted) {
    // A second batch then meets whatever state the input has left.
    static_cast<void>(empty_ledger.apply_batch(stored_batches[1]));
  }
  Ledger ledger;
  require_invariant(ledger.apply_batch(stored_batches[0]), "a stored batch applies");
  if (!ledger.apply_batch(batch)) {
    require_invariant(ledger.get_applied_sequence() == 1 && ledger.apply_batch(stored_batches[1]),
                      "a refused batch changes nothing");
  }
  require_invariant(!parse_batch(input), "a batch without its checksum is refused");
  return accepted;
}

std::vector<ByteVector> make_ledger_inputs() {
  std::vector<ByteVector> inputs = make_ledger_batches();
  for (ByteVector& input : inputs) input.resize(input.size() - sizeof(uint64_t));
  return inputs;
}

bool run_scenario(Bytes input) {
  // The parser would open whichever file these keys name.
  static const std::regex file_key("rtt_|trace(?!_m)");
  if (std::regex_search(std::string(to_text(input)), file_key)) return false;
  try {
    const Scenario scenario = parse_scenario(to_text(input), "fuzz.toml");
    require_invariant(scenario.duration > 0s && !scenario.regions.empty(), "a scenario has a duration and a region");
    return true;
  } catch (const InputError&) {
    return false;
  }
}

std::vector<ByteVector> make_scenarios() {
  return {copy_bytes(to_bytes(R"(duration_s = 9
regions = [{name = "a", relays = 2}, {name = "b", relays = 1}]
links = [{between = ["a", "b"], delay_ms = 30, loss_percent = 1.5, capacity_mbit_s = 12}]
calls = [{name = "g", count = 2, from = "*", to = "b", video_kbit_s = [300], access = {jitter_ms = 5}},
         {name = "h", count = 1, from = "a", to = "a", second_access = {batch_ms = 9}}]
windows = [{name = "w", from_s = 1, until_s = 8}]
events = [{at_s = 1, until_s = 2, action = "kill", target = "a-0", disk = "old"},
          {at_s = 3, action = "partition", sides = [["a"], ["b", "control-1"]]},
          {at_s = 4, action = "set_access", group = "g", percent = 50, mtu = 1200}]
expect = {"windows.w.groups.g.audio.max_gap_ms" = {max = 1000}})"))};
}

bool run_trace(Bytes input) {
  try {
    const DeliveryTrace trace = parse_delivery_trace(to_text(input), "fuzz.up");
    for (const Duration time : {Duration{-std::chrono::years(20)}, -1us, 0us, 1500us, trace.get_period()}) {
      const int64_t index = trace.find_opportunity(time);
      require_invariant(trace.get_opportunity_time(index - 1) < time && time <= trace.get_opportunity_time(index),
                        "find_opportunity returns the first opportunity at or after time");
    }
    return true;
  } catch (const InputError&) {
    return false;
  }
}

bool run_policy(Bytes input) try {
  const RelayDirectory directory{{1, {.name = "a-0", .region = "a"}}, {2, {.name = "b-0", .region = "b"}}};
  TrafficPolicy policy;
  if (apply_policy_changes(parse_policy_changes(to_text(input)), directory, policy)) return false;
  const nlohmann::json description{{"rules", describe_policy_rules(policy)}};
  TrafficPolicy copy;
  require_invariant(!apply_policy_changes(parse_policy_changes(description.dump()), directory, copy) && copy == policy,
                    "the description of a policy is a request that creates it");
  return true;
} catch (const InputError&) {
  return false;
}

bool run_event_cursor(Bytes input) try {
  const EventCursor cursor = decode_event_cursor(std::string(to_text(input)));
  require_invariant(decode_event_cursor(encode_event_cursor(cursor)).positions == cursor.positions,
                    "a cursor survives its encoding");
  return true;
} catch (const InputError&) {
  return false;
}

std::vector<ByteVector> make_event_cursors() {
  return {copy_bytes(to_bytes(encode_event_cursor({{{"control-0", 7, 300}, {"control-1", 9}}})))};
}

std::vector<ByteVector> make_policies() {
  return {copy_bytes(to_bytes(R"({"rules": [{"relay": "a-0", "drain": true}, {"region": "b", "transit": false},
{"link": ["b", "a"], "drain": false, "price": 250}]})"))};
}

std::vector<ByteVector> make_traces() {
  return {copy_bytes(to_bytes("# uplink\r\n0\r\n2\n2\n\n\"35\";\n4000000000\n"))};
}

}  // namespace

std::vector<FuzzTarget> list_format_targets() {
  return {{"ticket", run_ticket, make_tickets, 5000},
          {"grant", run_grant, [] { return std::vector<ByteVector>{make_sealed_grant()}; }, 2000},
          {"probe_list", run_probe_list, make_probe_lists, 2000},
          {"region_probe", run_region_probe, [] { return std::vector<ByteVector>{make_region_probe(7)}; }, 2000},
          {"ledger_batch", run_ledger_batch, make_ledger_inputs, 500},
          {"policy", run_policy, make_policies, 5000},
          {"event_cursor", run_event_cursor, make_event_cursors, 5000},
          {"trace", run_trace, make_traces, 5000},
          {"scenario", run_scenario, make_scenarios, 2000}};
}

}  // namespace wovenline
