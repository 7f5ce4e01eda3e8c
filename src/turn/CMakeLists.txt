find_package(PkgConfig REQUIRED)
pkg_check_modules(LIBRE REQUIRED IMPORTED_TARGET GLOBAL libre)
wovenline_add_library(turn wovenline_relay wovenline_client)
target_link_libraries(wovenline_turn PRIVATE PkgConfig::LIBRE)
# libre's headers need the options with which it was built.
target_compile_definitions(wovenline_turn PRIVATE HAVE_INTTYPES_H HAVE_STDBOOL_H HAVE_INET6)
