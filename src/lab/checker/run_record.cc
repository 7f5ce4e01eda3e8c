#include "lab/checker/run_record.h"

#include "common/input_error.h"

namespace wovenline {

void RunRecord::merge_record(RunRecord&& other) {
  if (other.calls.size() != calls.size()) {
    throw InputError("cannot merge a record of " + std::to_string(other.calls.size()) + " calls into one of " +
                     std::to_string(calls.size()) + ": the scenario or the seed differs");
  }
  for (size_t call_index = 0; call_index < calls.size(); ++call_index) {
    if (other.calls[call_index].outcome == AdmissionOutcome::kNotRequested) continue;
    if (calls[call_index].outcome != AdmissionOutcome::kNotRequested) {
      throw InputError("two records hold call " + format_call_id(call_index) + ": their share_index is the same");
    }
    calls[call_index] = other.calls[call_index];
  }
  for (size_t index = 0; index < callers.size(); ++index) {
    if (other.callers[index].is_played) callers[index] = std::move(other.callers[index]);
  }
  load_health.merge_health(other.load_health);
}

}  // namespace wovenline
