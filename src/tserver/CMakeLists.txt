nyala_add_component(tserver DEPENDS nyala_client nyala_exec nyala_server nyala_tablet
                    TEST_DEPENDS nyala_sim)
nyala_add_executable(nyala-tserver tserver_main.cc nyala_tserver)
