#include "runtime/relay/relay_process.h"

#include "common/input_error.h"
#include "net/clocks.h"
#include "runtime/relay/clock_reading.h"
#include "runtime/relay/clock_state_file.h"
#include "runtime/relay/coordinator_thread.h"
#include "runtime/relay/key_reloader.h"
#include "runtime/relay/relay_admin.h"
#include "runtime/relay/tls_listener.h"
#include "runtime/relay/tls_router.h"
#include "runtime/relay/turn_stream_listener.h"
#include "runtime/relay/worker_sockets.h"
#include "runtime/support/logging.h"
#include "runtime/support/process_limits.h"
#include "runtime/support/signal_receiver.h"
#include "wire/datagram_header.h"
#include "wire/relay_assignment.h"

namespace wovenline {
namespace {

constexpr Duration kClockObservationInterval = 250ms;
// How often a draining relay checks whether it may exit, and a reloading one whether its files have been read.
constexpr Duration kDrainCheckInterval = 20ms;
// The longest wait at the end of a drain for the control nodes to accept its session records.
constexpr Duration kLastReportTimeout = 2s;
// Scrapers, probes and operators.
constexpr size_t kMaxAdminConnectionCount = 64;
// A listener completes the handshakes of this many workers' callers in about a second.
constexpr size_t kWorkersPerTlsListener = 4;

class RelayProcess {
 public:
  // identity is nullopt for a relay with a configured ID.
  RelayProcess(const RelayProcessConfig& config, const std::optional<StoredIdentity>& identity)
      : config_(config), clock_state_file_(config.clock_state_file) {
    std::vector<UdpSockets> worker_sockets = open_worker_sockets(config);
    if (config.has_tls_fallback) open_tls_listeners();
    for (UdpSockets& sockets : worker_sockets) {
      workers_.push_back(std::make_unique<RelayWorker>(workers_.size(), worker_sockets.size(), std::move(sockets),
                                                       config.receive_batch_delay,
                                                       tls_router_.make_config(workers_.size())));
      workers_.back()->set_drop_handler(std::bind_front(&TurnServer::record_dropped_message, &turn_server_));
    }
    RelayConfig relay_config = config.relay;
    if (config.has_turn) relay_config.make_front = turn_server_.get_front_factory();
    relay_config.saved_clock_state = clock_state_file_.load_state();
    const ClockReading reading = read_relay_clocks(config.wall_clock_offset_file);
    relay_.emplace(relay_config, reading.now, reading.wall_time, entropy_, [this](size_t index) {
      index < workers_.size() ? workers_[index]->wake_worker() : coordinator_.wake_thread();
    });
    if (identity) {
      relay_->apply_control_update({.members = identity->members});
      identity_file_ = std::make_unique<IdentityFile>(config.identity_file, *identity);
    }
    reporter_.emplace(config, *relay_, identity_file_.get());
    if (!config.turn_tls_addresses.empty()) set_turn_certificate(load_turn_certificate(config.turn_tls_files));
    if (config.admin_address) start_admin_server(*config.admin_address);
  }

  ~RelayProcess() {
    for (TlsListener& listener : tls_listeners_) listener.stop_thread();
    turn_streams_.stop_thread();
    for (const auto& worker : workers_) worker->stop_thread();
    coordinator_.stop_thread();
  }

  bool is_id_in_use() const { return reporter_->is_id_in_use(); }

  void run_until_drained() {
    start_forwarding();
    Instant next_report_time = kDistantPast;
    Instant drain_deadline;
    for (bool is_draining = false; !is_draining || !relay_->is_drained();) {
      const ClockReading reading = read_relay_clocks(config_.wall_clock_offset_file);
      relay_->observe_wall_clock(reading.now, reading.wall_time, reading.error_bound);
      log_synchronization(reading.error_bound.has_value());
      clock_state_file_.save_state_if_due(reading.now, *relay_);
      for (TlsListener& listener : tls_listeners_) listener.set_worker_load(get_max_worker_load());
      if (reading.now >= next_report_time || relay_->is_load_report_urgent()) {
        reporter_->send_report();
        log_stalls();
        log_shedding();
        log_unsupported_versions();
        next_report_time = reading.now + kLoadReportInterval;
      }
      const bool is_reloading = key_reloader_.is_loading() || certificate_reloader_.is_loading();
      const Duration timeout = is_draining || is_reloading ? kDrainCheckInterval : kClockObservationInterval;
      const std::optional<int> signal_number =
          wait_for_signal_or_urgency(std::min(timeout, next_report_time - reading.now));
      key_reloader_.apply_finished_load();
      apply_turn_certificate();
      if (signal_number == SIGHUP) {
        key_reloader_.start_load();
        reload_turn_certificate();
      } else if (signal_number || (!is_draining && is_id_in_use())) {
        if (std::exchange(is_draining, true)) return reporter_->send_last_reports(0s);
        drain_deadline = read_monotonic_clock() + config_.relay.drain_timeout;
        log_info("draining", {{"timeout_ms", to_milliseconds(config_.relay.drain_timeout)}});
        relay_->begin_drain();
        next_report_time = kDistantPast;
      }
    }
    reporter_->send_last_reports(std::min(kLastReportTimeout, drain_deadline - read_monotonic_clock()));
  }

