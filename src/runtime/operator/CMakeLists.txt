find_package(OpenSSL 3 REQUIRED)
find_package(tomlplusplus REQUIRED)
wovenline_add_library(operator wovenline_http wovenline_support OpenSSL::Crypto tomlplusplus::tomlplusplus)
