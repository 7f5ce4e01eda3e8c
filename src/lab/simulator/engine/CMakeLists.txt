find_package(absl REQUIRED)
wovenline_add_library(simulator_engine wovenline_network absl::flat_hash_map Threads::Threads)
