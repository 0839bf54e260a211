// Keeps the data of a process in huge pages. Returning a small free range to the kernel splits the
// huge page around it for good, and jemalloc's own policy soon does that to nearly all of them. See
// journal/allocator.md. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

namespace keelkv::store {

// Stops jemalloc from returning free pages by itself. Call it before starting the threads that
// allocate data, and release_excess_pages() regularly afterwards.
void retain_free_pages();

// Returns all free pages to the kernel if they exceed both 8 MiB and 2% of the heap. May block.
void release_excess_pages();

// The tables of all slots outgrow their cell arrays at the same time. These arrays therefore have
// an arena of their own, which returns free pages without splitting those of the entries.
std::uint64_t* allocate_cell_array(std::size_t cell_count);
void free_cell_array(std::uint64_t* cells);

}  // namespace keelkv::store
