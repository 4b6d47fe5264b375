# The installed layout: the programs, the gateway's extension, the Python package, and the client as
# one shared library with the CMake package `nyala`.
include(CMakePackageConfigHelpers)
set(NYALA_PYTHON_DESTINATION python CACHE STRING "Where the Python package is installed")

add_library(nyala_client_shared SHARED)
foreach(component common io exec client)
  target_sources(nyala_client_shared PRIVATE $<TARGET_OBJECTS:nyala_${component}>)
endforeach()
target_link_libraries(nyala_client_shared PRIVATE nyala_client)
target_compile_features(nyala_client_shared INTERFACE cxx_std_23)
target_link_libraries(nyala_client_shared INTERFACE $<INSTALL_INTERFACE:$<INSTALL_PREFIX>/lib/libfmt.so.${fmt_VERSION_MAJOR}>)
set_target_properties(nyala_client_shared PROPERTIES OUTPUT_NAME nyala EXPORT_NAME client
                      VERSION ${PROJECT_VERSION} LIBRARY_OUTPUT_DIRECTORY lib INSTALL_RPATH $ORIGIN)

install(TARGETS nyala_client_shared EXPORT nyala LIBRARY DESTINATION lib
        INCLUDES DESTINATION include include/nyala)
install(DIRECTORY src/client src/common src/exec src/io DESTINATION include/nyala FILES_MATCHING PATTERN *.h
        PATTERN testing EXCLUDE)
# client/scan.h includes it.
install(FILES src/protocol/request_origin.h DESTINATION include/nyala/protocol)
# Outside a conda environment, a consumer also needs these files and the toolchain's libraries.
if(NOT CMAKE_INSTALL_PREFIX STREQUAL CMAKE_PREFIX_PATH)
  install(DIRECTORY ${CMAKE_PREFIX_PATH}/include/fmt ${CMAKE_PREFIX_PATH}/include/prometheus DESTINATION include)
  install(IMPORTED_RUNTIME_ARTIFACTS fmt::fmt LIBRARY DESTINATION lib)
  target_link_options(nyala_client_shared INTERFACE LINKER:-rpath-link,${CMAKE_PREFIX_PATH}/lib)
endif()
install(EXPORT nyala NAMESPACE nyala:: FILE nyala-config.cmake DESTINATION lib/cmake/nyala)
write_basic_package_version_file(nyala-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/nyala-config-version.cmake DESTINATION lib/cmake/nyala)

set(programs nyala nyala-ingest nyala-interchange nyala-master nyala-tserver)
set_target_properties(${programs} PROPERTIES INSTALL_RPATH $ORIGIN/../lib)
install(TARGETS ${programs} RUNTIME DESTINATION bin)
install(PROGRAMS ${PROJECT_BINARY_DIR}/lib/nyala.so DESTINATION lib)
if(NYALA_PYTHON_PRIVATE_LIBRARIES)
  # install(TARGETS) would replace the module's library search path.
  install(PROGRAMS $<TARGET_FILE:_native> DESTINATION ${NYALA_PYTHON_DESTINATION}/nyala)
  install(DIRECTORY $<TARGET_FILE_DIR:_native>/_libraries DESTINATION ${NYALA_PYTHON_DESTINATION}/nyala)
else()
  # An empty element of the search path would mean the working directory.
  set_target_properties(_native PROPERTIES INSTALL_RPATH $ORIGIN)
  install(TARGETS _native LIBRARY DESTINATION ${NYALA_PYTHON_DESTINATION}/nyala)
endif()
install(DIRECTORY python/nyala DESTINATION ${NYALA_PYTHON_DESTINATION} PATTERN __pycache__ EXCLUDE)
install(FILES CHANGELOG.md LICENSE README.md DESTINATION share/doc/nyala COMPONENT documentation)
install(DIRECTORY docs examples journal DESTINATION share/doc/nyala COMPONENT documentation)
