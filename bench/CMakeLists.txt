# Links none of eshuf's own code, so that a mistake there cannot hide from the check.
add_executable(eshuf-bench-data data/check.cc data/generate.cc data/main.cc data/recode.cc
                                data/records.cc)
target_link_libraries(eshuf-bench-data PRIVATE fmt::fmt OpenSSL::Crypto Threads::Threads
                                               PkgConfig::Codecs)

add_executable(eshuf-bench-link epoch/link.cc)
target_link_libraries(eshuf-bench-link PRIVATE eshuf_net)

add_executable(eshuf-bench-picking epoch/picking.cc)
target_link_libraries(eshuf-bench-picking PRIVATE eshuf_worker)
