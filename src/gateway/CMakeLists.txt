# The extension needs a PostgreSQL server, and is tested in tests/sql.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_library(nyala_gateway MODULE ${sources})
set_target_properties(nyala_gateway PROPERTIES PREFIX "" OUTPUT_NAME nyala
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                      CXX_VISIBILITY_PRESET hidden VISIBILITY_INLINES_HIDDEN ON)
# Not SYSTEM, which would let src/storage/block.h hide PostgreSQL's storage/block.h.
target_include_directories(nyala_gateway BEFORE PRIVATE compat ${CMAKE_PREFIX_PATH}/include/server)
# PostgreSQL's headers require these options.
target_compile_options(nyala_gateway PRIVATE -fno-strict-aliasing -fwrapv -Wno-volatile)
target_link_libraries(nyala_gateway PRIVATE nyala_client nyala_server nyala_storage
                      -Wl,--exclude-libs,ALL)
