#include "control/batch_format.h"

#include "control/call_table.h"
#include "wire/message_codec.h"

namespace wovenline {
namespace {

constexpr uint8_t kBatchVersion = 1;
// The type and the size of the content.
constexpr size_t kOperationHeaderSize = 3;
// Above a contact with two IPv6 addresses and names of kMaxNameSize.
constexpr size_t kMaxContactSize = 256;
// Below the limit of an operation.
constexpr size_t kMaxHistoryPartSize = 60'000;

// Its number is not one of TrafficPolicy's.
struct HistoryPart {
  std::optional<ByteVector> bytes;

  auto tie_fields() { return std::tuple(field<15>(bytes)); }
};

std::optional<ByteVector> find_history_part(uint8_t type, Bytes content) {
  if (static_cast<OperationType>(type) != OperationType::kPutPolicy) return std::nullopt;
  return decode_message<HistoryPart>(content).value_or(HistoryPart()).bytes;
}

std::optional<LedgerOperation> parse_operation(uint8_t type, Bytes content) {
  ByteReader reader(content);
  std::optional<LedgerOperation> operation;
  switch (static_cast<OperationType>(type)) {
    case OperationType::kPutCall:
      if (auto record = decode_record(reader.read_remaining()))
        operation = PutCallOperation{std::move(*record), content};
      break;
    case OperationType::kDeleteCall:
      operation = DeleteCallOperation{reader.read<CallId>()};
      break;
    case OperationType::kPutRelay:
      operation = read_contact(reader);
      break;
    case OperationType::kDeleteRelay:
      operation = DeleteRelayOperation{reader.read<RelayId>()};
      break;
    case OperationType::kPutFleetState:
      operation = read_fleet_state(reader);
      break;
    case OperationType::kPutPolicy:
      operation = decode_message<TrafficPolicy>(reader.read_remaining());
      break;
    case OperationType::kCheckpoint:
      if (const auto index = reader.read<uint16_t>(); index < kShardCount) operation = CheckpointOperation{index};
      break;
  }
  return reader.is_complete() ? std::move(operation) : std::nullopt;
}

}  // namespace

std::optional<ParsedBatch> parse_batch(Bytes bytes) {
  if (bytes.size() < sizeof(uint64_t)) return std::nullopt;
  const Bytes content = bytes.first(bytes.size() - sizeof(uint64_t));
  if (ByteReader(bytes.last(sizeof(uint64_t))).read<uint64_t>() != hash_bytes(content)) return std::nullopt;

  ByteReader reader(content);
  if (reader.read<uint8_t>() != kBatchVersion) return std::nullopt;
  ParsedBatch batch{.sequence = reader.read<uint64_t>()};
  std::optional<ByteVector> history_bytes;
  while (reader.get_remaining_size() > 0) {
    const auto type = reader.read<uint8_t>();
    const Bytes operation_bytes = reader.read_bytes(reader.read<uint16_t>());
    if (const std::optional<ByteVector> part = find_history_part(type, operation_bytes)) {
      if (!history_bytes) history_bytes.emplace();
      history_bytes->insert(history_bytes->end(), part->begin(), part->end());
      continue;
    }
    if (history_bytes) {
      std::optional<FleetHistory> history = decode_message<FleetHistory>(*history_bytes);
      if (!history) return std::nullopt;
      batch.operations.emplace_back(std::move(*history));
      history_bytes.reset();
    }
    std::optional<LedgerOperation> operation = parse_operation(type, operation_bytes);
    if (!operation) return std::nullopt;
    batch.operations.push_back(std::move(*operation));
  }
  if (!reader.is_complete() || batch.sequence == 0 || history_bytes) return std::nullopt;
  return batch;
}

void BatchBuilder::add_put_relay(const RelayContact& contact) {
  std::array<uint8_t, kMaxContactSize> buffer;
  ByteWriter writer(buffer);
  write_contact(writer, contact);
  add_operation(OperationType::kPutRelay, writer.get_written());
}

void BatchBuilder::add_put_fleet_state(const FleetState& state) {
  // The limit of an operation, and twice the largest state.
  ByteVector buffer(UINT16_MAX);
  ByteWriter writer(buffer);
  write_fleet_state(writer, state);
  add_operation(OperationType::kPutFleetState, writer.get_written());
}

void BatchBuilder::add_put_policy(const TrafficPolicy& policy) {
  add_operation(OperationType::kPutPolicy, encode_message(policy));
}

void BatchBuilder::add_put_fleet_history(const FleetHistory& history, const TrafficPolicy& policy) {
  const ByteVector bytes = encode_message(history);
  Bytes remaining = bytes;
  do {
    const Bytes part = remaining.first(std::min(remaining.size(), kMaxHistoryPartSize));
    add_operation(OperationType::kPutPolicy, encode_message(HistoryPart{ByteVector(part.begin(), part.end())}));
    remaining = remaining.subspan(part.size());
  } while (!remaining.empty());
  add_put_policy(policy);
}

ByteVector BatchBuilder::finish_batch(uint64_t sequence) {
  ByteVector bytes(sizeof kBatchVersion + sizeof sequence + operations_.size() + sizeof(uint64_t));
  ByteWriter writer(bytes);
  writer.write<uint8_t>(kBatchVersion);
  writer.write<uint64_t>(sequence);
  writer.write_bytes(operations_);
  writer.write<uint64_t>(hash_bytes(writer.get_written()));
  operations_.clear();
  return bytes;
}

void BatchBuilder::add_operation(OperationType type, Bytes content) {
  const size_t offset = operations_.size();
  operations_.resize(offset + kOperationHeaderSize + content.size());
  ByteWriter writer(MutableBytes(operations_).subspan(offset));
  writer.write<uint8_t>(static_cast<uint8_t>(type));
  writer.write<uint16_t>(content.size());
  writer.write_bytes(content);
}

}  // namespace wovenline
