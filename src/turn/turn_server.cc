#include "turn/turn_server.h"

#include "relay/worker.h"
#include "turn/turn_front.h"

namespace wovenline {

FrontFactory TurnServer::get_front_factory() {
  return [this](Worker& worker) {
    shared_ = &worker.shared;
    return std::make_unique<TurnFront>(worker, *this);
  };
}

void TurnServer::receive_stream_messages(HandoffBatch& messages) {
  std::vector<HandoffBatch> batches(shared_->workers.size());
  drain_turn_messages(messages, [&](const NetworkPath& source, Bytes message) {
    const size_t worker_index = directory.find_worker(source).value_or(FiveTupleHash()(source) % batches.size());
    batches[worker_index].append_record(&source, {}, message);
  });
  for (size_t index = 0; index < batches.size(); ++index) {
    if (batches[index].is_empty()) continue;
    shared_->workers[index].handoffs.post_batch(batches[index]);
    shared_->wake_thread(index);
  }
}

}  // namespace wovenline
