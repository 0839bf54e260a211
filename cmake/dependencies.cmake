# Third-party libraries. OpenSSL and libcurl are linked dynamically, so that the system's security
# updates reach them. The others are linked statically.
find_package(Threads REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(CURL 7.88 REQUIRED)
find_package(OpenSSL 3 REQUIRED)

add_library(keelkv_dependencies INTERFACE)
target_include_directories(keelkv_dependencies INTERFACE src)
target_include_directories(keelkv_dependencies SYSTEM INTERFACE /usr/include/lua5.1)
target_compile_definitions(keelkv_dependencies INTERFACE SPDLOG_FMT_EXTERNAL TOML_HEADER_ONLY=1)

set(static_library_names lua5.1-cjson lua5.1-bitop lua5.1-c++ zstd)
if(KEELKV_SANITIZERS)
  # The sanitizers replace malloc.
  target_compile_definitions(keelkv_dependencies INTERFACE KEELKV_USE_JEMALLOC=0)
else()
  target_compile_definitions(keelkv_dependencies INTERFACE KEELKV_USE_JEMALLOC=1)
  list(APPEND static_library_names jemalloc_pic)
endif()
foreach(name IN LISTS static_library_names)
  find_library(${name}_archive lib${name}.a REQUIRED)
  list(APPEND archives ${${name}_archive})
endforeach()

# src/commands/scripting/json_library.cc frees the buffers that an interrupted cjson would leak.
target_link_options(keelkv_dependencies INTERFACE
  LINKER:--wrap=strbuf_new,--wrap=strbuf_init,--wrap=strbuf_free)

# Debian's CMake package for Abseil describes only the shared libraries.
find_library(abseil_base_archive libabsl_base.a REQUIRED)
cmake_path(GET abseil_base_archive PARENT_PATH abseil_directory)
file(GLOB abseil_archives ${abseil_directory}/libabsl_*.a)

target_link_libraries(keelkv_dependencies INTERFACE
  ${archives} ${abseil_archives} Boost::headers CURL::libcurl OpenSSL::SSL OpenSSL::Crypto
  Threads::Threads ${CMAKE_DL_LIBS})
