find_package(OpenSSL 3 REQUIRED)
wovenline_add_library(wire wovenline_common OpenSSL::Crypto)
