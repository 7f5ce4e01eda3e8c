// Changes the length of speech without changing its pitch, by overlap-add at the pitch period.
#pragma once

#include "media_packet.h"

namespace softphone {

// Both change samples by 2.5 ms up to half of its length, or not at all if that would be audible.
void remove_pitch_period(Samples& samples);
void repeat_pitch_period(Samples& samples);

}  // namespace softphone
