cmake_minimum_required(VERSION 3.25)
project(eshuf VERSION 0.5.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "eshuf needs clang 19 or later: g++ 12 destroys temporaries in co_await twice")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(ESHUF_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -ffunction-sections -fdata-sections)
add_link_options(-fuse-ld=lld -Wl,--gc-sections -Wl,--as-needed)
if(ESHUF_SANITIZE)
  add_compile_options(-fsanitize=${ESHUF_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${ESHUF_SANITIZE})
  add_compile_definitions(ESHUF_SANITIZED)
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)
enable_testing()

eshuf_modules()

add_executable(eshuf src/app/cli/main.cc)
target_link_libraries(eshuf PRIVATE eshuf_cli)
include(cmake/arrow.cmake)

# Programs that are not shipped bring their own build files.
file(GLOB eshuf_extras CONFIGURE_DEPENDS */CMakeLists.txt)
list(FILTER eshuf_extras INCLUDE REGEX "/(sim|bench|tests|fuzz|packaging)/CMakeLists.txt$")
foreach(extra IN LISTS eshuf_extras)
  cmake_path(GET extra PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
