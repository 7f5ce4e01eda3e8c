// The JSON bodies of the calls API.
#pragma once

#include <nlohmann/json.hpp>

#include "control/call_reply.h"
#include "control/quality_store.h"
#include "runtime/http/http_message.h"

namespace wovenline {

// Fills the participants of a kPut or the rate changes of a kPatch. Throws InputError, naming the field.
void parse_request_body(std::string_view body, CallRequest& request);

// Undoes the percent escapes of a call_id in a URL. Throws InputError unless the result is UTF-8.
std::string decode_call_name(std::string_view escaped_name);

HttpResponse make_json_response(const nlohmann::json& body, int status = 200);
HttpResponse make_call_response(const CallReply& reply, const MeshKeys& keys, std::string_view turn_tls_address);

// The call without its tickets, and so without any secret.
nlohmann::json describe_call(const CallRecord& record);
nlohmann::json describe_reception(const ReceptionCounts& counts);
nlohmann::json describe_quality(const CallQualityEntry& entry);

// The key is the layer's name.
nlohmann::json describe_packet_counts(const std::array<uint64_t, kLayerCount>& expected_packets,
                                      const std::array<uint64_t, kLayerCount>& on_time_packets);

}  // namespace wovenline
