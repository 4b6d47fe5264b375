# Builds the package in python/nyala of the build directory.
if(NYALA_SANITIZER)
  return()
endif()
set(Python_ROOT_DIR ${CMAKE_PREFIX_PATH})
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED HINTS ${Python_SITELIB}/nanobind/cmake)

nanobind_add_module(_native NB_SUPPRESS_WARNINGS NOMINSIZE native_module.cc shared_client.cc)
target_link_libraries(_native PRIVATE nyala_interchange)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY nyala)

# The conda package turns this off, because its environment has one version of each library.
option(NYALA_PYTHON_PRIVATE_LIBRARIES "Give the Python module private copies of its libraries" ON)
if(NYALA_PYTHON_PRIVATE_LIBRARIES)
  set(isolation_script ${PROJECT_SOURCE_DIR}/scripts/isolate_libraries.py)
  target_link_options(_native PRIVATE LINKER:--as-needed)
  set_property(TARGET _native APPEND PROPERTY LINK_DEPENDS ${isolation_script})
  add_custom_command(TARGET _native POST_BUILD VERBATIM
                     COMMAND Python::Interpreter ${isolation_script} $<TARGET_FILE:_native> ${CMAKE_PREFIX_PATH})
endif()

file(GLOB package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} nyala/*.py nyala/*.pyi nyala/py.typed)
foreach(package_file IN LISTS package_files)
  configure_file(${package_file} ${package_file} COPYONLY)
endforeach()
