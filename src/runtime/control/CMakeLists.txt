find_package(Boost 1.74 REQUIRED)
find_package(zstd REQUIRED)
add_subdirectory(supervisor)
wovenline_add_library(control_node wovenline_supervisor wovenline_dashboard wovenline_operator Boost::headers
                      zstd::libzstd_shared)
