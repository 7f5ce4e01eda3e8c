wovenline_add_tests(clock unit wovenline_flow)
