# zig holds the headers of macOS's C library. scripts/cross_build_sdk.sh creates the wrappers.
set(CMAKE_SYSTEM_NAME Darwin)
set(CMAKE_SYSTEM_PROCESSOR arm64)
set(CMAKE_C_COMPILER $ENV{WOVENLINE_DEPENDENCY_ROOT}/zig/cc -target aarch64-macos)
set(CMAKE_CXX_COMPILER $ENV{WOVENLINE_DEPENDENCY_ROOT}/zig/c++ -target aarch64-macos)
set(CMAKE_AR $ENV{WOVENLINE_DEPENDENCY_ROOT}/zig/ar)
set(CMAKE_RANLIB $ENV{WOVENLINE_DEPENDENCY_ROOT}/zig/ranlib)
# zig has neither install_name_tool nor strip.
set(CMAKE_BUILD_WITH_INSTALL_RPATH ON)
set(CMAKE_INSTALL_NAME_TOOL /bin/false)
set(CMAKE_STRIP /bin/true)
# -s removes the debug information, and -x the local symbols.
set(CMAKE_SHARED_LINKER_FLAGS_INIT -s)
add_link_options(-Wl,-x)
include(${CMAKE_CURRENT_LIST_DIR}/dependency_root.cmake)
