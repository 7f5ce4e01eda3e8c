#include "turn/stun_message.h"

#include <memory>
#include <system_error>

// libre defines macros such as min, so it comes last.
#include <re.h>

namespace wovenline {
namespace {

constexpr uint16_t kAdditionalFamilyAttribute = 0x8000;
constexpr uint16_t kNetworkInfoAttribute = 0xc057;

template <typename Object>
using LibrePointer = std::unique_ptr<Object, void* (*)(void*)>;

LibrePointer<mbuf> make_buffer(Bytes content) {
  LibrePointer<mbuf> buffer(mbuf_alloc(content.size()), mem_deref);
  if (!buffer) throw std::bad_alloc();
  if (!content.empty()) mbuf_write_mem(buffer.get(), content.data(), content.size());
  buffer->pos = 0;
  return buffer;
}

// Null for a malformed message. libre itself accepts trailing bytes and any cookie.
LibrePointer<stun_msg> parse_message(Bytes bytes, stun_unknown_attr* unknown_attributes) {
  stun_msg* message = nullptr;
  if (is_stun(bytes) && bytes.size() % 4 == 0 && bytes.size() == kStunHeaderSize + read_big_endian_16(bytes, 2))
    stun_msg_decode(&message, make_buffer(bytes).get(), unknown_attributes);
  return {message, mem_deref};
}

SocketAddress read_address(const sa& address) {
  SocketAddress result{IpAddress::from_ipv4(sa_in(&address)), sa_port(&address)};
  if (sa_af(&address) == AF_INET6) sa_in6(&address, result.ip.bytes.data());
  return result;
}

std::optional<sa> make_address(const std::optional<SocketAddress>& address) {
  if (!address) return std::nullopt;
  sa result{};
  address->ip.is_ipv4() ? sa_set_in(&result, address->ip.to_ipv4(), address->port)
                        : sa_set_in6(&result, address->ip.bytes.data(), address->port);
  return result;
}

// Returns true at MESSAGE-INTEGRITY, since what follows it is not authentic.
bool read_attribute(const stun_attr* attribute, void* argument) {
  StunMessage& message = *static_cast<StunMessage*>(argument);
  const auto& value = attribute->v;
  // Only the first occurrence of an attribute counts.
  const auto set_once = [](auto& field, const auto& content) {
    if (!field) field = content;
  };
  switch (attribute->type) {
    case STUN_ATTR_USERNAME:
      set_once(message.username, value.username);
      break;
    case STUN_ATTR_REALM:
      set_once(message.realm, value.realm);
      break;
    case STUN_ATTR_NONCE:
      set_once(message.nonce, value.nonce);
      break;
    case STUN_ATTR_LIFETIME:
      set_once(message.lifetime_s, value.lifetime);
      break;
    case STUN_ATTR_CHANNEL_NUMBER:
      set_once(message.channel_number, value.channel_number);
      break;
    case STUN_ATTR_REQ_TRANSPORT:
      set_once(message.requested_transport, value.req_transport);
      break;
    case STUN_ATTR_REQ_ADDR_FAMILY:
      set_once(message.requested_family, value.req_addr_family);
      break;
    case STUN_ATTR_XOR_RELAY_ADDR:
      set_once(message.relayed_address, read_address(value.sa));
      break;
    case STUN_ATTR_XOR_MAPPED_ADDR:
      set_once(message.mapped_address, read_address(value.sa));
      break;
    case STUN_ATTR_DATA:
      set_once(message.data, ByteVector(value.data.buf + value.data.pos, value.data.buf + value.data.end));
      break;
    case STUN_ATTR_XOR_PEER_ADDR:
      message.peer_addresses.push_back(read_address(value.sa));
      break;
    case STUN_ATTR_ERR_CODE:
      message.error = static_cast<StunError>(value.err_code.code);
      break;
    case STUN_ATTR_EVEN_PORT:
      set_once(message.even_port_reserves, value.even_port.r);
      break;
    case STUN_ATTR_RSV_TOKEN:
      message.has_reservation_token = true;
      break;
    case kAdditionalFamilyAttribute:
      message.has_additional_family = true;
      break;
    case STUN_ATTR_USE_CAND:
      message.has_use_candidate = true;
      break;
    case kNetworkInfoAttribute:
      message.network_cost = 0;
      break;
    case STUN_ATTR_MSG_INTEGRITY:
      message.has_integrity = true;
      break;
    default:
      break;
  }
  return message.has_integrity;
}

// Such an attribute is ignored even if it is comprehension-required (RFC 8489, section 14.5).
bool follows_integrity(const stun_msg& message, uint16_t type) {
  const auto has_either_type = [](const stun_attr* attribute, void* other_type) {
    return attribute->type == STUN_ATTR_MSG_INTEGRITY || attribute->type == *static_cast<uint16_t*>(other_type);
  };
  const stun_attr* first = stun_msg_attr_apply(&message, has_either_type, &type);
  return first != nullptr && first->type != type;
}

// libre's check of MESSAGE-INTEGRITY fails if anything but FINGERPRINT follows it.
ByteVector truncate_after_integrity(Bytes bytes) {
  ByteVector message(bytes.begin(), bytes.end());
  for (size_t offset = kStunHeaderSize; offset + 4 <= bytes.size();) {
    const uint16_t type = read_big_endian_16(bytes, offset);
    offset += 4 + (read_big_endian_16(bytes, offset + 2) + 3) / 4 * 4;
    if (type != STUN_ATTR_MSG_INTEGRITY || offset > bytes.size()) continue;
    message.resize(offset);
    ByteWriter(MutableBytes(message).subspan(2)).write<uint16_t>(__builtin_bswap16(offset - kStunHeaderSize));
    break;
  }
  return message;
}

const char* get_reason_phrase(StunError error) {
  switch (error) {
    case StunError::kUnauthenticated:
      return stun_reason_401;
    case StunError::kForbidden:
      return stun_reason_403;
    case StunError::kUnknownAttribute:
      return stun_reason_420;
    case StunError::kAllocationMismatch:
      return stun_reason_437;
    case StunError::kStaleNonce:
      return stun_reason_438;
    case StunError::kAddressFamilyNotSupported:
      return stun_reason_440;
    case StunError::kWrongCredentials:
      return stun_reason_441;
    case StunError::kUnsupportedTransport:
      return stun_reason_442;
    case StunError::kPeerAddressFamilyMismatch:
      return stun_reason_443;
    case StunError::kAllocationQuotaReached:
      return stun_reason_486;
    case StunError::kInsufficientCapacity:
      return stun_reason_508;
    default:
      return stun_reason_400;
  }
}

// libre omits an attribute whose value is null.
template <typename Value>
const void* get_pointer(const std::optional<Value>& value) {
  return value ? &*value : nullptr;
}

const void* get_pointer(const std::optional<std::string>& text) { return text ? text->c_str() : nullptr; }

}  // namespace

std::optional<StunMessage> decode_stun(Bytes bytes) {
  stun_unknown_attr unknown{};
  const LibrePointer<stun_msg> parsed = parse_message(bytes, &unknown);
  if (!parsed) return std::nullopt;
  StunMessage message{.method = static_cast<StunMethod>(stun_msg_method(parsed.get())),
                      .message_class = static_cast<StunClass>(stun_msg_class(parsed.get())),
                      .unknown_attributes = {unknown.typev, unknown.typev + unknown.typec},
                      .has_fingerprint = stun_msg_attr(parsed.get(), STUN_ATTR_FINGERPRINT) != nullptr};
  if (message.has_fingerprint && stun_msg_chk_fingerprint(parsed.get()) != 0) return std::nullopt;
  std::copy_n(stun_msg_tid(parsed.get()), message.transaction_id.size(), message.transaction_id.begin());
  stun_msg_attr_apply(parsed.get(), read_attribute, &message);
  std::erase_if(message.unknown_attributes, [&](uint16_t type) { return follows_integrity(*parsed, type); });
  if (message.network_cost) {
    // libre skips the value, which is a network ID and the cost.
    constexpr std::array kHeader{kNetworkInfoAttribute >> 8, kNetworkInfoAttribute & 0xff, 0, 4};
    const Bytes attribute(std::search(bytes.begin(), bytes.end(), kHeader.begin(), kHeader.end()), bytes.end());
    if (attribute.size() >= 8) message.network_cost = read_big_endian_16(attribute, 6);
  }
  return message;
}

ByteVector encode_stun(const StunMessage& message, const LongTermKey* key) {
  const stun_errcode error{static_cast<uint16_t>(message.error), const_cast<char*>(get_reason_phrase(message.error))};
  std::optional<stun_unknown_attr> unknown;
  for (const uint16_t type : message.unknown_attributes) {
    if (!unknown) unknown.emplace();
    if (unknown->typec < std::size(unknown->typev)) unknown->typev[unknown->typec++] = type;
  }
  const auto peer =
      make_address(message.peer_addresses.empty() ? std::nullopt : std::optional(message.peer_addresses[0]));
  const auto relayed = make_address(message.relayed_address);
  const auto mapped = make_address(message.mapped_address);
  std::optional<mbuf> data;
  if (message.data) data = {const_cast<uint8_t*>(message.data->data()), message.data->size(), 0, message.data->size()};
  // libre refuses a null buffer even for an empty value.
  uint8_t unused_byte = 0;
  if (data && data->buf == nullptr) data->buf = &unused_byte;
  const LibrePointer<mbuf> output = make_buffer({});
  // clang-format off
  const int result = stun_msg_encode(
      output.get(), static_cast<uint16_t>(message.method), static_cast<uint8_t>(message.message_class),
      message.transaction_id.data(), message.error != StunError::kNone ? &error : nullptr,
      key != nullptr ? key->data() : nullptr, sizeof(LongTermKey), message.has_fingerprint, /*padding=*/0, /*attrc=*/12,
      STUN_ATTR_UNKNOWN_ATTR, get_pointer(unknown),
      STUN_ATTR_XOR_RELAY_ADDR, get_pointer(relayed),
      STUN_ATTR_XOR_MAPPED_ADDR, get_pointer(mapped),
      STUN_ATTR_LIFETIME, get_pointer(message.lifetime_s),
      STUN_ATTR_REQ_TRANSPORT, get_pointer(message.requested_transport),
      STUN_ATTR_REQ_ADDR_FAMILY, get_pointer(message.requested_family),
      STUN_ATTR_CHANNEL_NUMBER, get_pointer(message.channel_number),
      STUN_ATTR_XOR_PEER_ADDR, get_pointer(peer),
      STUN_ATTR_DATA, get_pointer(data),
      STUN_ATTR_USERNAME, get_pointer(message.username),
      STUN_ATTR_REALM, get_pointer(message.realm),
      STUN_ATTR_NONCE, get_pointer(message.nonce));
  // clang-format on
  if (result != 0) throw std::system_error(result, std::generic_category(), "cannot encode a STUN message");
  return {output->buf, output->buf + output->end};
}

bool verify_stun_integrity(Bytes bytes, const LongTermKey& key) {
  return stun_msg_chk_mi(parse_message(truncate_after_integrity(bytes), nullptr).get(), key.data(), key.size()) == 0;
}

LongTermKey derive_long_term_key(const std::string& username, const std::string& realm, const std::string& password) {
  const std::string input = username + ':' + realm + ':' + password;
  LongTermKey key{};
  md5(to_bytes(input).data(), input.size(), key.data());
  return key;
}

}  // namespace wovenline
