#include "shard/group_replayer.h"

#include "base/injection.h"
#include "base/threshold.h"
#include "base/work_monitor.h"

namespace keelkv::shard {

Status GroupReplayer::Assembly::apply_records(const std::vector<std::string>& records) {
  store::Fragment fragment;
  for (const std::string& record : records) {
    KEELKV_RETURN_IF_ERROR(decode_fragment_record(record, fragment));
    if (fragment.kind == store::Fragment::Kind::kSection) {
      announce_allocation(fragment.effects.size());
    }
    KEELKV_RETURN_IF_ERROR(fork.apply_fragment(fragment));
  }
  return {};
}

Status GroupReplayer::apply_record(store::Database& database, std::string_view record) {
  const RecordType type = get_record_type(record);
  if (has_open_group() == (type == RecordType::kGroupBegin)) {
    return make_error(ErrorCode::kCorruption, "a record of type {:#04x} is {} a record group",
                      std::to_underlying(type), has_open_group() ? "inside" : "outside");
  }
  if (type == RecordType::kGroupBegin) {
    KEELKV_ASSIGN_OR_RETURN(ForkKeys keys, decode_begin_record(record));
    assembly_ = std::make_shared<Assembly>(database, keys);
    group_ = std::make_unique<RecordGroup>(database, std::move(keys.locked));
  } else if (type == RecordType::kGroupCommit) {
    return commit_group(database, record.substr(1));
  } else if (type == RecordType::kGroupAbort) {
    reach_injection_point("shard_group_aborted");
    discard_group();
  } else if (type == RecordType::kGroupPrepare) {
    is_prepared_ = true;
  } else if (assembly_) {
    waiting_records_.emplace_back(record);
    waiting_bytes_ += record.size();
    continue_assembly();
  }
  return {};
}

void GroupReplayer::continue_assembly() {
  if (!assembly_ || assembly_->is_running) return;
  if (!assembly_->status) {
    assembly_status_ = assembly_->status;
    group_->set_fork_bytes(0);
    return discard_assembly();
  }
  group_->set_fork_bytes(assembly_->fork.get_built_bytes());
  if (waiting_records_.empty()) return;
  limits_.report_memory();
  assembly_->is_running = true;
  waiting_bytes_ = 0;
  task_runner_([assembly = assembly_, records = std::exchange(waiting_records_, {}),
                run_replay = limits_.run_replay] {
    assembly->status = run_replay([&] { return assembly->apply_records(records); });
    assembly->is_running = false;
  });
}

bool GroupReplayer::is_behind() const {
  if (!assembly_) return false;
  const Threshold max_bytes{"waiting_fragment_bytes", limits_.max_waiting_bytes, 0, 4 * kKiB};
  return is_prepared_ ? assembly_->is_running || waiting_bytes_ > 0
                      : waiting_bytes_ > max_bytes.get();
}

// `effects` are those that the primary executed together with the commit.
Status GroupReplayer::commit_group(store::Database& database, std::string_view effects) {
  KEELKV_RETURN_IF_ERROR(assembly_status_);
  if (assembly_ && is_prepared_ && !is_behind()) {
    KEELKV_RETURN_IF_ERROR(assembly_->status);
    group_->stage_changes(assembly_->fork);
  }
  if (!group_->get_changes()) {
    return make_error(ErrorCode::kCorruption, "a record group commits an incomplete result");
  }
  reach_injection_point(assembly_ ? "shard_group_replayed" : "shard_adopted_group_committed");
  group_->get_changes()->install_committed();
  discard_group();
  return database.apply_record(effects);
}

void GroupReplayer::discard_assembly() {
  // The fork may hold the last reference to a large value.
  if (assembly_) task_runner_([assembly = std::move(assembly_)] {});
  waiting_records_.clear();
  waiting_bytes_ = 0;
}

void GroupReplayer::discard_group() {
  discard_assembly();
  group_.reset();
  assembly_status_ = {};
  is_prepared_ = false;
}

}  // namespace keelkv::shard
