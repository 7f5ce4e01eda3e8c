#pragma once

#include <csignal>
#include <initializer_list>
#include <optional>

#include "common/units.h"
#include "net/file_descriptor.h"

namespace wovenline {

// Receives signals synchronously. It blocks them in the calling thread for good, so construct it before any other
// thread starts; later threads inherit the mask.
class SignalReceiver {
 public:
  explicit SignalReceiver(std::initializer_list<int> signal_numbers);

  // Returns the next signal's number, or nullopt after timeout.
  std::optional<int> wait_for_signal(Duration timeout);
  // Readable while a signal is pending.
  int get_fd() const { return file_.get(); }

 private:
  FileDescriptor file_;
};

}  // namespace wovenline
