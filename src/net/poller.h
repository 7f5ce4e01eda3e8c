// Poller and WakeTimer, in the platform's implementation.
#pragma once

#include "net/platform/system_api.h"

#ifdef WOVENLINE_PORTABLE_IO
#include "net/platform/portable_poller.h"
#else
#include "net/platform/epoll_poller.h"
#endif
