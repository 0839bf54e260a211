#include "server/memory/buffer_reclaim.h"

#include "io/process_memory.h"
#include "store/heap.h"

namespace keelkv::server {

void reclaim_buffer_pages(MemoryBudget& budget) {
  // Most of a sanitizer build's resident memory is the sanitizer's.
  if (KEELKV_USE_JEMALLOC == 0) return;
  store::release_free_buffer_pages();
  budget.record_resident_bytes(io::read_resident_bytes());
}

}  // namespace keelkv::server
