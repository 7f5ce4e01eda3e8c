#include "lab/simulator/search/scenario_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "common/random.h"

namespace wovenline {
namespace {

// The sizes keep one seed under a second of CPU. Faults start early enough to leave time for recovery.
constexpr int kDurationSeconds = 22;
constexpr int kLastFaultStartSeconds = 12;
constexpr int kMaxRegionCount = 7;
constexpr int kMaxRelaysPerRegion = 3;
constexpr int kMaxGroupCount = 3;
constexpr int kMaxCallsPerGroup = 3;
constexpr int kMaxEventCount = 6;
// Up to the workers of a relay at its rated load, with a count that does not divide the 256 steering values.
constexpr std::array kLargeWorkerCounts{8, 13, 32, 32};

// Each statement draws at most once, because the order in which function arguments are evaluated is unspecified.
class ScenarioGenerator {
 public:
  ScenarioGenerator(uint64_t seed, ClockFaultKind clock_faults, bool adds_cpu_faults, bool has_many_workers)
      : random_(seed), has_truthful_kernels_(clock_faults == ClockFaultKind::kReported) {
    add_line("duration_s = {}\nwarmup_s = 3\nseed = {}", kDurationSeconds, seed);
    add_regions();
    const int worker_count = has_many_workers ? kLargeWorkerCounts[mix_bits(seed) % kLargeWorkerCounts.size()] : 0;
    add_mesh(worker_count);
    add_links();
    group_count_ = draw_integer(1, kMaxGroupCount);
    for (int group = 0; group < group_count_; ++group) add_group(group);
    for (int count = draw_integer(1, kMaxEventCount); count > 0; --count) add_event();
    if (clock_faults != ClockFaultKind::kNone) add_clock_faults();
    for (int count = adds_cpu_faults ? draw_integer(1, 2) : 0; count > 0; --count) add_cpu_fault();
    if (has_many_workers && random_.draw_chance(0.5)) add_worker_stall(worker_count);
    if (has_many_workers && random_.draw_chance(0.2)) add_packet_limit();
  }

  const std::string& get_text() const { return text_; }

 private:
  template <typename... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...) + '\n';
  }

  int draw_integer(int low, int high) { return low + random_.draw_below(high - low + 1); }

  template <typename Element>
  Element draw_element(const std::vector<Element>& elements) {
    return elements[random_.draw_below(elements.size())];
  }

  static std::string get_region_name(int region) { return {static_cast<char>('a' + region)}; }
  std::string draw_region() { return get_region_name(random_.draw_below(relay_counts_.size())); }
  std::string draw_relay(int region) {
    return fmt::format("{}-{}", get_region_name(region), random_.draw_below(relay_counts_[region]));
  }
  std::string draw_relay() { return draw_relay(random_.draw_below(relay_counts_.size())); }

  void add_with_chance(double chance, std::string_view key, int low, int high) {
    if (random_.draw_chance(chance)) add_line("{} = {}", key, draw_integer(low, high));
  }

  void add_regions() {
    for (int region = 0, count = draw_integer(2, kMaxRegionCount); region < count; ++region) {
      relay_counts_.push_back(draw_integer(1, kMaxRelaysPerRegion));
      add_line("\n[[regions]]\nname = \"{}\"\nrelays = {}", get_region_name(region), relay_counts_.back());
    }
  }

  // A worker_count other than 0 replaces the drawn one.
  void add_mesh(int worker_count) {
    control_count_ = draw_element<int>({3, 3, 5});
    add_line("\n[mesh]\ncontrol_nodes = {}", control_count_);
    const int drawn_worker_count = random_.draw_chance(0.2) ? draw_integer(2, 3) : 0;
    if (worker_count == 0) worker_count = drawn_worker_count;
    if (worker_count > 0) add_line("relay_workers = {}", worker_count);
    add_with_chance(0.3, "relay_clock_drift_ppm", 1, 50);
  }

