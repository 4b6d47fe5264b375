find_package(Arrow CONFIG REQUIRED)
find_package(ArrowCompute CONFIG REQUIRED)
nyala_add_component(interchange DEPENDS nyala_client Arrow::arrow_shared ArrowCompute::arrow_compute_shared)
