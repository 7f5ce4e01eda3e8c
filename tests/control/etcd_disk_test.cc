// Interrupted writes and damage at the end of etcd's log.
#include "runtime/control/supervisor/etcd_disk.h"

#include <gtest/gtest.h>

#include "runtime/control/supervisor/etcd_log_file.h"
#include "runtime/support/files.h"
#include "support/temporary_directory.h"

namespace wovenline {
namespace {

constexpr size_t kSectorSize = 512;

// Each write has its entries, and then a state that commits those of the write before it.
std::string build_log(std::initializer_list<uint64_t> entry_counts) {
  LogFileWriter writer;
  writer.add_record(kChecksumRecord, {});
  writer.add_record(kMetadataRecord, {1U, 7U});
  uint64_t index = 0;
  for (const uint64_t entry_count : entry_counts) {
    for (uint64_t count = 0; count < entry_count; ++count) writer.add_record(kEntryRecord, {0U, 2U, ++index});
    writer.add_record(kStateRecord, {2U, 1U, index - entry_count});
  }
  return writer.get_bytes() + std::string(4 * kSectorSize, '\0');
}

RaftDiskState read_log_bytes(const std::string& bytes) {
  const TemporaryDirectory directory;
  std::filesystem::create_directories(directory.get_path() / "member/wal");
  write_file_atomically(directory.get_path() / "member/wal/0.wal", bytes);
  return read_disk_state(directory.get_path()).value();
}

TEST(EtcdDiskTest, LastWriteMayLackAnySectorOrItsEnd) {
  const std::string intact = build_log({1, 200});
  EXPECT_EQ(read_log_bytes(intact).last_index, 201);
  for (size_t offset = kSectorSize; offset + kSectorSize <= intact.size(); offset += kSectorSize) {
    EXPECT_EQ(read_log_bytes(std::string(intact).replace(offset, kSectorSize, kSectorSize, '\0')).log_damage, "");
    EXPECT_EQ(read_log_bytes(intact.substr(0, offset)).log_damage, "");
  }
}

TEST(EtcdDiskTest, DamageBeforeTheLastWriteIsReportedWithTheLaterCommitIndex) {
  const std::string intact = build_log({1, 200, 1});
  for (const char filler : {'\0', 'x'}) {
    for (size_t offset = kSectorSize; offset < 2 * kSectorSize; offset += 8) {
      const RaftDiskState state = read_log_bytes(std::string(intact).replace(offset, 64, 64, filler));
      EXPECT_NE(state.log_damage, "") << offset;
      EXPECT_EQ(state.commit_index, 201) << offset;
    }
  }
}

}  // namespace
}  // namespace wovenline
