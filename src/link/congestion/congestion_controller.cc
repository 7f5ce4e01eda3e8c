#include "link/congestion/congestion_controller.h"

namespace wovenline {

// Measures loss and sets no limit.
class CongestionController::Implementation {
 public:
  double lost_count = 0;
  double total_count = 0;
};

CongestionController::CongestionController(const LinkConfig&, Instant, uint64_t)
    : implementation_(std::make_unique<Implementation>()) {}
CongestionController::~CongestionController() = default;

void CongestionController::record_offered_message(Instant, Priority, size_t) {}
void CongestionController::record_sent_datagram(Instant, size_t, size_t, size_t) {}
void CongestionController::record_feedback(Instant, const LinkFeedback& feedback) {
  const double count = feedback.lost_datagrams + feedback.delivered_datagrams;
  const double decay = 500 / (500 + count);
  implementation_->lost_count = implementation_->lost_count * decay + feedback.lost_datagrams;
  implementation_->total_count = implementation_->total_count * decay + count;
}
void CongestionController::update_state(Instant, size_t) {}
std::optional<DataRate> CongestionController::get_pacing_rate() const { return std::nullopt; }
DataRate CongestionController::get_probe_rate() const { return {}; }
double CongestionController::get_random_loss_fraction() const {
  return implementation_->lost_count / (implementation_->total_count + 1);
}
std::optional<DataRate> CongestionController::get_capacity() const { return std::nullopt; }
Priority CongestionController::get_priority_limit() const { return kNoPriorityLimit; }

}  // namespace wovenline
