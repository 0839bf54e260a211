cmake_minimum_required(VERSION 3.25)
project(keelkv VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(KEELKV_BUILD_TESTS "Build tests, test tools and microbenchmarks" ON)
option(KEELKV_BUILD_FUZZERS "Build the libFuzzer targets (needs clang)" OFF)
# The Makefile enables this, which makes requests faster. Without it, a change recompiles only its own
# files, as development and the sanitizers need (journal/profile-guided-build.md).
option(KEELKV_PROFILE_GUIDED "Optimize keelkv with the profile of a local cluster (needs GCC)" OFF)
set(KEELKV_SANITIZERS "" CACHE STRING "Value of -fsanitize=, for example address,undefined")

# -Wrestrict and -Wmaybe-uninitialized report false positives inside libstdc++ 12.
add_compile_options(
  -Wall -Wextra -Wno-missing-field-initializers -ffunction-sections -fdata-sections
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-restrict;-Wno-maybe-uninitialized>")
# Below this heap size in KiB, GCC collects no garbage. That saves a quarter of its time.
add_compile_options("$<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=800000>")
add_link_options(-fuse-ld=mold -Wl,--gc-sections)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_compile_options(-march=x86-64-v2)
endif()
if(KEELKV_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${KEELKV_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  # No sanitizer reports the use of an empty std::optional, or an index within a vector's capacity.
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${KEELKV_SANITIZERS})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()
if(KEELKV_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()

include(cmake/dependencies.cmake)
include(cmake/schemas.cmake)
include(cmake/precompiled_headers.cmake)
include(cmake/modules.cmake)
set_source_files_properties(src/base/release.cc PROPERTIES
                            COMPILE_DEFINITIONS KEELKV_VERSION="${PROJECT_VERSION}")

if(KEELKV_PROFILE_GUIDED)
  include(cmake/profile_guided.cmake)
else()
  add_library(keelkv_release ALIAS keelkv_cli_release)
endif()
add_executable(keelkv src/main.cc)
target_link_libraries(keelkv PRIVATE keelkv_release)
install(TARGETS keelkv)

include(cmake/packaging.cmake OPTIONAL)
if(KEELKV_BUILD_TESTS)
  include(cmake/tests.cmake)
endif()
