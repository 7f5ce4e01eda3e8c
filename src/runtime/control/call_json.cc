#include "runtime/control/call_json.h"

#include <fmt/format.h>

#include <cmath>

#include "common/input_error.h"
#include "runtime/control/request_json.h"
#include "runtime/control/turn_json.h"

namespace wovenline {
namespace {

using nlohmann::json;

// Capacity is freed continuously, and the mesh's view is half a second old.
constexpr const char* kRetryAfterSeconds = "1";

std::string dump_json(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

// A fraction is rounded up. The upper limits are checked with the rest of the request.
uint32_t read_rate(const json& value, std::string_view field, std::string_view key) {
  if (!value.is_number() || value.get<double>() <= 0)
    throw InputError(fmt::format("{}.{} must be a number above 0", field, key));
  return static_cast<uint32_t>(std::min<double>(std::ceil(value.get<double>()), UINT32_MAX));
}

RateChange read_rates(const json& participant, std::string_view field) {
  RateChange change{.participant_id = read_text(participant, field, "id")};
  if (const auto audio = participant.find("audio_kbit_s"); audio != participant.end()) {
    change.audio_kbit_s = read_rate(*audio, field, "audio_kbit_s");
  }
  if (const auto video = participant.find("video_kbit_s"); video != participant.end()) {
    auto& rates = change.video_kbit_s.emplace();
    if (!video->is_array() || video->size() > rates.size()) {
      throw InputError(fmt::format("{}.video_kbit_s must be an array of at most {} numbers", field, rates.size()));
    }
    constexpr std::array<std::string_view, 3> kKeys{"video_kbit_s[0]", "video_kbit_s[1]", "video_kbit_s[2]"};
    for (size_t index = 0; index < video->size(); ++index)
      rates[index] = read_rate((*video)[index], field, kKeys[index]);
  }
  return change;
}

AsymmetryBound read_asymmetry(const json& participant, std::string_view field) {
  const auto value = participant.find("max_access_asymmetry_ms");
  if (value == participant.end()) return std::nullopt;
  if (!value->is_number() || value->get<double>() < 0 || value->get<double>() > to_milliseconds(kMaxAsymmetryBound)) {
    throw InputError(
        fmt::format("{}.max_access_asymmetry_ms must be a number from 0 to {}", field, kMaxAsymmetryBound / 1ms));
  }
  return from_milliseconds(std::ceil(value->get<double>()));
}

json describe_participant(const Participant& participant) {
  json video_rates = json::array();
  for (size_t index = 1; index < kLayerCount && participant.rates_kbit_s[index] > 0; ++index) {
    video_rates.push_back(participant.rates_kbit_s[index]);
  }
  return {{"id", participant.id},
          {"region", participant.region},
          {"transport", participant.turn_audio_types ? "turn" : "sdk"},
          {"audio_kbit_s", participant.rates_kbit_s[0]},
          {"video_kbit_s", std::move(video_rates)}};
}

}  // namespace

void parse_request_body(std::string_view body, CallRequest& request) {
  const json document = parse_document(body);
  require_object(document, "the body", {"participants"});
  const bool is_put = request.method == CallMethod::kPut;
  const auto participants = document.find("participants");
  if (participants == document.end() || !participants->is_array() || participants->size() > 2 ||
      participants->size() < (is_put ? 2U : 1U)) {
    throw InputError(fmt::format("participants must be an array of {} objects", is_put ? "2" : "1 or 2"));
  }
  for (size_t index = 0; index < participants->size(); ++index) {
    const json& element = (*participants)[index];
    const std::string_view field = index == 0 ? "participants[0]" : "participants[1]";
    require_object(element, field,
                   {"id", "region", "audio_kbit_s", "video_kbit_s", "max_access_asymmetry_ms", "transport",
                    "audio_payload_types"});
    RateChange rates = read_rates(element, field);
    rates.max_access_asymmetry = read_asymmetry(element, field);
    rates.turn_audio_types = read_transport(element, field, is_put);
    if (!is_put) {
      if (element.contains("region")) rates.region = read_text(element, field, "region");
      request.rate_changes.push_back(std::move(rates));
      continue;
    }
    Participant& participant = request.participants[index];
    participant = {std::move(rates.participant_id), read_text(element, field, "region")};
    participant.max_access_asymmetry = rates.max_access_asymmetry;
    participant.turn_audio_types = rates.turn_audio_types.value_or(std::nullopt);
    rates.apply_to(participant);
  }
}

std::string decode_call_name(std::string_view escaped_name) try {
  std::optional<std::string> name = decode_percent_escapes(escaped_name);
  if (!name) throw InputError("call_id has a malformed percent escape");
  // Serializing checks the encoding.
  if (std::any_of(name->begin(), name->end(), [](unsigned char byte) { return byte >= 0x80; })) json(*name).dump();
  return std::move(*name);
} catch (const json::type_error&) {
  throw InputError("call_id must be UTF-8");
}

HttpResponse make_json_response(const json& body, int status) { return {.status = status, .body = dump_json(body)}; }

HttpResponse make_call_response(const CallReply& reply, const MeshKeys& keys, std::string_view turn_tls_address) {
  const int status = static_cast<int>(reply.outcome);
  if (reply.outcome == CallOutcome::kDeleted) return {.status = status};
  if (reply.outcome >= CallOutcome::kInvalid) {
    HttpResponse response = make_error_response(status, reply.error.code, reply.error.message);
    if (reply.outcome == CallOutcome::kRefused) response.headers.emplace_back("Retry-After", kRetryAfterSeconds);
    return response;
  }
  const std::array<Ticket, 2> tickets = issue_tickets(reply, keys);
  // Tickets are base64url and most of the body, so only the names pass through the serializer.
  const CallRecord& record = reply.record;
  const auto format_participant = [&](size_t index) {
    const std::string id = dump_json(record.participants[index].id);
    if (!record.participants[index].turn_audio_types)
      return fmt::format(R"({{"id":{},"ticket":"{}"}})", id, encode_ticket(tickets[index]));
    return fmt::format(R"({{"id":{},"ice_servers":{}}})", id,
                       dump_json(describe_ice_servers(reply, tickets[index], keys, turn_tls_address)));
  };
  return {.status = status,
          .body = fmt::format(R"({{"call_id":{},"participants":[{},{}]}})", dump_json(record.call_name),
                              format_participant(0), format_participant(1))};
}

json describe_call(const CallRecord& record) {
  return {
      {"call_id", record.call_name},
      {"participants", {describe_participant(record.participants[0]), describe_participant(record.participants[1])}}};
}

json describe_reception(const ReceptionCounts& counts) {
  json estimates;
  for (const Layer layer : kAllLayers) estimates[get_layer_name(layer)] = counts.estimated_packets[to_index(layer)];
  return {
      {"layers", describe_packet_counts(widen_counts(counts.expected_packets), widen_counts(counts.on_time_packets))},
      {"longest_audio_gap_ms", to_milliseconds(counts.longest_audio_gap_ms * 1ms)},
      {"bad_window_count", counts.bad_window_count},
      {"video_freeze_count", counts.video_freeze_count},
      {"video_freeze_ms", counts.video_freeze_ms},
      {"are_freezes_estimated", counts.are_freezes_estimated},
      {"estimated_packets", std::move(estimates)},
      {"failover_count", counts.failover_count},
      {"is_complete", counts.is_final}};
}

json describe_quality(const CallQualityEntry& entry) {
  json participants = json::array();
  for (size_t index = 0; index < entry.records.size(); ++index) {
    const std::optional<ReceptionCounts>& counts = entry.records[index];
    participants.push_back(
        {{"id", entry.participant_ids[index]}, {"quality", counts ? describe_reception(*counts) : json()}});
  }
  return {{"call_id", entry.call_name}, {"participants", std::move(participants)}};
}

json describe_packet_counts(const std::array<uint64_t, kLayerCount>& expected_packets,
                            const std::array<uint64_t, kLayerCount>& on_time_packets) {
  json layers;
  for (Layer layer : kAllLayers) {
    const uint64_t expected = expected_packets[to_index(layer)];
    const uint64_t on_time = on_time_packets[to_index(layer)];
    layers[std::string(get_layer_name(layer))] = {
        {"expected_packets", expected},
        {"on_time_packets", on_time},
        {"on_time_percent", expected > 0 ? json(100.0 * on_time / expected) : json()}};
  }
  return layers;
}

}  // namespace wovenline
