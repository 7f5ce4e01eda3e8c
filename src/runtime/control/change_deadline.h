// The client of an old change may have given up and made later ones, which it would undo. So each step from the socket
// to the leader's decision checks one deadline, and a pause between two steps cannot extend it.
#pragma once

#include "control/call_reply.h"
#include "runtime/http/http_message.h"

namespace wovenline {

inline constexpr Duration kMaxChangeAge = 3s;

// kNever for a read.
inline Instant get_change_deadline(const HttpRequest& request) {
  return request.method == "GET" ? kNever : request.receive_time + kMaxChangeAge;
}

inline CallReply make_expired_change_reply() {
  return make_error_reply(CallOutcome::kUnavailable, "timeout",
                          "the request has waited too long, and was not executed");
}

inline HttpResponse make_expired_change_response() {
  const CallError error = make_expired_change_reply().error;
  return make_error_response(503, error.code, error.message);
}

}  // namespace wovenline
