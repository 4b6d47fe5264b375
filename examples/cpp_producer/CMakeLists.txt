cmake_minimum_required(VERSION 3.25)
project(nyala_producer CXX)

find_package(nyala CONFIG REQUIRED)
add_executable(producer producer.cc)
target_link_libraries(producer PRIVATE nyala::client)