  // A random tree, which connects all regions, and a random share of the other pairs.
  void add_links() {
    const double link_chance = random_.draw_fraction();
    for (int second = 1; second < static_cast<int>(relay_counts_.size()); ++second) {
      const int parent = draw_integer(0, second - 1);
      for (int first = 0; first < second; ++first) {
        if (first != parent && !random_.draw_chance(link_chance)) continue;
        links_.push_back({first, second});
        add_line("\n[[links]]\nbetween = [\"{}\", \"{}\"]", get_region_name(first), get_region_name(second));
        add_line("delay_ms = {}", draw_integer(2, 60));
        add_with_chance(0.2, "reverse_delay_ms", 2, 60);
        add_background_conditions();
      }
    }
  }

  void add_background_conditions() {
    add_with_chance(0.4, "jitter_ms", 1, 10);
    add_with_chance(0.2, "loss_percent", 1, 3);
    add_with_chance(0.1, "reorder_percent", 1, 5);
    add_with_chance(0.1, "duplicate_percent", 1, 5);
    add_with_chance(0.1, "corrupt_percent", 1, 2);
  }

  void add_group(int group) {
    add_line("\n[[calls]]\nname = \"g{}\"\ncount = {}", group, draw_integer(1, kMaxCallsPerGroup));
    add_line("from = \"{}\"", draw_region());
    add_line("to = \"{}\"", random_.draw_chance(0.2) ? "*" : draw_region());
    add_line("video_kbit_s = [{}]", draw_element<std::string_view>({"", "", "300", "150, 300", "150, 300, 500"}));
    add_with_chance(0.2, "start_s", 1, kLastFaultStartSeconds);
    add_with_chance(0.15, "mean_duration_s", 5, 20);
    add_line("[calls.access]\ndelay_ms = {}", draw_integer(3, 30));
    add_with_chance(0.2, "reverse_delay_ms", 3, 30);
    add_background_conditions();
  }

  // One fault: loss, a cap, a longer delay or a small MTU.
  void add_fault_conditions() {
    const int kind = draw_integer(0, 9);
    if (kind < 4) {
      add_line("loss_percent = {}", draw_element<int>({5, 10, 15, 15, 40, 100}));
      add_with_chance(0.4, "burst_ms", 5, 20);
    } else if (kind < 7) {
      add_line("capacity_mbit_s = {}", draw_element<double>({0.1, 0.4, 0.8, 1.5, 3}));
      add_line("queue_ms = {}", draw_element<int>({0, 50, 300}));
    } else if (kind < 9) {
      add_line("delay_ms = {}", draw_integer(60, 420));
    } else {
      add_line("mtu = {}", draw_element<int>({576, 1124, 1280}));
    }
  }

  void add_link_names() {
    auto [first, second] = draw_element(links_);
    if (random_.draw_chance(0.5)) std::swap(first, second);
    const bool names_relays = random_.draw_chance(0.3);
    const std::string first_name = names_relays ? draw_relay(first) : get_region_name(first);
    add_line("between = [\"{}\", \"{}\"]", first_name, names_relays ? draw_relay(second) : get_region_name(second));
    if (random_.draw_chance(0.3)) add_line("one_way = true");
  }

  void add_sides() {
    std::array<std::vector<std::string>, 2> sides;
    if (random_.draw_chance(0.25)) {
      const int split = draw_integer(1, control_count_ - 1);
      for (int index = 0; index < control_count_; ++index)
        sides[index < split].push_back(fmt::format("control-{}", index));
    } else {
      for (size_t region = 0; region < relay_counts_.size(); ++region) {
        const size_t side = region < sides.size() ? region : random_.draw_below(sides.size() + 1);
        if (side < sides.size()) sides[side].push_back(get_region_name(region));
      }
    }
    add_line(R"(sides = [["{}"], ["{}"]])", fmt::join(sides[0], "\", \""), fmt::join(sides[1], "\", \""));
  }

  void add_target(std::string_view action) {
    const bool stops_process = action == "kill" || action == "pause";
    if (stops_process && random_.draw_chance(0.2)) {
      add_line("target = \"control-{}\"", draw_element<std::string_view>({"leader", "leader", "follower", "0"}));
    } else {
      add_line("target = \"{}\"", stops_process && random_.draw_chance(0.25) ? draw_region() : draw_relay());
    }
    if (action != "step_clock") return;
    add_line("offset_ms = {}", draw_element<int>({-3'600'000, -300, -40, 40, 300, 3'600'000}));
    if (has_truthful_kernels_) add_line("kernel_status = \"unsynchronized\"");
  }

