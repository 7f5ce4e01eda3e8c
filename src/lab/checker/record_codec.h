// Records as bytes, to pass them between machines that run the same program.
#pragma once

#include <string>
#include <string_view>

#include "lab/checker/run_record.h"

namespace wovenline {

std::string encode_run_record(const RunRecord& record);
// Throws InputError for a truncated or damaged record, or one of another version.
RunRecord decode_run_record(std::string_view bytes);

}  // namespace wovenline
