#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <set>

#include "clock/clock_probe.h"
#include "clock/mesh_clock.h"
#include "common/random.h"

namespace wovenline {

inline constexpr Duration kEpoch = 500'000h;

// Relays in regions along a line. By default, eastward probes take 120 ms per region and westward ones 40 ms.
class MeshClockTest : public testing::Test {
 protected:
  struct Node {
    int region = 0;
    Duration wall_error{};
    Duration origin{};
    int64_t drift_ppm = 0;
    // By default the kernel claims this whatever wall_error is.
    std::optional<Duration> ntp_error_bound = 2ms;
    // Without NTP, the wall clock drifts with the monotonic clock.
    bool has_drifting_wall_clock = false;
    std::unique_ptr<MeshClock> clock;
  };

  // wall_errors holds one list per region.
  void start_mesh(const std::vector<std::vector<Duration>>& wall_errors) {
    for (size_t region = 0; region < wall_errors.size(); ++region) {
      for (Duration error : wall_errors[region]) nodes_.push_back({static_cast<int>(region), error});
    }
    for (size_t index = 0; index < nodes_.size(); ++index) reboot_node(index);
  }

  // With a truthful kernel, which is synchronized only if error is zero.
  void set_wall_error(size_t index, Duration error) {
    nodes_[index].wall_error = error;
    nodes_[index].ntp_error_bound = error == 0s ? std::optional<Duration>(2ms) : std::nullopt;
  }

  void reboot_node(size_t index) {
    Node& node = nodes_[index];
    node.origin = random_.draw_duration(0s, 100h);
    node.drift_ppm = random_.draw_chance(0.5) ? 100 : -100;
    restart_node(index, {});
  }

  ByteVector save_state(size_t index) const { return nodes_[index].clock->save_state(); }

  void restart_node(size_t index, const ByteVector& state) {
    Node& node = nodes_[index];
    node.clock = std::make_unique<MeshClock>(
        MeshClockConfig{
            .min_error_bound = 5ms, .expects_other_regions = nodes_.back().region > 0, .saved_state = state},
        get_local_time(node), get_wall_time(node));
    node.clock->observe_wall_clock(get_local_time(node), get_wall_time(node), node.ntp_error_bound);
    // As when the trunks are established anew.
    std::erase_if(probes_,
                  [&](const auto& entry) { return entry.second.sender == index || entry.second.receiver == index; });
    for (size_t peer = 0; peer < nodes_.size(); ++peer) {
      if (!nodes_[peer].clock) continue;
      nodes_[peer].clock->remove_neighbour(index + 1);
      send_probe(index, peer);
      send_probe(peer, index);
    }
  }

  // Calls check every 10 ms.
  void run_for(
      Duration duration, const std::function<void()>& check = [] {}) {
    for (const Duration end = time_ + duration; time_ < end && !HasFailure();) {
      const Duration step_end = time_ + 10ms;
      while (!probes_.empty() && probes_.begin()->first <= step_end) deliver_probe();
      time_ = step_end;
      for (size_t index = 0; index < nodes_.size(); ++index) {
        Node& node = nodes_[index];
        if (node.has_drifting_wall_clock) node.wall_error += Duration{10ms} * node.drift_ppm / 1'000'000;
        if (time_ % 250ms == 0s) {
          node.clock->observe_wall_clock(get_local_time(node), get_wall_time(node), node.ntp_error_bound);
        }
        for (size_t peer = 0; (time_ + index * 70ms) % 1s == 0s && peer < nodes_.size(); ++peer)
          send_probe(index, peer);
      }
      check();
    }
  }

  // The bounds of a relay, relative to true time. nullopt without a proof.
  std::optional<OffsetInterval> get_error(const Node& node) const {
    const std::optional<MeshClockReading> reading = node.clock->get_reading(get_local_time(node));
    if (!reading || !reading->is_proven) return std::nullopt;
    const TimeBounds bounds = reading->get_bounds(get_local_time(node));
    return OffsetInterval{bounds.earliest - MeshTime{kEpoch + time_}, bounds.latest - MeshTime{kEpoch + time_}};
  }

