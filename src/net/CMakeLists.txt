find_package(OpenSSL 3 REQUIRED)
wovenline_add_library(net wovenline_common OpenSSL::SSL Threads::Threads)

# The other files of this directory need Linux.
set(portable_sources socket_calls.cc socket_source.cc tls_stream.cc tls_transport.cc platform/portable_poller.cc
                     platform/portable_udp_port.cc)
list(TRANSFORM portable_sources PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
set_property(TARGET wovenline_net PROPERTY PORTABLE_SOURCES ${portable_sources})
if(WIN32)
  set_property(TARGET wovenline_net PROPERTY SOURCES ${portable_sources} platform/windows.cc)
elseif(APPLE)
  set_property(TARGET wovenline_net PROPERTY SOURCES ${portable_sources} platform/posix.cc platform/apple.cc)
else()
  target_sources(wovenline_net PRIVATE platform/posix.cc platform/linux.cc platform/epoll_poller.cc
                                       platform/batched_udp_port.cc)
endif()
