# Debian's cross compiler for the triplet CMAKE_LIBRARY_ARCHITECTURE.
set(CMAKE_SYSTEM_NAME Linux)
set(CMAKE_C_COMPILER ${CMAKE_LIBRARY_ARCHITECTURE}-gcc)
set(CMAKE_CXX_COMPILER ${CMAKE_LIBRARY_ARCHITECTURE}-g++)
# The notes concern objects from GCC 9 and earlier.
set(CMAKE_CXX_FLAGS_INIT -Wno-psabi)
include(${CMAKE_CURRENT_LIST_DIR}/dependency_root.cmake)
set(CMAKE_EXE_LINKER_FLAGS_INIT -Wl,-rpath-link,${dependency_prefix}/lib/${CMAKE_LIBRARY_ARCHITECTURE})
