cmake_minimum_required(VERSION 3.16)
project(test_caller CXX)

if(NOT TARGET wovenline::wovenline)
  find_package(wovenline REQUIRED)
endif()
add_executable(test_caller test_caller.cc)
target_compile_features(test_caller PRIVATE cxx_std_17)
target_link_libraries(test_caller PRIVATE wovenline::wovenline)
