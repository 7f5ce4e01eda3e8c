#include "runtime/control/etcd_transaction.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace wovenline {
namespace {

// The field numbers of etcd's etcdserverpb/rpc.proto and mvccpb/kv.proto.
enum TransactionField : uint8_t { kCompare = 1, kSuccess };
enum CompareField : uint8_t { kCompareTarget = 2, kCompareKey, kCompareRevision = 6 };
enum OperationField : uint8_t { kRange = 1, kPut, kDeleteRange };
enum RangeField : uint8_t { kSerializable = 7 };
enum ResultField : uint8_t { kHeader = 1, kSucceeded, kResponses };
constexpr uint32_t kHeaderRevision = 3;
constexpr uint32_t kRangeEntries = 2;
enum EntryField : uint8_t { kEntryRevision = 3, kEntryValue = 5 };
// Compare.CompareTarget.MOD. The default comparison is EQUAL.
constexpr int32_t kModificationTarget = 2;

// Every operation starts with a key and a second string: the end of a range, or the value.
void add_operation(std::string& message, OperationField type, std::string_view key, std::string_view argument,
                   bool is_serializable = false) {
  protozero::pbf_writer transaction(message);
  protozero::pbf_writer operation(transaction, kSuccess);
  protozero::pbf_writer request(operation, type);
  request.add_bytes(1, key.data(), key.size());
  if (!argument.empty()) request.add_bytes(2, argument.data(), argument.size());
  if (is_serializable) request.add_bool(kSerializable, true);
}

std::vector<EtcdEntry> parse_range(protozero::pbf_reader range) {
  std::vector<EtcdEntry> entries;
  while (range.next(kRangeEntries)) {
    EtcdEntry& entry = entries.emplace_back();
    for (protozero::pbf_reader fields = range.get_message(); fields.next();) {
      if (fields.tag() == kEntryRevision) {
        entry.revision = fields.get_uint64();
      } else if (fields.tag() == kEntryValue) {
        entry.value = fields.get_bytes();
      } else {
        fields.skip();
      }
    }
  }
  return entries;
}

}  // namespace

void EtcdTransaction::require_revision(std::string_view key, uint64_t revision) {
  protozero::pbf_writer transaction(message_);
  protozero::pbf_writer comparison(transaction, kCompare);
  comparison.add_enum(kCompareTarget, kModificationTarget);
  comparison.add_bytes(kCompareKey, key.data(), key.size());
  comparison.add_uint64(kCompareRevision, revision);
}

void EtcdTransaction::add_local_read(std::string_view key, std::string_view end_key) {
  add_operation(message_, kRange, key, end_key, /*is_serializable=*/true);
}

void EtcdTransaction::add_linearizable_read(std::string_view key) { add_operation(message_, kRange, key, {}); }

void EtcdTransaction::add_put(std::string_view key, std::string_view value) {
  add_operation(message_, kPut, key, value);
}

void EtcdTransaction::add_delete(std::string_view key, std::string_view end_key) {
  add_operation(message_, kDeleteRange, key, end_key);
}

EtcdTransactionResult parse_transaction_result(std::string_view message) {
  EtcdTransactionResult result;
  for (protozero::pbf_reader fields(message.data(), message.size()); fields.next();) {
    if (fields.tag() == kHeader) {
      if (protozero::pbf_reader header = fields.get_message(); header.next(kHeaderRevision))
        result.revision = header.get_uint64();
    } else if (fields.tag() == kSucceeded) {
      result.succeeded = fields.get_bool();
    } else if (fields.tag() == kResponses) {
      if (protozero::pbf_reader response = fields.get_message(); response.next(kRange))
        result.reads.push_back(parse_range(response.get_message()));
    } else {
      fields.skip();
    }
  }
  return result;
}

}  // namespace wovenline
