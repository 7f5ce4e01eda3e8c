// The report as terminal text.
#include <fmt/format.h>

#include "lab/report/report_sections.h"

namespace wovenline {
namespace {

// Six significant digits tell 99.9499 from a bound of 99.95.
std::string format_value(const Json& value) {
  return value.is_number_float() ? fmt::format("{:.6g}", value.get<double>()) : value.dump();
}

std::string format_field(const Json& report, const char* pointer) {
  return format_value(report.at(Json::json_pointer(pointer)));
}

std::string format_bounds(const Json& bounds, std::string_view kind, std::string_view failure_label) {
  std::string text;
  for (const Json& bound : bounds) {
    std::vector<std::string> limits;
    for (const char* limit : {"min", "max"}) {
      if (!bound.at(limit).is_null()) limits.push_back(fmt::format("{} {}", limit, format_value(bound.at(limit))));
    }
    text += fmt::format("  {} {:<6} {} = {} ({})\n", kind, bound.at("met").get<bool>() ? "met" : failure_label,
                        bound.at("field").get<std::string>(), format_value(bound.at("value")), fmt::join(limits, ", "));
  }
  return text;
}

std::string format_media(const Json& report) {
  std::string text = fmt::format(
      "  audio    {}% on time, {}% bad windows, worst flow {}%, longest gap {} ms, latency p50 {} ms, p99 {} ms\n",
      format_field(report, "/audio/on_time_percent"), format_field(report, "/audio/bad_window_percent"),
      format_field(report, "/audio/min_flow_on_time_percent"), format_field(report, "/audio/max_gap_ms"),
      format_field(report, "/audio/latency_p50_ms"), format_field(report, "/audio/latency_p99_ms"));
  for (const char* layer : {"video0", "video1", "video2"}) {
    const Json& fields = report.at(layer);
    if (fields.at("offered") == 0) continue;
    text += fmt::format("  {}   {}% on time, {}% complete frames\n", layer, format_value(fields.at("on_time_percent")),
                        format_value(fields.at("complete_frame_percent")));
  }
  return text + fmt::format("  playout  {} ms above the shortest path, {}% of audio concealed, {}% of video0 frozen\n",
                            format_field(report, "/audio/playout_excess_p50_ms"),
                            format_field(report, "/audio/concealed_time_percent"),
                            format_field(report, "/video0/synchronized_frozen_percent"));
}

}  // namespace

std::string format_verdict(const Json& report) {
  if (!report.at("valid").get<bool>()) {
    return fmt::format(
        "INVALID: the lab itself ran late or lost packets (load generator {} ms at p99, {}% lost; emulator {} ms at "
        "p99, {}% lost; the limits are 10 ms and 0.01%)",
        format_field(report, "/load_generator/lateness_p99_ms"), format_field(report, "/load_generator/lost_percent"),
        format_field(report, "/emulator/lateness_p99_ms"), format_field(report, "/emulator/lost_percent"));
  }
  std::vector<std::string> causes;
  for (const auto& violation : report.at("violations").items()) {
    if (violation.value() != 0) causes.push_back("violations." + violation.key() + " = " + violation.value().dump());
  }
  if (const Json& count = report.at("nodes").at("crashed"); count != 0)
    causes.push_back("nodes.crashed = " + format_value(count));
  for (const Json& bound : report.at("expect")) {
    if (bound.at("met").get<bool>()) continue;
    causes.push_back(bound.at("field").get<std::string>() + " = " + format_value(bound.at("value")));
  }
  return causes.empty() ? "PASSED: no violation, and every expectation holds"
                        : fmt::format("FAILED: {}", fmt::join(causes, "; "));
}

std::string format_summary(const Json& report) {
  std::string text = fmt::format("{} ({}, seed {}, {} s)\n", report.at("scenario").get<std::string>(),
                                 report.at("mode").get<std::string>(), format_field(report, "/seed"),
                                 format_field(report, "/duration_s"));
  text += fmt::format("  calls    {} admitted, {} refused, {} undecided, {} degraded\n",
                      format_field(report, "/calls/admitted"), format_field(report, "/calls/refused"),
                      format_field(report, "/calls/undecided"), format_field(report, "/calls/degraded"));
  text += format_media(report);
  text += fmt::format("  wire     {} bytes per payload byte between relays, {} on access links\n",
                      format_field(report, "/wire/bytes_per_payload_byte"),
                      format_field(report, "/wire/access_bytes_per_payload_byte"));
  if (!report.at("cpu").at("relay_seconds").is_null()) {
    text += fmt::format("  relays   {} CPU seconds, {} calls per core, at most {} MiB\n",
                        format_field(report, "/cpu/relay_seconds"), format_field(report, "/cpu/calls_per_core"),
                        format_field(report, "/memory/max_relay_mib"));
  }
  if (report.at("calls").at("unchecked") != 0) {
    text += fmt::format("  note     {} calls got no reply to their final GET, so lost_admission does not cover them\n",
                        format_field(report, "/calls/unchecked"));
  }
  for (const Json& note : report.at("notes")) text += fmt::format("  note     {}\n", note.get<std::string>());
  text += format_bounds(report.at("expect"), "expect", "FAILED");
  text += format_bounds(report.at("target"), "target", "missed");
  return text + format_verdict(report) + "\n";
}

}  // namespace wovenline
