# The conda package. docs/guide/installation.md has the command that builds it.
package:
  name: nyala
  version: 0.7.0

source:
  path: ..

build:
  script:
    - cmake -GNinja -B build/conda -DCMAKE_BUILD_TYPE=Release -DCMAKE_PREFIX_PATH=$PREFIX
      -DCMAKE_INSTALL_PREFIX=$PREFIX -DNYALA_MIMALLOC=ON -DNYALA_PYTHON_DESTINATION=$SP_DIR
      -DNYALA_PYTHON_PRIVATE_LIBRARIES=OFF -DCMAKE_CXX_FLAGS= -DCMAKE_CXX_FLAGS_RELEASE="-O2 -DNDEBUG"
    - cmake --build build/conda --target nyala nyala_gateway nyala_client_shared _native
    - cmake --install build/conda --strip

requirements:
  build:
    - gxx_linux-64 15.3.*
    - sysroot_linux-64 2.28.*
    - cmake
    - ninja
  host:
    - asio 1.36.*
    - benchmark
    - cli11 2.7.*
    - cpp-httplib 0.43.*
    - fmt 12.1.*
    - gtest
    - libabseil 20260107.*
    - libarrow 23.0.*
    - libarrow-compute 23.0.*
    - libhwy 1.4.*
    - libiconv
    - re2 2025.11.*
    - libparquet 23.0.*
    - libpq 18.*
    - libprotobuf 6.33.*
    - librdkafka 2.14.*
    - lz4-c
    - mimalloc 3.2.*
    - nanobind 2.12.*
    - nlohmann_json
    - openssl
    - postgresql 18.*
    - prometheus-cpp 1.3.*
    - python 3.12.*
    - simdjson 4.6.*
    - spdlog 1.17.*
    - xxhash
    - zstd
  run:
    - mimalloc 3.2.*
    - postgresql 18.*
    - prometheus-cpp 1.3.*
    - pyarrow 23.0.*
  ignore_run_exports:
    from_package:
      - gtest

tests:
  - python:
      imports: [nyala]
      pip_check: false
  - script:
      - nyala ingest kafka --help
      - nyala bench --profile smoke

about:
  summary: A replicated columnar table store for mutable analytics
  license: Apache-2.0
  license_file: LICENSE
