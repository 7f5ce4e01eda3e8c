# Finds libraries only in the environment's WOVENLINE_DEPENDENCY_ROOT, which scripts/cross_build_sdk.sh fills.
list(APPEND CMAKE_FIND_ROOT_PATH $ENV{WOVENLINE_DEPENDENCY_ROOT})
set(CMAKE_PREFIX_PATH /usr)
foreach(kind IN ITEMS LIBRARY INCLUDE PACKAGE)
  set(CMAKE_FIND_ROOT_PATH_MODE_${kind} ONLY)
endforeach()
set(CMAKE_FIND_ROOT_PATH_MODE_PROGRAM NEVER)

set(dependency_prefix $ENV{WOVENLINE_DEPENDENCY_ROOT}/usr)
set(ENV{PKG_CONFIG_SYSROOT_DIR} $ENV{WOVENLINE_DEPENDENCY_ROOT})
set(ENV{PKG_CONFIG_LIBDIR} ${dependency_prefix}/lib/${CMAKE_LIBRARY_ARCHITECTURE}/pkgconfig)
set(CMAKE_CXX_STANDARD_INCLUDE_DIRECTORIES ${dependency_prefix}/include
                                           ${dependency_prefix}/include/${CMAKE_LIBRARY_ARCHITECTURE})
