// Polls the other control nodes for their status, and passes load reports to those that do not hear the relay.
#pragma once

#include <set>

#include "control/report_router.h"
#include "runtime/control/supervisor/peer_client.h"
#include "runtime/control/supervisor/periodic_thread.h"

namespace wovenline {

inline constexpr std::string_view kExchangePath = "/internal/v1/exchange";
inline constexpr std::string_view kForwardedReportPath = "/internal/v1/forwarded-report";
// The response is the source address of the request, as text.
inline constexpr std::string_view kSourceAddressPath = "/internal/v1/source-address";

// Both have held without interruption for kSilenceTimeout, so a relay's silence began while they held.
struct NodeConnectivity {
  bool reaches_majority = false;
  bool receives_reports = false;
};

// Whether the result of a request to a peer's etcd_peer_url can be due to the source address of this node.
bool may_lack_source_address(const ControlConfig& config, const HttpResult& probe, bool was_previous_probe_unanswered);

// Thread-safe.
class PeerExchange {
 public:
  // config outlives the exchange.
  explicit PeerExchange(const LiveConfig& config);

  // Answers a request for kExchangePath. own_status is this node's /v1/status.
  nlohmann::json answer_exchange(const nlohmann::json& request, nlohmann::json own_status);
  // The peer's /v1/status, or its "name", the "state" "unreachable" and the "problem".
  nlohmann::json get_peer_status(const std::string& peer_name) const;
  // False if the peer has answered none of the last requests, does not serve, or is not in [[nodes]].
  bool is_peer_reachable(const std::string& peer_name) const;
  // Those that are not reachable, or accept no new connection because their certificates have expired.
  std::set<std::string> list_unusable_peers() const;
  // A peer that another one reaches but this node does not; empty if there is none.
  std::string find_partitioned_peer() const;
  // A peer that serves, but whose etcd_peer_url does not answer this node; empty if there is none.
  std::string find_unreachable_etcd_peer() const;
  // The cause and the remedy if a peer's etcd refuses this node's source address; empty otherwise.
  std::string describe_source_address_problem() const;
  NodeConnectivity get_connectivity() const;
  size_t count_indirect_relays() const;

  struct ReportRouting {
    bool is_duplicate = false;
    std::vector<std::string> subscriber_names;
  };
  // sealed_report is authentic. is_direct is false if a peer has forwarded it.
  ReportRouting route_report(RelayId relay, const std::string& sealed_report, bool is_direct);
  void forward_report(const std::string& peer_name, const std::string& sealed_report, HttpClient::Callback callback);

 private:
  struct Peer {
    bool has_pending_request = false;
    Instant reply_time = kDistantPast;
    nlohmann::json::object_t status;
    std::set<std::string> reachable_peer_names;
    // Of the last request, if it failed.
    std::string error;
  };
  struct EtcdProbe {
    // kNever while a request is pending.
    Instant next_time = kDistantPast;
    int failure_count = 0;
    // The last request was sent, and got no response.
    bool was_unanswered = false;
    // This node's address as the peer sees it, if the probe has failed and this node's certificate lacks the address.
    std::optional<IpAddress> uncertified_source_ip;
  };
  // A series of events without a gap over kOverdueTimeout.
  struct EventSeries {
    Instant first_time;
    Instant last_time = kDistantPast;

    void record_event(Instant now);
    bool spans_silence_timeout(Instant now) const;
  };

  // Those that serve and have replied within max_age. Needs mutex_.
  std::set<std::string> list_reachable_peers(Duration max_age) const;
  Duration poll_peers();
  // Needs mutex_.
  void probe_etcd_peer(const ControlNodeAddress& node);
  // Completes a failed probe of the node's etcd.
  void request_source_address(const ControlNodeAddress& node, const HttpResult& probe);
  void finish_etcd_probe(const std::string& peer_name, const HttpResult& result,
                         std::optional<IpAddress> uncertified_source_ip);
  void store_reply(const std::string& peer_name, const HttpResult& result);

  const LiveConfig& config_;
  mutable std::mutex mutex_;
  ReportRouter router_;
  std::map<std::string, Peer> peers_;
  std::map<std::string, EtcdProbe> etcd_probes_;
  EventSeries majority_contacts_;
  EventSeries reports_;
  HttpClient poll_client_;
  HttpClient report_client_;
  // Without bind_ip, as etcd is.
  HttpClient etcd_probe_client_;
  PeriodicThread thread_;
};

}  // namespace wovenline