  void add_event() {
    // A quarter of the faults start together with the one before.
    if (start_tenths_ == 0 || !random_.draw_chance(0.25)) start_tenths_ = draw_integer(10, 10 * kLastFaultStartSeconds);
    const auto action = draw_element<std::string_view>(
        {"set_link", "set_link", "set_link", "cut_link", "cut_link", "cut_link", "kill", "kill", "kill", "pause",
         "drain", "brownout", "partition", "set_access", "rebind", "step_clock", "black_hole"});
    std::optional<int> end_tenths;
    if (action != "rebind" && random_.draw_chance(0.7)) end_tenths = start_tenths_ + draw_integer(2, 90);
    start_event(action, start_tenths_, end_tenths);
    if (action == "set_link" || action == "cut_link") {
      add_link_names();
    } else if (action == "brownout") {
      add_line("region = \"{}\"", draw_region());
    } else if (action == "partition") {
      add_sides();
    } else if (action == "set_access" || action == "rebind") {
      add_line("group = \"g{}\"", draw_integer(0, group_count_ - 1));
      add_line("percent = {}", draw_element<int>({50, 100}));
    } else {
      add_target(action);
    }
    if (action == "set_link" || action == "brownout" || action == "set_access") add_fault_conditions();
  }

  // Times are in tenths of a second. An event without end_tenths is never undone.
  void start_event(std::string_view action, int start_tenths, std::optional<int> end_tenths) {
    add_line("\n[[events]]\nat_s = {}", start_tenths / 10.0);
    if (end_tenths) add_line("until_s = {}", *end_tenths / 10.0);
    add_line("action = \"{}\"", action);
  }

  std::optional<int> draw_end_time(double chance, int earliest_tenths) {
    if (!random_.draw_chance(chance)) return std::nullopt;
    return earliest_tenths + draw_integer(1, 60);
  }

  void add_clock_faults() {
    int time_tenths = draw_integer(10, 50);
    if (has_truthful_kernels_) {
      if (random_.draw_chance(0.15)) add_unsynchronized_boot();
      for (int count = draw_element<int>({0, 1, 2}); count > 0; --count) add_slew();
    }
    for (int count = draw_integer(1, 2); count > 0; --count) time_tenths = add_wrong_clock_restart(time_tenths) + 30;
  }

  void add_clock_offset(const std::string& target) {
    const int size_ms = random_.draw_chance(0.2) ? draw_element<int>({1500, 3'600'000}) : draw_integer(5, 300);
    add_line("target = \"{}\"\noffset_ms = {}", target, random_.draw_chance(0.5) ? size_ms : -size_ms);
  }

  void add_step(const std::string& target, int start_tenths, std::optional<int> end_tenths) {
    start_event("step_clock", start_tenths, end_tenths);
    add_clock_offset(target);
    if (has_truthful_kernels_) add_line("kernel_status = \"unsynchronized\"");
  }

  void add_slew() {
    const int region = random_.draw_below(relay_counts_.size());
    const int start_tenths = draw_integer(0, 80);
    start_event("slew_clock", start_tenths, draw_end_time(0.3, start_tenths));
    add_clock_offset(random_.draw_chance(0.7) ? get_region_name(region) : draw_relay(region));
    add_line("rate_ppm = {}", draw_element<int>({500, 5000, 20'000, 83'333}));
    if (random_.draw_chance(0.5)) add_delay_near_deadline(region, start_tenths);
  }

  // The whole mesh reboots, and each region has its own wrong time until its kernels synchronize, if they do.
  void add_unsynchronized_boot() {
    for (int region = 0; region < static_cast<int>(relay_counts_.size()); ++region) {
      add_step(get_region_name(region), 0, draw_end_time(0.4, 10));
      start_event("kill", 1, 10);
      add_line("target = \"{}\"\ndisk = \"empty\"", get_region_name(region));
    }
  }

