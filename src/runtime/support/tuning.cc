#include "runtime/support/tuning.h"

namespace wovenline {
namespace {

ParityMode read_parity_mode(const TomlTable& table, ParityMode default_mode) {
  if (!table.has_key("parity")) return default_mode;
  const std::string name = table.get_string("parity");
  if (name == "off") return ParityMode::kOff;
  if (name == "block") return ParityMode::kBlock;
  if (name == "sliding_window") return ParityMode::kSlidingWindow;
  table.reject_value("parity", R"(must be "off", "block" or "sliding_window")");
}

TwoPathCopyMode read_two_path_copy_mode(const TomlTable& table, TwoPathCopyMode default_mode) {
  if (!table.has_key("two_path_copies")) return default_mode;
  const std::string name = table.get_string("two_path_copies");
  if (name == "off") return TwoPathCopyMode::kOff;
  if (name == "adaptive") return TwoPathCopyMode::kAdaptive;
  if (name == "always") return TwoPathCopyMode::kAlways;
  table.reject_value("two_path_copies", R"(must be "off", "adaptive" or "always")");
}

}  // namespace

void read_tuning(const TomlTable& table, LinkTuning& link, PathSelectorConfig& paths) {
  link.trunk_batch_delay = table.get_milliseconds("trunk_batch_delay_ms", 0ms, 50ms, link.trunk_batch_delay);
  link.uses_retransmission = table.get_boolean("retransmission", link.uses_retransmission);
  link.uses_copies = table.get_boolean("copies", link.uses_copies);
  link.min_tail_probe_loss_fraction =
      table.get_number("min_tail_probe_loss_percent", 0, 100, 100 * link.min_tail_probe_loss_fraction) / 100;
  link.parity_mode = read_parity_mode(table, link.parity_mode);
  link.max_splitting_loss_fraction =
      table.get_number("max_splitting_loss_percent", 0, 100, 100 * link.max_splitting_loss_fraction) / 100;
  paths.ramp_moved_video = table.get_boolean("ramp_moved_video", paths.ramp_moved_video);
  paths.protect_long_paths = table.get_boolean("protect_long_paths", paths.protect_long_paths);
  paths.offer_duplicates = table.get_boolean("offer_duplicates", paths.offer_duplicates);
  link.video_deferral_cpu_load = table.get_number("video_deferral_cpu_load", 0, 1, link.video_deferral_cpu_load);
  paths.two_path_copies = read_two_path_copy_mode(table, paths.two_path_copies);
  paths.always_best_path = table.get_boolean("always_best_path", paths.always_best_path);
}

}  // namespace wovenline
