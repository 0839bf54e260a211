#pragma once

#include "bench/operation.h"

namespace keelkv::bench {

// Settlements and trades across slots. An item is a group of kSettlementPlayerCount players, who
// play and trade only with each other. docs/operators/benchmark.md describes them.
Workload get_settlement_workload(SettlementMethod method);

}  // namespace keelkv::bench
