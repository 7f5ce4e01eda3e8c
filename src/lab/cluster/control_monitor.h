// Polls the control nodes' status, so that an event can name the leader without waiting for a reply.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/http/http_client.h"

namespace wovenline {

class ControlMonitor {
 public:
  ControlMonitor(std::vector<std::string> urls, std::string api_token);

  // Sends the requests that are due and returns at once.
  void poll_nodes();
  // The node that most nodes have recently named as leader; during an election, the last such node.
  std::optional<uint32_t> get_leader_index();

 private:
  struct NodeView {
    bool is_pending = false;
    Instant request_time = kDistantPast;
    std::optional<uint32_t> leader_index;
  };

  void store_result(size_t index, const HttpResult& result);

  const std::vector<std::string> urls_;
  const std::string api_token_;
  std::mutex mutex_;
  std::vector<NodeView> views_;
  std::optional<uint32_t> leader_index_;
  HttpClient client_;
};

}  // namespace wovenline
