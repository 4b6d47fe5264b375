nyala_add_component(common DEPENDS fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set
                    absl::btree absl::strings absl::time prometheus-cpp-core utf8_range::utf8_validity)
