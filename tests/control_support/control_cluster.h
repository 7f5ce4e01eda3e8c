// Real control processes with real etcd members on loopback, fed by the load reports of a SyntheticMesh.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "control_support/synthetic_mesh.h"
#include "lab/addressing/block_reservation.h"
#include "lab/emulator/emulator.h"
#include "runtime/control/supervisor/periodic_thread.h"
#include "runtime/http/http_client.h"
#include "runtime/support/child_process.h"
#include "support/temporary_directory.h"

namespace wovenline {

struct ControlClusterOptions {
  size_t node_count = 3;
  // Passes the traffic between nodes through the link emulator, which partition_nodes needs.
  bool use_emulator = false;
  bool use_tls = false;
  Duration election_timeout = 300ms;
  // TOML lines for the top level, for the [etcd] table and for the [admission] table.
  std::string settings;
  std::string etcd_settings;
  std::string admission_settings;
  // NAME=VALUE entries for the control processes.
  std::vector<std::string> environment;
  // The parent of the data directories; by default, that of the configuration files.
  std::filesystem::path disk_directory;
  // By default the regions a and b, with two relays each.
  std::optional<SyntheticMesh> mesh;
  // May change each report before it is sent. It runs on another thread.
  std::function<void(LoadReport&)> complete_report;
};

struct CommandResult {
  int exit_status = 0;
  std::string output;
};

// Methods that wait throw std::runtime_error at their timeout. send_request may be called from any thread.
class ControlCluster {
 public:
  static constexpr const char* kApiToken = "token-of-the-test-backend";
  // That of etcd.client_listen, which the configurations of earlier releases have.
  static constexpr uint16_t kUnusedClientPort = 15704;

  // Starts every node, with empty disks.
  explicit ControlCluster(ControlClusterOptions options = {});
  ~ControlCluster();

  // Runs `wovenline control ARGUMENTS --config FILE` with the node's configuration and no input.
  CommandResult run_command(std::vector<std::string> arguments, size_t node = 0);
  // Also waits until every node is ready.
  void bootstrap_nodes();

  void start_node(size_t node);
  // SIGKILL for the control process only. Returns once its etcd is gone too.
  void kill_node(size_t node);
  // Reaches the control process and its etcd.
  void signal_node(size_t node, int signal_number);
  ChildProcess& get_process(size_t node) { return *processes_[node]; }
  void partition_nodes(const std::vector<size_t>& minority, Duration duration);
  // Gives the node another name and address in every configuration file, as for a new machine.
  void rename_node(size_t node);

  void save_disk(size_t node);
  void restore_saved_disk(size_t node);
  void erase_disk(size_t node);

  HttpResult send_request(size_t node, const std::string& method, const std::string& target,
                          const std::string& body = "", Duration timeout = 10s);
  // Tries the nodes in turn until one decides.
  HttpResponse send_until_decided(const std::string& method, const std::string& target, const std::string& body = "");
  // An empty object if the node does not answer.
  nlohmann::json fetch_status(size_t node);
  void wait_until(std::string_view goal, const std::function<bool()>& is_reached, Duration timeout = 60s);
  // Waits until every running node is ready.
  void wait_until_ready(Duration timeout = 60s);
  size_t wait_for_leader();

  void modify_mesh(const std::function<void(SyntheticMesh&)>& modify);
  // The relays' reports no longer reach the node directly.
  void disconnect_relays(size_t node, std::set<RelayId> relays);
  // What the leader has told the relays so far.
  ControlUpdate get_received_updates();

  size_t get_node_count() const { return processes_.size(); }
  bool is_running(size_t node) const { return processes_[node] != nullptr; }
  std::string get_name(size_t node) const { return "control-" + std::to_string(address_indexes_[node]); }
  std::string get_url(size_t node) const;
  std::string get_admin_url(size_t node) const;
  std::filesystem::path get_directory() const { return directory_.get_path(); }
  std::filesystem::path get_data_directory(size_t node) const {
    return get_directory() / options_.disk_directory / (get_name(node) + ".disk");
  }
  HttpClient& get_client() { return *client_; }
  // The end of every node's log.
  std::string read_logs() const;

 private:
  std::string format_url(const IpAddress& ip, uint16_t port) const;
  IpAddress get_listen_ip(size_t node) const;
  void create_certificate();
  void write_configs();
  Duration send_next_report();

  ControlClusterOptions options_;
  TemporaryDirectory directory_;
  BlockReservation reservation_;
  MeshKeys keys_;
  Scenario scenario_;
  std::optional<Emulator> emulator_;
  std::vector<std::unique_ptr<ChildProcess>> processes_;

  std::mutex mesh_mutex_;
  std::vector<size_t> address_indexes_;
  SyntheticMesh mesh_;
  size_t report_count_ = 0;
  Instant next_report_time_;
  std::map<std::pair<RelayId, size_t>, bool> is_report_pending_;
  std::map<size_t, std::set<RelayId>> disconnected_relays_;
  ControlUpdate received_updates_;
  std::optional<HttpClient> client_;
  std::optional<HttpClient> report_client_;
  std::optional<PeriodicThread> report_thread_;
};

// The body of a PUT for the participants p1 and p2.
std::string make_call_body(const std::string& first_region = "a", const std::string& second_region = "b",
                           uint32_t video_kbit_s = 300);

}  // namespace wovenline
