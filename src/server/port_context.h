#pragma once

#include "server/worker.h"
#include "server/worker_offload_thread.h"

namespace keelkv::server {

// The objects that a port's ExecutorContext refers to. The port has its own copies of its worker's
// state, so that those references survive a move to another worker.
struct PortContext {
  explicit PortContext(Worker& worker)
      : users(worker.get_user_directory()),
        settings(worker.get_settings()),
        state(worker.get_state()),
        offload_thread(worker.get_loop()) {}

  UserDirectory users;
  RuntimeSettings settings;
  SharedState state;
  WorkerOffloadThread offload_thread;
};

}  // namespace keelkv::server
