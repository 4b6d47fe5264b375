nyala_add_component(exec DEPENDS nyala_common hwy)
