# The short form of `make scorecard`: the first seeds of each family must reach the required level.
# The herd family would take as long as all others together.
foreach(family thin_access access_fall trunk_fall lossy_path mobile_failover packet_queue competing_flows cellular)
  add_test(NAME Scorecard.${family}
           COMMAND python3 -B ${PROJECT_SOURCE_DIR}/bench/scorecard/scorecard.py ${PROJECT_BINARY_DIR}/wovenline
                   --out ${CMAKE_CURRENT_BINARY_DIR}/${family} --families ${family} --first-seed 1 --cases 8 --jobs 1)
  set_tests_properties(Scorecard.${family} PROPERTIES LABELS scorecard TIMEOUT 600)
endforeach()
