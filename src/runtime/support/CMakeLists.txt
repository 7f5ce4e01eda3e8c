find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
find_library(PROMETHEUS_CORE_LIBRARY prometheus-cpp-core REQUIRED)
wovenline_add_library(support wovenline_net wovenline_wire spdlog::spdlog tomlplusplus::tomlplusplus
                      nlohmann_json::nlohmann_json ${PROMETHEUS_CORE_LIBRARY} absl::strings Threads::Threads)
