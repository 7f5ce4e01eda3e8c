// Authenticates and answers the requests of STUN (RFC 8489) and TURN (RFC 8656).
#pragma once

#include "turn/allocation_table.h"
#include "turn/stranger_limiter.h"

namespace wovenline {

inline constexpr const char* kTurnRealm = "wovenline";

class TurnRequestHandler {
 public:
  // All workers of a relay have the same nonce_key. Responses go to output.
  TurnRequestHandler(Worker& worker, AllocationTable& allocations, const SecretKey& nonce_key, HandoffBatch& output);

  // request is the decoded form of bytes. The allocation of source, if it has one, is this worker's.
  void handle_request(const NetworkPath& source, const StunMessage& request, Bytes bytes);

 private:
  bool admit_stranger_request(const NetworkPath& source, const StunMessage& request, bool has_allocation);
  void handle_stranger_request(const NetworkPath& source, const StunMessage& request, Bytes bytes);
  // Returns nullopt if it has passed the request to the worker of the call.
  std::optional<StunMessage> create_allocation(const NetworkPath& source, const StunMessage& request, Bytes bytes,
                                               const TurnGrant& grant, const LongTermKey& key);
  StunMessage answer_owner(TurnAllocation& allocation, const StunMessage& request);
  StunMessage describe_allocation(const TurnAllocation& allocation, const StunMessage& request) const;
  StunMessage refresh_allocation(TurnAllocation& allocation, const StunMessage& request);
  // For CreatePermission and ChannelBind.
  StunError permit_peers(TurnAllocation& allocation, const StunMessage& request);

  std::string make_nonce(const NetworkPath& source, Instant time) const;
  bool has_fresh_nonce(const NetworkPath& source, const StunMessage& request) const;
  void send_challenge(const NetworkPath& source, const StunMessage& request, StunError error);
  void send_response(const NetworkPath& source, const StunMessage& response, const LongTermKey* key = nullptr);

  Worker& worker_;
  AllocationTable& allocations_;
  const SecretKey nonce_key_;
  HandoffBatch& output_;
  StrangerLimiter limiter_;
  // For sources that have shown that they receive at their address, so forged ones cannot exhaust it.
  StrangerLimiter proven_limiter_;
};

}  // namespace wovenline
