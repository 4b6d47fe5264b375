# Builds what ctest runs, and nothing else.
add_custom_target(unit_tests)

# nyala_add_component(NAME [DEPENDS ...] [TEST_DEPENDS ...])
#
# Builds the current directory as the static library nyala_NAME from the *.cc and *.proto files
# below it. Files named *_test.cc and those in testing/ form the test executable NAME_test; files
# named *_main.cc are left to nyala_add_executable.
function(nyala_add_component name)
  cmake_parse_arguments(ARG "" "" "DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc testing/*.cc)
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS *.proto)
  list(REMOVE_ITEM sources ${test_sources})
  list(FILTER sources EXCLUDE REGEX "_main\\.cc$")

  add_library(nyala_${name} STATIC ${sources})
  target_include_directories(nyala_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(nyala_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/generated)
  target_link_libraries(nyala_${name} PUBLIC ${ARG_DEPENDS})
  if(proto_files)
    file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
    protobuf_generate(TARGET nyala_${name} PROTOS ${proto_files} IMPORT_DIRS ${PROJECT_SOURCE_DIR}/src
                      PROTOC_OUT_DIR ${PROJECT_BINARY_DIR}/generated OUT_VAR generated_sources)
    set_source_files_properties(${generated_sources} PROPERTIES COMPILE_OPTIONS -w)
    target_link_libraries(nyala_${name} PUBLIC protobuf::libprotobuf)
  endif()

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE nyala_${name} ${ARG_TEST_DEPENDS} GTest::gmock
                                               GTest::gtest_main)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         TEST_PREFIX ${name}. PROPERTIES TIMEOUT 900)
    add_dependencies(unit_tests ${name}_test)
  endif()
endfunction()

# nyala_add_executable(OUTPUT_NAME SOURCE [library ...]) builds bin/OUTPUT_NAME.
function(nyala_add_executable output_name source)
  add_executable(${output_name} ${source})
  set_target_properties(${output_name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
  target_link_libraries(${output_name} PRIVATE nyala_allocator ${ARGN})
endfunction()

if(NYALA_MIMALLOC)
  add_library(nyala_allocator OBJECT cmake/use_mimalloc.cc)
  target_link_libraries(nyala_allocator PUBLIC mimalloc)
  target_include_directories(nyala_allocator PUBLIC ${PROJECT_SOURCE_DIR}/cmake
                             PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_compile_definitions(nyala_allocator INTERFACE NYALA_MIMALLOC)
else()
  add_library(nyala_allocator INTERFACE)
endif()
