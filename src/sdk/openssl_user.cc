#include "sdk/openssl_user.h"

#include <openssl/crypto.h>

#include <atomic>
#include <set>

#include "net/platform/thread.h"

namespace wovenline {
namespace {

std::atomic<bool> is_cleaned_up = false;

struct UserRegistry {
  std::mutex mutex;
  std::set<const OpenSslUser*> users;
};

// Never freed, because static objects may close calls.
UserRegistry* user_registry = nullptr;

void create_user_registry() { user_registry = new UserRegistry; }

UserRegistry& get_registry() {
  static std::once_flag initialization;
  std::call_once(initialization, [] {
    create_user_registry();
    // In a child process, no thread would unlock the mutex of the registry or of an inherited call.
    add_fork_handler(create_user_registry);
  });
  return *user_registry;
}

// The priority precedes the application's static objects in a static link too.
[[gnu::constructor(101)]] void disable_exit_handler() { OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr); }

}  // namespace

OpenSslUser::OpenSslUser(std::mutex& mutex) : mutex_(mutex) {
  [[maybe_unused]] static const int registration_result = OPENSSL_atexit(handle_cleanup);
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().users.insert(this);
}

OpenSslUser::~OpenSslUser() {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().users.erase(this);
}

bool OpenSslUser::is_available() { return !is_cleaned_up; }

void OpenSslUser::handle_cleanup() {
  is_cleaned_up = true;
  const std::scoped_lock lock(get_registry().mutex);
  for (const OpenSslUser* user : get_registry().users) {
    const std::scoped_lock user_lock(user->mutex_);
  }
}

}  // namespace wovenline
