#include "runtime/control/ledger_store.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace wovenline {
namespace {

using nlohmann::json;

// A page may hold tens of megabytes.
constexpr Duration kReadTimeout = 10s;

std::string encode_base64(std::string_view text) { return absl::Base64Escape({text.data(), text.size()}); }
std::string encode_key(std::string_view name) { return encode_base64(fmt::format("wovenline/v1/{}", name)); }
std::string encode_log_key(uint64_t sequence) { return encode_key(fmt::format("log/{:016x}", sequence)); }

std::string decode_value(const json& entry) {
  std::string value;
  if (!absl::Base64Unescape(entry.at("value").get_ref<const std::string&>(), &value)) {
    throw ClusterError("etcd returned a value that is not base64");
  }
  return value;
}

// Requests are formatted as text: they hold only base64 and digits, and escaping a large batch would take longer than
// everything else that this process does with it.
std::string format_comparison(std::string_view key_name, uint64_t revision) {
  return fmt::format(R"({{"key":"{}","target":"MOD","result":"EQUAL","mod_revision":"{}"}})", encode_key(key_name),
                     revision);
}

std::string format_put(const std::string& encoded_key, std::string_view value) {
  return fmt::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})", encoded_key, encode_base64(value));
}

std::string format_local_read(const std::string& encoded_key, const std::string& encoded_end = "") {
  return fmt::format(R"({{"request_range":{{"key":"{}","range_end":"{}","serializable":true}}}})", encoded_key,
                     encoded_end);
}

const json& get_entries(const json& reply, size_t response_index) {
  static const json empty_list = json::array();
  const json& range = reply.at("responses").at(response_index).at("response_range");
  return range.contains("kvs") ? range["kvs"] : empty_list;
}

}  // namespace

LogPage LedgerStore::read_page(uint64_t first_sequence, size_t batch_count) {
  const json reply = etcd_.call_method(
      "kv/txn",
      fmt::format(R"({{"success":[{},{},{}]}})", format_local_read(encode_key("leader")),
                  format_local_read(encode_key("head")),
                  format_local_read(encode_log_key(first_sequence), encode_log_key(first_sequence + batch_count))),
      kReadTimeout);
  LogPage page;
  for (const json& entry : get_entries(reply, 0)) {
    const json value = json::parse(decode_value(entry));
    page.leader = {value.at("node"), value.at("raft_term"), value.at("incarnation"),
                   get_etcd_integer(entry, "mod_revision")};
  }
  for (const json& entry : get_entries(reply, 1)) {
    const json value = json::parse(decode_value(entry));
    page.head = {value.at("last"), value.at("first"), get_etcd_integer(entry, "mod_revision")};
  }
  for (const json& entry : get_entries(reply, 2)) page.batches.push_back(decode_value(entry));
  return page;
}

void LedgerStore::claim_leadership(const LeaderClaim& previous, const LeaderClaim& claim) {
  const json value{{"node", claim.node_name}, {"raft_term", claim.raft_term}, {"incarnation", claim.incarnation}};
  etcd_.call_method("kv/txn",
                    fmt::format(R"({{"compare":[{}],"success":[{}]}})", format_comparison("leader", previous.revision),
                                format_put(encode_key("leader"), value.dump())));
}

bool LedgerStore::append_batch(const LeaderClaim& claim, LogHead& head, const LedgerBatch& batch) {
  const LogHead next_head{batch.sequence, std::max(head.first_sequence, batch.first_needed_sequence)};
  // etcd evaluates a transaction locally, without asking a quorum, unless it has a write or a linearizable read.
  std::string operations = fmt::format(R"({{"request_range":{{"key":"{}"}}}})", encode_key("head"));
  if (!batch.bytes.empty()) {
    const json head_value{{"last", next_head.last_sequence}, {"first", next_head.first_sequence}};
    operations = format_put(encode_key("head"), head_value.dump()) + "," +
                 format_put(encode_log_key(batch.sequence), to_text(batch.bytes));
    if (next_head.first_sequence > head.first_sequence) {
      operations += fmt::format(R"(,{{"request_delete_range":{{"key":"{}","range_end":"{}"}}}})",
                                encode_log_key(head.first_sequence), encode_log_key(next_head.first_sequence));
    }
  }
  // The head is compared too, because an append of this leader that timed out may still take effect.
  const json reply = etcd_.call_method(
      "kv/txn", fmt::format(R"({{"compare":[{},{}],"success":[{}]}})", format_comparison("leader", claim.revision),
                            format_comparison("head", head.revision), operations));
  if (!reply.value("succeeded", false)) return false;
  if (!batch.bytes.empty()) {
    head = next_head;
    head.revision = get_etcd_integer(reply.at("header"), "revision");
  }
  return true;
}

}  // namespace wovenline
