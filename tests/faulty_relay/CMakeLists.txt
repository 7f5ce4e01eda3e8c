wovenline_add_tests(faulty_relay unit wovenline_fault_search)

# The test replaces encode_packet_header and is_valid_route by their mangled names.
set(encode_symbol _ZN9wovenline20encode_packet_headerERKNS_12PacketHeaderERSt5arrayIhLm50EE)
set(validate_symbol _ZN9wovenline14is_valid_routeERKNS_12InlineVectorItLm7EEE)
target_compile_definitions(faulty_relay_test PRIVATE ENCODE_SYMBOL="${encode_symbol}" VALIDATE_SYMBOL="${validate_symbol}")
target_link_options(faulty_relay_test PRIVATE LINKER:--wrap=${encode_symbol},--wrap=${validate_symbol})
