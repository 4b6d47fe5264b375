nyala_add_component(cli DEPENDS nyala_client nyala_server nyala_protocol)
nyala_add_executable(nyala nyala_main.cc nyala_cli nyala_workload)
nyala_add_executable(nyala-interchange interchange_main.cc nyala_cli nyala_interchange)
nyala_add_executable(nyala-ingest ingest_main.cc nyala_cli nyala_ingest)
add_dependencies(nyala nyala-ingest nyala-interchange nyala-master nyala-tserver)
target_link_libraries(nyala_cli PRIVATE absl::strings OpenSSL::Crypto)
set_source_files_properties(postgres_runtime.cc PROPERTIES
                            COMPILE_DEFINITIONS NYALA_TOOLCHAIN_PREFIX="${CMAKE_PREFIX_PATH}")
set_source_files_properties(nyala_main.cc PROPERTIES COMPILE_DEFINITIONS NYALA_VERSION="${PROJECT_VERSION}")
