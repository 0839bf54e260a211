# One static library per directory of src/. A module depends only on those before it in this list.
set(keelkv_modules base io resp client config log store rdb commands shard control server transfer
                   migration backup bench cli)

set(lower_library keelkv_dependencies)
foreach(module IN LISTS keelkv_modules)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${module}/*.cc)
  if(sources)
    add_library(keelkv_${module} STATIC ${sources})
    target_link_libraries(keelkv_${module} PUBLIC ${lower_library})
  else()
    add_library(keelkv_${module} INTERFACE)
    target_link_libraries(keelkv_${module} INTERFACE ${lower_library})
  endif()
  set(lower_library keelkv_${module})
endforeach()

# No code names the generated classes: they register themselves, so the linker must keep them all.
target_link_libraries(keelkv_base PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,keelkv_schemas>)
