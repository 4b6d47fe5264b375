nyala_add_component(raft DEPENDS nyala_common)
