# Parquet needs Apache Arrow, which Debian 12 lacks. scripts/build installs conda-forge's build into
# the folder `arrow` of the build. Without that folder, all but eshuf-arrow is built.
file(STRINGS cmake/arrow-version ESHUF_ARROW_VERSION)
target_compile_definitions(eshuf_cli PRIVATE ESHUF_ARROW_VERSION="${ESHUF_ARROW_VERSION}")
# Releases with one name for their library have one binary interface: 25.0.x is libparquet.so.2500.
string(REGEX REPLACE "^([0-9]+)\\.([0-9])\\..*" "libparquet.so.\\10\\2" eshuf_parquet_library
       ${ESHUF_ARROW_VERSION})
set_source_files_properties(src/app/cli/arrow_program.cc PROPERTIES
  COMPILE_DEFINITIONS ESHUF_PARQUET_LIBRARY="${eshuf_parquet_library}")
file(GLOB eshuf_arrow_libraries CONFIGURE_DEPENDS
     ${PROJECT_BINARY_DIR}/arrow/lib/libarrow.so ${PROJECT_BINARY_DIR}/arrow/lib/libparquet.so
     ${PROJECT_BINARY_DIR}/arrow/lib/libsnappy.so)
if(NOT eshuf_arrow_libraries)
  set_target_properties(eshuf_arrow PROPERTIES EXCLUDE_FROM_ALL ON EXPORT_COMPILE_COMMANDS OFF)
  return()
endif()

# That folder also has other versions of Debian's headers, so it is searched last.
target_compile_options(eshuf_arrow PRIVATE -idirafter${PROJECT_BINARY_DIR}/arrow/include)

# eshuf once more, with records/arrow in the place of records/input/parquet_library.cc.
add_executable(eshuf-arrow src/app/cli/main.cc)
target_link_libraries(eshuf-arrow PRIVATE
  $<LINK_LIBRARY:WHOLE_ARCHIVE,eshuf_arrow> eshuf_cli ${eshuf_arrow_libraries})
# Arrow loads another version of protobuf, and neither may see the other's symbols.
find_library(PROTOBUF_LITE_ARCHIVE libprotobuf-lite.a REQUIRED)
target_link_options(eshuf-arrow PRIVATE
  LINKER:--exclude-libs,libprotobuf-lite.a LINKER:--allow-shlib-undefined
  LINKER:--whole-archive,${PROTOBUF_LITE_ARCHIVE},--no-whole-archive)
set_target_properties(eshuf-arrow PROPERTIES
  INSTALL_RPATH "$ORIGIN/arrow/lib;$ORIGIN" BUILD_WITH_INSTALL_RPATH ON)
add_dependencies(eshuf eshuf-arrow)
