find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
find_library(RAPIDCHECK rapidcheck REQUIRED)
pkg_check_modules(Codecs REQUIRED IMPORTED_TARGET libisal liblz4 libzstd zlib)
pkg_check_modules(UriParser REQUIRED IMPORTED_TARGET liburiparser)

add_library(eshuf_dependencies INTERFACE)
target_include_directories(eshuf_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(eshuf_dependencies SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_compile_definitions(eshuf_dependencies INTERFACE ESHUF_VERSION="${PROJECT_VERSION}")
target_link_libraries(eshuf_dependencies INTERFACE
  Boost::headers fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL OpenSSL::Crypto
  PkgConfig::Codecs PkgConfig::UriParser protobuf::libprotobuf-lite Threads::Threads)
