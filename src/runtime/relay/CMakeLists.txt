if(NOT TARGET wovenline_relay)
  return()
endif()
wovenline_add_library(relay_process wovenline_relay wovenline_http)
