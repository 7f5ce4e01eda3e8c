find_package(OpenSSL 3 REQUIRED)
wovenline_add_library(net wovenline_common OpenSSL::SSL Threads::Threads)
