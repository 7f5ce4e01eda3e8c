// The parts of the scenario parser. Each function throws InputError through TomlTable::reject_value.
#pragma once

#include "lab/scenario/scenario.h"
#include "runtime/support/toml_table.h"

namespace wovenline {

// The longest time in a scenario: one week, which keeps microseconds far inside the 42 bits of the checker's records.
inline constexpr double kMaxScenarioSeconds = 7 * 24 * 3600;

Duration read_seconds(const TomlTable& table, std::string_view key, std::optional<double> default_seconds = {});
// Reads `until_s`, which must be later than start_time.
Duration read_end_time(const TomlTable& table, Duration start_time, std::string_view start_key);
// As TomlTable::get_tables, for at most max_count tables.
std::vector<TomlTable> read_tables(const TomlTable& table, std::string_view key, size_t max_count);
// Rejects an empty or long name, and control characters. The error names key.
void validate_name(const TomlTable& table, std::string_view key, const std::string& name);
// name is the value of key, or one of its elements.
RegionIndex resolve_region(const TomlTable& table, std::string_view key, const std::string& name,
                           const Scenario& scenario);
// Reads the two names of `between`.
std::array<std::string, 2> read_name_pair(const TomlTable& table);
// Returns the index of the value of key in choices.
size_t read_choice(const TomlTable& table, std::string_view key, std::span<const std::string_view> choices);

// For a link between regions or relays.
LinkSettings read_link_settings(const TomlTable& table);
// For a caller's link. seed selects the traces of trace_model.
LinkSettings read_access_settings(const TomlTable& table, uint64_t seed);
// Reads the rate from key, and `packet_window_ms`.
PacketRateLimit read_packet_rate_limit(const TomlTable& table, std::string_view key);

// Reads [mesh], [link_defaults], [[regions]] and [[links]].
void read_topology(const TomlTable& root, Scenario& scenario);
// Needs the topology and the groups.
std::vector<Event> read_events(const TomlTable& root, const Scenario& scenario);
// Reads [expect] or [target]. Needs the groups and the windows.
std::vector<FieldBound> read_bounds(const TomlTable& root, std::string_view key, const Scenario& scenario);

}  // namespace wovenline
