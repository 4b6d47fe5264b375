nyala_add_component(exec DEPENDS nyala_common hwy)
# The kernels need a fixed vector size. The other disabled targets would only add compile time.
target_compile_definitions(nyala_exec PRIVATE
  "HWY_DISABLED_TARGETS=(HWY_ALL_SVE|HWY_RVV|HWY_SSSE3|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
