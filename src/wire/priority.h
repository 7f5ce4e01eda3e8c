// The order in which media is shed.
#pragma once

#include "common/ids.h"

namespace wovenline {

// layer * 256 + rank; higher values are shed first. A video flow's rank is a hash that is the same in all its layers.
// An audio flow's rank is 128 to 223 (a hash) until it has been served for 3 s, and falls from 127 with its age.
// Audio that failover duplicates has a rank from 224, so that it never displaces another flow's only packet.
// Access links carry one flow and use rank 0. Because a priority is in every packet, a relay sheds whole layers of
// whole flows without flow state: it carries the packets whose priority is below a limit.
using Priority = uint16_t;

inline constexpr Priority kRanksPerLayer = 256;
inline constexpr Priority kNoPriorityLimit = kLayerCount * kRanksPerLayer;

inline constexpr uint8_t kFirstNewFlowRank = 128;
inline constexpr uint8_t kFirstCopyRank = 224;

// Keeps the order of ranks.
constexpr uint8_t get_copy_rank(uint8_t audio_rank) {
  return audio_rank >= kFirstCopyRank ? audio_rank : kFirstCopyRank + audio_rank / 8;
}

constexpr Priority make_priority(Layer layer, uint8_t rank) { return to_index(layer) * kRanksPerLayer + rank; }

// The limits that carry established audio, all audio but copies, and all audio.
inline constexpr Priority kEstablishedAudioLimit = make_priority(Layer::kAudio, kFirstNewFlowRank);
inline constexpr Priority kOriginalAudioLimit = make_priority(Layer::kAudio, kFirstCopyRank);
inline constexpr Priority kAllAudioLimit = make_priority(Layer::kVideo0, 0);

constexpr Layer get_priority_layer(Priority priority) { return static_cast<Layer>(priority / kRanksPerLayer); }

// How many layers of a flow, counted from audio, are below limit.
constexpr uint8_t count_carried_layers(Priority limit, uint8_t audio_rank = 0, uint8_t video_rank = 0) {
  if (limit <= audio_rank) return 0;
  const int layer_count = (limit - video_rank + kRanksPerLayer - 1) / kRanksPerLayer;
  return layer_count < 1 ? 1 : layer_count > int{kLayerCount} ? kLayerCount : layer_count;
}

}  // namespace wovenline
