# The label "simulation" keeps these out of the sanitizer run, where they would take minutes each.
wovenline_add_tests(simulated_system simulation wovenline_fault_search)
