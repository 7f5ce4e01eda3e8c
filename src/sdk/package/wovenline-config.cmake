# Defines wovenline::wovenline (shared). With COMPONENTS static, wovenline::wovenline_static is usable too.
if("static" IN_LIST wovenline_FIND_COMPONENTS)
  include(CMakeFindDependencyMacro)
  find_dependency(OpenSSL 3)
  find_dependency(Threads)
endif()
include(${CMAKE_CURRENT_LIST_DIR}/wovenline-targets.cmake)
