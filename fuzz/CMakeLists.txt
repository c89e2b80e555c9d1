# libFuzzer targets; see fuzz/run and fuzz/explore.
add_custom_target(fuzzers)
foreach(name api cluster document fields folder frames http input listing mixture snappy weave
             worker)
  add_executable(fuzz_${name} EXCLUDE_FROM_ALL ${name}.cc)
  target_compile_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
  target_link_libraries(fuzz_${name} PRIVATE eshuf_fakes)
  add_dependencies(fuzzers fuzz_${name})
endforeach()
target_link_libraries(fuzz_snappy PRIVATE snappy)
target_sources(fuzz_cluster PRIVATE ../sim/script.cc)
