#pragma once

#include "wire/load_report.h"

namespace wovenline {

// Adds what the primary reports of a video call of up to 10 minutes that the participant has closed. The figures are
// random, so that they compress no better than real ones. One participant in ten was degraded once.
void add_synthetic_session(CallId call_id, ParticipantIndex participant, const Route& route, LoadReport& report);

}  // namespace wovenline
