#include "fuzz/targets/editing_network.h"

#include "common/random.h"
#include "fuzz/targets/fuzz_target.h"

namespace wovenline {
namespace {

constexpr Duration kDelay = 10ms;
// A working node needs a few steps per datagram, and a call of run_for carries at most a few hundred.
constexpr size_t kMaxStepCount = 50'000;

enum class Edit : uint8_t { kOverwriteByte, kOverwriteWord, kFlipBit, kTruncate, kExtend, kDrop, kReplay, kRebind };
constexpr size_t kOperationCount = 8;
// The skip count, the operation, a 16-bit offset and a 32-bit value.
constexpr size_t kEditSize = 8;

}  // namespace

class EditingNetwork::Sink final : public DatagramSink {
 public:
  Sink(EditingNetwork& network, const SocketAddress& source) : network_(network), source_(source) {}

  MutableBytes begin_datagram() override { return buffer_; }
  void commit_datagram(const NetworkPath& path, size_t size) override {
    require_invariant(size <= buffer_.size(), "a datagram fits kMaxDatagramSize");
    network_.datagrams_.push_back({network_.now_ + kDelay, source_, path.remote, copy_bytes({buffer_.data(), size})});
  }

 private:
  EditingNetwork& network_;
  SocketAddress source_;
  std::array<uint8_t, kMaxDatagramSize> buffer_;
};

std::vector<ByteVector> EditingNetwork::make_seed_inputs(size_t datagram_count) {
  constexpr size_t kInputCount = 16;
  // Few edits leave the session healthy enough to reach its later states; many try more fields per run.
  constexpr std::array<size_t, 4> kEditCounts{16, 32, 64, 128};
  // Most fields lie in this many bytes at the start of a datagram.
  constexpr size_t kHeaderRange = 64;
  Random random(datagram_count);
  std::vector<ByteVector> inputs;
  while (inputs.size() < kInputCount) {
    const size_t edit_count = kEditCounts[inputs.size() % kEditCounts.size()];
    ByteWriter writer(inputs.emplace_back(edit_count * kEditSize));
    for (size_t index = 0; index < edit_count; ++index) {
      writer.write<uint8_t>(random.draw_below(2 * datagram_count / edit_count));
      writer.write<uint8_t>(random());
      writer.write<uint16_t>(random.draw_below(kHeaderRange));
      writer.write<uint32_t>(random());
    }
  }
  return inputs;
}

void EditingNetwork::run_for(Duration duration) {
  const Instant end_time = now_ + duration;
  for (size_t step_count = 0; now_ < end_time; ++step_count) {
    require_invariant(step_count < kMaxStepCount, "timeouts and datagrams let time advance");
    while (!datagrams_.empty() && datagrams_.front().arrival_time <= now_) {
      Datagram datagram = std::move(datagrams_.front());
      datagrams_.pop_front();
      if (apply_edit(datagram)) deliver_datagram(std::move(datagram));
    }
    const Instant timeout = poll_nodes();
    require_invariant(datagrams_.size() < kMaxStepCount, "the datagrams in flight are bounded");
    now_ = std::max(now_, std::min({timeout, datagrams_.empty() ? kNever : datagrams_.front().arrival_time, end_time}));
  }
}

Instant EditingNetwork::poll_nodes() {
  Instant timeout = kNever;
  for (Node& node : nodes_) {
    Sink sink(*this, node.address);
    timeout = std::min(timeout, node.poll(sink));
  }
  return timeout;
}

void EditingNetwork::deliver_datagram(Datagram datagram) {
  // An exact allocation lets AddressSanitizer see a read past the end.
  datagram.bytes.shrink_to_fit();
  for (Node& node : nodes_) {
    if (node.address.ip == datagram.destination.ip) node.receive_datagram({datagram.source}, datagram.bytes);
  }
}

bool EditingNetwork::apply_edit(Datagram& datagram) {
  if (skip_count_ < 0) {
    if (edits_.get_remaining_size() < kEditSize) return true;
    skip_count_ = edits_.read<uint8_t>();
  }
  ByteVector& bytes = datagram.bytes;
  if (skip_count_-- > 0) return true;
  const auto operation = static_cast<Edit>(edits_.read<uint8_t>() % kOperationCount);
  const size_t offset = edits_.read<uint16_t>() % std::max<size_t>(bytes.size(), 1);
  const auto value = edits_.read<uint32_t>();
  ByteWriter writer(MutableBytes(bytes).subspan(offset));
  switch (operation) {
    case Edit::kOverwriteByte:
      writer.write<uint8_t>(value);
      break;
    case Edit::kOverwriteWord:
      writer.write<uint32_t>(value);
      break;
    case Edit::kFlipBit:
      if (!bytes.empty()) bytes[offset] ^= 1 << value % 8;
      break;
    case Edit::kTruncate:
      bytes.resize(offset);
      break;
    case Edit::kExtend:
      bytes.insert(bytes.begin() + offset, value % (kMaxDatagramSize - bytes.size() + 1), value >> 24);
      break;
    case Edit::kDrop:
      return false;
    case Edit::kReplay:
    case Edit::kRebind:
      datagrams_.push_back({now_ + kDelay, datagram.source, datagram.destination, bytes});
      datagram.source.port += operation == Edit::kRebind;
      break;
  }
  return true;
}

}  // namespace wovenline
