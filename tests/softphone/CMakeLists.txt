add_subdirectory(${PROJECT_SOURCE_DIR}/examples/softphone ${PROJECT_BINARY_DIR}/softphone)
wovenline_add_tests(softphone unit softphone_media)
