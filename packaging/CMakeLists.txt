# The .deb and the tarball, and the program of the platform wheel. scripts/package makes them.
add_executable(describe describe.cc)
target_link_libraries(describe PRIVATE eshuf_cli)
add_custom_command(OUTPUT eshuf.1.gz eshuf.bash
  COMMAND describe eshuf.1 eshuf.bash
  COMMAND gzip -9nf eshuf.1
  DEPENDS describe)
add_custom_target(manual ALL DEPENDS eshuf.1.gz eshuf.bash)

# The programs that are shipped must start on RHEL 9. They name libgcrypt's own library too, or it
# would not be sought beside them.
foreach(program eshuf eshuf-arrow)
  if(TARGET ${program})
    target_sources(${program} PRIVATE older_libstdcxx.cc)
    target_link_options(${program} PRIVATE
      LINKER:--wrap=_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE
      LINKER:--push-state,--no-as-needed,-lgpg-error,--pop-state)
  endif()
endforeach()

# eshuf finds etcd beside itself, so the two share a folder that is not on the PATH.
set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME program)
set_target_properties(eshuf PROPERTIES INSTALL_RPATH $ORIGIN BUILD_WITH_INSTALL_RPATH ON)
install(TARGETS eshuf DESTINATION lib/eshuf)
install(PROGRAMS ${PROJECT_BINARY_DIR}/etcd DESTINATION lib/eshuf)
if(TARGET eshuf-arrow)
  # Arrow's libraries take 300 MB, so they stay out. eshuf names the command that installs them.
  install(TARGETS eshuf-arrow DESTINATION lib/eshuf)
endif()
file(CREATE_LINK ../lib/eshuf/eshuf ${CMAKE_CURRENT_BINARY_DIR}/eshuf SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/eshuf DESTINATION bin)

install(FILES ${CMAKE_CURRENT_BINARY_DIR}/eshuf.1.gz DESTINATION share/man/man1)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/eshuf.bash
        DESTINATION share/bash-completion/completions RENAME eshuf)
install(FILES eshuf.service DESTINATION lib/systemd/system)

set(doc share/doc/eshuf)
install(FILES ../README.md ../CHANGELOG.md ../ADVISORIES.md eshuf.sbatch alerts.yml dashboard.json
        DESTINATION ${doc})
install(DIRECTORY helm DESTINATION ${doc}/packaging)
install(DIRECTORY ../docs ../examples ../journal DESTINATION ${doc} PATTERN __pycache__ EXCLUDE)
install(FILES ../LICENSE DESTINATION ${doc} RENAME copyright)
install(FILES ${PROJECT_BINARY_DIR}/etcd-server/usr/share/doc/etcd-server/copyright
        DESTINATION ${doc}/licenses RENAME etcd)
foreach(package libcli11-dev libfmt9 libgcrypt20 libgpg-error0 libisal2 libprotobuf-lite32
                libsnappy1v5 liburiparser1 libxxhash-dev libzstd1 nlohmann-json3-dev)
  install(FILES /usr/share/doc/${package}/copyright DESTINATION ${doc}/licenses RENAME ${package})
endforeach()

# The tarball and the wheel bring all libraries but those of C, C++ and OpenSSL, which knows the
# system's authorities. The .deb depends on them instead.
foreach(library libfmt.so.9 libgcrypt.so.20 libgpg-error.so.0 libisal.so.2 libprotobuf-lite.so.32
                libsnappy.so.1 liburiparser.so.1 libzstd.so.1)
  file(REAL_PATH /usr/lib/${CMAKE_LIBRARY_ARCHITECTURE}/${library} file)
  install(FILES ${file} DESTINATION lib/eshuf RENAME ${library} COMPONENT libraries)
endforeach()
set(CPACK_PROJECT_CONFIG_FILE ${CMAKE_CURRENT_SOURCE_DIR}/cpack.cmake)

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The eshuf maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "shuffles training data, on one machine or a cluster")
set(CPACK_PACKAGE_DESCRIPTION "Every record comes out exactly once, the same input and seed give the
same bytes, and every order is equally likely. Includes a private etcd.")
set(CPACK_PACKAGE_FILE_NAME eshuf-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION science)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${PROJECT_BINARY_DIR}/arrow/lib)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, passwd")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/postinst)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
