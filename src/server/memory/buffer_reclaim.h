#pragma once

#include "base/memory_budget.h"

namespace keelkv::server {

// Returns the pages of freed buffers to the kernel, and measures the resident memory of `budget`
// again. Those pages otherwise count as used for a second or more, so call this before refusing a
// write. It blocks for about 20 ms per 100 MiB that it frees.
void reclaim_buffer_pages(MemoryBudget& budget);

}  // namespace keelkv::server
