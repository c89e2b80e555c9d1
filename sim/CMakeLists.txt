set_directory_properties(PROPERTIES LABELS sim)

add_library(eshuf_fakes STATIC EXCLUDE_FROM_ALL
  cluster.cc fake_disk.cc fake_etcd.cc fake_network.cc fleets.cc process.cc world.cc)
target_include_directories(eshuf_fakes PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(eshuf_fakes PUBLIC eshuf_client eshuf_coordinator eshuf_worker)

add_library(eshuf_simulation STATIC EXCLUDE_FROM_ALL
  faults.cc ledger.cc operations.cc reads.cc record_source.cc reference.cc scenario.cc simulation.cc
  fleet_player.cc source_files.cc strikes.cc users.cc)
target_link_libraries(eshuf_simulation PUBLIC eshuf_fakes)

add_executable(simulate EXCLUDE_FROM_ALL main.cc mass_loss.cc sweep.cc)
target_link_libraries(simulate PRIVATE eshuf_simulation)

file(GLOB eshuf_scenarios CONFIGURE_DEPENDS *_test.cc)
add_executable(scenario_test EXCLUDE_FROM_ALL beds.cc churn.cc departures.cc script.cc ${eshuf_scenarios})
target_link_libraries(scenario_test PRIVATE eshuf_simulation GTest::gmock_main)

add_executable(full_job EXCLUDE_FROM_ALL full_job.cc meter.cc stand_in.cc stand_in_blobs.cc
  stand_in_load.cc stand_in_tasks.cc)
target_link_libraries(full_job PRIVATE eshuf_fakes)

add_executable(fault_times EXCLUDE_FROM_ALL beds.cc fault_times.cc store_link.cc)
target_link_libraries(fault_times PRIVATE eshuf_simulation)
target_link_options(fault_times PRIVATE LINKER:--wrap=pread)

add_executable(unsteady EXCLUDE_FROM_ALL beds.cc store_link.cc unsteady.cc)
target_link_libraries(unsteady PRIVATE eshuf_simulation)
target_link_options(unsteady PRIVATE LINKER:--wrap=pread)

add_executable(crowd EXCLUDE_FROM_ALL beds.cc crowd.cc)
target_link_libraries(crowd PRIVATE eshuf_simulation)

add_executable(heal_times EXCLUDE_FROM_ALL beds.cc heal_times.cc)
target_link_libraries(heal_times PRIVATE eshuf_simulation)

add_executable(churn_sweep EXCLUDE_FROM_ALL beds.cc churn.cc churn_sweep.cc script.cc)
target_link_libraries(churn_sweep PRIVATE eshuf_simulation)

add_executable(holder_sets EXCLUDE_FROM_ALL beds.cc holder_sets.cc script.cc)
target_link_libraries(holder_sets PRIVATE eshuf_simulation)

add_executable(reader_waits EXCLUDE_FROM_ALL beds.cc reader_waits.cc)
target_link_libraries(reader_waits PRIVATE eshuf_simulation)

# The simulator has one thread, so the thread sanitizer would take minutes to find nothing in it.
if(ESHUF_SANITIZE STREQUAL "thread")
  return()
endif()

# One test each, since together they would keep one core busy for minutes.
include(GoogleTest)
gtest_discover_tests(scenario_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

add_dependencies(unit_tests churn_sweep crowd fault_times heal_times holder_sets reader_waits simulate scenario_test)
if(ESHUF_SANITIZE)
  add_test(NAME simulator COMMAND simulate --seeds 200 --repeats 10)
else()
  add_test(NAME simulator COMMAND simulate --seeds 900 --repeats 50 --reach-all)
  # Its meter replaces operator new, as the sanitizers do.
  add_dependencies(unit_tests full_job unsteady)
  add_test(NAME crowd COMMAND crowd)
  add_test(NAME mass_loss COMMAND simulate --first 1000000000 --seeds 100 --repeats 5)
  add_test(NAME full_job COMMAND full_job --workers 10 --upkeep)
  add_test(NAME full_job_unsteady COMMAND full_job --workers 24 --loaded --fleet both)
  add_test(NAME unsteady
    COMMAND unsteady borrowed disks cores spot noticed:3 doubling --workers 8 --seconds 4 --limit 20)
  add_test(NAME AJobOnACacheEndsWhileMachinesKeepVanishing
    COMMAND unsteady replaced:2 --workers 8 --seconds 4 --limit 15)
endif()
