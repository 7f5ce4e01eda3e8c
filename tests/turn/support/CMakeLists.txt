wovenline_add_library(turn_mesh wovenline_turn)
target_sources(wovenline_turn_mesh PRIVATE ${PROJECT_SOURCE_DIR}/tests/mesh/memory_mesh.cc)
target_include_directories(wovenline_turn_mesh PUBLIC ${PROJECT_SOURCE_DIR}/tests)
