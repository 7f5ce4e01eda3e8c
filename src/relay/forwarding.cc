#include "relay/forwarding.h"

#include <utility>

#include "common/assertion.h"

namespace wovenline {
namespace {

RelayId get_next_hop(const PacketHeader& header) { return header.route[header.hop_index + 1]; }

bool is_same_region(const ForwardingView& view, RelayId first, RelayId second) {
  const Directory& directory = view.topology.get_directory();
  return directory.find_region(first) == directory.find_region(second);
}

bool may_duplicate(const PacketHeader& header, const ForwardingView& view) {
  return view.allows_duplicates && !header.is_duplicate && !is_video(header.stream) && header.stream != Stream::kData;
}

// sends holds the original.
void add_duplicate(SendList& sends, PacketSend duplicate) {
  WOVENLINE_ASSERT(sends.size() == 1, "a decision adds at most one duplicate");
  WOVENLINE_ASSERT(!sends[0].header.is_duplicate, "a duplicate is never duplicated");
  sends[0].header.has_duplicate = true;
  duplicate.header.is_duplicate = true;
  duplicate.header.has_duplicate = false;
  duplicate.header.rank = get_copy_rank(duplicate.header.rank);
  WOVENLINE_ASSERT(duplicate.header.get_priority() >= kOriginalAudioLimit, "duplicates are shed before original audio");
  sends.push_back(duplicate);
}

std::optional<Detour> find_detour(const PacketHeader& header, RelayId destination, RelayId avoided_next_hop,
                                  const ForwardingView& view) {
  Route crossed = header.route;
  crossed.truncate(header.hop_index + 1);
  if (destination == crossed.back()) return Detour{crossed};
  if (crossed.contains(destination)) return std::nullopt;
  if (is_video(header.stream) && avoided_next_hop != kNoRelay) {
    return view.paths.find_video_detour(view.now, header.route, header.hop_index, destination, header.call_id);
  }
  // Audio is spread by packet, so a detour that overflows costs many flows a packet instead of a few flows a gap.
  return view.paths.find_detour(view.now, crossed, destination, avoided_next_hop, header.call_id + header.sequence);
}

PacketSend apply_detour(const PacketHeader& header, const Detour& detour, const ForwardingView& view) {
  Duration access_delay = header.delay_ahead;
  for (size_t hop = header.hop_index; hop + 1 < header.route.size(); ++hop)
    access_delay -= view.topology.get_region_delay(header.route[hop], header.route[hop + 1]);
  PacketSend send{header};
  send.header.route = detour.route;
  send.header.delay_ahead = std::max(access_delay, 0us) + detour.delay;
  return send;
}

// Replaces the part of the route after this relay. avoided_next_hop may be kNoRelay.
std::optional<PacketSend> reroute_packet(const PacketHeader& header, RelayId destination, RelayId avoided_next_hop,
                                         const ForwardingView& view) {
  const std::optional<Detour> detour = find_detour(header, destination, avoided_next_hop, view);
  if (!detour) return std::nullopt;
  PacketSend send = apply_detour(header, *detour, view);
  send.header.alternates.remove_element(destination);
  return send;
}

// The duplicate for the case that the egress is dead. It prefers a standby in another region, which survives the loss
// of the egress's whole region too. Being speculative, it crosses no full region pair, before or after the standby.
std::optional<PacketSend> route_standby_copy(const PacketHeader& header, const EgressSuspicion& suspicion,
                                             const ForwardingView& view) {
  for (const bool is_home_region : {false, true}) {
    for (const RelayId standby : header.alternates) {
      if (is_same_region(view, standby, suspicion.egress) != is_home_region) continue;
      std::optional<PacketSend> send = reroute_packet(header, standby, suspicion.egress, view);
      if (!send || view.topology.crosses_full_region_pair(send->header.route.get_suffix(header.hop_index)) ||
          view.topology.crosses_full_region_pair({standby, suspicion.egress})) {
        continue;
      }
      send->header.alternates = {};
      send->condition = suspicion;
      return send;
    }
  }
  return std::nullopt;
}

// A standby in the region of a suspect egress precedes it, since it delivers after a cut and a crash alike.
InlineVector<RelayId, AttachmentList::kCapacity + 1> list_destinations(const PacketHeader& header,
                                                                       bool is_egress_suspect,
                                                                       const ForwardingView& view) {
  const RelayId egress = header.route.back();
  const auto precedes_egress = [&](RelayId standby) {
    return is_egress_suspect && (is_video(header.stream) || is_same_region(view, standby, egress));
  };
  InlineVector<RelayId, AttachmentList::kCapacity + 1> destinations;
  // A duplicate covers the loss of the egress's whole region, so a standby that holds one delivers it.
  const RelayId self = header.route[header.hop_index];
  if (is_egress_suspect && header.is_duplicate && header.alternates.contains(self)) return {self};
  std::copy_if(header.alternates.begin(), header.alternates.end(), std::back_inserter(destinations), precedes_egress);
  destinations.push_back(egress);
  std::remove_copy_if(header.alternates.begin(), header.alternates.end(), std::back_inserter(destinations),
                      precedes_egress);
  return destinations;
}

// A caller sends through a standby when its primary has failed, and the egress may have failed with it. The receiver's
// standby notices that within a few milliseconds of delay, and delivers in the egress's place.
std::optional<Detour> find_route_through_standby(const Route& route, RelayId standby, const ForwardingView& view) {
  const RelayId egress = route.back();
  if (route.contains(standby) || !is_same_region(view, standby, egress)) return std::nullopt;
  std::optional<Detour> detour = view.paths.find_detour(view.now, {route.front()}, standby, kNoRelay);
  if (!detour || detour->route.contains(egress) || detour->route.size() == kMaxRouteLength) return std::nullopt;
  detour->route.push_back(egress);
  return detour;
}

}  // namespace

SendList decide_at_ingress(const PacketHeader& header, const PathChoice& path, const IngressState& state,
                           const ForwardingView& view) {
  const auto make_send = [&](const Route& route, Duration delay) {
    PacketSend send{header};
    send.header.route = route;
    send.header.delay_ahead += delay;
    return send;
  };
  const RelayId standby = header.alternates.empty() ? kNoRelay : header.alternates.front();
  SendList sends{make_send(path.route, path.delay)};
  if (state.is_from_standby && header.stream == Stream::kAudio) {
    if (const auto detour = find_route_through_standby(path.route, standby, view)) {
      sends[0] = make_send(detour->route, detour->delay);
    }
  }
  const RelayId suspect_egress = state.suspicion.egress;
  if (!may_duplicate(header, view)) return sends;
  std::optional<PacketSend> duplicate;
  bool expects_original = false;
  // The caller asks for a duplicate to its second target.
  if (header.has_duplicate && standby != kNoRelay)
    duplicate = reroute_packet(make_send({path.route.front()}, {}).header, standby, kNoRelay, view);
  // A protection route survives the egress as well as a fault of the path, so it comes next.
  if (!duplicate && header.stream == Stream::kAudio && !state.is_from_standby) {
    if (auto protection = view.paths.find_protection_route(view.now, path, header.alternates, state.time_left)) {
      Route& route = protection->route;
      // The standby would not notice an egress that acknowledges packets and discards them.
      if (suspect_egress == route.back()) route.truncate(route.size() - 1);
      if ((suspect_egress == kNoRelay || header.alternates.contains(route.back())) &&
          (protection->bypasses_bottleneck || path.audio_copy_route.empty())) {
        duplicate = make_send(route, protection->delay);
        expects_original =
            suspect_egress == kNoRelay && path.audio_copy_route.empty() && path.priority_limit == kNoPriorityLimit;
      }
    }
  }
  if (!duplicate && !path.audio_copy_route.empty()) duplicate = make_send(path.audio_copy_route, path.audio_copy_delay);
  if (!duplicate && suspect_egress != kNoRelay) {
    duplicate = route_standby_copy(make_send({path.route.front()}, {}).header, state.suspicion, view);
  }
  if (duplicate) add_duplicate(sends, *duplicate);
  if (expects_original && view.paths.offers_duplicates()) sends[1].header.has_duplicate = true;
  return sends;
}

SendList decide_at_failed_hop(const PacketHeader& header, bool has_recent_receive_from_next,
                              const ForwardingView& view) {
  const RelayId next_hop = get_next_hop(header);
  const bool is_egress_suspect = next_hop == header.route.back() && !has_recent_receive_from_next;
  std::optional<PacketSend> moved;
  for (const RelayId destination : list_destinations(header, is_egress_suspect, view)) {
    moved = reroute_packet(header, destination, next_hop, view);
    if (moved) break;
  }
  if (!moved) return {};
  SendList sends{*moved};
  if (!is_egress_suspect || !may_duplicate(header, view)) return sends;
  if (const auto copy = route_standby_copy(moved->header, {next_hop, view.now}, view)) {
    sends[0].header.alternates = {};
    add_duplicate(sends, *copy);
  }
  return sends;
}

SendList decide_at_overloaded_hop(const PacketHeader& header, const ForwardingView& view) {
  SendList sends{{.header = header, .stays_on_hop = true}};
  if (header.stream != Stream::kAudio || header.has_duplicate || !may_duplicate(header, view)) return sends;
  const std::optional<Detour> detour = find_detour(header, header.route.back(), get_next_hop(header), view);
  // The bottleneck may be this trunk's alone. A trunk of the same region pair that shares it refuses duplicates.
  if (detour && (detour->bypasses_bottleneck || !detour->is_full))
    add_duplicate(sends, apply_detour(header, *detour, view));
  return sends;
}

SendList decide_without_receiver(const PacketHeader& header, const ForwardingView& view) {
  for (const RelayId alternate : header.alternates) {
    if (header.route.contains(alternate)) continue;
    if (const auto send = reroute_packet(header, alternate, kNoRelay, view)) return {*send};
  }
  return {};
}

}  // namespace wovenline
