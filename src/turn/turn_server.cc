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
    if (!batches[index].is_empty()) post_batch(index, batches[index]);
  }
}

void TurnServer::record_dropped_message(const NetworkPath& path, Bytes message) {
  const std::optional<size_t> worker_index = directory.find_worker(path);
  if (!worker_index) return;
  const std::optional<ByteVector> data = decode_stun(message).value_or(StunMessage{}).data;
  const Bytes payload = data ? Bytes(*data) : message.subspan(kChannelHeaderSize);
  HandoffBatch batch;
  batch.append_record(&path, std::array{kDroppedPayloadTag}, payload.first(std::min<size_t>(payload.size(), 2)));
  post_batch(*worker_index, batch);
}

void TurnServer::post_batch(size_t worker_index, HandoffBatch& batch) {
  shared_->workers[worker_index].handoffs.post_batch(batch);
  shared_->wake_thread(worker_index);
}

}  // namespace wovenline
