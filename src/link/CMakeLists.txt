add_subdirectory(clock)
add_subdirectory(congestion)
