nyala_add_component(storage DEPENDS nyala_common nyala_exec nyala_io hwy hwy_contrib lz4 zstd
                    TEST_DEPENDS nyala_sim)
# The kernel needs 128-bit vectors, and gains nothing from the other disabled targets.
set_source_files_properties(format/bit_unpacking.cc PROPERTIES COMPILE_DEFINITIONS
  "HWY_DISABLED_TARGETS=(HWY_SCALAR|HWY_ALL_SVE|HWY_RVV|HWY_SSSE3|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
