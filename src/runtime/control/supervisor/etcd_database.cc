#include "runtime/control/supervisor/etcd_database.h"

#include <endian.h>
#include <unistd.h>

#include <fstream>
#include <optional>
#include <protozero/exception.hpp>
#include <string>

#include "runtime/control/supervisor/protobuf_message.h"

namespace wovenline {
namespace {

// Above etcd's limit on a request.
constexpr uint32_t kMaxValueSize = 16 << 20;
// The layouts are those of bbolt's page.go, db.go and bucket.go, in the machine's byte order.
struct BoltPageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_count;
};

struct BoltBucketHeader {
  // 0 if the bucket's only page follows this header.
  uint64_t root_page;
  uint64_t sequence;
};

struct BoltMetadata {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BoltBucketHeader root;
  uint64_t free_list_page;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;
};

struct BoltLeafElement {
  uint32_t flags;
  // From this element to its key, which the value follows.
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

struct BoltBranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t child_page;
};

constexpr uint16_t kLeafPageFlag = 2;
// Ends a cycle of damaged pages.
constexpr int kMaxTreeDepth = 32;

// Bytes that cannot be read are zeros.
class BoltFile {
 public:
  explicit BoltFile(const std::filesystem::path& path) : file_(path, std::ios::binary) {}

  template <typename Value>
  Value read_value(uint64_t offset) {
    Value value;
    read_bytes(offset, sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  // Transactions write the first two pages in turn, and the newer valid one counts.
  std::optional<BoltMetadata> read_newest_metadata() {
    const std::optional<BoltMetadata> first = read_metadata(0);
    const std::optional<BoltMetadata> second = read_metadata(first ? first->page_size : getpagesize());
    return first && (!second || first->transaction_id > second->transaction_id) ? first : second;
  }

  // Returns the offset of the value. The list of buckets and the bucket "meta" are small, so each is one leaf page.
  std::optional<uint64_t> find_value(uint64_t page_offset, std::string_view key) {
    const auto header = read_value<BoltPageHeader>(page_offset);
    for (size_t index = 0; header.flags == kLeafPageFlag && index < header.element_count; ++index) {
      const uint64_t offset = page_offset + sizeof header + index * sizeof(BoltLeafElement);
      const auto element = read_value<BoltLeafElement>(offset);
      if (element.key_size == key.size() && read_bytes(offset + element.key_offset, key.size()) == key)
        return offset + element.key_offset + key.size();
    }
    return std::nullopt;
  }

  // Returns the offset of the bucket's root page.
  std::optional<uint64_t> find_bucket(const BoltMetadata& metadata, std::string_view name) {
    const std::optional<uint64_t> offset = find_value(metadata.root.root_page * metadata.page_size, name);
    if (!offset) return std::nullopt;
    const auto bucket = read_value<BoltBucketHeader>(*offset);
    return bucket.root_page == 0 ? *offset + sizeof bucket : bucket.root_page * metadata.page_size;
  }

  std::string read_leaf_value(uint64_t element_offset) {
    const auto element = read_value<BoltLeafElement>(element_offset);
    return read_bytes(element_offset + element.key_offset + element.key_size,
                      std::min(element.value_size, kMaxValueSize));
  }

  // Returns the offset of the element with the highest key under a page.
  std::optional<uint64_t> find_last_element(uint64_t page_offset, uint64_t page_size) {
    static_assert(sizeof(BoltBranchElement) == sizeof(BoltLeafElement));
    for (int depth = 0; depth < kMaxTreeDepth; ++depth) {
      const auto header = read_value<BoltPageHeader>(page_offset);
      if (header.element_count == 0) break;
      const uint64_t offset = page_offset + sizeof header + (header.element_count - 1) * sizeof(BoltLeafElement);
      if (header.flags == kLeafPageFlag) return offset;
      page_offset = read_value<BoltBranchElement>(offset).child_page * page_size;
    }
    return std::nullopt;
  }

 private:
  std::string read_bytes(uint64_t offset, size_t size) {
    std::string bytes(size, '\0');
    file_.clear();
    file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), static_cast<std::streamsize>(size));
    return bytes;
  }

  std::optional<BoltMetadata> read_metadata(uint64_t page_offset) {
    const auto metadata = read_value<BoltMetadata>(page_offset + sizeof(BoltPageHeader));
    // FNV-1a.
    uint64_t checksum = 0xcbf29ce484222325;
    for (size_t index = 0; index < offsetof(BoltMetadata, checksum); ++index)
      checksum = (checksum ^ reinterpret_cast<const uint8_t*>(&metadata)[index]) * 0x100000001b3;
    return checksum == metadata.checksum ? std::optional(metadata) : std::nullopt;
  }

  std::ifstream file_;
};

}  // namespace

DatabasePosition read_database_position(const std::filesystem::path& database_file) {
  BoltFile file(database_file);
  const std::optional<BoltMetadata> metadata = file.read_newest_metadata();
  if (!metadata) return {};
  const std::optional<uint64_t> meta_bucket = file.find_bucket(*metadata, "meta");
  const std::optional<uint64_t> key_bucket = file.find_bucket(*metadata, "key");
  if (!meta_bucket || !key_bucket) return {};
  const auto read_integer = [&](std::optional<uint64_t> offset) {
    return offset ? be64toh(file.read_value<uint64_t>(*offset)) : 0;
  };
  DatabasePosition position{.index = read_integer(file.find_value(*meta_bucket, "consistent_index"))};
  const std::optional<uint64_t> offset = file.find_last_element(*key_bucket, metadata->page_size);
  if (!offset) return position;
  // Each key of the bucket "key" starts with a revision, and its value is a KeyValue of mvccpb/kv.proto.
  position.revision = read_integer(*offset + file.read_value<BoltLeafElement>(*offset).key_offset);
  const std::string bytes = file.read_leaf_value(*offset);
  try {
    const ProtobufMessage entry(bytes);
    return {position.index, position.revision, std::string(entry.get_bytes(1)), std::string(entry.get_bytes(5))};
  } catch (const protozero::exception&) {
    return position;
  }
}

}  // namespace wovenline
