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

file(GLOB package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} nyala/*.py nyala/*.pyi nyala/py.typed)
foreach(package_file IN LISTS package_files)
  configure_file(${package_file} ${package_file} COPYONLY)
endforeach()
