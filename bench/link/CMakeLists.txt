add_executable(link_cost link_cost.cc)
target_link_libraries(link_cost PRIVATE wovenline_link wovenline_workload wovenline_net)
target_include_directories(link_cost PRIVATE ${PROJECT_SOURCE_DIR}/tests)
