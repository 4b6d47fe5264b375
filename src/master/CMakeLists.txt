nyala_add_component(master DEPENDS nyala_server absl::strings absl::time TEST_DEPENDS absl::log_globals)
nyala_add_executable(nyala-master nyala_master_main.cc nyala_master)
