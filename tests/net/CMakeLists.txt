wovenline_add_tests(net process wovenline_net)
