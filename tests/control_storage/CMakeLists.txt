# A program of its own, because a process can enter a mount namespace only before it has other threads.
wovenline_add_tests(control_storage process wovenline_control_test_support)
add_dependencies(control_storage_test wovenline)
