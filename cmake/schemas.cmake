# Compiles the .proto files of src/ into the library keelkv_schemas. See src/base/protobuf.h.
find_program(protoc_executable protoc REQUIRED HINTS /usr/bin)
find_library(protobuf_lite_archive libprotobuf-lite.a REQUIRED)

file(GLOB_RECURSE schema_files CONFIGURE_DEPENDS src/*.proto)
set(schema_directory ${PROJECT_BINARY_DIR}/schemas)
file(MAKE_DIRECTORY ${schema_directory})
foreach(schema_file IN LISTS schema_files)
  file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${schema_file})
  cmake_path(REMOVE_EXTENSION relative_path)
  list(APPEND schema_sources ${schema_directory}/${relative_path}.pb.cc)
  list(APPEND schema_headers ${schema_directory}/${relative_path}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${schema_sources} ${schema_headers}
  COMMAND ${protoc_executable} -I ${PROJECT_SOURCE_DIR}/src --cpp_out=lite:${schema_directory}
          ${schema_files}
  DEPENDS ${schema_files})
add_custom_target(schema_headers DEPENDS ${schema_headers})

add_library(keelkv_schemas STATIC ${schema_sources})
add_dependencies(keelkv_schemas schema_headers)
target_include_directories(keelkv_schemas PRIVATE ${schema_directory})
target_link_libraries(keelkv_schemas PRIVATE ${protobuf_lite_archive})

# The generated headers are slow to compile, so only these files can include them.
file(GLOB_RECURSE mapping_sources CONFIGURE_DEPENDS src/protobuf_mappings.cc
     tests/unit/protobuf_conversion_test.cc)
set_source_files_properties(${mapping_sources} PROPERTIES COMPILE_OPTIONS
                            "-isystem;${schema_directory}")
add_dependencies(keelkv_dependencies schema_headers)
