#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <system_error>

namespace wovenline {

// An empty directory that is removed, with its contents, by the destructor.
class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string name = (std::filesystem::temp_directory_path() / "wovenline-test-XXXXXX").string();
    if (mkdtemp(name.data()) == nullptr) throw std::system_error(errno, std::generic_category(), "mkdtemp " + name);
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

  // Writes a file that only its owner can access, and returns its path.
  std::filesystem::path write_file(const std::string& name, std::string_view contents) const {
    std::ofstream(path_ / name) << contents;
    std::filesystem::permissions(path_ / name,
                                 std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace wovenline
