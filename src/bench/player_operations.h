#pragma once

#include "bench/operation.h"

namespace keelkv::bench {

// Players of 50 KB, in eleven keys of five types. docs/operators/benchmark.md describes them.
Workload get_player_workload();

}  // namespace keelkv::bench
