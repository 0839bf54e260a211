#include "migration/restore_lock.h"

#include "base/logging.h"
#include "migration/operations.h"
#include "migration/shared_state_restore.h"

namespace keelkv::migration {

// Wraps each write in MIGRATION LOAD. Unlike a live migration, it fails after the client's timeout.
class RestoreLock::Target final : public transfer::ImportTarget {
 public:
  explicit Target(RestoreLock& lock) : lock_(lock), client_(lock.options_) {}

  Status refresh_topology() override { return client_.refresh_topology(); }

  std::vector<Result<resp::Reply>> execute_once(
      std::span<const client::Request> requests) override {
    std::vector<Result<resp::Reply>> replies =
        client_.execute_once(make_loads({requests.begin(), requests.end()}));
    for (Result<resp::Reply>& reply : replies) {
      if (!reply) mark_space_error_as_transient(reply.error());
    }
    return replies;
  }

  Status execute_idempotent(std::vector<client::Request> requests) override {
    if (requests.size() == 1 && requests[0].command[0] == "UNLINK") {
      const std::lock_guard guard(lock_.deletions_mutex_);
      lock_.deletions_.push_back(requests[0]);
    }
    requests = make_loads(std::move(requests));
    return retry_without_space([&]() -> Status {
      KEELKV_RETURN_IF_ERROR(client_.execute_idempotent(requests));
      return {};
    });
  }

  Result<std::vector<resp::Reply>> execute_on_all_shards(const client::Command& command) override {
    return client_.execute_on_all_shards(command);
  }

  Status write_to_all_shards(std::span<const client::Command> commands) override {
    const auto make_requests = [&](Slot slot) {
      std::vector<client::Request> requests;
      for (const client::Command& command : commands) requests.push_back({slot, command});
      return make_loads(std::move(requests));
    };
    return retry_without_space([&] { return execute_on_each_shard(client_, make_requests); });
  }

  Status retry_while_unavailable(const std::function<Status()>& attempt) override {
    return client_.retry_while_unavailable(attempt);
  }

 private:
  std::vector<client::Request> make_loads(std::vector<client::Request> requests) const {
    for (client::Request& request : requests) {
      if (request.command[0] != "TIME")
        request = lock_.writer_->make_load_request(std::move(request));
    }
    return requests;
  }

  // The cluster frees the memory of its deleted keys in the background.
  Status retry_without_space(const std::function<Status()>& attempt) {
    return client_.retry_while_unavailable([&] {
      Status status = attempt();
      if (!status) mark_space_error_as_transient(status.error());
      return status;
    });
  }

