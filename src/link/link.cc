// The receiving direction of a link, and the facade over both.
#include "link/link.h"

#include "common/inline_vector.h"
#include "common/prefetch.h"
#include "link/link_sender.h"
#include "link/parity_decoder.h"
#include "link/reassembler.h"

namespace wovenline {
namespace {

// Of a link's own store, which holds each message until it expires.
constexpr size_t kAccessStoreCapacity = 8 << 20;
constexpr size_t kTrunkStoreCapacity = 256 << 20;

std::unique_ptr<MessageStore> make_own_store(LinkKind kind, const LinkSession& session) {
  if (session.store != nullptr) return nullptr;
  return std::make_unique<MessageStore>(kind == LinkKind::kTrunk ? kTrunkStoreCapacity : kAccessStoreCapacity);
}

}  // namespace

class Link::Implementation {
 public:
  Implementation(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
                 uint64_t seed)
      : own_store_(make_own_store(config.kind, session)),
        kind_(config.kind),
        cipher_(session.receive_key, session.first_number, NumberFormat(config.kind)),
        acks_(config.kind, session.first_number),
        reassembler_(config.kind, session.first_number),
        sender_(config, session, std::move(policy), session.store != nullptr ? *session.store : *own_store_, acks_, now,
                seed) {}

  ReceiveResult receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram, MessageHandler& handler,
                                 Duration socket_delay) {
    ByteReader header_reader(datagram);
    const std::optional<DatagramHeader> header = read_datagram_header(header_reader);
    if (!header || header->type != DatagramType::kData || datagram.size() <= cipher_.get_overhead() ||
        datagram.size() > kMaxDatagramSize) {
      return ReceiveResult::kMalformed;
    }
    const NumberFormat format = cipher_.get_format();
    const uint64_t number = format.restore_number(format.read_number(header_reader), acks_.get_expected_number());
    const std::optional<MutableBytes> plaintext = cipher_.open_datagram(number, datagram);
    if (!plaintext) return ReceiveResult::kUnauthentic;
    if (!acks_.is_new(number)) return ReceiveResult::kDuplicate;

    sender_.get_liveness().record_arrival(now);
    if (number >= acks_.get_expected_number() && source != sender_.get_path()) sender_.set_path(now, source);
    return process_plaintext(now, now - socket_delay, number, *plaintext, handler) ? ReceiveResult::kAccepted
                                                                                   : ReceiveResult::kMalformed;
  }

  void poll(Instant now, DatagramSink& sink) {
    reassembler_.remove_stale_messages(now);
    if (decoder_) {
      decoder_->remove_stale_symbols(now);
      if (decoder_->empty()) decoder_.reset();
    }
    sender_.poll(now, sink);
  }

  void prefetch_receive_storage() const {
    cipher_.prefetch_key();
    sender_.get_detector().prefetch_unreported_records();
  }

  AckTracker& get_acks() { return acks_; }
  LinkSender& get_sender() { return sender_; }

 private:
  bool process_plaintext(Instant now, Instant arrival_time, uint64_t number, Bytes plaintext, MessageHandler& handler) {
    ByteReader reader(plaintext);
    const auto flags = reader.read<uint8_t>();
    acks_.record_datagram(arrival_time, number, flags);
    if ((flags & ~kAllDatagramFlags) != 0) return false;
    if ((flags & kHasAck) != 0) {
      AckFrame frame;
      read_ack_frame(reader, cipher_.get_format(), flags, sender_.get_detector().get_next_number(), frame);
      if (!reader.is_valid()) return false;
      sender_.process_ack(now, arrival_time, frame);
    }

    if ((flags & kParity) != 0) {
      const std::optional<ParityFrame> frame = read_parity_frame(reader);
      if (!frame) return false;
      get_decoder(frame->first_symbol).add_parity(now, *frame);
      return deliver_recovered_symbols(now, handler);
    }
    if (kind_ == LinkKind::kTrunk) announce_messages(ByteReader(reader).read_remaining(), handler);
    if ((flags & kProtected) == 0) return reassembler_.receive_chunks(now, reader.read_remaining(), handler);

    const Bytes chunks = reader.read_bytes(reader.get_remaining_size() - kSymbolNumberSize);
    const auto symbol_number = reader.read<uint16_t>();
    if (!reader.is_valid() || !reassembler_.receive_chunks(now, chunks, handler)) return false;
    get_decoder(symbol_number).add_source(now, symbol_number, number, chunks);
    return deliver_recovered_symbols(now, handler);
  }

