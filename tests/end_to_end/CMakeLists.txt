set(binary ${PROJECT_BINARY_DIR}/wovenline)
foreach(scenario IN ITEMS first_call hop_limit extra/demo extra/home_uplinks)
  add_test(NAME EndToEndTest.RunPasses/${scenario}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_scenario.sh ${binary} ${PROJECT_SOURCE_DIR}/scenarios/${scenario}.toml
                   ${CMAKE_CURRENT_BINARY_DIR}/${scenario})
  # A run is invalid if other tests take its cores.
  set_tests_properties(EndToEndTest.RunPasses/${scenario} PROPERTIES LABELS process TIMEOUT 300 RUN_SERIAL ON
                                                                     SKIP_RETURN_CODE 77)
endforeach()

add_test(NAME EndToEndTest.FfmpegMediaIsDecodedAfterLoss COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/ffmpeg_call.sh ${binary})
set_tests_properties(EndToEndTest.FfmpegMediaIsDecodedAfterLoss PROPERTIES LABELS process TIMEOUT 300)
wovenline_add_python_tests(ReportPageTest report_page_test.py)
