find_package(absl REQUIRED)
wovenline_add_library(control wovenline_wire absl::flat_hash_map)
