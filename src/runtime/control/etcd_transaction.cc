#include "runtime/control/etcd_transaction.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "runtime/control/supervisor/protobuf_message.h"

namespace wovenline {
namespace {

// The field numbers of etcd's etcdserverpb/rpc.proto and mvccpb/kv.proto.
enum TransactionField : uint8_t { kCompare = 1, kSuccess };
enum CompareField : uint8_t { kCompareTarget = 2, kCompareKey, kCompareRevision = 6, kCompareValue };
enum OperationField : uint8_t { kRange = 1, kPut, kDeleteRange };
enum RangeField : uint8_t { kRangeKey = 1, kRangeEnd, kLimit, kSerializable = 7 };
enum ResultField : uint8_t { kSucceeded = 2, kResponses };
constexpr uint32_t kRangeEntries = 2;
enum EntryField : uint8_t { kEntryKey = 1, kEntryValue = 5 };
// Compare.CompareTarget. The default comparison is EQUAL.
enum CompareTarget : uint8_t { kModificationTarget = 2, kValueTarget };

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
    const protozero::data_view bytes = range.get_view();
    const ProtobufMessage entry({bytes.data(), bytes.size()});
    entries.push_back({std::string(entry.get_bytes(kEntryKey)), std::string(entry.get_bytes(kEntryValue))});
  }
  return entries;
}

}  // namespace

void EtcdTransaction::require_value(std::string_view key, std::string_view value) {
  protozero::pbf_writer transaction(message_);
  protozero::pbf_writer comparison(transaction, kCompare);
  comparison.add_enum(kCompareTarget, value.empty() ? kModificationTarget : kValueTarget);
  comparison.add_bytes(kCompareKey, key.data(), key.size());
  value.empty() ? comparison.add_uint64(kCompareRevision, 0)
                : comparison.add_bytes(kCompareValue, value.data(), value.size());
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
    if (fields.tag() == kSucceeded) {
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

std::string make_local_range_request(std::string_view key, std::string_view end_key, size_t limit) {
  std::string message;
  protozero::pbf_writer request(message);
  request.add_bytes(kRangeKey, key.data(), key.size());
  if (!end_key.empty()) request.add_bytes(kRangeEnd, end_key.data(), end_key.size());
  request.add_uint64(kLimit, limit);
  request.add_bool(kSerializable, true);
  return message;
}

std::vector<EtcdEntry> parse_range_result(std::string_view message) {
  return parse_range(protozero::pbf_reader(message.data(), message.size()));
}

}  // namespace wovenline
