#include "link/link.h"

#include "common/inline_vector.h"

namespace wovenline {

Link::Link(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
           uint64_t seed)
    : LinkSender(config, session, std::move(policy), now, seed),
      kind_(config.kind),
      cipher_(session.receive_key, session.first_number, NumberFormat(config.kind)),
      reassembler_(config.kind, session.first_number) {}

ReceiveResult Link::receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram,
                                     MessageHandler& handler, Duration socket_delay) {
  ByteReader header_reader(datagram);
  const std::optional<DatagramHeader> header = read_datagram_header(header_reader);
  if (!header || header->type != DatagramType::kData || datagram.size() <= cipher_.get_overhead() ||
      datagram.size() > kMaxDatagramSize) {
    return ReceiveResult::kMalformed;
  }
  const NumberFormat format = cipher_.get_format();
  const uint64_t number = format.restore_number(format.read_number(header_reader), get_acks().get_expected_number());
  const std::optional<MutableBytes> plaintext = cipher_.open_datagram(number, datagram);
  if (!plaintext) return ReceiveResult::kUnauthentic;
  if (!get_acks().is_new(number)) return ReceiveResult::kDuplicate;

  record_arrival(now, kind_ == LinkKind::kAccess && datagram.size() > kMaxDatagramSize / 2);
  if (number >= get_acks().get_expected_number() && source != get_path()) set_path(now, source);
  return process_plaintext(now, now - socket_delay, number, *plaintext, handler) ? ReceiveResult::kAccepted
                                                                                 : ReceiveResult::kMalformed;
}

void Link::poll(Instant now, DatagramSink& sink) {
  reassembler_.remove_stale_messages(now);
  if (decoder_) {
    decoder_->remove_stale_symbols(now);
    if (decoder_->empty()) decoder_.reset();
  }
  poll_sender(now, sink);
}

void Link::prefetch_receive_storage() const {
  get_acks().prefetch_window();
  reassembler_.prefetch_window();
  cipher_.prefetch_key();
  get_detector().prefetch_unreported_records();
}

bool Link::process_plaintext(Instant now, Instant arrival_time, uint64_t number, Bytes plaintext,
                             MessageHandler& handler) {
  ByteReader reader(plaintext);
  const auto flags = reader.read<uint8_t>();
  get_acks().record_datagram(arrival_time, number, flags);
  if ((flags & ~kAllDatagramFlags) != 0) return false;
  if ((flags & kHasAck) != 0) {
    AckFrame frame;
    read_ack_frame(reader, cipher_.get_format(), flags, get_detector().get_next_number(), frame);
    if (!reader.is_valid()) return false;
    process_ack(now, arrival_time, frame);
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
void Link::announce_messages(Bytes chunks, MessageHandler& handler) const {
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

ParityDecoder& Link::get_decoder(uint16_t symbol_number) {
  if (!decoder_) decoder_ = std::make_unique<ParityDecoder>(kind_, symbol_number);
  return *decoder_;
}

bool Link::deliver_recovered_symbols(Instant now, MessageHandler& handler) {
  bool is_valid = true;
  while (const std::optional<Bytes> symbol = decoder_->take_recovered_symbol()) {
    ByteReader reader(*symbol);
    get_acks().record_recovered_datagram(now, expand_number(reader.read<uint32_t>(), get_acks().get_expected_number()));
    is_valid = reassembler_.receive_chunks(now, reader.read_remaining(), handler) && is_valid;
  }
  return is_valid;
}

}  // namespace wovenline
