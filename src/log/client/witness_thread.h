// The WitnessStore as a data node runs it: on its directory and shared memory, with a thread that
// writes the file.
#pragma once

#include <thread>

#include "log/client/witness_store.h"
#include "log/storage/shared_memory.h"

namespace keelkv::log {

class WitnessThread {
 public:
  // A directory or shared memory object that cannot be used causes only a warning.
  explicit WitnessThread(const SharedMemoryKey& key);

  WitnessStore& get_store() { return store_; }

 private:
  void run_writes(const std::stop_token& stop_token);

  const Result<std::unique_ptr<FileSystem>> file_system_;
  const std::shared_ptr<WitnessMemory> memory_;
  WitnessStore store_;
  std::jthread thread_;
};

// Has the effect of a reboot on a stopped data node.
void remove_witness_memory(const SharedMemoryKey& key);

}  // namespace keelkv::log
