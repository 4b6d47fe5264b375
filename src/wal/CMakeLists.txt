nyala_add_component(wal DEPENDS nyala_io TEST_DEPENDS nyala_sim)
