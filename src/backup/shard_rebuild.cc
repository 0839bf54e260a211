#include "backup/shard_rebuild.h"

#include "base/logging.h"
#include "base/protobuf.h"
#include "shard/divergence_monitor.h"
#include "shard/record.h"
#include "shard/snapshot_format.h"
#include "store/effects.h"
#include "store/keyspace_reader.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kScanCount = 1000;
constexpr std::size_t kLoadThreadCount = 16;

Result<std::unique_ptr<store::Database>> load_base(Archive& archive, const ReplayPlan& plan,
                                                   const KeyFilter& key_filter) {
  if (!plan.base.snapshot) return std::make_unique<store::Database>();
  KEELKV_ASSIGN_OR_RETURN(const auto download,
                          archive.open_snapshot(plan.shard, *plan.base.snapshot));
  std::atomic<std::uint32_t> percent = 0;
  shard::SectionFilter filter;
  if (!key_filter.keeps_all_keys())
    filter = [&](std::string_view effects) { return remove_other_keys(effects, key_filter); };
  return shard::load_database(*download, kLoadThreadCount, percent, {}, filter);
}

}  // namespace

RebuiltShard::RebuiltShard(Archive& archive, const ReplayPlan& plan,
                           std::unique_ptr<store::Database> database, KeyFilter filter)
    : archive_(archive),
      plan_(plan),
      database_(std::move(database)),
      filter_(std::move(filter)),
      applied_lsn_(plan.base.get_lsn()),
      ownership_(plan.initial_slots) {
  load_ownership();
}

Result<RebuiltShard> RebuiltShard::rebuild_to(Archive& archive, const ReplayPlan& plan, Lsn lsn,
                                              const KeyFilter& filter,
                                              const LockResolver& resolve_lock) {
  KEELKV_ASSIGN_OR_RETURN(std::unique_ptr<store::Database> database,
                          load_base(archive, plan, filter));
  RebuiltShard shard(archive, plan, std::move(database), filter);
  Status status = shard.replay_to(lsn);
  if (status && resolve_lock) status = shard.release_locks(resolve_lock);
  if (!status && status.error().code == ErrorCode::kCancelled && !filter.keeps_all_keys()) {
    log_info("shard {}: rebuilding all slots, because {}", plan.shard, status.error().message);
    return rebuild_to(archive, plan, lsn, {}, resolve_lock);
  }
  KEELKV_RETURN_IF_ERROR(status);
  // As on a replica, the log is the source of truth.
  if (shard.digest_mismatch_lsn_ != 0) {
    log_warning("shard {}: the primary's state differed from its log at lsn {}", plan.shard,
                shard.digest_mismatch_lsn_);
  }
  return shard;
}

Result<std::vector<RebuiltShard::Handover>> RebuiltShard::find_arrivals(SlotSet slots) {
  std::vector<Handover> arrivals;
  while (slots.any() && applied_lsn_ < plan_.base.last_lsn) {
    KEELKV_RETURN_IF_ERROR(replay_to(plan_.base.last_lsn, slots));
    arrivals.push_back(
        {get_finished_move_id(), plan_.shard, get_served_slots() & slots, applied_lsn_});
    slots &= ~get_served_slots();
  }
  return arrivals;
}

Status RebuiltShard::replay_to(Lsn lsn, const SlotSet& awaited_slots) {
  const bool awaits_slots = awaited_slots.any();
  bool owns_awaited_slot = false;
  const Status status = visit_entries(
      archive_, plan_.shard, plan_.objects, applied_lsn_, lsn,
      [&](const log::EntryView& entry, const LogObject&) -> Status {
        KEELKV_RETURN_IF_ERROR(apply_entry(entry));
        owns_awaited_slot = awaits_slots && (get_served_slots() & awaited_slots).any();
        return owns_awaited_slot ? std::unexpected(Error{ErrorCode::kCancelled}) : Status();
      });
  return owns_awaited_slot ? Status() : status;
}

