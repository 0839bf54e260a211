# One static library per directory of src/. A module depends only on those before it in this list.
set(keelkv_modules base io resp client router config log store rdb commands shard control server transfer
                   backup migration bench cli)

# Each module has two variants: keelkv_MODULE for tests, with the injection points of
# base/injection.h and the variable limits of base/threshold.h, and keelkv_MODULE_release without
# them. They share all other object files.
set(lower_module "")
foreach(module IN LISTS keelkv_modules)
  file(GLOB_RECURSE shared_sources CONFIGURE_DEPENDS src/${module}/*.cc)
  set(variant_sources "")
  foreach(source IN LISTS shared_sources)
    file(STRINGS ${source} injection_include REGEX "#include \"base/(injection|threshold).h\"")
    if(injection_include)
      list(APPEND variant_sources ${source})
      list(REMOVE_ITEM shared_sources ${source})
    endif()
  endforeach()
  set(${module}_shared_sources ${shared_sources})
  set(${module}_variant_sources ${variant_sources})
  add_library(${module}_objects OBJECT ${shared_sources})
  target_link_libraries(${module}_objects PRIVATE keelkv_dependencies)
  target_precompile_headers(${module}_objects REUSE_FROM source_headers)

  foreach(suffix IN ITEMS "" _release)
    set(library keelkv_${module}${suffix})
    add_library(${library} STATIC $<TARGET_OBJECTS:${module}_objects> ${variant_sources})
    target_compile_definitions(${library} PRIVATE KEELKV_HAS_INJECTION=$<STREQUAL:${suffix},>)
    target_precompile_headers(${library} REUSE_FROM source_headers)
    if(lower_module)
      target_link_libraries(${library} PUBLIC keelkv_${lower_module}${suffix})
    else()
      target_link_libraries(${library} PUBLIC keelkv_dependencies PRIVATE keelkv_schemas)
    endif()
  endforeach()
  # The linters check each file once.
  set_target_properties(keelkv_${module}_release PROPERTIES EXPORT_COMPILE_COMMANDS OFF
                                                            EXCLUDE_FROM_ALL ON)
  set(lower_module ${module})
endforeach()
