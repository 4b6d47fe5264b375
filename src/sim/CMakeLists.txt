nyala_add_component(sim DEPENDS nyala_io)
