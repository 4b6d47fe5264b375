nyala_add_component(client DEPENDS nyala_protocol nyala_exec nyala_replication nyala_storage
                    TEST_DEPENDS nyala_sim)
