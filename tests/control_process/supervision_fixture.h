#pragma once

#include <gmock/gmock.h>

#include "control_support/control_cluster.h"
#include "runtime/control/supervisor/etcd_client.h"
#include "runtime/support/files.h"

namespace wovenline {

class SupervisionTest : public testing::Test {
 protected:
  void create_cluster(ControlClusterOptions options = {}) {
    cluster_.emplace(std::move(options));
    cluster_->bootstrap_nodes();
  }

  void admit_call(const std::string& name) {
    const HttpResponse response = cluster_->send_until_decided("PUT", "/v1/calls/" + name, make_call_body());
    ASSERT_THAT(response.status, testing::AnyOf(200, 201)) << response.body;
    admitted_calls_[name] = response.body;
  }

  void expect_all_calls_present() {
    for (const auto& [name, body] : admitted_calls_)
      EXPECT_EQ(cluster_->send_until_decided("GET", "/v1/calls/" + name).body, body) << name;
  }

  // Long enough for several elections, if the running nodes were to hold one.
  void expect_no_answer(const std::string& name) {
    for (int attempt = 0; attempt < 30; ++attempt) {
      const HttpResult result =
          cluster_->send_request(attempt % cluster_->get_node_count(), "GET", "/v1/calls/" + name);
      ASSERT_TRUE(!result.response || result.has_status(503)) << result.response->body;
      std::this_thread::sleep_for(100ms);
    }
  }

  void kill_nodes(std::initializer_list<size_t> nodes) {
    for (size_t node : nodes) cluster_->kill_node(node);
  }
  void start_nodes(std::initializer_list<size_t> nodes) {
    for (size_t node : nodes) cluster_->start_node(node);
  }

  void wait_for_voter_count(size_t count) {
    cluster_->wait_until_ready();
    cluster_->wait_until("the voters are complete", [&] {
      return cluster_->fetch_status(cluster_->wait_for_leader()).value("voter_count", size_t{0}) == count;
    });
  }

  void wait_for_problem(size_t node, const std::string& text) {
    cluster_->wait_until("the node reports: " + text, [&] {
      return cluster_->fetch_status(node)["problem"].dump().find(text) != std::string::npos;
    });
  }

  std::unique_ptr<EtcdClient> create_etcd_client(size_t node) const {
    return std::make_unique<EtcdClient>(
        EtcdConfig{.client_socket = cluster_->get_data_directory(node) / "etcd/client:0", .election_timeout = 10s});
  }

  void force_raft_snapshot() const {
    // More entries than --snapshot-count.
    std::vector<std::jthread> writers;
    writers.reserve(16);
    for (int writer = 0; writer < 16; ++writer) {
      writers.emplace_back([&, client = create_etcd_client(1)] {
        for (int count = 0; count < 330; ++count) {
          try {
            client->call_method("KV/Put", {"test", "value"});
          } catch (const ClusterError&) {
            --count;
          }
        }
      });
    }
  }

  std::filesystem::path get_node_file(size_t node, const std::string& extension) const {
    return cluster_->get_directory() / (cluster_->get_name(node) + extension);
  }

  void wait_for_log_text(size_t node, const std::string& text) {
    cluster_->wait_until("the node logs: " + text,
                         [&] { return read_file(get_node_file(node, ".log")).find(text) != std::string::npos; });
  }

  // Each node counts the calls in its own member's database.
  void wait_until_each_node_has_all_calls() {
    for (size_t node = 0; node < cluster_->get_node_count(); ++node) {
      cluster_->wait_until("the node has every call", [&] {
        return !cluster_->is_running(node) || cluster_->fetch_status(node)["call_count"] == admitted_calls_.size();
      });
    }
  }

  void run_recover_command(size_t own_node = 0) {
    for (size_t node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->wait_until("the node answers",
                           [&] { return !cluster_->is_running(node) || !cluster_->fetch_status(node).empty(); });
    const CommandResult result = cluster_->run_command({"recover", "--yes"}, own_node);
    if (result.exit_status != 0) throw std::runtime_error(result.output);
  }

  void expect_working_cluster() {
    wait_for_voter_count(cluster_->get_node_count());
    admit_call("afterwards-" + std::to_string(admitted_calls_.size()));
    wait_until_each_node_has_all_calls();
    expect_all_calls_present();
  }

  void insert_setting(size_t node, const std::string& next_text, const std::string& setting) const {
    const std::filesystem::path path = get_node_file(node, ".toml");
    std::string config = read_file(path);
    write_file_atomically(path, config.insert(config.find(next_text), setting));
  }

  // The node then runs shell_command in place of etcd.
  void replace_etcd_start(size_t node, const std::string& shell_command) const {
    const std::filesystem::path program = get_node_file(node, ".etcd");
    write_file_atomically(program, "#!/bin/sh\n[ $1 = --version ] && exec etcd $1\n" + shell_command + "\n");
    std::filesystem::permissions(program, std::filesystem::perms::owner_all);
    insert_setting(node, "client_listen", "program = '" + program.string() + "'\n");
  }

  void TearDown() override {
    if (HasFailure() && cluster_) std::cerr << cluster_->read_logs();
  }

  std::optional<ControlCluster> cluster_;
  std::map<std::string, std::string> admitted_calls_;
};

}  // namespace wovenline
