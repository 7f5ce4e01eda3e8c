// Reads a relay's key_file again, without waiting for its volume.
#pragma once

#include "common/input_error.h"
#include "runtime/support/disk_thread.h"
#include "runtime/support/key_file.h"
#include "runtime/support/logging.h"

namespace wovenline {

class KeyReloader {
 public:
  KeyReloader(std::filesystem::path path, std::function<void(const MeshKeys&)> set_keys)
      : path_(std::move(path)), set_keys_(std::move(set_keys)) {}

  void start_load() {
    reloader_.start_load([this, path = path_] {
      return [this, keys = load_key_file(path)] {
        set_keys_(keys);
        log_info("reloaded keys", {{"active_key", keys.get_active_key().id}, {"key_count", keys.keys.size()}});
      };
    });
  }
  bool is_loading() const { return reloader_.is_loading(); }
  void apply_finished_load() try { reloader_.apply_finished_load(); } catch (const InputError& error) {
    log_error("cannot reload keys, so the old ones stay", {{"error", error.what()}});
  }

 private:
  const std::filesystem::path path_;
  const std::function<void(const MeshKeys&)> set_keys_;
  FileReloader reloader_;
};

}  // namespace wovenline