  // A batch starts with the audio of all its flows, and their video follows.
  void announce_messages(Bytes chunks, MessageHandler& handler) const {
    constexpr size_t kMaxAnnouncedSize = 400;
    ChunkReader reader(chunks, cipher_.get_format());
    std::optional<Chunk> chunk = reader.read_chunk();
    if (!chunk || chunk->message_size > kMaxAnnouncedSize) return;
    InlineVector<Bytes, MessageHandler::kMaxPrefetchCount> messages;
    for (; chunk; chunk = reader.read_chunk()) {
      if (chunk->offset == 0) messages.push_back(chunk->data);
    }
    if (messages.size() > 1) handler.prefetch_for_messages({messages.begin(), messages.end()});
  }

  ParityDecoder& get_decoder(uint16_t symbol_number) {
    if (!decoder_) decoder_ = std::make_unique<ParityDecoder>(kind_, symbol_number);
    return *decoder_;
  }

  bool deliver_recovered_symbols(Instant now, MessageHandler& handler) {
    bool is_valid = true;
    while (const std::optional<Bytes> symbol = decoder_->take_recovered_symbol()) {
      ByteReader reader(*symbol);
      acks_.record_recovered_datagram(now, expand_number(reader.read<uint32_t>(), acks_.get_expected_number()));
      is_valid = reassembler_.receive_chunks(now, reader.read_remaining(), handler) && is_valid;
    }
    return is_valid;
  }

  std::unique_ptr<MessageStore> own_store_;
  LinkKind kind_;
  DatagramCipher cipher_;
  AckTracker acks_;
  Reassembler reassembler_;
  // Exists while protected datagrams arrive.
  std::unique_ptr<ParityDecoder> decoder_;
  LinkSender sender_;
};

Link::Link(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
           uint64_t seed)
    : implementation_(std::make_unique<Implementation>(config, session, std::move(policy), now, seed)) {}

Link::~Link() = default;

bool Link::send_message(Instant now, Bytes header, Bytes body, const MessageOptions& options) {
  return implementation_->get_sender().send_message(now, header, body, options);
}

ReceiveResult Link::receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram,
                                     MessageHandler& handler, Duration socket_delay) {
  return implementation_->receive_datagram(now, source, datagram, handler, socket_delay);
}

void Link::poll(Instant now, DatagramSink& sink) { implementation_->poll(now, sink); }

Instant Link::get_next_timeout() const { return implementation_->get_sender().get_next_timeout(); }

void Link::prefetch_state() const { prefetch_object(*implementation_); }

void Link::prefetch_receive_storage() const { implementation_->prefetch_receive_storage(); }

bool Link::is_suspect() const { return implementation_->get_sender().get_liveness().is_suspect(); }

Instant Link::get_last_acknowledged_send_time() const {
  return implementation_->get_sender().get_detector().get_last_acknowledged_send_time();
}

Instant Link::get_last_receive_time() const {
  return implementation_->get_sender().get_liveness().get_last_arrival_time();
}

double Link::get_instant_loss_fraction() const {
  return implementation_->get_sender().get_detector().get_loss().get_instant_loss_fraction();
}

void Link::set_overload(Duration socket_backlog, bool is_relay_overloaded) {
  implementation_->get_sender().set_overload(socket_backlog, is_relay_overloaded);
}

void Link::request_probe(Instant now) { implementation_->get_sender().get_liveness().request_probe(now); }

void Link::set_background(bool is_background) {
  implementation_->get_sender().get_liveness().set_background(is_background);
}

void Link::set_receives_media(bool receives_media) { implementation_->get_acks().set_receives_media(receives_media); }

void Link::visit_unacknowledged(Instant now, const MessageVisitor& visitor) const {
  implementation_->get_sender().visit_unacknowledged(now, /*hands_over=*/false, visitor);
}

void Link::hand_over_unacknowledged(Instant now, const MessageVisitor& visitor) {
  implementation_->get_sender().visit_unacknowledged(now, /*hands_over=*/true, visitor);
}

Priority Link::get_priority_limit() const { return implementation_->get_sender().get_decision().rate.priority_limit; }

LinkStatistics Link::get_statistics() const { return implementation_->get_sender().get_statistics(); }

LinkPolicy& Link::get_policy() const { return implementation_->get_sender().get_policy(); }

void Link::update_policy(Instant now) { implementation_->get_sender().update_policy(now); }

const NetworkPath& Link::get_path() const { return implementation_->get_sender().get_path(); }

}  // namespace wovenline
