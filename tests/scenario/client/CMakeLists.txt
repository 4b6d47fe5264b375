nyala_add_component(client_scenario DEPENDS nyala_client nyala_harness GTest::gtest)
