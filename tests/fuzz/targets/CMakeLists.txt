wovenline_add_library(fuzz_targets wovenline_control wovenline_relay wovenline_client wovenline_scenario
                      wovenline_support wovenline_workload wovenline_turn_mesh)
# Without the rest of their library, which would double the time of a fuzzing build.
target_sources(wovenline_fuzz_targets PRIVATE ${PROJECT_SOURCE_DIR}/src/runtime/control/policy_json.cc
                                              ${PROJECT_SOURCE_DIR}/src/runtime/control/event_cursor.cc
                                              ${PROJECT_SOURCE_DIR}/src/runtime/control/request_json.cc)
target_include_directories(wovenline_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)

# cipher_bypass.cc intercepts Aead::seal_bytes and Aead::open_bytes by their mangled names.
set(seal_symbol _ZNK9wovenline4Aead10seal_bytesERKSt5arrayIhLm12EESt4spanIKhLm18446744073709551615EES7_S5_IhLm18446744073709551615EES8_)
set(open_symbol _ZNK9wovenline4Aead10open_bytesERKSt5arrayIhLm12EESt4spanIKhLm18446744073709551615EES7_S5_IhLm18446744073709551615EES7_)
target_compile_definitions(wovenline_fuzz_targets PRIVATE SEAL_SYMBOL="${seal_symbol}" OPEN_SYMBOL="${open_symbol}")
target_link_options(wovenline_fuzz_targets INTERFACE LINKER:--wrap=${seal_symbol},--wrap=${open_symbol})
