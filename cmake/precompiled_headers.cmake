# Compiles the third-party headers that most files include once for each build directory.
set(common_headers
    <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
    <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h>
    <absl/functional/function_ref.h> <boost/intrusive/list.hpp> <boost/pfr/core.hpp>
    <fmt/format.h> <fmt/ranges.h>
    <algorithm> <array> <atomic> <chrono> <condition_variable> <deque> <expected> <filesystem>
    <functional> <future> <list> <map> <memory> <mutex> <optional> <random> <ranges> <set> <span>
    <string> <thread> <variant> <vector>)

# Defines target `name`, for REUSE_FROM, with `common_headers` and the headers that follow `name`.
function(add_precompiled_headers name)
  file(CONFIGURE OUTPUT ${name}.cc CONTENT "")
  add_library(${name} OBJECT ${PROJECT_BINARY_DIR}/${name}.cc)
  target_link_libraries(${name} PRIVATE keelkv_dependencies)
  target_precompile_headers(${name} PRIVATE ${common_headers} ${ARGN})
endfunction()

add_precompiled_headers(source_headers)
