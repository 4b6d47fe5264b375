nyala_add_component(workload DEPENDS nyala_cli nyala_client pq)
