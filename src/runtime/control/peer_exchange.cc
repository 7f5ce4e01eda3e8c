#include "runtime/control/peer_exchange.h"

#include <fmt/format.h>

#include "net/clocks.h"
#include "runtime/operator/certificates.h"

namespace wovenline {
namespace {

using nlohmann::json;

// A TCP and a TLS handshake and a request between distant regions, and less than the relay's own timeout.
constexpr Duration kRequestTimeout = 1500ms;
// Above two kOverdueTimeout, so that no other node still reports a dead peer as reachable by then.
constexpr Duration kUnreachableTimeout = 2 * kRequestTimeout;
// Each carries one report at a time, so these carry the reports of 1,000 relays over a round trip of 250 ms.
constexpr size_t kMaxReportConnections = 512;
constexpr Duration kEtcdProbeInterval = 1s;
constexpr int kMaxEtcdProbeFailureCount = 3;

HttpClientConfig make_report_client_config(const LiveConfig& config) {
  HttpClientConfig client_config = make_peer_client_config(config);
  client_config.max_connections_per_origin = client_config.max_waiting_requests_per_origin = kMaxReportConnections;
  return client_config;
}

// result is that of a request for kSourceAddressPath.
std::optional<IpAddress> find_uncertified_source_ip(const ControlConfig& config, const HttpResult& result) {
  const std::filesystem::path& file = config.tls->certificate_file;
  const auto ip = result.has_status(200) ? IpAddress::parse_text(result.response->body) : std::nullopt;
  try {
    check_certificate(file, HttpUrl::parse_text(config.get_own_node().etcd_peer_url).value().host);
    return ip && !is_certificate_for_host(file, ip->to_string()) ? ip : std::nullopt;
  } catch (const std::exception&) {
    // certificate_file may be unreadable while it is replaced. If it has expired, that explains the refusal.
    return std::nullopt;
  }
}

}  // namespace

// etcd also accepts a source address through the DNS names of a certificate, which a node does not resolve. It refuses
// one just after the handshake, and a member that is stopped or paused completes at most one connection's handshake.
bool may_lack_source_address(const ControlConfig& config, const HttpResult& probe, bool was_previous_probe_unanswered) {
  const auto url = HttpUrl::parse_text(config.get_own_node().etcd_peer_url);
  if (probe.response || !config.tls || !url) return false;
  return IpAddress::parse_text(url->host) || (probe.may_have_been_sent && was_previous_probe_unanswered);
}

PeerExchange::PeerExchange(const LiveConfig& config)
    : config_(config),
      poll_client_(make_peer_client_config(config)),
      report_client_(make_report_client_config(config)),
      etcd_probe_client_({.tls = make_peer_client_config(config).tls}),
      thread_([this] { return poll_peers(); }) {}

json PeerExchange::answer_exchange(const json& request, json own_status) {
  const std::string peer_name = request.at("node");
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  if (config_.get_config()->find_node(peer_name) != nullptr)
    router_.record_subscription(now, peer_name, request.at("subscription"));
  return {{"status", std::move(own_status)},
          {"direct_relays", router_.list_direct_relays(now)},
          {"reachable_peers", list_reachable_peers(kOverdueTimeout)}};
}

json PeerExchange::get_peer_status(const std::string& peer_name) const {
  const std::scoped_lock lock(mutex_);
  const Peer peer = peers_.contains(peer_name) ? peers_.at(peer_name) : Peer();
  if (peer.error.empty() && read_monotonic_clock() - peer.reply_time <= kRequestTimeout) return peer.status;
  return {{"name", peer_name}, {"state", "unreachable"}, {"problem", peer.error.empty() ? "no reply" : peer.error}};
}

bool PeerExchange::is_peer_reachable(const std::string& peer_name) const {
  const std::scoped_lock lock(mutex_);
  return list_reachable_peers(kUnreachableTimeout).contains(peer_name);
}

std::set<std::string> PeerExchange::list_unusable_peers() const {
  const std::scoped_lock lock(mutex_);
  const std::set<std::string> reachable_names = list_reachable_peers(kUnreachableTimeout);
  std::set<std::string> names;
  for (const auto& [name, peer] : peers_) {
    const auto validity_s = peer.status.find("certificate_validity_s");
    const bool has_expired =
        validity_s != peer.status.end() && validity_s->second.is_number() && validity_s->second <= 0;
    if (has_expired || !reachable_names.contains(name)) names.insert(name);
  }
  return names;
}

std::string PeerExchange::find_partitioned_peer() const {
  const auto config = config_.get_config();
  const std::scoped_lock lock(mutex_);
  for (const std::string& reporter_name : list_reachable_peers(kOverdueTimeout)) {
    for (const std::string& name : peers_.at(reporter_name).reachable_peer_names) {
      if (config->find_node(name) != nullptr && peers_.contains(name) &&
          read_monotonic_clock() - peers_.at(name).reply_time > kUnreachableTimeout)
        return name;
    }
  }
  return "";
}

std::string PeerExchange::find_unreachable_etcd_peer() const {
  const std::scoped_lock lock(mutex_);
  for (const std::string& name : list_reachable_peers(kOverdueTimeout)) {
    if (etcd_probes_.at(name).failure_count == kMaxEtcdProbeFailureCount) return name;
  }
  return "";
}

// Followers need each other only in an election, so nothing else shows a cut between their members.
void PeerExchange::probe_etcd_peer(const ControlNodeAddress& node) {
  EtcdProbe& probe = etcd_probes_[node.name];
  if (read_monotonic_clock() < probe.next_time) return;
  probe.next_time = kNever;
  etcd_probe_client_.send_request(node.etcd_peer_url, {.target = "/version"}, kRequestTimeout,
                                  [this, node, was_unanswered = probe.was_unanswered](const HttpResult& result) {
                                    if (may_lack_source_address(*config_.get_config(), result, was_unanswered))
                                      return request_source_address(node, result);
                                    finish_etcd_probe(node.name, result, std::nullopt);
                                  });
}

void PeerExchange::request_source_address(const ControlNodeAddress& node, const HttpResult& probe) {
  const auto config = config_.get_config();
  etcd_probe_client_.send_request(node.url, make_peer_request(*config, std::string(kSourceAddressPath), ""),
                                  kRequestTimeout, [this, config, probe, name = node.name](const HttpResult& result) {
                                    finish_etcd_probe(name, probe, find_uncertified_source_ip(*config, result));
                                  });
}

void PeerExchange::finish_etcd_probe(const std::string& peer_name, const HttpResult& result,
                                     std::optional<IpAddress> uncertified_source_ip) {
  const std::scoped_lock lock(mutex_);
  EtcdProbe& probe = etcd_probes_.at(peer_name);
  const bool has_failed = !result.response && list_reachable_peers(kOverdueTimeout).contains(peer_name);
  probe = {read_monotonic_clock() + kEtcdProbeInterval,
           has_failed ? std::min(probe.failure_count + 1, kMaxEtcdProbeFailureCount) : 0,
           !result.response && result.may_have_been_sent, uncertified_source_ip};
}

std::string PeerExchange::describe_source_address_problem() const {
  const auto config = config_.get_config();
  const std::scoped_lock lock(mutex_);
  for (const auto& [peer_name, probe] : etcd_probes_) {
    if (!probe.uncertified_source_ip || config->find_node(peer_name) == nullptr) continue;
    return fmt::format(
        "the certificate of {0} lacks its source address {1}, so the etcd of {2} refuses it; add that address to "
        "source_ips of {0} in hosts.toml, run 'wovenline init' again, install the certificate and restart the node",
        config->name, probe.uncertified_source_ip->to_string(), peer_name);
  }
  return "";
}

std::set<std::string> PeerExchange::list_reachable_peers(Duration max_age) const {
  std::set<std::string> names;
  for (const auto& [name, peer] : peers_) {
    const auto state = peer.status.find("state");
    if (read_monotonic_clock() - peer.reply_time <= max_age && state != peer.status.end() && state->second == "serving")
      names.insert(name);
  }
  return names;
}

NodeConnectivity PeerExchange::get_connectivity() const {
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  return {majority_contacts_.spans_silence_timeout(now), reports_.spans_silence_timeout(now)};
}

size_t PeerExchange::count_indirect_relays() const {
  const std::scoped_lock lock(mutex_);
  return router_.count_indirect_relays(read_monotonic_clock());
}

PeerExchange::ReportRouting PeerExchange::route_report(RelayId relay, const std::string& sealed_report,
                                                       bool is_direct) {
  const uint64_t digest = std::hash<std::string>()(sealed_report);
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  reports_.record_event(now);
  return {!router_.record_digest(now, relay, digest),
          is_direct ? router_.record_direct_report(now, relay) : std::vector<std::string>()};
}

void PeerExchange::forward_report(const std::string& peer_name, const std::string& sealed_report,
                                  HttpClient::Callback callback) {
  const auto config = config_.get_config();
  const ControlNodeAddress* peer = config->find_node(peer_name);
  if (peer == nullptr) return callback({.error = "the node is no longer in [[nodes]]"});
  report_client_.send_request(peer->url, make_peer_request(*config, std::string(kForwardedReportPath), sealed_report),
                              kRequestTimeout, std::move(callback));
}

Duration PeerExchange::poll_peers() {
  const auto config = config_.get_config();
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  size_t reachable_count = 1;
  for (const ControlNodeAddress& node : config->nodes) {
    if (node.name == config->name) continue;
    probe_etcd_peer(node);
    Peer& peer = peers_[node.name];
    reachable_count += now - peer.reply_time <= kOverdueTimeout;
    if (std::exchange(peer.has_pending_request, true)) continue;
    const json request{{"node", config->name}, {"subscription", router_.select_subscription(now, node.name)}};
    poll_client_.send_request(node.url, make_peer_request(*config, std::string(kExchangePath), request.dump()),
                              kRequestTimeout,
                              [this, name = node.name](const HttpResult& result) { store_reply(name, result); });
  }
  if (reachable_count >= config->get_majority_count()) {
    majority_contacts_.record_event(now);
  } else {
    majority_contacts_ = {};
  }
  return kPeerExchangeInterval;
}

void PeerExchange::store_reply(const std::string& peer_name, const HttpResult& result) {
  const std::scoped_lock lock(mutex_);
  const Instant now = read_monotonic_clock();
  Peer& peer = peers_[peer_name];
  peer.has_pending_request = false;
  try {
    const json reply = parse_peer_reply(peer_name, result);
    router_.record_direct_relays(now, peer_name, reply.at("direct_relays"));
    peer = {.reply_time = now,
            .status = reply.at("status"),
            .reachable_peer_names = reply.value("reachable_peers", std::set<std::string>())};
  } catch (const std::exception& error) {
    peer.error = result.response ? error.what() : result.error;
  }
}

void PeerExchange::EventSeries::record_event(Instant now) {
  if (now - std::exchange(last_time, now) > kOverdueTimeout) first_time = now;
}

bool PeerExchange::EventSeries::spans_silence_timeout(Instant now) const {
  return now - last_time <= kOverdueTimeout && now - first_time > kSilenceTimeout;
}

}  // namespace wovenline