  // Checks that each relay has bounds that contain true time plus error.
  void expect_bounds(Duration max_width, Duration error = 0s) const {
    for (const Node& node : nodes_) {
      const std::optional<OffsetInterval> interval = get_error(node);
      ASSERT_TRUE(interval);
      EXPECT_TRUE(interval->contains(error) && interval->get_width() <= max_width)
          << "relay " << &node - nodes_.data() << " at " << to_seconds(time_)
          << " s: " << to_milliseconds(interval->min) << " to " << to_milliseconds(interval->max) << " ms";
    }
  }

  // Checks that the bounds of each relay that has any contain true time.
  void expect_true_time() const {
    for (const Node& node : nodes_) {
      const OffsetInterval interval = get_error(node).value_or(OffsetInterval{});
      ASSERT_TRUE(interval.contains(0s)) << "relay " << &node - nodes_.data() << " at " << to_seconds(time_)
                                         << " s: " << to_milliseconds(interval.min) << " to "
                                         << to_milliseconds(interval.max) << " ms";
    }
  }

  void expect_common_time() const {
    for (const Node& first : nodes_) {
      for (const Node& second : nodes_) {
        if (get_error(first) && get_error(second)) {
          ASSERT_TRUE(get_error(first)->overlaps(*get_error(second))) << "at " << to_seconds(time_) << " s";
        }
      }
    }
  }

  Instant get_local_time(const Node& node) const {
    return Instant{node.origin + time_ + time_ * node.drift_ppm / 1'000'000};
  }
  MeshTime get_wall_time(const Node& node) const { return MeshTime{kEpoch + time_ + node.wall_error}; }

  std::vector<Node> nodes_;
  double loss_fraction_ = 0;
  Duration eastward_delay_ = 120ms;
  Duration westward_delay_ = 40ms;
  bool are_regions_connected_ = true;
  // Pairs of node indexes, the lower first, that exchange no probes.
  std::set<std::pair<size_t, size_t>> cut_links_;
  // By the node indexes of sender and receiver.
  std::map<std::pair<size_t, size_t>, Duration> extra_delays_;

 private:
  struct Probe {
    size_t sender = 0;
    size_t receiver = 0;
    std::array<uint8_t, kMaxClockProbeSize> bytes{};
    size_t size = 0;
  };

  void send_probe(size_t sender, size_t receiver) {
    const int distance = nodes_[receiver].region - nodes_[sender].region;
    if (sender == receiver || std::abs(distance) > (are_regions_connected_ ? 1 : 0)) return;
    if (cut_links_.contains(std::minmax(sender, receiver))) return;
    Probe probe{sender, receiver};
    ByteWriter writer(probe.bytes);
    nodes_[sender].clock->write_probe(get_local_time(nodes_[sender]), receiver + 1, writer);
    ASSERT_TRUE(writer.is_valid());
    probe.size = writer.get_size();
    const Duration delay =
        distance == 0 ? 250us : (distance > 0 ? eastward_delay_ : westward_delay_) + random_.draw_duration(0ms, 5ms);
    if (!random_.draw_chance(loss_fraction_)) probes_.emplace(time_ + delay + extra_delays_[{sender, receiver}], probe);
  }

  void deliver_probe() {
    const auto entry = probes_.extract(probes_.begin());
    const Probe& probe = entry.mapped();
    time_ = entry.key();
    const Node& node = nodes_[probe.receiver];
    if (node.clock->receive_probe(get_local_time(node), probe.sender + 1, Bytes(probe.bytes).first(probe.size),
                                  node.region != nodes_[probe.sender].region)) {
      send_probe(probe.receiver, probe.sender);
    }
  }

  Random random_{1};
  Duration time_{};
  std::multimap<Duration, Probe> probes_;
};

}  // namespace wovenline
