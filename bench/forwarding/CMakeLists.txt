file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(forwarding_peers ${sources})
target_link_libraries(forwarding_peers PRIVATE wovenline_emulator wovenline_workload wovenline_turn)
