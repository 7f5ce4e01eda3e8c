wovenline_add_python_tests(UpTest up_test.py)
wovenline_add_python_tests(RunVerdictTest run_verdict_test.py)
wovenline_add_python_tests(LongAccessTest long_access_test.py)
wovenline_add_python_tests(RecordTimeTest record_time_test.py)
# A run is invalid if other tests take its cores.
wovenline_add_python_tests(MachinesTest machines_test.py RUN_SERIAL ON)
