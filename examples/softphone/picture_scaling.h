#pragma once

#include "media_packet.h"

namespace softphone {

// Each pixel of the result is the mean of the pixels of picture that it covers. picture is not empty.
Picture scale_picture(const Picture& picture, unsigned width, unsigned height);

}  // namespace softphone
