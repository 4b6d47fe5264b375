find_package(Arrow CONFIG REQUIRED)
find_package(ArrowCompute CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
# The header in the toolchain is that of GNU libiconv, on which Arrow depends.
find_library(ICONV_LIBRARY iconv REQUIRED)
nyala_add_component(interchange DEPENDS nyala_client Arrow::arrow_shared ArrowCompute::arrow_compute_shared
                    Parquet::parquet_shared absl::strings absl::time OpenSSL::Crypto ${ICONV_LIBRARY})
