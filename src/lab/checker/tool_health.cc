#include "lab/checker/tool_health.h"

#include <nlohmann/json.hpp>

namespace wovenline {
namespace {

constexpr double kMaxLatenessP99Ms = 10;
// 0.01%.
constexpr uint64_t kMinPacketsPerLoss = 10'000;

}  // namespace

void ToolHealth::merge_health(const ToolHealth& other) {
  lateness.merge_histogram(other.lateness);
  packet_count += other.packet_count;
  lost_packet_count += other.lost_packet_count;
}

bool ToolHealth::is_valid() const {
  return lateness.get_percentile_ms(99).value_or(0) <= kMaxLatenessP99Ms &&
         lost_packet_count * kMinPacketsPerLoss <= packet_count;
}

void to_json(nlohmann::json& json, const ToolHealth& health) {
  json = {{"lateness_counts", health.lateness.counts},
          {"packet_count", health.packet_count},
          {"lost_packet_count", health.lost_packet_count}};
}

void from_json(const nlohmann::json& json, ToolHealth& health) {
  json.at("lateness_counts").get_to(health.lateness.counts);
  json.at("packet_count").get_to(health.packet_count);
  json.at("lost_packet_count").get_to(health.lost_packet_count);
}

}  // namespace wovenline
