# What `cmake --install` copies besides the executable, and the Debian package (`make package`).
install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY deploy/ DESTINATION share/keelkv
        PATTERN debian EXCLUDE PATTERN systemd EXCLUDE)
# The manual links to all of these.
install(DIRECTORY docs deploy examples journal spec DESTINATION share/doc/keelkv
        PATTERN debian EXCLUDE PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md LICENSE DESTINATION share/doc/keelkv OPTIONAL)
install(FILES LICENSE DESTINATION share/doc/keelkv RENAME copyright)

# `make portable`: the executable, with every shared library except glibc's in lib/ beside it.
# Unlike DT_RUNPATH, DT_RPATH also applies to the dependencies of those libraries.
add_executable(keelkv_portable EXCLUDE_FROM_ALL src/main.cc)
target_link_libraries(keelkv_portable PRIVATE keelkv_release)
target_link_options(keelkv_portable PRIVATE -Wl,--disable-new-dtags)
set_target_properties(keelkv_portable PROPERTIES
  OUTPUT_NAME keelkv RUNTIME_OUTPUT_DIRECTORY portable-link
  BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH $ORIGIN/lib)
install(TARGETS keelkv_portable
        RUNTIME_DEPENDENCIES PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|resolv)[.]so"
        RUNTIME DESTINATION . COMPONENT portable EXCLUDE_FROM_ALL
        LIBRARY DESTINATION lib COMPONENT portable EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The KeelKV authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Durable in-memory database that speaks Redis Cluster")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "KeelKV acknowledges a write only once it is on disk in two of three sites.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libc6 (>= 2.36), libcurl4 (>= 7.88), libssl3 (>= 3.0)")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS ca-certificates)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${PROJECT_SOURCE_DIR}/deploy/debian/postinst ${PROJECT_SOURCE_DIR}/deploy/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_COMPRESSION_TYPE zstd)
set(CPACK_STRIP_FILES ON)
include(CPack)
