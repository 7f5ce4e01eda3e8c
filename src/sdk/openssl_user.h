// Lets a call outlive main. By default, OpenSSL frees its global state in an exit handler, while calls' threads still
// run and before the destructors of the application's static objects.
#pragma once

#include <mutex>

namespace wovenline {

// Loading the library disables that exit handler. OpenSSL is still cleaned up if it was initialized before, as by an
// interpreter, or if the application calls OPENSSL_cleanup. The cleanup then waits until each user's mutex is free.
class OpenSslUser {
 public:
  explicit OpenSslUser(std::mutex& mutex);
  OpenSslUser(const OpenSslUser&) = delete;
  ~OpenSslUser();

  // If true, OpenSSL remains usable while mutex is held. If false, its objects must not even be freed.
  static bool is_available();

 private:
  static void handle_cleanup();

  std::mutex& mutex_;
};

}  // namespace wovenline
