add_executable(delay_line delay_line.cc)
add_executable(recording_client recording_client.cc)
target_link_libraries(recording_client PRIVATE wovenline_shared)

# The same client, compiled against the unchanged header of release 0.1.0 and linked with the current library.
add_executable(released_recording_client recording_client.cc)
target_include_directories(released_recording_client BEFORE PRIVATE released_include)
target_compile_definitions(released_recording_client PRIVATE USES_RELEASED_HEADER)
target_link_libraries(released_recording_client PRIVATE wovenline_shared)

add_custom_target(independent_programs DEPENDS delay_line recording_client released_recording_client)

wovenline_add_python_tests(ChecksTest checks_test.py)
# A run is invalid if other tests take its cores.
wovenline_add_python_tests(IndependentCheckTest short_form_test.py RUN_SERIAL ON)

file(GLOB reproductions CONFIGURE_DEPENDS reproductions/*.toml)
foreach(file IN LISTS reproductions)
  cmake_path(GET file STEM name)
  add_test(NAME Reproduction.MeetsItsExpectations/${name}
           COMMAND ${PROJECT_BINARY_DIR}/wovenline simulate ${file} --out ${CMAKE_CURRENT_BINARY_DIR}/${name})
  set_tests_properties(Reproduction.MeetsItsExpectations/${name} PROPERTIES LABELS process TIMEOUT 300)
endforeach()
