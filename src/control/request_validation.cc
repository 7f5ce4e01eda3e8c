#include "control/request_validation.h"

#include <algorithm>

namespace wovenline {
namespace {

using ValidationError = std::optional<std::string>;

ValidationError check_text(std::string_view field, std::string_view text, size_t max_size) {
  if (text.empty() || text.size() > max_size) {
    return std::string(field) + " must have 1 to " + std::to_string(max_size) + " bytes, not " +
           std::to_string(text.size());
  }
  if (std::any_of(text.begin(), text.end(), [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; })) {
    return std::string(field) + " must not contain control characters";
  }
  return std::nullopt;
}

// U+0080 to U+009F are refused only in a new call, because a stored call may have them and must stay reachable.
ValidationError check_new_text(std::string_view field, std::string_view text, size_t max_size) {
  const auto is_control = [](unsigned char first, unsigned char second) { return first == 0xc2 && second < 0xa0; };
  if (std::ranges::adjacent_find(text, is_control) != text.end())
    return std::string(field) + " must not contain control characters";
  return check_text(field, text, max_size);
}

ValidationError check_audio_rate(uint32_t rate) {
  if (rate >= 1 && rate <= kMaxAudioKbitS) return std::nullopt;
  return "audio_kbit_s must be from 1 to " + std::to_string(kMaxAudioKbitS) + ", not " + std::to_string(rate);
}

ValidationError check_video_rates(std::span<const uint32_t> rates) {
  for (size_t index = 0; index < rates.size(); ++index) {
    if (rates[index] > kMaxVideoKbitS) {
      return "video_kbit_s[" + std::to_string(index) + "] must be at most " + std::to_string(kMaxVideoKbitS) +
             ", not " + std::to_string(rates[index]);
    }
    if (index > 0 && rates[index] > 0 && rates[index - 1] == 0) {
      return "video_kbit_s[" + std::to_string(index) + "] needs a rate above 0 in the layer below it";
    }
  }
  return std::nullopt;
}

ValidationError check_participant(const Participant& participant) {
  if (ValidationError error = check_new_text("id", participant.id, kMaxParticipantIdSize)) return error;
  if (ValidationError error = check_text("region", participant.region, kMaxNameSize)) return error;
  if (ValidationError error = check_audio_rate(participant.rates_kbit_s[0])) return error;
  return check_video_rates(std::span(participant.rates_kbit_s).subspan(1));
}

ValidationError check_rate_change(const RateChange& change) {
  if (ValidationError error = check_text("id", change.participant_id, kMaxParticipantIdSize)) return error;
  if (!change.audio_kbit_s && !change.video_kbit_s) return "audio_kbit_s or video_kbit_s is required";
  if (ValidationError error = check_audio_rate(change.audio_kbit_s.value_or(kDefaultAudioKbitS))) return error;
  return change.video_kbit_s ? check_video_rates(*change.video_kbit_s) : std::nullopt;
}

template <typename List, typename Check, typename Id>
ValidationError check_participant_list(const List& list, Check check_element, Id id_member) {
  if (list.empty() || list.size() > 2) return "participants must have 1 or 2 elements";
  for (size_t index = 0; index < list.size(); ++index) {
    if (ValidationError error = check_element(list[index]))
      return "participants[" + std::to_string(index) + "]." + *error;
  }
  if (list.size() == 2 && list[0].*id_member == list[1].*id_member) {
    return "participants[1].id must differ from participants[0].id";
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> find_invalid_field(const CallRequest& request) {
  const auto check_name = request.method == CallMethod::kPut ? check_new_text : check_text;
  if (ValidationError error = check_name("call_id", request.call_name, kMaxCallNameSize)) return error;
  if (request.method == CallMethod::kPut) {
    return check_participant_list(request.participants, check_participant, &Participant::id);
  }
  if (request.method == CallMethod::kPatch) {
    return check_participant_list(request.rate_changes, check_rate_change, &RateChange::participant_id);
  }
  return std::nullopt;
}

uint64_t hash_participants(const std::array<Participant, 2>& participants) {
  uint64_t hash = 0;
  for (const Participant& participant : participants) {
    hash = combine_hashes(hash, hash_bytes(to_bytes(participant.id)));
    hash = combine_hashes(hash, hash_bytes(to_bytes(participant.region)));
    for (uint32_t rate : participant.rates_kbit_s) hash = combine_hashes(hash, rate);
    if (participant.max_access_asymmetry) hash = combine_hashes(hash, participant.max_access_asymmetry->count());
    if (participant.turn_audio_types) hash = combine_hashes(hash, hash_bytes(participant.turn_audio_types->bits));
  }
  return hash;
}

}  // namespace wovenline
