#include "runtime/support/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

#include "common/limit_counter.h"
#include "runtime/support/logging.h"

namespace wovenline {

void MetricsPage::add_counter(const std::string& name, const std::string& help, double value,
                              const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsPage::add_gauge(const std::string& name, const std::string& help, double value,
                            const MetricLabels& labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void MetricsPage::add_process_metrics() {
  add_counter("log_dropped_lines_total", "Log lines dropped because standard error was not read in time.",
              get_dropped_log_line_count());
  for (const LimitCounter* counter : LimitCounter::list_counters()) {
    add_counter("limit_overflows_total", "Items that were dropped or refused at a limit.",
                counter->get_overflow_count(), {{"limit", std::string(counter->get_name())}});
  }
}

std::string MetricsPage::render_text() const { return prometheus::TextSerializer().Serialize(families_); }

prometheus::ClientMetric& MetricsPage::add_sample(const std::string& name, const std::string& help,
                                                  prometheus::MetricType type, const MetricLabels& labels) {
  const std::string full_name = "wovenline_" + name;
  auto family =
      std::find_if(families_.begin(), families_.end(), [&](const auto& other) { return other.name == full_name; });
  if (family == families_.end()) family = families_.insert(family, {full_name, help, type, {}});
  prometheus::ClientMetric& sample = family->metric.emplace_back();
  for (const auto& [label_name, label_value] : labels) sample.label.push_back({label_name, label_value});
  return sample;
}

}  // namespace wovenline
