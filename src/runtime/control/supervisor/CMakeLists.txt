find_library(ISAL_LIBRARY isal REQUIRED)
find_path(PROTOZERO_INCLUDE_DIRECTORY protozero/pbf_reader.hpp REQUIRED)
wovenline_add_library(supervisor wovenline_control wovenline_http ${ISAL_LIBRARY})
