#include "event_reader.h"

#include "admission_load.h"

namespace wovenline {

EventReader::EventReader(ControlCluster& cluster) : cluster_(cluster), node_(cluster.wait_for_leader()) {
  cluster.wait_until("the event stream starts", [&] {
    read_page();
    return !cursor_.empty();
  });
}

bool EventReader::read_page() {
  const HttpResult result =
      cluster_.send_request(node_, "GET", cursor_.empty() ? "/v1/events" : "/v1/events?cursor=" + cursor_);
  if (!result.has_status(200)) {
    if (!cursor_.empty()) node_ = (node_ + 1) % cluster_.get_node_count();
    return false;
  }
  const std::string& page = result.response->body;
  count_records(page);
  const auto trailer = nlohmann::json::parse('{' + page.substr(page.rfind(R"("next_cursor")")));
  cursor_ = trailer.at("next_cursor");
  gap_count_ += trailer.at("has_gap").get<bool>();
  byte_count_ += page.size();
  return trailer.at("has_more");
}

// Parsing the whole page would take CPU time from the nodes. The keys of a record are sorted, so its own come before
// those of its participants.
void EventReader::count_records(std::string_view page) {
  const auto skip_past = [&](std::string_view text) {
    const size_t index = page.find(text);
    if (index != std::string_view::npos) page.remove_prefix(index + text.size());
    return index != std::string_view::npos;
  };
  while (skip_past(R"({"type":"call_ended","record":{"call_id":")")) {
    const uint64_t number = parse_call_number(std::string(page.substr(0, page.find('"'))));
    if (number >= has_record_.size()) {
      has_record_.resize(2 * number + 1);
      has_complete_record_.resize(has_record_.size());
    }
    ++(has_record_[number] ? repeated_record_count_ : record_count_);
    has_record_[number] = true;
    if (skip_past(R"("is_complete":)") && page.starts_with("true")) has_complete_record_[number] = true;
  }
}

nlohmann::json EventReader::summarize_events(size_t ended_call_count) const {
  return {{"records", record_count_},
          {"missing_records", static_cast<int64_t>(ended_call_count - record_count_)},
          {"incomplete_records", record_count_ - std::ranges::count(has_complete_record_, true)},
          {"repeated_records", repeated_record_count_},
          {"gaps", gap_count_},
          {"bytes_per_record", byte_count_ / std::max<size_t>(record_count_ + repeated_record_count_, 1)}};
}

}  // namespace wovenline
