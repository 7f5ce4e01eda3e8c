// The parsers that keep no session: tickets, ledger batches and scenarios.
#include <absl/strings/escaping.h>

#include "common/input_error.h"
#include "control/ledger.h"
#include "fuzz/targets/cipher_bypass.h"
#include "fuzz/targets/fuzz_target.h"
#include "lab/scenario/scenario_parser.h"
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
  // The parser would open whichever file that key names.
  if (to_text(input).find("rtt_") != std::string_view::npos) return false;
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
calls = [{name = "g", count = 2, from = "*", to = "b", video_kbit_s = [300], access = {jitter_ms = 5}}]
windows = [{name = "w", from_s = 1, until_s = 8}]
events = [{at_s = 1, until_s = 2, action = "kill", target = "a-0", disk = "old"},
          {at_s = 3, action = "partition", sides = [["a"], ["b", "control-1"]]},
          {at_s = 4, action = "set_access", group = "g", percent = 50, mtu = 1200}]
expect = {"windows.w.groups.g.audio.max_gap_ms" = {max = 1000}})"))};
}

}  // namespace

std::vector<FuzzTarget> list_format_targets() {
  return {{"ticket", run_ticket, make_tickets, 5000},
          {"grant", run_grant, [] { return std::vector<ByteVector>{make_sealed_grant()}; }, 2000},
          {"ledger_batch", run_ledger_batch, make_ledger_inputs, 500},
          {"scenario", run_scenario, make_scenarios, 2000}};
}

}  // namespace wovenline
