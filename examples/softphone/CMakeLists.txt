cmake_minimum_required(VERSION 3.16)
project(softphone CXX)

if(NOT TARGET wovenline::wovenline)
  find_package(wovenline REQUIRED)
endif()
find_package(CLI11 REQUIRED)
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(media_libraries REQUIRED IMPORTED_TARGET opus vpx sndfile)

add_library(softphone_media STATIC audio_receiver.cc audio_sender.cc picture_scaling.cc time_stretch.cc
                                   video_receiver.cc video_sender.cc)
target_compile_features(softphone_media PUBLIC cxx_std_20)
target_include_directories(softphone_media PUBLIC .)
target_link_libraries(softphone_media PUBLIC PkgConfig::media_libraries Threads::Threads)

add_executable(softphone main.cc media_files.cc)
target_link_libraries(softphone PRIVATE softphone_media wovenline::wovenline CLI11::CLI11)
