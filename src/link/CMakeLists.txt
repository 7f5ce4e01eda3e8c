wovenline_add_library(link wovenline_wire wovenline_clock)
file(GLOB part_sources CONFIGURE_DEPENDS rate/access/*.cc rate/trunk/*.cc recovery/*.cc repair/*.cc validation/*.cc)
target_sources(wovenline_link PRIVATE ${part_sources})

if(NOT WOVENLINE_SDK_ONLY)
  find_library(ISAL_LIBRARY isal REQUIRED)
  set_source_files_properties(parity_code.cc PROPERTIES COMPILE_DEFINITIONS WOVENLINE_HAS_ISAL)
  target_link_libraries(wovenline_link PUBLIC ${ISAL_LIBRARY})
endif()
