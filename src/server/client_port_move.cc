// The steps of balancing/port_move.h that change a ClientPort.
#include "server/client_port.h"
#include "server/port_context.h"

namespace keelkv::server {

void ClientPort::pause_sessions() {
  is_moving_ = true;
  listeners_.detach_sockets();
  for (const auto& [id, session] : sessions_) session->pause_for_move();
}

bool ClientPort::detach_sockets() {
  const auto is_idle = [](const auto& entry) { return entry.second->is_idle(); };
  if (!std::ranges::all_of(sessions_, is_idle)) return false;
  bool are_detached = true;
  for (const auto& [id, session] : sessions_) are_detached &= session->detach_socket();
  return are_detached;
}

MovedCopy ClientPort::leave_worker() {
  replace_shard(nullptr);
  MovedCopy moved_copy = copy_->take_state();
  copy_.reset();
  // Destroying the copy has woken the sessions that waited for it.
  for (const auto& [id, session] : sessions_) session->leave_worker();
  deferred_work_.reset();
  return moved_copy;
}

void ClientPort::join_worker(Worker& worker, MovedCopy moved_copy) {
  worker_ = &worker;
  context_->offload_thread.set_loop(worker.get_loop());
  deferred_work_.emplace(*this);
  copy_ = std::make_unique<ShardCopy>(*this, std::move(moved_copy));
  replace_shard(&copy_->get_shard());
}

void ClientPort::resume_sessions() {
  is_moving_ = false;
  listeners_.attach_sockets(worker_->get_loop());
  update_listeners();
  for (const auto& [id, session] : sessions_) session->resume_after_move();
  if (copy_) copy_->finish_move();
  schedule_retry_of_blocked_commands();
}

}  // namespace keelkv::server
