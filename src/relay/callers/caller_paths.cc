// Chooses among the links of one caller by the roles that the caller has given them.
#include "relay/callers/caller_session.h"
#include "relay/worker_context.h"

namespace wovenline {

void CallerSession::select_links() {
  // A link whose network has failed cannot tell that it is no longer active.
  selected_link_ = std::ranges::max(links_, {}, [](const CallerLink* link) {
    return std::tuple(link->is_answering(), link->role_, link->role_uptime_ms_);
  });
  duplicate_link_ = nullptr;
  for (CallerLink* link : links_) {
    if (link == selected_link_) continue;
    if (link->role_ == PathRole::kActive) link->link_.set_background(true);
    if (link->role_ == PathRole::kDuplicate && link->is_answering()) duplicate_link_ = link;
  }
}

void CallerSession::apply_role(CallerLink& link, const CallerHeartbeat& heartbeat) {
  CallerLink& former_link = *selected_link_;
  const bool had_audio = &link == selected_link_ || &link == duplicate_link_;
  link.role_ = heartbeat.role;
  link.role_uptime_ms_ = heartbeat.uptime_ms;
  select_links();
  const bool needs_audio = !had_audio && (&link == selected_link_ || &link == duplicate_link_);
  const bool needs_video = &link == selected_link_ && &link != &former_link && former_link.link_.is_suspect();
  if (!needs_audio && !needs_video) return;
  former_link.link_.visit_unacknowledged(worker_.now, [&](Bytes message, const MessageOptions& options) {
    std::optional<Packet> packet = former_link.compressor_.expand_sent_packet(message);
    // link may be on a narrower network, where the backlog of the upper layers would delay the audio.
    if (packet &&
        (is_video(packet->header.stream) ? needs_video && packet->header.stream == Stream::kVideo0 : needs_audio))
      link.send_compressed_packet(*packet, options);
  });
}

// A replay to another egress is no copy.
bool CallerSession::is_second_copy(const PacketHeader& header) {
  if (links_.size() == 1 || header.stream != Stream::kAudio || header.alternates.empty()) return false;
  if (std::exchange(uplink_egress_, header.alternates.front()) != header.alternates.front()) uplink_audio_ = {};
  return !uplink_audio_.record_packet(worker_.now, header);
}

}  // namespace wovenline
