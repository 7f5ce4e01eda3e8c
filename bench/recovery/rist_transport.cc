#include <librist/librist.h>

#include <stdexcept>

#include "peer_transport.h"

namespace wovenline {
namespace {

// RIST delivers at the one-way delay plus its buffer, and later by the jitter of its clock offset and timers.
constexpr Duration kDeliveryMargin = 25ms;
// Far above the traffic, so that RIST never withholds a retransmission.
constexpr uint32_t kMaxKbitPerSecond = 2'000'000;

void check_result(int result, const char* operation) {
  if (result != 0) throw std::runtime_error(std::string(operation) + " returned " + std::to_string(result));
}

class RistTransport final : public PeerTransport {
 public:
  RistTransport(const TransportConfig& config, bool is_aggressive)
      : config_(config), is_aggressive_(is_aggressive), forwarders_(start_udp_forwarders(config.relays)) {
    check_result(rist_receiver_create(&receiver_, RIST_PROFILE_MAIN, &logging_), "rist_receiver_create");
    check_result(rist_receiver_data_callback_set2(receiver_, handle_block, this), "rist_receiver_data_callback_set2");
    // Without a queue behind the callback.
    check_result(rist_receiver_set_output_fifo_size(receiver_, 0), "rist_receiver_set_output_fifo_size");
    start_context(receiver_, "rist://@" + config.relays.back().listen.to_string());
    check_result(rist_sender_create(&sender_, RIST_PROFILE_MAIN, 0, &logging_), "rist_sender_create");
    start_context(sender_, "rist://" + config.relays.front().listen.to_string());
  }

  ~RistTransport() override {
    rist_destroy(sender_);
    rist_destroy(receiver_);
  }

  void send_packet(Bytes packet) override {
    const rist_data_block block{.payload = packet.data(), .payload_len = packet.size()};
    rist_sender_data_write(sender_, &block);
  }

 private:
  static int handle_block(void* transport, rist_data_block* block) {
    static_cast<RistTransport*>(transport)->config_.deliver_packet(
        {static_cast<const uint8_t*>(block->payload), block->payload_len});
    rist_receiver_data_block_free2(&block);
    return 0;
  }

  void start_context(rist_ctx* context, const std::string& url) const {
    rist_peer_config* settings = nullptr;
    check_result(rist_parse_address2(url.c_str(), &settings), "rist_parse_address2");
    settings->recovery_length_min = settings->recovery_length_max = (config_.slack - kDeliveryMargin) / 1ms;
    settings->recovery_maxbitrate = kMaxKbitPerSecond;
    if (is_aggressive_) {
      // Asks at once, and again without waiting for a round trip.
      settings->recovery_reorder_buffer = 1;
      settings->recovery_rtt_min = settings->recovery_rtt_max = 20;
      settings->congestion_control_mode = RIST_CONGESTION_CONTROL_MODE_OFF;
    }
    rist_peer* peer = nullptr;
    const int result = rist_peer_create(context, &peer, settings);
    rist_peer_config_free2(&settings);
    check_result(result, "rist_peer_create");
    check_result(rist_start(context), "rist_start");
  }

  TransportConfig config_;
  bool is_aggressive_;
  std::vector<std::jthread> forwarders_;
  rist_logging_settings logging_{.log_level = RIST_LOG_DISABLE, .log_socket = -1};
  rist_ctx* receiver_ = nullptr;
  rist_ctx* sender_ = nullptr;
};

}  // namespace

std::unique_ptr<PeerTransport> make_rist_transport(const TransportConfig& config, bool is_aggressive) {
  return std::make_unique<RistTransport>(config, is_aggressive);
}

}  // namespace wovenline
