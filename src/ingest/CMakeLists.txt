find_package(simdjson CONFIG REQUIRED)
nyala_add_component(ingest DEPENDS nyala_interchange pq rdkafka simdjson::simdjson)
