#include "lab/emulator/shared_caps.h"

#include <cmath>
#include <cstring>

namespace wovenline {
namespace {

// The time constant of the local rate's average: two reports.
constexpr Duration kSmoothingTime = 40ms;
// A lost machine's rate is forgotten after ten reports.
constexpr Duration kReportLifetime = 200ms;
// A lower rate, in bytes per second, counts as none and is not reported.
constexpr double kNegligibleRate = 100;
// One full datagram in the default queue of 50 ms. A machine that starts to send has this until its first report.
constexpr DataRate kMinShare = DataRate::from_kbit_s(240);

struct ReportEntry {
  uint32_t link;
  float bytes_per_second;
};
static_assert(SharedCaps::kMaxReportSize % sizeof(ReportEntry) == 0);

ByteVector encode_report(const std::vector<ReportEntry>& entries) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(entries.data());
  return {bytes, bytes + entries.size() * sizeof(ReportEntry)};
}

}  // namespace

double SharedCaps::offer_datagram(size_t link, size_t ip_size, DataRate capacity) {
  Link& state = links_[link];
  state.offered_bytes.fetch_add(ip_size, std::memory_order_relaxed);
  const double local_rate = state.local_rate;
  const double remote_rate = state.remote_rate;
  if (remote_rate == 0) return 1;
  return std::max({local_rate / (local_rate + remote_rate), 1 - remote_rate / capacity.to_bytes_per_second(),
                   kMinShare.to_bytes_per_second() / capacity.to_bytes_per_second()});
}

ByteVector SharedCaps::update_rates(Instant now) {
  const double elapsed_seconds = to_seconds(std::max<Duration>(now - std::exchange(update_time_, now), 1us));
  const double weight = std::min(elapsed_seconds / to_seconds(kSmoothingTime), 1.0);
  std::vector<double> remote_rates(links_.size());
  const std::lock_guard lock(mutex_);
  absl::erase_if(reports_, [&](const auto& entry) { return entry.second.time + kReportLifetime < now; });
  for (const auto& [key, report] : reports_) remote_rates[key.first] += report.bytes_per_second;
  std::vector<ReportEntry> entries;
  for (uint32_t index = 0; index < links_.size(); ++index) {
    Link& link = links_[index];
    const double rate = std::lerp(link.local_rate.load(), link.offered_bytes.exchange(0) / elapsed_seconds, weight);
    link.local_rate = rate < kNegligibleRate ? 0 : rate;
    link.remote_rate = remote_rates[index];
    if (rate >= kNegligibleRate) entries.push_back({index, static_cast<float>(rate)});
  }
  return encode_report(entries);
}

ByteVector SharedCaps::receive_report(Instant now, MachineIndex machine, Bytes report) {
  const std::lock_guard lock(mutex_);
  std::vector<ReportEntry> other_rates;
  for (ReportEntry entry{}; report.size() >= sizeof entry; report = report.subspan(sizeof entry)) {
    std::memcpy(&entry, report.data(), sizeof entry);
    if (entry.link >= links_.size() || !std::isfinite(entry.bytes_per_second) || entry.bytes_per_second < 0) continue;
    Link& link = links_[entry.link];
    Report& stored = reports_[{entry.link, machine}];
    const double other_remote_rate = std::max(link.remote_rate - stored.bytes_per_second, 0.0);
    stored = {now, entry.bytes_per_second};
    link.remote_rate = other_remote_rate + entry.bytes_per_second;
    other_rates.push_back({entry.link, static_cast<float>(link.local_rate + other_remote_rate)});
  }
  return encode_report(other_rates);
}

}  // namespace wovenline