  RestoreLock& lock_;
  client::ClusterClient client_;
};

Error make_takeover_error() {
  return make_error(ErrorCode::kAlreadyExists, "another restore has taken over the cluster")
      .error();
}

Status RestoreLock::connect() {
  KEELKV_RETURN_IF_ERROR(client_.refresh_topology());
  options_.fallback_endpoints = client_.get_known_addresses();
  KEELKV_RETURN_IF_ERROR(update_restore_order(client_, [this](RestoreOrder& order) {
    run_number_ = ++order.last_run_number;
    return Status();
  }));
  return {};
}

Status RestoreLock::exclude_earlier_runs() {
  KEELKV_RETURN_IF_ERROR(update_restore_order(client_, [this](RestoreOrder& order) -> Status {
    if (order.min_owner_number > run_number_) return std::unexpected(make_takeover_error());
    order.min_owner_number = run_number_;
    return {};
  }));
  return {};
}

bool RestoreLock::is_displaced() {
  const Result<RestoreOrder> order =
      update_restore_order(client_, [](RestoreOrder& /*order*/) { return Status(); });
  return order && order->min_owner_number > run_number_;
}

Status RestoreLock::check_ownership() {
  KEELKV_ASSIGN_OR_RETURN(const Control control, read_control(client_));
  if (control.owner_id != owner_id_) return std::unexpected(make_takeover_error());
  return {};
}

Status RestoreLock::change_phase(client::ClusterClient& client, Phase phase) {
  KEELKV_ASSIGN_OR_RETURN(control_, update_control(client, [&](Control& control) -> Status {
                            if (control.owner_id != owner_id_)
                              return std::unexpected(make_takeover_error());
                            control.phase = phase;
                            return {};
                          }));
  return {};
}

Status RestoreLock::lock_slots() {
  std::vector<client::Request> requests;
  for (const Slot slot : list_all_slots()) {
    requests.push_back(make_slot_request("BEGIN", slot, {control_.migration_id}));
    requests.back().command.emplace_back("RESTORE");
  }
  const Result<std::vector<resp::Reply>> replies = client_.execute_idempotent(std::move(requests));
  if (replies) return {};
  Error error = replies.error();
  if (error.message.contains("wrong number of arguments"))
    error.message += "; upgrade every node, and run `keelkv cluster finalize-upgrade`";
  return std::unexpected(std::move(error));
}

Status RestoreLock::take_ownership() {
  KEELKV_ASSIGN_OR_RETURN(
      control_, update_control(client_, [&](Control& control) -> Status {
        KEELKV_RETURN_IF_ERROR(exclude_earlier_runs());
        if (control.phase == Phase::kNone)
          control = {.phase = Phase::kRestoreLocking, .migration_id = generate_id()};
        if (control.phase != Phase::kRestoreLocking && control.phase != Phase::kRestoreLoading)
          return make_error(ErrorCode::kAlreadyExists, "{}", describe_phase(control.phase));
        control.owner_id = owner_id_;
        ++control.epoch;
        return {};
      }));
  if (control_.phase != Phase::kRestoreLoading) return {};
  return delete_earlier_temporary_users(client_, run_number_);
}

Status RestoreLock::acquire(const std::function<Status()>& check_contents) {
  KEELKV_RETURN_IF_ERROR(take_ownership());
  if (control_.phase == Phase::kRestoreLoading) return {};
  // A later run may have begun and ended between the read of the control entry and its swap.
  Status status = exclude_earlier_runs();
  if (status) status = lock_slots();
  if (status) status = check_contents();
  if (status) return {};
  if (const Status unlocked = release(client_); !unlocked) {
    log_warning("the cluster may refuse writes until `keelkv restore --abort`: {}",
                unlocked.error().message);
  }
  return status;
}

Status RestoreLock::delete_contents(const std::function<Status()>& prepare_load) {
  writer_.emplace(client_, control_, std::stop_token());
  KEELKV_RETURN_IF_ERROR(writer_->acquire(list_all_slots()));
  KEELKV_RETURN_IF_ERROR(change_phase(client_, Phase::kRestoreLoading));
  KEELKV_RETURN_IF_ERROR(reset_slots());
  if (prepare_load) KEELKV_RETURN_IF_ERROR(prepare_load());
  const std::array<client::Command, 2> flushes{{{"FUNCTION", "FLUSH"}, {"SCRIPT", "FLUSH"}}};
  KEELKV_RETURN_IF_ERROR(open_target()->write_to_all_shards(flushes));
  // This fences a delayed flush.
  return reset_slots();
}

Status RestoreLock::reset_slots() {
  for (const Slot slot : list_all_slots()) writer_->add_reset(slot, {.generation = control_.epoch});
  return writer_->flush();
}

std::unique_ptr<transfer::ImportTarget> RestoreLock::open_target() {
  return std::make_unique<Target>(*this);
}

Status RestoreLock::finish_load() {
  for (client::Request& deletion : deletions_) writer_->add_block(std::move(deletion));
  return writer_->flush();
}

Status RestoreLock::release(client::ClusterClient& client) {
  KEELKV_RETURN_IF_ERROR(change_phase(client, Phase::kRestoreUnlocking));
  return end_migration(client, control_);
}

Result<Phase> abort_restore(const client::ClusterOptions& options) {
  RestoreLock lock(options);
  client::ClusterClient& client = lock.get_client();
  KEELKV_RETURN_IF_ERROR(lock.connect());
  // A run that is still rebuilding its shards has no control entry yet.
  KEELKV_RETURN_IF_ERROR(lock.exclude_earlier_runs());
  KEELKV_ASSIGN_OR_RETURN(const Control control, read_control(client));
  if (!is_restore(control.phase))
    return make_error(ErrorCode::kNotFound, "no restore is in progress");
  if (control.phase == Phase::kRestoreUnlocking) {
    KEELKV_RETURN_IF_ERROR(end_migration(client, control));
    return control.phase;
  }
  KEELKV_RETURN_IF_ERROR(lock.take_ownership());
  const Phase phase = lock.get_phase();
  if (phase == Phase::kRestoreLoading) KEELKV_RETURN_IF_ERROR(lock.delete_contents());
  KEELKV_RETURN_IF_ERROR(lock.release(client));
  return phase;
}

}  // namespace keelkv::migration
