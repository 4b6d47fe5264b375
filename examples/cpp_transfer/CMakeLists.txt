cmake_minimum_required(VERSION 3.25)
project(nyala_transfer CXX)

find_package(nyala CONFIG REQUIRED)
add_executable(transfer transfer.cc)
target_link_libraries(transfer PRIVATE nyala::client)
