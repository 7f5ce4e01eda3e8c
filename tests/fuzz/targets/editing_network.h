// An in-memory network on virtual time that edits datagrams as a fuzz input directs.
#pragma once

#include <deque>
#include <functional>

#include "common/datagram.h"
#include "common/units.h"

namespace wovenline {

// The input is a list of edits. Each names how many datagrams pass untouched before it, an operation (overwrite,
// flip, truncate, extend, drop, replay, or replay from another address), an offset and a value.
class EditingNetwork {
 public:
  struct Node {
    SocketAddress address;
    std::function<void(const NetworkPath& source, MutableBytes datagram)> receive_datagram;
    // Returns the node's next timeout.
    std::function<Instant(DatagramSink& sink)> poll;
  };

  explicit EditingNetwork(Bytes edits) : edits_(edits) {}

  // Inputs with edits of every operation, spread over about datagram_count datagrams.
  static std::vector<ByteVector> make_seed_inputs(size_t datagram_count);

  void add_node(Node node) { nodes_.push_back(std::move(node)); }
  Instant get_time() const { return now_; }
  // Throws std::logic_error if the nodes keep time from advancing or exchange datagrams without bound.
  void run_for(Duration duration);

 private:
  struct Datagram {
    Instant arrival_time;
    SocketAddress source;
    SocketAddress destination;
    ByteVector bytes;
  };
  class Sink;

  Instant poll_nodes();
  void deliver_datagram(Datagram datagram);
  // Returns false if the datagram is dropped.
  bool apply_edit(Datagram& datagram);

  ByteReader edits_;
  // Of the next edit; negative until it has been read.
  int skip_count_ = -1;
  std::vector<Node> nodes_;
  std::deque<Datagram> datagrams_;
  Instant now_{1h};
};

}  // namespace wovenline
