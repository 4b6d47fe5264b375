nyala_add_component(server DEPENDS nyala_protocol nyala_replication OpenSSL::SSL)
