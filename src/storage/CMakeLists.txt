nyala_add_component(storage DEPENDS nyala_common nyala_exec nyala_io lz4 zstd TEST_DEPENDS nyala_sim)
