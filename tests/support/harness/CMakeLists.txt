nyala_add_component(harness DEPENDS nyala_master nyala_sim nyala_tserver)
target_include_directories(nyala_harness PUBLIC ${PROJECT_SOURCE_DIR}/tests)
