// The messages of etcd's Txn method, as far as the ledger uses them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace wovenline {

inline constexpr std::string_view kEtcdTransactionPath = "/etcdserverpb.KV/Txn";

// The operations run if every condition holds.
class EtcdTransaction {
 public:
  // revision is that of the key's last change, or 0 for a key that does not exist.
  void require_revision(std::string_view key, uint64_t revision);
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
  std::string value;
  uint64_t revision = 0;
};

struct EtcdTransactionResult {
  bool succeeded = false;
  // Of the store, after the transaction.
  uint64_t revision = 0;
  // For each read, its entries in the order of their keys.
  std::vector<std::vector<EtcdEntry>> reads;
};

// Throws protozero::exception if message is malformed.
EtcdTransactionResult parse_transaction_result(std::string_view message);

}  // namespace wovenline
