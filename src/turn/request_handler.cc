#include "turn/request_handler.h"

#include "relay/worker.h"
#include "wire/base64url.h"

namespace wovenline {
namespace {

// RFC 8656, section 7.2.
constexpr uint32_t kDefaultLifetimeS = 600;
constexpr uint32_t kMaxLifetimeS = 3600;
// A nonce is accepted in its own period and the next.
constexpr Duration kNoncePeriod = 30min;
constexpr size_t kNonceByteCount = 12;
// A browser asks for a permission for each pair of an allocation and a remote candidate, all at once.
constexpr double kMaxSessionRequestRate = 100;
constexpr double kMaxSessionRequestBurst = 1000;

bool has_credential(const StunMessage& request) { return request.username && request.realm && request.nonce; }

StunMessage refuse_unknown_attributes(const StunMessage& request) {
  StunMessage response = request.make_response(StunError::kUnknownAttribute);
  response.unknown_attributes = request.unknown_attributes;
  return response;
}

uint32_t choose_lifetime_s(const StunMessage& request) {
  return std::clamp(request.lifetime_s.value_or(0), kDefaultLifetimeS, kMaxLifetimeS);
}

StunError check_allocate_attributes(const StunMessage& request) {
  if (!request.requested_transport) return StunError::kBadRequest;
  if (request.requested_transport != kUdpProtocolNumber) return StunError::kUnsupportedTransport;
  const bool names_family = request.requested_family || request.has_additional_family;
  if ((request.has_reservation_token && (request.even_port_reserves || names_family)) ||
      (request.has_additional_family && (request.requested_family || request.even_port_reserves == true)))
    return StunError::kBadRequest;
  const uint8_t family = request.requested_family.value_or(kStunIpv4Family);
  if (family != kStunIpv4Family && family != kStunIpv6Family) return StunError::kAddressFamilyNotSupported;
  return request.has_reservation_token || request.even_port_reserves == true ? StunError::kInsufficientCapacity
                                                                             : StunError::kNone;
}

}  // namespace

TurnRequestHandler::TurnRequestHandler(Worker& worker, AllocationTable& allocations, const SecretKey& nonce_key,
                                       HandoffBatch& output)
    : worker_(worker),
      allocations_(allocations),
      nonce_key_(nonce_key),
      output_(output),
      limiter_(hash_bytes(nonce_key)),
      proven_limiter_(hash_bytes(nonce_key)) {}

void TurnRequestHandler::handle_request(const NetworkPath& source, const StunMessage& request, Bytes bytes) {
  // The stored key keeps an allocation alive after its credential has expired, or its mesh key has been retired.
  TurnAllocation* allocation = allocations_.find_allocation(source);
  const bool is_from_owner = allocation != nullptr && request.method != StunMethod::kBinding &&
                             has_credential(request) && request.username == allocation->username &&
                             verify_stun_integrity(bytes, allocation->key);
  const bool is_admitted = is_from_owner ? allocation->session.request_bucket.take_tokens(
                                               worker_.now, 1, kMaxSessionRequestRate, kMaxSessionRequestBurst)
                                         : admit_stranger_request(source, request, allocation != nullptr);
  if (!is_admitted) return worker_.increment_counter(RelayCounter::kTurnRateLimitedRequests);
  if (!is_from_owner) return handle_stranger_request(source, request, bytes);
  if (!has_fresh_nonce(source, request)) return send_challenge(source, request, StunError::kStaleNonce);
  // A Refresh may delete the allocation.
  const LongTermKey key = allocation->key;
  send_response(source, answer_owner(*allocation, request), &key);
}

bool TurnRequestHandler::admit_stranger_request(const NetworkPath& source, const StunMessage& request,
                                                bool has_allocation) {
  const bool is_stream = source.transport != Transport::kUdp;
  // Its client would not repeat the request, and the driver ends such a stream after a few.
  if (is_stream && !has_allocation) return true;
  const bool is_proven = is_stream || (request.nonce && has_fresh_nonce(source, request));
  return (is_proven ? proven_limiter_ : limiter_).admit_request(worker_.now, source.remote.ip);
}

// The checks follow RFC 8489, section 9.2.4.
void TurnRequestHandler::handle_stranger_request(const NetworkPath& source, const StunMessage& request, Bytes bytes) {
  if (request.method == StunMethod::kBinding) {
    StunMessage response = request.make_response();
    response.mapped_address = source.remote;
    return send_response(source, request.unknown_attributes.empty() ? response : refuse_unknown_attributes(request));
  }
  if (!request.has_integrity) return send_challenge(source, request, StunError::kUnauthenticated);
  if (!request.username || !has_credential(request))
    return send_response(source, request.make_response(StunError::kBadRequest));
  const std::optional<TurnGrant> grant = open_turn_username(*request.username, worker_.keys);
  if (!grant || !grant->terms.relays.contains(worker_.shared.config.self.id))
    return send_challenge(source, request, StunError::kUnauthenticated);
  const LongTermKey key = derive_long_term_key(*request.username, kTurnRealm, grant->password);
  if (!verify_stun_integrity(bytes, key)) return send_challenge(source, request, StunError::kUnauthenticated);
  const std::optional<RejectReason> rejection = worker_.callers.check_grant(grant->grant);
  if (rejection && rejection != RejectReason::kUnavailable)
    return send_challenge(source, request, StunError::kUnauthenticated);
  if (!has_fresh_nonce(source, request)) return send_challenge(source, request, StunError::kStaleNonce);
  if (!request.unknown_attributes.empty()) return send_response(source, refuse_unknown_attributes(request), &key);

  const bool has_allocation = allocations_.find_allocation(source) != nullptr;
  StunError error = has_allocation ? StunError::kWrongCredentials : StunError::kAllocationMismatch;
  if (request.method == StunMethod::kAllocate)
    error = has_allocation ? StunError::kAllocationMismatch : check_allocate_attributes(request);
  if (error == StunError::kNone && rejection) error = StunError::kInsufficientCapacity;
  if (error != StunError::kNone) return send_response(source, request.make_response(error), &key);
  if (const auto response = create_allocation(source, request, bytes, *grant, key))
    send_response(source, *response, &key);
}

std::optional<StunMessage> TurnRequestHandler::create_allocation(const NetworkPath& source, const StunMessage& request,
                                                                 Bytes bytes, const TurnGrant& grant,
                                                                 const LongTermKey& key) {
  const size_t owner_index = worker_.shared.calls.place_call(worker_.now, grant.grant);
  if (owner_index != worker_.index) {
    worker_.hand_off_datagram(owner_index, source, bytes);
    return std::nullopt;
  }
  const auto result = allocations_.add_allocation(grant, source, request.requested_family != kStunIpv6Family);
  if (const auto* error = std::get_if<StunError>(&result)) return request.make_response(*error);
  TurnAllocation& allocation = *std::get<TurnAllocation*>(result);
  allocation.expiry_time = worker_.now + choose_lifetime_s(request) * 1s;
  allocation.username = request.username.value_or("");
  allocation.key = key;
  allocation.transaction_id = request.transaction_id;
  return describe_allocation(allocation, request);
}

StunMessage TurnRequestHandler::describe_allocation(const TurnAllocation& allocation,
                                                    const StunMessage& request) const {
  StunMessage response = request.make_response();
  response.relayed_address = allocation.relayed_address;
  response.mapped_address = allocation.path.remote;
  response.lifetime_s = std::max(allocation.expiry_time - worker_.now, 0us) / 1s;
  return response;
}

StunMessage TurnRequestHandler::answer_owner(TurnAllocation& allocation, const StunMessage& request) {
  if (!request.unknown_attributes.empty()) return refuse_unknown_attributes(request);
  switch (request.method) {
    case StunMethod::kAllocate:
      return request.transaction_id == allocation.transaction_id
                 ? describe_allocation(allocation, request)
                 : request.make_response(StunError::kAllocationMismatch);
    case StunMethod::kRefresh:
      return refresh_allocation(allocation, request);
    case StunMethod::kCreatePermission:
    case StunMethod::kChannelBind:
      return request.make_response(permit_peers(allocation, request));
    default:
      return request.make_response(StunError::kBadRequest);
  }
}

StunMessage TurnRequestHandler::refresh_allocation(TurnAllocation& allocation, const StunMessage& request) {
  const uint8_t family = allocation.relayed_address.ip.is_ipv4() ? kStunIpv4Family : kStunIpv6Family;
  if (request.requested_family.value_or(family) != family)
    return request.make_response(StunError::kPeerAddressFamilyMismatch);
  StunMessage response = request.make_response();
  response.lifetime_s = request.lifetime_s == 0 ? 0 : choose_lifetime_s(request);
  allocation.expiry_time = worker_.now + *response.lifetime_s * 1s;
  if (request.lifetime_s == 0) allocations_.remove_allocation(allocation, true);
  return response;
}

StunError TurnRequestHandler::permit_peers(TurnAllocation& allocation, const StunMessage& request) {
  const bool binds_channel = request.method == StunMethod::kChannelBind;
  const uint16_t channel_number = request.channel_number.value_or(0);
  if (request.peer_addresses.empty() || (binds_channel && !is_channel_number(channel_number)))
    return StunError::kBadRequest;
  const auto peers = std::span(request.peer_addresses).first(binds_channel ? 1 : request.peer_addresses.size());
  TurnSession& session = allocation.session;
  for (const SocketAddress& peer : peers) {
    if (peer.ip.is_ipv4() != allocation.relayed_address.ip.is_ipv4()) return StunError::kPeerAddressFamilyMismatch;
    if (binds_channel ? !session.is_peer_address(peer) : !session.is_peer_ip(peer.ip)) return StunError::kForbidden;
  }
  const StunError error = binds_channel ? allocation.bind_channel(worker_.now, channel_number, peers.front())
                                        : allocation.add_permissions(worker_.now, peers);
  if (error != StunError::kNone) return error;
  for (const SocketAddress& peer : peers) session.record_permission(allocation, peer);
  return StunError::kNone;
}

// It proves that the client receives at its address, and needs no state.
std::string TurnRequestHandler::make_nonce(const NetworkPath& source, Instant time) const {
  const auto period = std::bit_cast<std::array<uint8_t, 8>>(time.time_since_epoch() / kNoncePeriod);
  const auto port = std::bit_cast<std::array<uint8_t, 2>>(source.remote.port);
  const SecretKey code = derive_key(nonce_key_, "turn nonce", {period, source.remote.ip.bytes, port});
  return encode_base64url(Bytes(code).first(kNonceByteCount));
}

bool TurnRequestHandler::has_fresh_nonce(const NetworkPath& source, const StunMessage& request) const {
  return request.nonce == make_nonce(source, worker_.now) ||
         request.nonce == make_nonce(source, worker_.now - kNoncePeriod) ||
         // libwebrtc sends a release only once, with the nonce of its last refresh.
         (request.method == StunMethod::kRefresh && request.lifetime_s == 0 &&
          request.nonce == make_nonce(source, worker_.now - 2 * kNoncePeriod));
}

void TurnRequestHandler::send_challenge(const NetworkPath& source, const StunMessage& request, StunError error) {
  StunMessage response = request.make_response(error);
  response.realm = kTurnRealm;
  response.nonce = make_nonce(source, worker_.now);
  // Every client's first request lacks a credential.
  if (request.has_integrity && error == StunError::kUnauthenticated)
    worker_.increment_counter(RelayCounter::kTurnRefusedRequests);
  output_.append_record(&source, {}, encode_stun(response));
}

void TurnRequestHandler::send_response(const NetworkPath& source, const StunMessage& response, const LongTermKey* key) {
  if (response.error != StunError::kNone) worker_.increment_counter(RelayCounter::kTurnRefusedRequests);
  output_.append_record(&source, {}, encode_stun(response, key));
}

}  // namespace wovenline
