add_test(NAME ScriptsTest COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/scripts_test.py)
set_tests_properties(ScriptsTest PROPERTIES LABELS process)
