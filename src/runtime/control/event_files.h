// A node's event log on disk: compressed blocks in numbered segment files, of which the oldest are deleted.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "wire/message_fields.h"

namespace wovenline {

struct EventPosition {
  std::string node_name;
  uint64_t segment = 0;
  uint64_t offset = 0;

  auto operator<=>(const EventPosition&) const = default;
  auto tie_fields() { return std::tuple(field<1>(node_name), field<2>(segment), field<3>(offset)); }
};

struct EventBlock {
  // JSON objects, each followed by a comma.
  std::string events;
  // In the logs of other nodes. This block and those before it have every event that precedes these positions.
  std::vector<EventPosition> peer_positions;
  EventPosition next_position;

  auto tie_fields() { return std::tuple(field<1>(events), field<2>(peer_positions), field<3>(next_position)); }
};

// The blocks form chains. A chain lacks no event, and nothing leads from its end to the next one.
// One thread writes, and any may read.
class EventFiles {
 public:
  EventFiles(std::filesystem::path directory, uint64_t max_bytes, std::string node_name);

  // Starts a chain if none is open. Throws, and ends the chain, if the write fails.
  void append_block(EventBlock block);
  void end_chain();
  // Deletes the oldest segments, but never the newest, if that frees byte_count bytes.
  void free_disk_space(uint64_t byte_count);
  // Where the open chain continues.
  std::optional<EventPosition> get_end_position() const;

  // Returns nullopt at the end of a chain, and if the block is deleted or damaged.
  std::optional<EventBlock> read_block(const EventPosition& position) const;
  // The start of the oldest segment after that of position.
  std::optional<EventPosition> find_later_segment(const EventPosition& position) const;

 private:
  std::filesystem::path get_path(uint64_t segment) const;
  // The size of each segment.
  std::map<uint64_t, uint64_t> list_segments() const;
  EventPosition start_chain();
  void delete_oldest_segments();

  const std::filesystem::path directory_;
  const uint64_t max_bytes_;
  const std::string node_name_;
  mutable std::mutex mutex_;
  std::optional<EventPosition> end_position_;
};

}  // namespace wovenline