  // Returns the time at which the relays start again.
  int add_wrong_clock_restart(int stop_tenths) {
    const int start_tenths = stop_tenths + draw_integer(2, 30);
    const int region = random_.draw_below(relay_counts_.size());
    const std::string target = random_.draw_chance(0.7) ? get_region_name(region) : draw_relay(region);
    for (int count = draw_element<int>({0, 1, 1, 1, 2}); count > 0; --count) {
      const int step_tenths = draw_integer(0, start_tenths - 1);
      add_step(target, step_tenths, draw_end_time(0.3, start_tenths));
    }
    const bool is_drain = random_.draw_chance(0.15);
    start_event(is_drain ? "drain" : "kill", stop_tenths, start_tenths);
    add_line("target = \"{}\"", target);
    if (!is_drain && random_.draw_chance(0.5)) add_line("disk = \"empty\"");
    if (random_.draw_chance(0.8)) add_delay_near_deadline(region, start_tenths);
    return start_tenths;
  }

  // A wrong clock shows only on a packet that is slightly late. The routes change before, during or after the outage.
  void add_delay_near_deadline(int region, int restart_tenths) {
    const int start_tenths = draw_integer(0, restart_tenths + 40);
    const std::optional<int> end_tenths = draw_end_time(0.5, std::max(start_tenths, restart_tenths));
    const int long_delay_ms = draw_integer(300, 420);
    const int other_delay_ms = draw_element<int>({3, 30, 120, long_delay_ms});
    const bool is_outgoing_longer = random_.draw_chance(0.5);
    const int jitter_ms = draw_element<int>({0, 10, 90});
    for (const auto& [first, second] : links_) {
      if (first != region && second != region) continue;
      start_event("set_link", start_tenths, end_tenths);
      add_line(R"(between = ["{}", "{}"])", get_region_name(region), get_region_name(first + second - region));
      add_line("delay_ms = {}\nreverse_delay_ms = {}\njitter_ms = {}",
               is_outgoing_longer ? long_delay_ms : other_delay_ms, is_outgoing_longer ? other_delay_ms : long_delay_ms,
               jitter_ms);
    }
  }

  void add_cpu_fault() {
    const auto action = draw_element<std::string_view>({"stall", "stall", "limit_cpu", "limit_cpu", "pause"});
    const int start_tenths = draw_integer(10, 80);
    start_event(action, start_tenths, start_tenths + draw_integer(2, action == "pause" ? 20 : 60));
    const int scope = action == "pause" ? 0 : draw_integer(0, 2);
    add_line("target = \"{}\"", scope == 0 ? "*" : scope == 1 ? draw_region() : draw_relay());
    if (action == "limit_cpu") add_line("load_percent = {}", draw_element<int>({65, 100, 170, 300, 600}));
    if (action != "stall") return;
    add_line("percent = {}", draw_element<int>({5, 10, 20, 50}));
    add_line("stall_ms = {}", draw_element<int>({5, 50, 100, 150, 500}));
  }

  void add_worker_stall(int worker_count) {
    const int start_tenths = draw_integer(10, 10 * kLastFaultStartSeconds);
    start_event("stall", start_tenths, start_tenths + draw_integer(5, 60));
    add_line("target = \"{}\"", draw_relay());
    // Worker 0 has duties that the others lack.
    add_line("worker = {}", random_.draw_chance(0.3) ? 0 : draw_integer(1, worker_count - 1));
    add_line("percent = {}", draw_element<int>({20, 50, 100}));
    add_line("stall_ms = {}", draw_element<int>({100, 500, 2000}));
  }

  void add_packet_limit() {
    const int start_tenths = draw_integer(10, 10 * kLastFaultStartSeconds);
    start_event("limit_packets", start_tenths, draw_end_time(0.5, start_tenths));
    add_line("target = \"{}\"", draw_relay());
    add_line("packets_per_second = {}", draw_element<int>({200, 500, 1000, 2000}));
    add_line("packet_window_ms = {}", draw_element<int>({10, 1000}));
  }

  Random random_;
  const bool has_truthful_kernels_;
  std::string text_;
  std::vector<int> relay_counts_;
  std::vector<std::array<int, 2>> links_;
  int control_count_ = 0;
  int group_count_ = 0;
  int start_tenths_ = 0;
};

}  // namespace

std::string generate_scenario(uint64_t seed, ClockFaultKind clock_faults, bool adds_cpu_faults, bool has_many_workers) {
  return ScenarioGenerator(seed, clock_faults, adds_cpu_faults, has_many_workers).get_text();
}

}  // namespace wovenline
