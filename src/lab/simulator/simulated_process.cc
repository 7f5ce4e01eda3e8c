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
  if (tls_) tls_->send_segments(get_time(), std::bind_front(&SimulatedProcess::send_tcp_segment, this));
  tls_.reset();
  tls_timer_time_ = kEndOfTime;
  buffered_datagrams_ = {};
  buffered_size_ = 0;
  set_timer(kEndOfTime);
}

Duration SimulatedProcess::to_true_time(Instant timeout) const {
  if (timeout >= kNever) return kEndOfTime;
  return clock_.to_true_time(std::max(timeout, get_local_time()));
}

void SimulatedProcess::set_timer(Duration time) {
  process_timer_time_ = time;
  set_engine_timer(std::min(process_timer_time_, tls_timer_time_));
}

SimulatedTls& SimulatedProcess::modify_tls() {
  if (!tls_) tls_ = std::make_unique<SimulatedTls>(is_caller(), ports_);
  set_engine_timer(tls_timer_time_ = get_time());
  return *tls_;
}

void SimulatedProcess::flush_tls() {
  tls_timer_time_ = tls_->send_segments(get_time(), std::bind_front(&SimulatedProcess::send_tcp_segment, this));
  for (auto& [source, bytes] : tls_->take_datagrams()) pass_to_process(source, bytes);
}

void SimulatedProcess::commit_datagram(const NetworkPath& path, size_t size) {
  if (path.transport == Transport::kUdp) return SimulatedNode::commit_datagram(path, size);
  modify_tls().queue_datagram(get_time(), path, begin_datagram().first(size));
}

void SimulatedProcess::receive_datagram(const NetworkPath& source, MutableBytes datagram) {
  if (source.transport == Transport::kUdp) return pass_to_process(source, datagram);
  modify_tls().receive_segment(get_time(), source, datagram);
}

void SimulatedProcess::pass_to_process(const NetworkPath& source, MutableBytes datagram) {
  if (pause_count_ == 0) return process_datagram(source, datagram, {});
  if (buffered_size_ >= kSimulatedSocketSize) return;
  buffered_size_ += datagram.size() + kSocketOverheadPerDatagram;
  buffered_datagrams_.emplace_back(get_time(), source, ByteVector(datagram.begin(), datagram.end()));
}

void SimulatedProcess::handle_timer() {
  if (tls_timer_time_ <= get_time()) flush_tls();
  if (process_timer_time_ <= get_time()) {
    process_timer_time_ = kEndOfTime;
    if (pause_count_ == 0) process_timer();
  }
  set_timer(process_timer_time_);
}

}  // namespace wovenline
