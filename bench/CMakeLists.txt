# Each file is one Google Benchmark executable, in the build's bench directory.
find_package(benchmark CONFIG REQUIRED)
file(GLOB benchmark_sources CONFIGURE_DEPENDS micro/*.cc experiments/*.cc)
foreach(source IN LISTS benchmark_sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE nyala_sim nyala_io benchmark::benchmark_main
                        $<TARGET_NAME_IF_EXISTS:nyala_storage> $<TARGET_NAME_IF_EXISTS:nyala_exec>
                        $<TARGET_NAME_IF_EXISTS:nyala_replication> $<TARGET_NAME_IF_EXISTS:nyala_tablet>
                        $<TARGET_NAME_IF_EXISTS:nyala_client>)
  if(NYALA_MIMALLOC)
    target_link_libraries(${name} PRIVATE -Wl,--no-as-needed mimalloc -Wl,--as-needed)
  endif()
endforeach()
