#include "load_plan.h"

#include "net/clocks.h"
#include "runtime/support/files.h"
#include "runtime/support/key_file.h"

namespace wovenline::rated_load {
namespace {

RelayContact read_contact(const nlohmann::json& relay) {
  return {relay.at("id"),
          relay.at("name"),
          relay.at("name"),
          {SocketAddress::parse_text(relay.at("address").get<std::string>()).value()}};
}

std::vector<PlannedCall> read_calls(const nlohmann::json& list) {
  std::vector<PlannedCall> calls;
  for (const nlohmann::json& call : list) {
    calls.push_back({call.at("call_id"), call.at("relay_id"), call.at("has_video"), call.at("uses_tls"),
                     call.at("is_checked"), call.at("loss_fraction"), call.at("start_s")});
  }
  return calls;
}

}  // namespace

const MediaProfile& PlannedCall::get_profile() const {
  static const MediaProfile kAudio;
  static const MediaProfile kVideo{.video_kbit_s = {300, 500, 800}};
  return has_video ? kVideo : kAudio;
}

LoadPlan::LoadPlan(const std::filesystem::path& file) {
  const auto plan = nlohmann::json::parse(read_file(file));
  seed = plan.at("seed");
  keys = load_key_file(file.parent_path() / plan.at("key_file").get<std::string>());
  hub = read_contact(plan.at("hub"));
  for (const nlohmann::json& leaf : plan.at("leaves"))
    leaves.push_back({read_contact(leaf), leaf.at("workers"), leaf.at("threads")});
  light_calls = read_calls(plan.at("light_calls"));
  sdk_calls = read_calls(plan.at("sdk_calls"));
  caller_ip = IpAddress::parse_text(plan.at("caller_ip").get<std::string>()).value();
  caller_thread_count = plan.at("caller_threads");
  access_round_trip = from_milliseconds(plan.at("access_round_trip_ms").get<double>());
  trunk_round_trip = from_milliseconds(plan.at("trunk_round_trip_ms").get<double>());
  trunk_loss_fraction = plan.at("trunk_loss_fraction");
  warmup_time = from_seconds(plan.at("warmup_s").get<double>());
  measured_time = from_seconds(plan.at("measured_s").get<double>());
}

Ticket LoadPlan::make_ticket(const PlannedCall& call, ParticipantIndex participant) const {
  Ticket ticket{.call_id = call.call_id, .participant = participant, .rates_kbit_s = {64}};
  std::ranges::copy(call.get_profile().video_kbit_s, ticket.rates_kbit_s.begin() + 1);
  SeededEntropy(call.call_id).fill_bytes(ticket.end_to_end_key);
  SystemEntropy().fill_bytes(ticket.proof_key);
  const Grant grant{.call_id = call.call_id,
                    .participant = participant,
                    .rates_kbit_s = ticket.rates_kbit_s,
                    .expiry_time = read_wall_clock() + 24h,
                    .proof_key = ticket.proof_key};
  ticket.sealed_grant = seal_grant(grant, keys.get_active_key());
  return ticket;
}

}  // namespace wovenline::rated_load
