# The short form of `make scorecard`: the first seeds of each family must reach the required level.
foreach(family thin_access access_fall trunk_fall lossy_path mobile_failover packet_queue competing_flows cellular radio
               herd)
  # One scenario of herd takes longer than eight of another family.
  string(COMPARE EQUAL ${family} herd is_herd)
  math(EXPR case_count "8 - 5 * ${is_herd}")
  add_test(NAME Scorecard.${family}
           COMMAND python3 -B ${PROJECT_SOURCE_DIR}/bench/scorecard/scorecard.py ${PROJECT_BINARY_DIR}/wovenline
                   --out ${CMAKE_CURRENT_BINARY_DIR}/${family} --families ${family} --first-seed 1 --cases ${case_count}
                   --jobs 1)
  set_tests_properties(Scorecard.${family} PROPERTIES LABELS scorecard TIMEOUT 600)
endforeach()
