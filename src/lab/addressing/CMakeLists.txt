find_package(absl REQUIRED)
wovenline_add_library(addressing wovenline_net wovenline_scenario absl::strings)
