nyala_add_component(tablet DEPENDS nyala_protocol nyala_replication nyala_storage
                    TEST_DEPENDS nyala_sim)
