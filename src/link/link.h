// One hop, in both directions, after its handshake. Trunks and access links share this class.
#pragma once

#include "link/audio_parity.h"
#include "link/link_sender.h"
#include "link/reassembler.h"

namespace wovenline {

// Delivers each message at most once, in any order, and repairs loss until the message's latest_departure. It adds the
// receiving direction to LinkSender.
class Link : public LinkSender {
 public:
  Link(const LinkConfig& config, const LinkSession& session, std::unique_ptr<LinkPolicy> policy, Instant now,
       uint64_t seed);

  // Decrypts datagram in place. The link moves to source only if datagram is authentic and newer than all before it.
  // socket_delay is the time since the kernel received it, which is not counted as delay of the network.
  ReceiveResult receive_datagram(Instant now, const NetworkPath& source, MutableBytes datagram, MessageHandler& handler,
                                 Duration socket_delay = {});
  // Runs the timers and sends what is due.
  void poll(Instant now, DatagramSink& sink);
  // Of the sending and the receiving direction, for a link whose first_number is 0.
  std::array<DatagramCounts, 2> get_datagram_counts() const {
    return {{{get_detector().get_first_unreported_number(), get_detector().get_total_delivered_count()},
             {get_acks().get_expected_number(), received_count_}}};
  }
  const RoundTripEstimator& get_round_trip() const { return get_detector().get_round_trip(); }
  // Loads the heap blocks that receive_datagram reads into the cache.
  void prefetch_receive_storage() const;

 private:
  bool process_plaintext(Instant now, Instant arrival_time, uint64_t number, Bytes plaintext, MessageHandler& handler);
  void announce_messages(Bytes chunks, MessageHandler& handler) const;
  ParityDecoder& get_decoder(uint16_t symbol_number);
  bool deliver_recovered_symbols(Instant now, MessageHandler& handler);
  bool recover_audio(Instant now, uint64_t number, const AudioParityFrame& frame, MessageHandler& handler);

  LinkKind kind_;
  uint64_t received_count_ = 0;
  DatagramCipher cipher_;
  Reassembler reassembler_;
  // Each exists while its sources arrive.
  std::unique_ptr<ParityDecoder> decoder_;
  std::unique_ptr<AudioParityDecoder> audio_decoder_;
};

}  // namespace wovenline