 private:
  std::optional<int> wait_for_signal_or_urgency(Duration timeout) {
    std::optional<int> signal_number;
    do {
      signal_number = signals_.wait_for_signal(std::min(timeout, Relay::kUrgencyCheckInterval));
      timeout -= Relay::kUrgencyCheckInterval;
    } while (!signal_number && timeout > 0us && !relay_->is_load_report_urgent());
    return signal_number;
  }

  void open_tls_listeners() {
    std::vector<FileDescriptor> sockets;
    std::ranges::transform(config_.listen_addresses, std::back_inserter(sockets), open_tcp_listener);
    TlsTransportConfig tls_config = tls_router_.make_config(std::nullopt);
    if (config_.has_turn)
      tls_config.adopt_stun_socket = [this](FileDescriptor socket) { turn_streams_.adopt_socket(std::move(socket)); };
    const size_t count = (config_.relay.worker_count + kWorkersPerTlsListener - 1) / kWorkersPerTlsListener;
    while (tls_listeners_.size() < count) tls_listeners_.emplace_back(sockets, tls_config, count);
  }

  void start_forwarding() {
    coordinator_.start_thread(*relay_);
    if (config_.has_turn) turn_streams_.start_thread();
    for (const auto& worker : workers_) worker->start_thread(*relay_);
    for (TlsListener& listener : tls_listeners_) listener.start_thread();
  }

  double get_max_worker_load() const {
    double load = 0;
    for (const auto& worker : workers_) load = std::max(load, worker->get_statistics().cpu_load);
    return load;
  }

  void start_admin_server(const SocketAddress& address) {
    if (!address.ip.is_loopback()) log_warning("the admin port has no authentication and is not on loopback");
    admin_server_.emplace(HttpServerConfig{.address = address, .max_connection_count = kMaxAdminConnectionCount},
                          [this](const HttpRequest& request, const HttpResponder& respond) {
                            if (inject_fault(request)) return respond({.status = 204});
                            answer_admin_request(request, take_snapshot(), *relay_, respond);
                          });
  }

  // Only a relay in a test, which has a wall clock offset file, accepts faults.
  bool inject_fault(const HttpRequest& request) {
    if (config_.wall_clock_offset_file.empty() || request.method != "POST" || request.get_path() != "/black_hole")
      return false;
    relay_->set_black_hole(request.find_query_parameter("enabled") == "1");
    return true;
  }

  RelaySnapshot take_snapshot() const {
    // Before the status, which then has the policy of that reply.
    const bool awaits_policy = reporter_->awaits_first_reply();
    RelaySnapshot snapshot{.time = read_unslewed_clock(),
                           .contact = config_.relay.self,
                           .status = relay_->get_status(),
                           .control_nodes = reporter_->get_node_statuses(),
                           .inventory = reporter_->get_inventory()};
    snapshot.status.ready &= !awaits_policy;
    for (const auto& worker : workers_) snapshot.workers.push_back(worker->get_statistics());
    snapshot.coordinator_poll_time = coordinator_.get_poll_time();
    for (const auto& worker : workers_) worker->add_tls_statistics(snapshot.tls);
    for (const TlsListener& listener : tls_listeners_) listener.add_statistics(snapshot.tls);
    return snapshot;
  }

  void log_synchronization(bool is_synchronized) {
    if (std::exchange(was_synchronized_, is_synchronized) == is_synchronized) return;
    if (is_synchronized) return log_info("the kernel reports a synchronized clock");
    log_warning(
        "the kernel reports no synchronized clock, so calls over long paths may lose audio; run chrony with rtcsync");
  }

