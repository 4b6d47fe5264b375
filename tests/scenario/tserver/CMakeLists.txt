nyala_add_component(tserver_cluster DEPENDS nyala_harness GTest::gtest)
