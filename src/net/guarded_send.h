// A sendmmsg that does not start if its thread was preempted or stopped after the check of a deadline. It is a
// restartable sequence (rseq), which needs x86-64 and glibc 2.35. Elsewhere it is a plain sendmmsg.
#pragma once

#include <sys/socket.h>

namespace wovenline {

bool has_send_guard();
// Precedes the reading of the clock, on the thread that sends.
void arm_send_guard();
// Fails with EINTR, and sends nothing, if the thread was interrupted since arm_send_guard.
int send_guarded_messages(int fd, mmsghdr* headers, unsigned int count, int flags);

}  // namespace wovenline
