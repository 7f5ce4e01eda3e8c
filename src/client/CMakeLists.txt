wovenline_add_library(client wovenline_flow wovenline_link)
file(GLOB part_sources CONFIGURE_DEPENDS messages/*.cc paths/*.cc)
target_sources(wovenline_client PRIVATE ${part_sources})
