// The payload of Stream::kData, sealed end to end. It carries an application's messages in segments.
#pragma once

#include <optional>

#include "wire/message_fields.h"

namespace wovenline {

inline constexpr size_t kMaxDataMessageSize = 16 << 10;
// A segment delays the audio behind it by 25 ms on a link of 128 kbit/s.
inline constexpr size_t kMaxDataSegmentSize = 400;
// The segments that may be unacknowledged. They carry kMaxDataRate over a round trip of a second.
inline constexpr uint32_t kDataWindowSize = 16;
inline constexpr DataRate kMaxDataRate = DataRate::from_kbit_s(64);
// About the bytes that a packet costs on a link besides its segment. They count toward kMaxDataRate.
inline constexpr size_t kDataPacketOverhead = 100;

struct DataSegment {
  // Counts from 0 for each sending instance, and is never reused.
  uint32_t number = 0;
  // The first segment for this receiver. The sender has abandoned the earlier ones.
  uint32_t start_number = 0;
  bool ends_message = true;
  ByteVector bytes;

  auto tie_fields() {
    return std::tuple(field<1>(number), field<2>(start_number), field<3>(ends_message), field<4>(bytes));
  }
  bool is_well_formed() const { return !bytes.empty() && bytes.size() <= kMaxDataSegmentSize; }
};

struct DataAcknowledgement {
  // The application has taken every message that ends before this segment.
  uint32_t next_number = 0;
  // Bit i is set if segment next_number + i has arrived.
  uint32_t received_mask = 0;
  // The application takes no messages, so they were discarded.
  bool is_refusal = false;

  auto tie_fields() { return std::tuple(field<1>(next_number), field<2>(received_mask), field<3>(is_refusal)); }
};

struct DataPacket {
  // Any other instance of the receiving participant ignores the packet.
  uint32_t receiver_instance_id = 0;
  std::optional<DataSegment> segment;
  std::optional<DataAcknowledgement> acknowledgement;

  auto tie_fields() { return std::tuple(field<1>(receiver_instance_id), field<2>(segment), field<3>(acknowledgement)); }
};

}  // namespace wovenline
