nyala_add_component(storage DEPENDS nyala_common nyala_io hwy lz4 zstd TEST_DEPENDS nyala_sim)
# The kernels need only these targets. The others would add compile time.
set_source_files_properties(expansion_kernels.cc PROPERTIES COMPILE_DEFINITIONS
  "HWY_DISABLED_TARGETS=(HWY_ALL_SVE|HWY_RVV|HWY_SSSE3|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
