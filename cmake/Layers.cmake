# Builds the .cc files of the current directory as the static library wovenline_<name>.
# The remaining arguments are its dependencies.
function(wovenline_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_library(wovenline_${name} STATIC ${sources})
  target_include_directories(wovenline_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(wovenline_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY WOVENLINE_LIBRARIES wovenline_${name})
endfunction()

# Adds each direct subdirectory that has a CMakeLists.txt.
function(wovenline_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file IN LISTS list_files)
    get_filename_component(directory ${list_file} DIRECTORY)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the .cc files of the current directory as the GoogleTest program <name>_test.
# label is "unit" (no sockets or real time), "simulation" (whole scenarios on virtual time), "process" (real sockets
# or processes) or "known_issue" (simulations that are expected to fail). The first two also run under sanitizers.
# The target <label>_tests builds all programs of a label.
function(wovenline_add_tests name label)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE WOVENLINE_SOURCE_DIR="${PROJECT_SOURCE_DIR}"
                                                  WOVENLINE_BINARY="${PROJECT_BINARY_DIR}/wovenline")
  target_link_libraries(${name}_test PRIVATE wovenline_test_main ${ARGN})
  set(timeout_s 600)
  if(WOVENLINE_SANITIZERS)
    # Sanitizers on shared cores slow a simulation up to 25 times.
    set(timeout_s 1500)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${label} TIMEOUT ${timeout_s})
  if(NOT TARGET ${label}_tests)
    add_custom_target(${label}_tests)
  endif()
  add_dependencies(${label}_tests ${name}_test)
endfunction()

# Lets the sources of target write `constexpr std::string_view kText =` followed by `#include "<file>.inc"`.
function(wovenline_embed_text target file)
  file(READ ${file} text)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(CONFIGURE OUTPUT ${file}.inc CONTENT "R\"embedded(@text@)embedded\"\n" @ONLY)
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()

# Adds each test_* method of a Python unittest file as a process test. tests/support is on its module path.
# Another python3 on PATH would not find the modules of Debian's packages.
function(wovenline_add_python_tests suite file)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${file})
  file(STRINGS ${file} definitions REGEX "^    def test_")
  foreach(definition IN LISTS definitions)
    string(REGEX REPLACE ".*def test_([a-z0-9_]+).*" "\\1" name "${definition}")
    add_test(NAME ${suite}.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${file} ${suite}.test_${name})
    set_tests_properties(${suite}.${name} PROPERTIES LABELS process TIMEOUT 400 SKIP_REGULAR_EXPRESSION "skipped=1" ${ARGN}
      ENVIRONMENT "WOVENLINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR};PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/support")
  endforeach()
endfunction()
