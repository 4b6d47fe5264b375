# Each file is one Google Benchmark executable, in the build's bench directory.
find_package(benchmark CONFIG REQUIRED)
file(GLOB benchmark_sources CONFIGURE_DEPENDS micro/*.cc experiments/*.cc)
foreach(source IN LISTS benchmark_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE nyala_allocator nyala_client nyala_master nyala_sim nyala_tablet
                                        benchmark::benchmark_main nyala_workload)
endforeach()

add_executable(client_rates client_rates.cc)
target_link_libraries(client_rates PRIVATE nyala_allocator nyala_client)

add_executable(server_share server_share.cc)
target_link_libraries(server_share PRIVATE nyala_allocator nyala_client nyala_workload)

add_executable(python_baseline python_baseline.cc)
target_link_libraries(python_baseline PRIVATE nyala_allocator nyala_interchange)

add_executable(kafka_ingest kafka_ingest.cc)
target_link_libraries(kafka_ingest PRIVATE nyala_allocator nyala_interchange nyala_workload rdkafka)

# It runs on machines without the toolchain's libraries.
add_executable(fan_out_echo fan_out_echo.cc)
target_link_options(fan_out_echo PRIVATE -static-libstdc++ -static-libgcc)
# The precompiled header refers to those libraries.
set_target_properties(fan_out_echo PROPERTIES CXX_COMPILER_LAUNCHER "")
