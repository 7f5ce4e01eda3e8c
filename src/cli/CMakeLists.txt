find_package(CLI11 REQUIRED)

# Each <name>_command.cc defines void wovenline::register_<name>_command(Command root).
file(GLOB command_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_command.cc)
foreach(command_file IN LISTS command_files)
  get_filename_component(command ${command_file} NAME_WE)
  string(APPEND declarations "void register_${command}(Command root);\n")
  string(APPEND calls "  register_${command}(root);\n")
endforeach()
file(CONFIGURE OUTPUT registration.cc CONTENT [=[#include "cli/registration.h"
namespace wovenline {
@declarations@void register_commands([[maybe_unused]] Command root) {
@calls@}
}  // namespace wovenline
]=] @ONLY)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(wovenline ${sources} ${CMAKE_CURRENT_BINARY_DIR}/registration.cc)
set_target_properties(wovenline PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set_source_files_properties(command.cc PROPERTIES COMPILE_DEFINITIONS WOVENLINE_VERSION_TEXT="${PROJECT_VERSION}")
get_property(libraries GLOBAL PROPERTY WOVENLINE_LIBRARIES)
target_link_libraries(wovenline PRIVATE CLI11::CLI11 ${libraries})
install(TARGETS wovenline COMPONENT server)
