find_library(ISAL_LIBRARY isal REQUIRED)
wovenline_add_library(link wovenline_wire wovenline_clock ${ISAL_LIBRARY})
file(GLOB part_sources CONFIGURE_DEPENDS rate/*.cc recovery/*.cc repair/*.cc)
target_sources(wovenline_link PRIVATE ${part_sources})
