wovenline_add_library(sdk wovenline_client wovenline_net)
target_compile_definitions(wovenline_sdk PRIVATE WOVENLINE_VERSION_TEXT="${PROJECT_VERSION}")
add_subdirectory(package)
