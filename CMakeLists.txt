cmake_minimum_required(VERSION 3.29)
project(nyala VERSION 0.7.0 LANGUAGES C CXX)

option(NYALA_MIMALLOC "Link the executables with mimalloc" OFF)
option(NYALA_SANITIZER "The build is instrumented, so Python cannot load it" OFF)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_BUILD_RPATH "${CMAKE_PREFIX_PATH}/lib")
add_compile_options(-pthread -fno-semantic-interposition -fno-omit-frame-pointer
                    -Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-unused-parameter)
# GCC reports these inside libstdc++ and Abseil after inlining.
add_compile_options(-Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow)
add_link_options(-pthread)
include_directories(SYSTEM "${CMAKE_PREFIX_PATH}/include")
link_directories("${CMAKE_PREFIX_PATH}/lib")

find_package(absl CONFIG REQUIRED)
find_package(fmt CONFIG REQUIRED)
find_package(GTest CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(protobuf CONFIG REQUIRED)
find_package(spdlog CONFIG REQUIRED)

enable_testing()
include(GoogleTest)
include(cmake/components.cmake)

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt
     tests/*/*/CMakeLists.txt bench/CMakeLists.txt python/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

# Each example is a separate project. This target puts them into the linters' compilation database.
add_library(example_programs OBJECT examples/cpp_producer/producer.cc examples/cpp_transfer/transfer.cc)
target_link_libraries(example_programs PRIVATE nyala_client)

if(NOT NYALA_SANITIZER)
  include(cmake/install.cmake)
endif()
