// Copies the CallObservations of the other nodes whenever this one has lost its own.
#pragma once

#include "runtime/control/ledger_replicator.h"
#include "runtime/control/supervisor/peer_client.h"

namespace wovenline {

inline constexpr std::string_view kObservationsPath = "/internal/v1/observations";

// Thread-safe.
class ObservationExchange {
 public:
  // The references outlive the exchange.
  ObservationExchange(const LiveConfig& config, LedgerReplicator& replicator);

  // Answers a request for kObservationsPath. Throws InputError.
  HttpResponse serve_page(const HttpRequest& request);

 private:
  // One pass over the pages of a peer.
  struct Transfer {
    uint32_t shard_index = 0;
    // kNever while a request is pending, and after the last page.
    Instant next_request_time = kDistantPast;
  };

  Duration request_pages();
  // Needs mutex_.
  void start_pass();
  void receive_page(uint64_t pass_number, const std::string& peer_name, Instant request_time, const HttpResult& result);

  const LiveConfig& config_;
  LedgerReplicator& replicator_;
  std::mutex mutex_;
  uint64_t pass_number_ = 0;
  std::map<std::string, Transfer> transfers_;
  // AdmissionService::get_clear_count when this node last had a current ledger.
  std::optional<uint64_t> clear_count_;
  Instant repeat_time_ = kNever;
  HttpClient client_;
  PeriodicThread thread_{[this] { return request_pages(); }};
};

}  // namespace wovenline
