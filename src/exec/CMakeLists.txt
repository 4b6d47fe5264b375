nyala_add_component(exec DEPENDS nyala_common hwy hwy_contrib re2)
# The kernels need a fixed vector size. The other disabled targets would only add compile time.
add_compile_definitions(
  "HWY_DISABLED_TARGETS=(HWY_ALL_SVE|HWY_RVV|HWY_SSSE3|HWY_AVX3_ZEN4|HWY_AVX3_SPR|HWY_AVX10_2)")