  // Workers never log, because standard error may block.
  void log_stalls() {
    logged_stall_counts_.resize(workers_.size());
    for (size_t index = 0; index < workers_.size(); ++index) {
      const WorkerStatistics statistics = workers_[index]->get_statistics();
      if (std::exchange(logged_stall_counts_[index], statistics.stalls) == statistics.stalls) continue;
      log_warning("a worker stalled; if cpu_ms is low, the machine did not run it",
                  {{"worker", index},
                   {"duration_ms", statistics.last_stall_duration / 1ms},
                   {"cpu_ms", statistics.last_stall_cpu_time / 1ms}});
    }
  }

  void log_shedding() {
    const bool is_shedding = relay_->get_status().cpu_limit < kOriginalAudioLimit;
    if (!std::exchange(was_shedding_, is_shedding) && is_shedding)
      log_warning("a worker is short of CPU and sheds calls");
  }

  // Logs the first such hello, and then whenever their count has doubled.
  void log_unsupported_versions() {
    const uint64_t count = relay_->get_status().counters[static_cast<size_t>(RelayCounter::kUnsupportedVersionHellos)];
    if (count <= 2 * logged_version_hello_count_) return;
    logged_version_hello_count_ = count;
    log_warning("refused hellos of a wire version below 3; upgrade all relays and SDKs to 0.3.0 or later",
                {{"count", count}});
  }

  void set_turn_certificate(const TurnCertificate& certificate) {
    turn_streams_.set_certificate(certificate);
    reporter_->set_turn_certificate_expiry(certificate.expiry_s);
  }

  void reload_turn_certificate() {
    if (config_.turn_tls_addresses.empty()) return;
    certificate_reloader_.start_load([this, files = config_.turn_tls_files] {
      return [this, certificate = load_turn_certificate(files)] { set_turn_certificate(certificate); };
    });
  }

  void apply_turn_certificate() try { certificate_reloader_.apply_finished_load(); } catch (const InputError& error) {
    log_error("cannot reload the certificate of TURN, so the old one stays", {{"error", error.what()}});
  }

  const RelayProcessConfig& config_;
  SignalReceiver signals_{SIGTERM, SIGINT, SIGHUP};
  SystemEntropy entropy_;
  TurnServer turn_server_{entropy_};
  TurnStreamListener turn_streams_{turn_server_, config_.turn_tls_addresses};
  ClockStateFile clock_state_file_;
  TlsRouter tls_router_{
      config_.relay.worker_count,
      [this](Bytes datagram) { return relay_->select_worker(read_unslewed_clock(), datagram); },
      [this](size_t index, MovedTlsStream stream) { workers_[index]->post_tls_stream(std::move(stream)); }};
  std::deque<TlsListener> tls_listeners_;
  std::vector<std::unique_ptr<RelayWorker>> workers_;
  CoordinatorThread coordinator_;
  std::vector<uint64_t> logged_stall_counts_;
  uint64_t logged_version_hello_count_ = 0;
  bool was_shedding_ = false;
  bool was_synchronized_ = true;
  std::optional<Relay> relay_;
  std::unique_ptr<IdentityFile> identity_file_;
  std::optional<LoadReporter> reporter_;
  KeyReloader key_reloader_{config_.key_file, [this](const MeshKeys& keys) {
                              relay_->set_keys(keys);
                              reporter_->set_keys(keys);
                            }};
  FileReloader certificate_reloader_;
  std::optional<HttpServer> admin_server_;
};

}  // namespace

void run_relay(RelayProcessConfig config) {
  raise_open_file_limit();
  select_ip_families(config);
  if (config.wall_clock_offset_file.empty()) check_time_daemon();
  RelayContact& self = config.relay.self;
  std::optional<StoredIdentity> identity;
  if (self.id == kNoRelay) {
    identity = acquire_identity(config);
    if (!identity) return;
    config.generation = identity->generation;
    self.id = get_assigned_relay_id(config.generation);
    if (self.name.empty()) self.name = make_default_relay_name(self.id);
    log_info("using a relay ID from the ledger", {{"id", self.id}, {"generation", config.generation}});
  }
  auto process = std::make_unique<RelayProcess>(config, identity);
  process->run_until_drained();
  if (std::exchange(process, nullptr)->is_id_in_use()) {
    if (!identity) throw InputError(fmt::format("the ledger has assigned id = {} to another relay", self.id));
    std::filesystem::remove(config.identity_file);
    throw std::runtime_error(fmt::format("another relay now has the ID {}; the next start gets a new one", self.id));
  }
  log_info("stopped");
}

}  // namespace wovenline
