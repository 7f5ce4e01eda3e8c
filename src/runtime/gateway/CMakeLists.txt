if(NOT TARGET wovenline_client)
  return()
endif()
wovenline_add_library(gateway wovenline_sdk wovenline_support)
