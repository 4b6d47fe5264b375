nyala_add_component(io DEPENDS nyala_common OpenSSL::SSL)
