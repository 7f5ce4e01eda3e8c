// Chooses the redundancy that audio carries inside its later datagrams: sliding-window parity, or copies. It weighs
// their bytes against missed packets and against the delay of the receiver's jitter buffer. Costs are in transmissions
// of the message, and times in steps: the interval between two datagrams with audio.
#pragma once

#include "link/repair/redundancy_table.h"

namespace wovenline {

// The most copies or parity symbols per source.
inline constexpr uint8_t kMaxAudioRedundancy = 3;

struct AudioRepairProblem {
  // See LossProfile.
  uint8_t loss_level = 0;
  // The mean length of an outage; zero for independent loss.
  double burst_steps = 0;
  // A recovery by parity counts only within this time.
  size_t window_steps = 0;
  // The jitter buffer waits at most this long, until a retransmission or the deadline.
  double max_delay_steps = 0;
  // Of each step for which it waits, and of a packet that the redundancy does not recover.
  double delay_cost = 0;
  double failure_cost = 0;
  // The bytes of redundancy that the link has room for, per byte of audio.
  double max_ratio = 0;
};

// At most one of parity_ratio and copy_count is positive.
struct AudioRedundancy {
  // Parity symbols per source symbol.
  float parity_ratio = 0;
  uint8_t copy_count = 0;
  double copy_spacing_steps = 0;
  double cost = 0;
};

// Thread-safe. The first call for a loss pattern computes its table.
AudioRedundancy choose_audio_redundancy(const AudioRepairProblem& problem);

// The cost of as many of the copies as max_ratio allows. Each is lost with copy_loss if all before it are.
double get_copy_cost(const AudioRepairProblem& problem, int copy_count, double spacing_steps, double copy_loss);

}  // namespace wovenline
