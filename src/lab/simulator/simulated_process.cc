#include "lab/simulator/simulated_process.h"

namespace wovenline {

void SimulatedProcess::pause_process() { ++pause_count_; }

void SimulatedProcess::resume_process() {
  if (--pause_count_ > 0) return;
  for (auto& [arrival_time, source, bytes] : std::exchange(buffered_datagrams_, {})) {
    process_datagram(source, bytes, get_time() - arrival_time);
  }
  buffered_size_ = 0;
  set_timer(get_time());
}

void SimulatedProcess::close_socket() {
  buffered_datagrams_ = {};
  buffered_size_ = 0;
  set_timer(kEndOfTime);
}

Duration SimulatedProcess::to_true_time(Instant timeout) const {
  if (timeout >= kNever) return kEndOfTime;
  return clock_.to_true_time(std::max(timeout, get_local_time()));
}

void SimulatedProcess::receive_datagram(const NetworkPath& source, MutableBytes datagram) {
  if (pause_count_ == 0) return process_datagram(source, datagram, {});
  if (buffered_size_ >= kSimulatedSocketSize) return;
  buffered_size_ += datagram.size() + kSocketOverheadPerDatagram;
  buffered_datagrams_.emplace_back(get_time(), source, ByteVector(datagram.begin(), datagram.end()));
}

void SimulatedProcess::handle_timer() {
  if (pause_count_ == 0) process_timer();
}

}  // namespace wovenline
