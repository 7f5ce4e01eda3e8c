find_package(absl REQUIRED)
wovenline_add_library(relay wovenline_routing wovenline_link absl::flat_hash_map absl::flat_hash_set)
file(GLOB caller_sources CONFIGURE_DEPENDS callers/*.cc)
target_sources(wovenline_relay PRIVATE ${caller_sources})
