nyala_add_component(cli DEPENDS nyala_protocol)
nyala_add_executable(nyala nyala_main.cc nyala_cli)
