nyala_add_component(raft DEPENDS nyala_common)
target_compile_definitions(raft_test PRIVATE SCENARIO_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/testdata")
