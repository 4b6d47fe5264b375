nyala_add_component(common DEPENDS fmt::fmt spdlog::spdlog absl::flat_hash_map absl::flat_hash_set
                    absl::btree absl::strings absl::time prometheus-cpp-core utf8_range::utf8_validity)
set_source_files_properties(version_gate.cc PROPERTIES COMPILE_DEFINITIONS NYALA_VERSION="${PROJECT_VERSION}")
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
