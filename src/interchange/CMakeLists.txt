find_package(Arrow CONFIG REQUIRED)
find_package(ArrowCompute CONFIG REQUIRED)
find_package(Parquet CONFIG REQUIRED)
nyala_add_component(interchange DEPENDS nyala_client Arrow::arrow_shared ArrowCompute::arrow_compute_shared
                    Parquet::parquet_shared absl::strings absl::time OpenSSL::Crypto)
