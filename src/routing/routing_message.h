// The format of the messages between routers: any number of records, each a numbered field (docs/protocol.md).
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "routing/advert.h"

namespace wovenline {

inline constexpr size_t kMaxRoutingMessageSize = 4000;

enum class UpdateKind : uint8_t {
  kRoutine,
  // Forwarded at once.
  kUrgent,
  // The answer to an AdvertRequest.
  kResponse,
};

// A full advert if base is kNoVersion, else the links that changed after base.
struct AdvertUpdate {
  AdvertHeader header;
  UpdateKind kind = UpdateKind::kRoutine;
  Version base = kNoVersion;
  // Only in a full advert.
  std::shared_ptr<const RelayContact> contact;
  std::vector<LinkAdvert> links;
};

// The sender holds this version of origin's advert.
struct VersionNotice {
  RelayId origin = kNoRelay;
  Version version = kNoVersion;
  auto operator<=>(const VersionNotice&) const = default;
};

// Asks for what changed in origin's advert after base.
struct AdvertRequest {
  RelayId origin = kNoRelay;
  Version base = kNoVersion;
  auto operator<=>(const AdvertRequest&) const = default;
};

// Asks for a VersionNotice of every reachable relay, unless the receiver's digest is the same.
struct DigestRequest {
  uint64_t digest = 0;
  auto operator<=>(const DigestRequest&) const = default;
};

// Asks the receiver to probe new relay pairs towards destination.
struct PathRequest {
  RelayId destination = kNoRelay;
  auto operator<=>(const PathRequest&) const = default;
};

using ShortRecord = std::variant<VersionNotice, AdvertRequest, DigestRequest, PathRequest>;
using RoutingRecord = std::variant<ShortRecord, AdvertUpdate>;

// Skips records of unknown types. Returns nullopt if any part of message is malformed.
std::optional<std::vector<RoutingRecord>> parse_routing_message(Bytes message);

class RoutingMessageWriter {
 public:
  // True once the message fills a datagram. Any one record fits a message that is not full.
  bool is_full() const;
  // Writes a delta if advert can express the changes after base, else the full advert.
  void write_advert(const Advert& advert, Version base, UpdateKind kind);
  void write_record(const ShortRecord& record);
  Bytes get_message() const { return to_bytes(buffer_); }

 private:
  std::string buffer_;
};

}  // namespace wovenline
