foreach(test_name IN ITEMS installed_cpp_app_survives_loss_and_a_relay_crash python_caller_hears_a_static_c_echo
                           gstreamer_decodes_three_layers_through_gateways installed_softphone_follows_an_injected_trace
                           backend_sends_no_token_to_a_server_without_a_proof)
  add_test(NAME Examples.${test_name} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/examples_test.py
                                              ExamplesTest.test_${test_name})
  set_tests_properties(Examples.${test_name} PROPERTIES LABELS process TIMEOUT 300
                                                        ENVIRONMENT WOVENLINE_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()
