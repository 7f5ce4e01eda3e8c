// One hop, in both directions, after its handshake. Trunks and access links share this class.
#pragma once

#include "link/link_sender.h"
#include "link/parity_decoder.h"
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
  // Loads the heap blocks that receive_datagram reads into the cache.
  void prefetch_receive_storage() const;

 private:
  bool process_plaintext(Instant now, Instant arrival_time, uint64_t number, Bytes plaintext, MessageHandler& handler);
  void announce_messages(Bytes chunks, MessageHandler& handler) const;
  ParityDecoder& get_decoder(uint16_t symbol_number);
  bool deliver_recovered_symbols(Instant now, MessageHandler& handler);

  LinkKind kind_;
  DatagramCipher cipher_;
  Reassembler reassembler_;
  // Exists while protected datagrams arrive.
  std::unique_ptr<ParityDecoder> decoder_;
};

}  // namespace wovenline
