// The requests of the control API and their results, independent of HTTP.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "wire/payload_types.h"
#include "wire/ticket.h"

namespace wovenline {

inline constexpr size_t kMaxCallNameSize = 128;
inline constexpr size_t kMaxParticipantIdSize = 64;
inline constexpr uint32_t kDefaultAudioKbitS = 64;
// Opus ends at 510 kbit/s; 100 packets/s of kMaxPayloadSize are 1,200.
inline constexpr uint32_t kMaxAudioKbitS = 1200;
// Per layer; above any real-time encoding of 4K video.
inline constexpr uint32_t kMaxVideoKbitS = 50'000;

struct Participant {
  std::string id;
  std::string region;
  LayerRates rates_kbit_s{kDefaultAudioKbitS};
  AsymmetryBound max_access_asymmetry;
  // Set for a participant that uses TURN in place of the SDK.
  std::optional<PayloadTypeSet> turn_audio_types;

  bool operator==(const Participant&) const = default;
};

// The rates of one participant that a PATCH replaces.
struct RateChange {
  std::string participant_id;
  std::optional<uint32_t> audio_kbit_s;
  std::optional<std::array<uint32_t, kLayerCount - 1>> video_kbit_s;
  // If given, these three must equal the participant's, so that a backend can reuse the body of its PUT.
  std::optional<std::string> region;
  AsymmetryBound max_access_asymmetry;
  // An empty set stands for TURN with any types.
  std::optional<std::optional<PayloadTypeSet>> turn_audio_types;

  bool changes_transport(const Participant& participant) const {
    if (!turn_audio_types) return false;
    return *turn_audio_types == PayloadTypeSet() ? !participant.turn_audio_types
                                                 : *turn_audio_types != participant.turn_audio_types;
  }

  void apply_to(Participant& participant) const {
    LayerRates& rates_kbit_s = participant.rates_kbit_s;
    rates_kbit_s[0] = audio_kbit_s.value_or(rates_kbit_s[0]);
    if (video_kbit_s) std::copy(video_kbit_s->begin(), video_kbit_s->end(), rates_kbit_s.begin() + 1);
    if (!participant.turn_audio_types) return;
    // A relay cannot tell the layers of encrypted video apart.
    const uint64_t video_sum = uint64_t{rates_kbit_s[1]} + rates_kbit_s[2] + rates_kbit_s[3];
    rates_kbit_s = {rates_kbit_s[0], static_cast<uint32_t>(std::min<uint64_t>(video_sum, UINT32_MAX))};
  }
};

enum class CallMethod : uint8_t { kPut, kGet, kPatch, kDelete };

struct CallRequest {
  CallMethod method = CallMethod::kGet;
  // The call_id of the control API.
  std::string call_name;
  // For kPut.
  std::array<Participant, 2> participants;
  // For kPatch.
  std::vector<RateChange> rate_changes;
};

// The values are the HTTP status codes.
enum class CallOutcome : uint16_t {
  kOk = 200,
  kCreated = 201,
  kDeleted = 204,
  kInvalid = 400,
  kNotFound = 404,
  kConflict = 409,
  kRefused = 429,
  // No decision: the request may or may not take effect.
  kUnavailable = 503,
};

struct CallError {
  // A stable identifier, such as "relay_capacity".
  std::string code;
  std::string message;
};

}  // namespace wovenline
