find_package(absl REQUIRED)
find_package(Boost REQUIRED)
wovenline_add_library(routing wovenline_wire absl::flat_hash_map Boost::boost)
