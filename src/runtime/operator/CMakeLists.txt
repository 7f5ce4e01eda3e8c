find_package(OpenSSL 3 REQUIRED)
find_package(tomlplusplus REQUIRED)
wovenline_add_library(operator wovenline_http wovenline_support OpenSSL::Crypto tomlplusplus::tomlplusplus)
set_source_files_properties(node_inventory.cc PROPERTIES COMPILE_DEFINITIONS WOVENLINE_VERSION_TEXT="${PROJECT_VERSION}")
