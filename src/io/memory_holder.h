#pragma once

#include "base/result.h"
#include "io/file_descriptor.h"

namespace keelkv::io {

// Linux frees the memory of a process that has crashed before it closes its sockets, so the peers
// would learn of the crash only after a delay in proportion to the data (journal/failover-time.md).
//
// This starts an idle process that shares the address space and no socket. It exits once the
// returned descriptor is closed, and so is the one that frees the memory.
Result<FileDescriptor> start_memory_holder();

}  // namespace keelkv::io
