// How LinkSender builds each kind of datagram.
#include <algorithm>

#include "link/link_sender.h"

namespace wovenline {
namespace {

// Room that a datagram keeps free so that parity for it fits the same MTU, and room for a usual acknowledgement.
constexpr size_t kParityReserve = kParityHeaderSize + kSymbolPrefixSize;
constexpr size_t kUsualAckSize = 32;
// A full datagram is padded by up to this much to the size of its neighbours, which keeps one GSO message together.
constexpr size_t kMaxAlignmentPadding = 40;
// On a slow link, a full datagram of padding would delay audio and hide the start of a queue.
constexpr Duration kMaxPaddingDuration = 10ms;
// Parity is as large as the largest source of its block, so sources of audio hold one packet and half a batch.
constexpr size_t kMinAudioSymbolSize = 200;
constexpr Duration kAudioSymbolDuration = 500us;

}  // namespace

size_t LinkSender::get_max_datagram_size() const {
  const size_t packet_size = is_repairable() ? detector_.get_path_mtu().get_packet_size() : PathMtu::kMaxPacketSize;
  return packet_size - path_.remote.ip.get_header_size();
}

size_t LinkSender::get_paced_datagram_size() const {
  return std::min(get_max_datagram_size(), decision_.rate.max_datagram_size);
}

size_t LinkSender::get_max_audio_symbol_size(const Chunk& first_chunk) const {
  return std::max(kMinAudioSymbolSize + static_cast<size_t>(audio_rate_.get_bytes_in(kAudioSymbolDuration)),
                  first_chunk.data.size() + kMaxChunkHeaderSize);
}

void LinkSender::send_chunks(Instant now, QueueMask queues, DatagramSink& sink) {
  const size_t max_size = get_paced_datagram_size();
  OpenDatagram datagram = open_datagram(sink, max_size);
  append_ack(now, datagram);
  const std::optional<Transmission> first_audio = audio_parity_ && decision_.repair.audio_parity.is_enabled
                                                      ? queue_.peek_transmission(now, queues & kControlAndAudioQueues)
                                                      : std::nullopt;
  const bool is_audio_symbol = first_audio.has_value();
  ParityEncoder* encoder = is_audio_symbol ? audio_parity_.get() : parity_.get();
  const PackingRules rules{
      .format = cipher_.get_format(),
      .queues = is_audio_symbol ? queues & kControlAndAudioQueues : queues,
      .splits_messages = !is_audio_symbol && decision_.repair.splits_messages,
      .allows_parity = encoder != nullptr,
      .max_unsplit_size = max_size - cipher_.get_overhead() - kUsualAckSize - kParityReserve - kMaxChunkHeaderSize};
  size_t space_size = datagram.writer.get_remaining_size() - (encoder != nullptr ? kParityReserve : 0);
  if (first_audio) space_size = std::min(space_size, get_max_audio_symbol_size(first_audio->chunk));
  const MutableBytes space =
      datagram.buffer.subspan(cipher_.get_header_size() + datagram.writer.get_size(), space_size);
  const PackedChunks packed =
      ChunkPacker(queue_, detector_, *policy_, decision_.repair, budget_).pack_chunks(now, rules, space);
  const Bytes chunks = datagram.writer.reserve_bytes(packed.size);

  const bool is_protected = packed.parity_penalty > 0;
  const size_t unused_size = datagram.writer.get_remaining_size() - (is_protected ? kSymbolNumberSize : 0);
  if (packed.is_full && unused_size <= kMaxAlignmentPadding) append_zeros(datagram, unused_size);
  if (is_protected) {
    datagram.flags |= kProtected;
    const Instant due_time = is_audio_symbol ? packed.requested_parity_time : packed.parity_due_time;
    datagram.writer.write<uint16_t>(
        encoder->add_symbol(now, detector_.get_next_number(), chunks, packed.parity_penalty, due_time));
    encoder->schedule_parity(now, is_audio_symbol ? decision_.repair.audio_parity : decision_.repair.video_parity);
  }

  if (packed.needs_tail_probe && decision_.acks.sends_tail_probes) tail_probe_count_ = kTailProbeDelays.size();
  if (tail_probe_count_ > 0) {
    tail_probe_time_ = now + kTailProbeDelays[tail_probe_count_ - 1] + decision_.rate.batch_delay;
  }
  counters_.retransmitted_bytes += packed.retransmitted_size;
  counters_.redundant_bytes += packed.copied_size;
  counters_.audio_bytes += packed.audio_size;
  datagram.repair_size = packed.retransmitted_size + packed.copied_size;
  datagram.flags |= kAckEliciting;
  // This shortens the timeout by the peer's acknowledgement delay.
  if (packed.audio_size > packed.copied_size && decision_.acks.requests_immediate_audio_ack)
    datagram.flags |= kAckImmediately;
  commit_datagram(now, datagram, sink);
}

void LinkSender::send_parity(Instant now, ParityEncoder& encoder, DatagramSink& sink) {
  OpenDatagram datagram = open_datagram(sink, get_max_datagram_size());
  datagram.repair_size = encoder.get_parity_size();
  // The MTU fell after the sources were sent.
  if (datagram.repair_size > datagram.writer.get_remaining_size()) return encoder.discard_parity();
  encoder.write_parity(datagram.writer);
  const bool is_audio = &encoder == audio_parity_.get();
  if (is_audio) counters_.audio_bytes += datagram.repair_size;
  // The sender holds retransmissions until it hears what the last parity achieved.
  const bool ends_block = !is_audio && !encoder.has_parity() && parity_mode_ == ParityMode::kBlock &&
                          decision_.repair.video_parity.burst_duration == 0us;
  datagram.flags |= kParity | kAckEliciting | (ends_block ? kAckImmediately : 0);
  counters_.redundant_bytes += datagram.repair_size;
  commit_datagram(now, datagram, sink);
}

void LinkSender::send_padding(Instant now, DatagramSink& sink) {
  while (std::max(probe_pacer_.get_ready_time(), get_pacer_ready_time(0)) <= now) {
    if (queue_.peek_transmission(now, kAllQueues)) {
      send_chunks(now, kAllQueues, sink);
      continue;
    }
    OpenDatagram datagram = open_datagram(sink, get_paced_datagram_size());
    datagram.flags |= kAckEliciting;
    datagram.padding_size = std::min(datagram.writer.get_remaining_size(),
                                     static_cast<size_t>(probe_pacer_.get_rate().get_bytes_in(kMaxPaddingDuration)));
    append_zeros(datagram, datagram.padding_size);
    commit_datagram(now, datagram, sink);
  }
}

void LinkSender::send_mtu_probe(Instant now, DatagramSink& sink) {
  const size_t packet_size = detector_.get_path_mtu().take_probe_size(now);
  OpenDatagram datagram = open_datagram(sink, packet_size - path_.remote.ip.get_header_size());
  datagram.is_mtu_probe = true;
  datagram.padding_size = datagram.writer.get_remaining_size();
  append_zeros(datagram, datagram.padding_size);
  commit_datagram(now, datagram, sink);
}

LinkSender::OpenDatagram LinkSender::open_datagram(DatagramSink& sink, size_t max_size) const {
  const MutableBytes buffer = sink.begin_datagram();
  OpenDatagram datagram{buffer,
                        ByteWriter(buffer.subspan(cipher_.get_header_size(), max_size - cipher_.get_overhead()))};
  // commit_datagram stores the flags here.
  datagram.writer.write<uint8_t>(0);
  return datagram;
}

void LinkSender::append_ack(Instant now, OpenDatagram& datagram) {
  if (!std::exchange(owes_ack_, false)) return;
  datagram.flags |= acks_.write_ack(now, detector_.get_loss().get_recent_loss_fraction(), datagram.writer);
}

void LinkSender::append_zeros(OpenDatagram& datagram, size_t size) {
  const MutableBytes padding = datagram.writer.reserve_bytes(size);
  std::fill(padding.begin(), padding.end(), 0);
}

void LinkSender::commit_datagram(Instant now, OpenDatagram& datagram, DatagramSink& sink) {
  const size_t size = datagram.writer.get_size() + cipher_.get_overhead();
  const size_t ip_size = size + path_.remote.ip.get_header_size();
  // A probe must get through a path whose MTU has just fallen, so only a small datagram can stand in for it.
  if (owes_probe_ && ip_size <= PathMtu::kMinPacketSize) {
    datagram.flags |= kAckEliciting | kAckImmediately;
    owes_probe_ = false;
  }
  const uint64_t number = detector_.get_next_number();
  datagram.buffer[cipher_.get_header_size()] = datagram.flags;
  cipher_.seal_datagram(remote_id_, number, datagram.buffer.first(size));
  sink.commit_datagram(path_, size);

  const uint64_t settled_number =
      std::min({parity_ ? parity_->get_settled_number() : UINT64_MAX,
                audio_parity_ ? audio_parity_->get_settled_number() : UINT64_MAX, number + 1});
  detector_.record_datagram(
      {.send_time = now,
       .unsettled_count = static_cast<uint16_t>(std::min<uint64_t>(number + 1 - settled_number, UINT16_MAX)),
       .ip_size = static_cast<uint16_t>(ip_size),
       .flags = datagram.flags,
       .is_mtu_probe = datagram.is_mtu_probe});
  ++counters_.sent_datagrams;
  counters_.sent_bytes += ip_size;
  pacer_.record_sent_bytes(ip_size);
  budget_pacer_.record_sent_bytes(ip_size);
  probe_pacer_.record_sent_bytes(ip_size);
  if ((datagram.flags & kAckEliciting) != 0) {
    counters_.eliciting_bytes += ip_size;
    counters_.padding_bytes += datagram.padding_size;
    last_eliciting_time_ = now;
    liveness_.record_eliciting_send(now);
    liveness_.record_outstanding_datagram(now, (datagram.flags & kAckImmediately) != 0);
  }
}

void LinkSender::prefetch_storage() const {
  queue_.prefetch_storage();
  detector_.prefetch_storage();
}

}  // namespace wovenline
