nyala_add_component(protocol DEPENDS nyala_common nyala_io absl::inlined_vector
                    TEST_DEPENDS nyala_sim)
