wovenline_add_tests(routing unit wovenline_routing)

foreach(scenario IN ITEMS equidistant_relays herding_tiny planes_chain planes_cut)
  add_test(NAME RoutingScenarioTest.SimulationPasses/${scenario}
           COMMAND ${PROJECT_BINARY_DIR}/wovenline simulate ${PROJECT_SOURCE_DIR}/scenarios/extra/${scenario}.toml
                   --out ${CMAKE_CURRENT_BINARY_DIR}/${scenario})
  set_tests_properties(RoutingScenarioTest.SimulationPasses/${scenario} PROPERTIES LABELS process TIMEOUT 300)
endforeach()
