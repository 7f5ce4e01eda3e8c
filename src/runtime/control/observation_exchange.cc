#include "runtime/control/observation_exchange.h"

#include <absl/strings/numbers.h>

#include "common/input_error.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryInterval = 1s;
// By then, a relay has either listed all its calls to this node, or the others find its reports overdue.
constexpr Duration kRepeatDelay = kCallSliceCount * kLoadReportInterval + kSilenceTimeout;

}  // namespace

ObservationExchange::ObservationExchange(const LiveConfig& config, LedgerReplicator& replicator)
    : config_(config), replicator_(replicator), client_(make_peer_client_config(config)) {}

HttpResponse ObservationExchange::serve_page(const HttpRequest& request) {
  size_t shard_index = 0;
  if (!absl::SimpleAtoi(request.body, &shard_index) || shard_index >= kShardCount)
    throw InputError("the body must be a shard index below " + std::to_string(kShardCount));
  if (!replicator_.has_current_ledger()) return make_error_response(503, "loading", "this node has no current ledger");
  CallObservations page;
  replicator_.modify_service(
      [&](AdmissionService& service, Instant now) { page = service.list_observations(now, shard_index); });
  return {200, "application/octet-stream", std::string(to_text(encode_message(page)))};
}

// The first pass precedes the load of the ledger, because this node writes events from its start.
Duration ObservationExchange::request_pages() {
  const auto config = config_.get_config();
  const uint64_t clear_count =
      replicator_.read_service([](const AdmissionService& service, Instant) { return service.get_clear_count(); });
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  if (replicator_.has_current_ledger() && std::exchange(clear_count_, clear_count) != clear_count) {
    start_pass();
    repeat_time_ = now + kRepeatDelay;
  } else if (now >= repeat_time_) {
    start_pass();
    repeat_time_ = kNever;
  }
  for (const ControlNodeAddress& node : config->nodes) {
    Transfer& transfer = transfers_[node.name];
    if (node.name == config->name || now < transfer.next_request_time) continue;
    transfer.next_request_time = kNever;
    client_.send_request(
        node.url, make_peer_request(*config, std::string(kObservationsPath), std::to_string(transfer.shard_index)),
        kRequestTimeout, std::bind_front(&ObservationExchange::receive_page, this, pass_number_, node.name, now));
  }
  return kPollInterval;
}

void ObservationExchange::start_pass() {
  ++pass_number_;
  transfers_.clear();
}

void ObservationExchange::receive_page(uint64_t pass_number, const std::string& peer_name, Instant request_time,
                                       const HttpResult& result) {
  // A node of 0.3.0 does not know the path.
  if (result.has_status(404)) return;
  const auto page =
      result.has_status(200) ? decode_message<CallObservations>(to_bytes(result.response->body)) : std::nullopt;
  if (page)
    replicator_.modify_service(
        [&](AdmissionService& service, Instant) { service.add_observations(request_time, *page); });
  const std::scoped_lock lock(mutex_);
  if (pass_number != pass_number_) return;
  Transfer& transfer = transfers_.at(peer_name);
  if (!page) {
    transfer.next_request_time = read_monotonic_clock() + kRetryInterval;
  } else if (page->next_shard_index != 0) {
    transfer = {page->next_shard_index};
  }
}

}  // namespace wovenline
