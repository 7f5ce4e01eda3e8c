wovenline_add_tests(wire unit wovenline_wire)
