find_package(absl REQUIRED)
find_package(Boost REQUIRED)
wovenline_add_library(emulator wovenline_addressing wovenline_network wovenline_workload wovenline_checker
                      wovenline_support wovenline_http absl::flat_hash_map Boost::headers)
