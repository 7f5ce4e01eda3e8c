// What the workers of a relay share.
#pragma once

#include <atomic>
#include <deque>

#include "common/random.h"
#include "relay/lane_layout.h"
#include "relay/mailbox.h"
#include "relay/relay_config.h"
#include "relay/status_board.h"

namespace wovenline {

struct SharedState {
  SharedState(const RelayConfig& relay_config, EntropySource& entropy_source, std::function<void(size_t)> wake)
      : config(relay_config),
        lanes(config),
        entropy(entropy_source),
        wake_worker(std::move(wake)),
        mailboxes(config.worker_count),
        board(config.worker_count) {}

  size_t get_steered_worker(uint8_t steering_byte) const { return steering_byte % config.worker_count; }

  // For threads other than the workers, which batch their mail in Worker.
  void post_task(size_t worker_index, WorkerTask task) {
    MailBatch batch;
    batch.tasks.push_back(std::move(task));
    mailboxes[worker_index].post_batch(batch);
    wake_worker(worker_index);
  }

  const RelayConfig config;
  const LaneLayout lanes;
  EntropySource& entropy;
  const std::function<void(size_t)> wake_worker;
  std::deque<Mailbox> mailboxes;
  StatusBoard board;
  std::atomic<bool> black_hole = false;
};

}  // namespace wovenline
