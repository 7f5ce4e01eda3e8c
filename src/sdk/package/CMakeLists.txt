# The shared and the static libwovenline: the objects of the SDK's layers, with CMake and pkg-config files.
include(CMakePackageConfigHelpers)
find_package(OpenSSL 3 REQUIRED)

# The layers are added in order, so those defined by now are the SDK's.
get_property(layer_libraries GLOBAL PROPERTY WOVENLINE_LIBRARIES)
if(WIN32)
  set(system_libraries stdc++ ws2_32 winmm)
elseif(APPLE OR ANDROID)
  set(system_libraries c++)
else()
  set(system_libraries stdc++ m)
endif()
foreach(layer_library IN LISTS layer_libraries)
  list(APPEND objects $<TARGET_OBJECTS:${layer_library}>)
  get_target_property(dependencies ${layer_library} LINK_LIBRARIES)
  foreach(dependency IN LISTS dependencies)
    if(dependency MATCHES "/lib([^/]+)\\.(so|a)$")
      list(PREPEND system_libraries ${CMAKE_MATCH_1})
    endif()
  endforeach()
endforeach()

add_library(wovenline_shared SHARED ${objects})
add_library(wovenline::wovenline ALIAS wovenline_shared)
add_library(wovenline_static STATIC ${objects})
foreach(library IN ITEMS wovenline_shared wovenline_static)
  set_target_properties(${library} PROPERTIES OUTPUT_NAME wovenline LINKER_LANGUAGE CXX
                        LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR} ARCHIVE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  target_include_directories(${library} INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  target_link_libraries(${library} PRIVATE OpenSSL::SSL OpenSSL::Crypto Threads::Threads ${system_libraries})
endforeach()
set_target_properties(wovenline_shared PROPERTIES EXPORT_NAME wovenline VERSION 1.0.0 SOVERSION 1
                                                  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
if(WIN32)
  # The DLL holds its own C++ runtime, so an application of any compiler can load it.
  target_link_options(wovenline_shared PRIVATE -static LINKER:--gc-sections)
elseif(APPLE)
  target_link_options(wovenline_shared PRIVATE LINKER:-dead_strip)
else()
  # nodelete: threads that used the library run its thread_local destructors when they exit, even after a dlclose.
  target_link_options(wovenline_shared PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                               LINKER:-z,nodelete LINKER:--no-undefined LINKER:--gc-sections)
endif()

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/wovenline)
install(TARGETS wovenline_shared wovenline_static EXPORT wovenline-targets COMPONENT sdk)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/wovenline TYPE INCLUDE COMPONENT sdk)
install(EXPORT wovenline-targets NAMESPACE wovenline:: DESTINATION ${package_directory} COMPONENT sdk)
write_basic_package_version_file(wovenline-config-version.cmake COMPATIBILITY AnyNewerVersion)
install(FILES wovenline-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/wovenline-config-version.cmake
        DESTINATION ${package_directory} COMPONENT sdk)

# The paths in the pkg-config file are relative to it, so they follow cmake --install --prefix.
file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
list(JOIN system_libraries " -l" private_libraries)
configure_file(wovenline.pc.in wovenline.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/wovenline.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT sdk)
