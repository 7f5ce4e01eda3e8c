// The messages of etcd's Txn and Range methods, as far as the ledger uses them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace wovenline {

inline constexpr std::string_view kEtcdTransactionPath = "/etcdserverpb.KV/Txn";
inline constexpr std::string_view kEtcdRangePath = "/etcdserverpb.KV/Range";

// The operations run if every condition holds.
class EtcdTransaction {
 public:
  // An empty value requires that the key does not exist.
  void require_value(std::string_view key, std::string_view value);
  // Reads the local member's state of key or, with end_key, of the keys before that one.
  void add_local_read(std::string_view key, std::string_view end_key = {});
  void add_linearizable_read(std::string_view key);
  void add_put(std::string_view key, std::string_view value);
  void add_delete(std::string_view key, std::string_view end_key);

  const std::string& get_message() const { return message_; }

 private:
  std::string message_;
};

struct EtcdEntry {
  std::string key;
  std::string value;
};

struct EtcdTransactionResult {
  bool succeeded = false;
  // For each read, its entries in the order of their keys.
  std::vector<std::vector<EtcdEntry>> reads;
};

// Throws protozero::exception if message is malformed.
EtcdTransactionResult parse_transaction_result(std::string_view message);

// As add_local_read, for at most limit keys. A learner answers this, but no transaction.
std::string make_local_range_request(std::string_view key, std::string_view end_key, size_t limit);
// Returns the entries in the order of their keys. Throws protozero::exception if message is malformed.
std::vector<EtcdEntry> parse_range_result(std::string_view message);

}  // namespace wovenline
