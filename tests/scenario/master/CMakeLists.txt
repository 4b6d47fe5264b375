nyala_add_component(master_cluster DEPENDS nyala_harness nyala_client GTest::gtest)
