#include "plain_caller.h"

#include <numeric>
#include <thread>

#include "net/receive_batch.h"
#include "net/send_batch.h"

namespace wovenline {
namespace {

// Above the round trip of an access link. The rounds also cover the relay's start.
constexpr Duration kRoundInterval = 100ms;
constexpr int kMaxRoundCount = 100;

}  // namespace

void exchange_requests(PlainCallers& callers, const std::function<ByteVector(size_t index)>& build_request,
                       const std::function<bool(size_t index, Bytes reply)>& accept_reply) {
  std::vector<size_t> pending_indexes(callers.size());
  std::iota(pending_indexes.begin(), pending_indexes.end(), 0);
  std::erase_if(pending_indexes, [&](size_t index) { return build_request(index).empty(); });
  SendBatch send_batch;
  ReceiveBatch receive_batch;
  for (int round = 0; !pending_indexes.empty(); ++round) {
    if (round == kMaxRoundCount) throw std::runtime_error("the peer's relay does not answer");
    for (const size_t index : pending_indexes) {
      send_batch.select_socket(callers[index].socket);
      send_batch.send_datagram({callers[index].relay_address}, build_request(index));
    }
    send_batch.flush_datagrams();
    std::this_thread::sleep_for(kRoundInterval);
    std::erase_if(pending_indexes, [&](size_t index) {
      const auto replies = receive_batch.receive_datagrams(callers[index].socket);
      return std::any_of(replies.begin(), replies.end(),
                         [&](const auto& reply) { return accept_reply(index, reply.payload); });
    });
  }
}

}  // namespace wovenline
