# Defines keelkv_release with profile-guided and link-time optimization of the request path. The
# build compiles that code with counters, runs scripts/train-profile on it, and compiles it again.
# See journal/profile-guided-build.md.
set(profiled_modules base io resp client router log store commands shard server)
set(profile_directory ${PROJECT_BINARY_DIR}/profile)

foreach(module IN LISTS keelkv_modules)
  if(module IN_LIST profiled_modules)
    list(APPEND profiled_sources ${${module}_shared_sources} ${${module}_variant_sources})
  else()
    list(APPEND unprofiled_objects $<TARGET_OBJECTS:${module}_objects>)
    list(APPEND unprofiled_variant_sources ${${module}_variant_sources})
  endif()
endforeach()

# GCC derives the name of a profile, and the IDs of the functions in it, from -dumpbase.
foreach(source IN LISTS profiled_sources)
  file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${source})
  string(MAKE_C_IDENTIFIER ${relative_path} name)
  set_property(SOURCE ${source} APPEND PROPERTY COMPILE_OPTIONS
    "$<$<BOOL:$<TARGET_PROPERTY:IS_PROFILED>>:-dumpbase$<SEMICOLON>${profile_directory}/${name}>")
endforeach()

function(add_release_objects name)
  add_library(${name} OBJECT EXCLUDE_FROM_ALL ${ARGN})
  target_link_libraries(${name} PRIVATE keelkv_dependencies)
  target_compile_definitions(${name} PRIVATE KEELKV_HAS_INJECTION=0)
  set_target_properties(${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
endfunction()

# The arguments after `name` are compiler options. ccache does not know this profile's location.
function(add_profiled_objects name)
  add_release_objects(${name} ${profiled_sources})
  target_compile_options(${name} PRIVATE -fno-plt ${ARGN})
  target_precompile_headers(${name} PRIVATE ${common_headers})
  set_target_properties(${name} PROPERTIES IS_PROFILED ON CXX_COMPILER_LAUNCHER "")
endfunction()

add_release_objects(unprofiled_variant_objects ${unprofiled_variant_sources})
target_precompile_headers(unprofiled_variant_objects REUSE_FROM source_headers)
add_library(keelkv_unprofiled STATIC EXCLUDE_FROM_ALL ${unprofiled_objects}
            $<TARGET_OBJECTS:unprofiled_variant_objects>)
target_link_libraries(keelkv_unprofiled PUBLIC keelkv_dependencies PRIVATE keelkv_schemas)

add_profiled_objects(training_objects -fprofile-generate)
add_executable(keelkv_training EXCLUDE_FROM_ALL src/main.cc cmake/training_exit.cc)
target_link_libraries(keelkv_training PRIVATE training_objects keelkv_unprofiled)
target_link_options(keelkv_training PRIVATE -fprofile-generate LINKER:--wrap=_Exit)
set_target_properties(keelkv_training PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

# Every optimized object includes this empty header, so a new profile outdates all of them.
set(profile_stamp ${PROJECT_BINARY_DIR}/profile_stamp.h)
add_custom_command(
  OUTPUT ${profile_stamp}
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/train-profile $<TARGET_FILE:keelkv_training>
          ${profile_directory}
  COMMAND ${CMAKE_COMMAND} -E touch ${profile_stamp}
  DEPENDS keelkv_training scripts/train-profile
  COMMENT "Running a local cluster to record a profile")
add_custom_target(profile DEPENDS ${profile_stamp})

# Threads update the counters without locks, and code that the training missed must stay fast.
set(optimization_options -flto=auto -fprofile-use -fprofile-correction -fprofile-partial-training
                         --param=hot-bb-count-ws-permille=999 -Wno-missing-profile)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # With a profile GCC inlines copies as `rep movsq`, which is slower than glibc's for short ones.
  list(APPEND optimization_options -mstringop-strategy=libcall)
endif()
add_profiled_objects(optimized_objects ${optimization_options})
target_precompile_headers(optimized_objects PRIVATE ${profile_stamp})
add_dependencies(optimized_objects profile)

add_library(keelkv_release INTERFACE)
add_dependencies(keelkv_release optimized_objects)
target_link_libraries(keelkv_release INTERFACE
  $<FILTER:$<TARGET_OBJECTS:optimized_objects>,EXCLUDE,gch$> keelkv_unprofiled)
target_link_options(keelkv_release INTERFACE ${optimization_options}
                    LINKER:-z,keep-text-section-prefix)