Status RebuiltShard::apply_entry(const log::EntryView& entry) {
  Status status;
  entry.for_each_record([&](Lsn lsn, std::string_view record) {
    if (!status) return;
    const shard::DecodedRecord decoded = shard::decode_record(record);
    if (const auto* group = decoded.find_body<shard::GroupRecord>()) {
      status = apply_group_record(group->bytes);
    } else if (const auto* body = decoded.find_body<shard::EffectsRecord>()) {
      status = apply_effects(body->effects);
    } else if (const auto* digest = decoded.find_body<shard::DigestRecord>();
               digest != nullptr && has_all_keys_) {
      digest_mismatch_lsn_ = shard::matches_digest_record(digest->bytes, *database_) ? Lsn() : lsn;
    }
  });
  KEELKV_RETURN_IF_ERROR(status);
  while (database_->has_background_work()) database_->run_background_step();
  applied_lsn_ = entry.get_last_lsn();
  load_ownership();
  return {};
}

Status RebuiltShard::apply_group_record(std::string_view record) {
  if (shard::get_record_type(record) == shard::RecordType::kGroupBegin) {
    KEELKV_ASSIGN_OR_RETURN(const shard::ForkKeys keys, shard::decode_begin_record(record));
    const auto is_in_selected_slot = [this](const store::KeyName& key) {
      return filter_.slots[key.table % kSlotCount];
    };
    is_skipping_group_ =
        !keys.locked.empty() && std::ranges::none_of(keys.locked, is_in_selected_slot);
    if (!is_skipping_group_ && !std::ranges::all_of(keys.shared, is_in_selected_slot))
      return make_error(ErrorCode::kCancelled, "a large command has used keys of other slots");
    const auto is_kept = [this](const store::KeyName& key) {
      return key.table < kSlotCount && filter_.keeps_key(key.table, key.name);
    };
    if (filter_.pattern && std::ranges::any_of(keys.locked, is_kept))
      return make_error(ErrorCode::kCancelled, "a large command has written a selected key");
    is_skipping_group_ |= filter_.pattern.has_value();
  }
  if (is_skipping_group_) return {};
  KEELKV_RETURN_IF_ERROR(group_replayer_->apply_record(*database_, record));
  // A group that is open where the replay ends counts as aborted, so its keys stay readable.
  database_->set_locked_keys({});
  return {};
}

Status RebuiltShard::apply_effects(std::string_view effects) {
  if (has_all_keys_) return database_->apply_record(effects);
  KEELKV_ASSIGN_OR_RETURN(const std::string selected, remove_other_keys(effects, filter_));
  return database_->apply_record(selected);
}

Status RebuiltShard::release_locks(const LockResolver& resolve_lock) {
  std::vector<std::string> encoded_locks;
  read_database([&](store::Transaction& transaction) {
    for (const auto& name :
         store::KeyspaceReader(transaction).list_metadata_names(store::kLockNamePrefix))
      encoded_locks.emplace_back(transaction.open_metadata(name).get_string());
    return true;
  });
  for (const std::string& encoded_lock : encoded_locks) {
    KEELKV_ASSIGN_OR_RETURN(const auto lock,
                            ProtobufCodec<store::LockRecord>::decode(encoded_lock));
    KEELKV_ASSIGN_OR_RETURN(const std::optional<std::string> decided_effects, resolve_lock(lock));
    store::EffectWriter deletion;
    deletion.write(store::kMetadataTable, store::make_lock_name(lock.attempt, lock.slot),
                   store::effect::DeleteKey{});
    KEELKV_RETURN_IF_ERROR(apply_effects(deletion.get_bytes()));
    if (decided_effects) KEELKV_RETURN_IF_ERROR(apply_effects(lock.effects + *decided_effects));
  }
  return {};
}

void RebuiltShard::load_ownership() {
  if (!read_database([this](auto& transaction) { return ownership_.load(transaction); })) return;
  for (Handover& departure : departures_) departure.slots &= ~get_served_slots();
  if (const auto& frozen = ownership_.get_state().frozen) {
    departures_.push_back(
        {frozen->attempt.move_id, frozen->peer_shard, make_slot_set(frozen->slots), applied_lsn_});
  }
}

Status RebuiltShard::visit_keys(Slot slot, const std::function<Status(const store::Key&)>& visit) {
  std::uint64_t cursor = 0;
  do {
    KEELKV_RETURN_IF_ERROR(read_database([&](store::Transaction& transaction) -> Status {
      std::vector<store::ScannedKey> keys;
      cursor = store::KeyspaceReader(transaction).scan_keys(cursor, kScanCount, keys, slot);
      for (const store::ScannedKey& key : keys) {
        KEELKV_RETURN_IF_ERROR(visit(transaction.open(key.name)));
      }
      return {};
    }));
  } while (cursor != 0);
  return {};
}

}  // namespace keelkv::backup
