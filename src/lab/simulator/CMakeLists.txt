add_subdirectory(engine)
wovenline_add_library(simulator wovenline_simulator_engine wovenline_relay wovenline_client wovenline_control
                      wovenline_report)
add_subdirectory(search)
