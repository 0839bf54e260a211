# Compiles the .proto files of src/ into the library keelkv_schemas. See src/base/protobuf.h.
find_program(protoc_executable protoc REQUIRED HINTS /usr/bin)
find_library(protobuf_archive libprotobuf.a REQUIRED)

file(GLOB_RECURSE schema_files CONFIGURE_DEPENDS src/*.proto)
set(schema_directory ${PROJECT_BINARY_DIR}/schemas)
file(MAKE_DIRECTORY ${schema_directory})
foreach(schema_file IN LISTS schema_files)
  file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${schema_file})
  cmake_path(REPLACE_EXTENSION relative_path pb.cc)
  list(APPEND schema_sources ${schema_directory}/${relative_path})
endforeach()
add_custom_command(
  OUTPUT ${schema_sources}
  COMMAND ${protoc_executable} -I ${PROJECT_SOURCE_DIR}/src --cpp_out=${schema_directory}
          ${schema_files}
  DEPENDS ${schema_files})

add_library(keelkv_schemas STATIC ${schema_sources})
target_include_directories(keelkv_schemas PRIVATE ${schema_directory})
target_link_libraries(keelkv_schemas PRIVATE ${protobuf_archive})
