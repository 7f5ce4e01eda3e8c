wovenline_add_tests(crypto unit wovenline_wire)
