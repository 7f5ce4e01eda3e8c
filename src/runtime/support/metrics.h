#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <utility>
#include <vector>

namespace wovenline {

inline constexpr const char* kMetricsContentType = "text/plain; version=0.0.4; charset=utf-8";

using MetricLabels = std::vector<std::pair<std::string, std::string>>;

// The samples of one scrape. Nothing is kept between scrapes, so a series disappears with its subject.
// Each name gets the prefix "wovenline_"; a counter's name ends in "_total".
class MetricsPage {
 public:
  void add_counter(const std::string& name, const std::string& help, double value, const MetricLabels& labels = {});
  void add_gauge(const std::string& name, const std::string& help, double value, const MetricLabels& labels = {});
  // Adds the samples that every kind of node has.
  void add_process_metrics();

  // Returns the Prometheus text format.
  std::string render_text() const;

 private:
  prometheus::ClientMetric& add_sample(const std::string& name, const std::string& help, prometheus::MetricType type,
                                       const MetricLabels& labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace wovenline
