#include "synthetic_session.h"

namespace wovenline {

void add_synthetic_session(CallId call_id, ParticipantIndex participant, const Route& route, LoadReport& report) {
  Random random(combine_hashes(call_id, participant));
  const auto draw_below = [&](uint32_t bound) { return static_cast<uint32_t>(random.draw_below(bound)); };
  const uint32_t duration_ms = 10'000 + draw_below(590'000);
  CallQuality quality{.call_id = call_id,
                      .participant = participant,
                      .session = {.duration_ms = duration_ms,
                                  .downlink_bytes = 100 * duration_ms + draw_below(150 * duration_ms),
                                  .routes = {route}},
                      .instance_id = draw_below(UINT32_MAX),
                      .record_id = random(),
                      .uptime_ms = duration_ms};
  ReceptionCounts& counts = quality.counts;
  for (size_t layer = 0; layer < kLayerCount; ++layer) {
    counts.expected_packets[layer] = duration_ms / 30 + draw_below(duration_ms / 20);
    counts.on_time_packets[layer] = counts.expected_packets[layer] - draw_below(20);
  }
  counts.longest_audio_gap_ms = 20 + draw_below(200);
  counts.video_freeze_count = draw_below(3);
  counts.video_freeze_ms = counts.video_freeze_count * draw_below(900);
  counts.is_final = true;
  if (draw_below(10) == 0) {
    const uint32_t start_ms = draw_below(duration_ms - 9000);
    quality.session.degradations.push_back(
        {.reason = StatusReason::kReceiveLoss, .start_ms = start_ms, .end_ms = start_ms + draw_below(9000)});
    for (const StatusReason reason : {StatusReason::kReceiveLoss, StatusReason::kNone})
      report.status_changes.push_back({call_id, participant, reason, draw_below(500), random()});
  }
  report.ended_calls.push_back(std::move(quality));
}

}  // namespace wovenline
