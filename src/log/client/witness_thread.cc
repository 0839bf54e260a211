#include "log/client/witness_thread.h"

#include <pthread.h>
#include <sys/mman.h>

#include <condition_variable>

#include "base/logging.h"
#include "log/storage/posix_file_system.h"

namespace keelkv::log {
namespace {

constexpr std::string_view kNamePrefix = "keelkv-witness-v1-";

std::shared_ptr<WitnessMemory> map_memory(const SharedMemoryKey& key,
                                          const Result<std::unique_ptr<FileSystem>>& directory) {
  if (!directory) {
    log_warning("cannot store the witness, so a reboot will erase it; set the node's directory: {}",
                directory.error().message);
    // The process that has locked the directory may be using the shared memory too.
    if (directory.error().code == ErrorCode::kAlreadyExists)
      return std::make_shared<WitnessMemory>();
  }
  Result<std::shared_ptr<WitnessMemory>> memory = map_shared_memory<WitnessMemory>(
      get_shared_memory_name(kNamePrefix, key), /*may_create=*/true);
  if (memory) return *std::move(memory);
  log_warning("the witness has no shared memory, so a restart will count as a reboot: {}",
              memory.error().message);
  return std::make_shared<WitnessMemory>();
}

}  // namespace

WitnessThread::WitnessThread(const SharedMemoryKey& key)
    : file_system_(open_data_directory(key.directory)),
      memory_(map_memory(key, file_system_)),
      store_(std::string(key.node_name), *memory_, file_system_ ? file_system_->get() : nullptr),
      thread_([this](const std::stop_token& stop_token) { run_writes(stop_token); }) {}

void WitnessThread::run_writes(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "witness");
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  for (bool is_last = false; !is_last;) {
    is_last = condition.wait_for(lock, stop_token, WitnessStore::kWriteInterval,
                                 [&stop_token] { return stop_token.stop_requested(); });
    store_.write_file();
  }
}

void remove_witness_memory(const SharedMemoryKey& key) {
  shm_unlink(get_shared_memory_name(kNamePrefix, key).c_str());
}

}  // namespace keelkv::log
