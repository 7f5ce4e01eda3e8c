wovenline_add_python_tests(InitTest init_test.py)
wovenline_add_python_tests(DashboardTest dashboard_test.py)
wovenline_add_python_tests(PrometheusTest prometheus_test.py)
wovenline_add_python_tests(ResourceLimitTest resource_limit_test.py)
wovenline_add_python_tests(SourceAddressTest source_address_test.py)
# It allows no lost packet, so other tests must not take its cores.
wovenline_add_python_tests(InstalledMeshTest installed_mesh_test.py RUN_SERIAL ON)
wovenline_add_python_tests(RelayGroupTest relay_group_test.py RUN_SERIAL ON)
