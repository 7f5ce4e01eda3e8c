cmake_minimum_required(VERSION 3.16)
project(caller CXX)

find_package(wovenline REQUIRED)
add_executable(caller caller.cc)
target_compile_features(caller PRIVATE cxx_std_17)
target_link_libraries(caller PRIVATE wovenline::wovenline)
