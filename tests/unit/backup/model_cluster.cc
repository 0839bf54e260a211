#include "unit/backup/model_cluster.h"

#include "shard/record_type.h"
#include "shard/snapshot_format.h"
#include "store/effect_applier.h"
#include "store/snapshot/slot_exporter.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::backup {
namespace {

constexpr std::size_t kKeyCount = 16;
constexpr UnixMilliseconds kMaxMoveSkewMs = 100;

class StoredDownload final : public log::SnapshotDownload {
 public:
  StoredDownload(log::SnapshotIndex index, std::vector<std::string> sections)
      : index_(std::move(index)), sections_(std::move(sections)) {}

  const log::SnapshotIndex& get_index() const override { return index_; }
  Result<std::string> read_section(std::size_t section_index) override {
    return sections_.at(section_index);
  }

 private:
  const log::SnapshotIndex index_;
  const std::vector<std::string> sections_;
};

}  // namespace

class ModelCluster::Connection final : public LogNodeConnection {
 public:
  Connection(ModelCluster& cluster, std::size_t node_index)
      : cluster_(cluster), node_index_(node_index) {}

  Status hold_trimming(const log::HoldTrimming& request) override {
    KEELKV_RETURN_IF_ERROR(check_reachable());
    return cluster_.holds_[node_index_].update_hold(request, cluster_.get_elapsed_time());
  }

  Result<UnixMilliseconds> read_clock() override {
    KEELKV_RETURN_IF_ERROR(check_reachable());
    return cluster_.now_ + cluster_.clock_offsets_[node_index_];
  }

  Result<std::vector<log::LogExtent>> list_logs() override {
    KEELKV_RETURN_IF_ERROR(check_reachable());
    std::vector<log::LogExtent> extents;
    for (const auto& [id, log] : cluster_.logs_) {
      if (const auto& member = log.members[node_index_]) extents.push_back(*member);
    }
    if (!cluster_.reports_cluster_id_) return extents;
    for (log::LogExtent& extent : extents) extent.cluster_id = cluster_.map_.cluster.id;
    return extents;
  }

  Result<std::string> read_entries(const log::ReadEntries& request) override {
    KEELKV_RETURN_IF_ERROR(check_reachable());
    const Log& log = cluster_.logs_.at(request.shard);
    const log::LogExtent extent = log.members[node_index_].value_or(log::LogExtent());
    const Lsn last_lsn = std::min(request.last_lsn, extent.last_lsn);
    if (request.previous.lsn < extent.trim_lsn || request.previous.lsn >= last_lsn) {
      return make_error(ErrorCode::kNotFound, "no entry after lsn {}", request.previous.lsn);
    }
    return log.entries[request.previous.lsn];
  }

 private:
  Status check_reachable() const {
    if (cluster_.is_reachable_ && cluster_.stopped_node_ != node_index_) return {};
    return make_error(ErrorCode::kUnavailable, "node {} is unreachable", node_index_);
  }

  ModelCluster& cluster_;
  const std::size_t node_index_;
};

ModelCluster::ModelCluster(ModelRandom& random, bool has_wrong_timestamps)
    : random_(random), has_wrong_timestamps_(has_wrong_timestamps) {
  for (std::size_t index = 0; index < kKeyCount; ++index)
    history_[fmt::format("key{}", index)] = {{.time = -1}};
  create_log(kSystemShardId);
  std::vector<control::MapChange> changes{create_shard({{0, kSlotCount / 2 - 1}}),
                                          create_shard({{kSlotCount / 2, kSlotCount - 1}})};
  for (const io::PeerAddress& address : list_addresses()) {
    changes.emplace_back(control::NodeRecord{
        .name = address.node, .role = config::NodeRole::kLog, .site = address.site});
  }
  map_.cluster.id = "model";
  changes.emplace_back(map_.cluster);
  change_map(changes);
  replicate_logs();
}

std::set<io::PeerAddress> ModelCluster::list_addresses() {
  return {{"0", "a"}, {"1", "b"}, {"2", "c"}};
}

UnixMilliseconds ModelCluster::draw_timestamp_error() {
  if (!has_wrong_timestamps_ || !random_.draw_chance(15)) return 0;
  return random_.draw_chance(50) ? kHourMs : -kHourMs;
}

UnixMilliseconds ModelCluster::get_clock_error(ShardId id) {
  if (max_clock_error_ms_ == 0) return 0;
  if (!clock_errors_ms_.contains(id))
    clock_errors_ms_[id] = random_.draw_integer(-max_clock_error_ms_, max_clock_error_ms_);
  return clock_errors_ms_[id];
}

ShardId ModelCluster::find_owner(Slot slot) const {
  return std::ranges::find_if(
             shards_, [slot](const auto& shard) { return shard.second.ownership.is_owned(slot); })
      ->first;
}

void ModelCluster::create_log(ShardId id) {
  logs_[id].members.fill(
      log::LogExtent{.shard = id, .is_voting = true, .reports_late_entries = true});
}

control::ShardRecord ModelCluster::create_shard(const std::vector<SlotRange>& slots) {
  const ShardId id = map_.cluster.next_shard_id++;
  shards_.try_emplace(id, slots);
  create_log(id);
  return {.id = id, .state = control::ShardState::kActive, .initial_slots = slots};
}

// Two members store the entry. They learn of its commit only from the next one.
void ModelCluster::append_record(ShardId id, std::string_view record,
                                 UnixMilliseconds timestamp_error_ms) {
  Log& log = logs_.at(id);
  const Lsn lsn = log.entries.size() + 1;
  log.entries.push_back(
      log::encode_entry(epoch_, lsn, now_ + timestamp_error_ms, std::array{record}));
  const std::size_t lagging_node =
      stopped_node_ < kNodeCount ? stopped_node_ : random_.draw_index(kNodeCount + 1);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    if (index == lagging_node) continue;
    log::LogExtent& member = log.members[index].value();
    member.last_lsn = lsn;
    member.commit_lsn = lsn - 1;
  }
  now_ += 2;
}

void ModelCluster::change_map(const std::vector<control::MapChange>& changes) {
  for (const control::MapChange& change : changes) map_.apply_change(change);
  append_record(kSystemShardId, control::encode_map_record(changes), draw_timestamp_error());
}

void ModelCluster::run_transaction(ShardId id, UnixMilliseconds timestamp_error_ms,
                                   const std::function<void(store::Transaction&, Lsn)>& function) {
  Shard& shard = shards_.at(id);
  const Lsn lsn = logs_.at(id).entries.size() + 1;
  store::Transaction& transaction = shard.database.begin({.now_ms = now_, .lsn = lsn});
  function(transaction, lsn);
  const std::string effects(transaction.finish().effects);
  // A restore compares only the digests of digest records.
  const std::string prefix(effects.empty() || !has_digest_prefixes_ ? 0 : shard::kDigestPrefixBytes,
                           static_cast<char>(shard::RecordType::kDigestPrefix));
  append_record(id, prefix + effects, timestamp_error_ms + get_clock_error(id));
  shard.database.mark_committed(lsn);
  shard.ownership.commit(lsn);
}

void ModelCluster::write_record(
    Slot slot, const std::function<void(store::Transaction&, shard::Cause)>& write) {
  const ShardId id = find_owner(slot);
  run_transaction(id, draw_timestamp_error(),
                  [&](store::Transaction& transaction, Lsn lsn) { write(transaction, {id, lsn}); });
}

void ModelCluster::write_key() {
  auto& item = random_.draw_element(history_);
  const KeyVersion version{
      now_, random_.draw_chance(85) ? std::optional(std::to_string(now_)) : std::nullopt};
  item.second.push_back(version);
  const ShardId owner = find_owner(get_key_slot(item.first));
  // An error of a few seconds lies within an object's window. Only the next entry reveals it.
  const bool is_slightly_ahead = has_wrong_timestamps_ && random_.draw_chance(10);
  run_transaction(owner,
                  is_slightly_ahead ? random_.draw_integer(1000, 20'000) : draw_timestamp_error(),
                  [&](store::Transaction& transaction, Lsn) {
                    store::Key key = transaction.open(item.first);
                    if (version.value) return transaction.set_string(key, *version.value);
                    transaction.delete_key(key);
                  });
  if (is_slightly_ahead) append_record(owner, "", 0);
}

void ModelCluster::replicate_logs() {
  for (auto& [id, log] : logs_) {
    if (id != kSystemShardId && !shards_.contains(id)) continue;  // A removed shard has no leader.
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      std::optional<log::LogExtent>& member = log.members[index];
      if (member && index != stopped_node_)
        member->last_lsn = member->commit_lsn = log.entries.size();
    }
  }
}

void ModelCluster::write_snapshot(ShardId id, Log& log) {
  log.snapshot_index = {{log.entries.size(), 1, now_ + draw_timestamp_error()}};
  log.snapshot_index.description.timestamp += get_clock_error(id);
  log.snapshot_sections.clear();
  if (id == kSystemShardId) {
    log.snapshot_sections = {control::encode_map_record(map_.list_records())};
  } else {
    store::SnapshotWriter writer(shards_.at(id).database, {.section_bytes = 64});
    while (!writer.is_complete()) writer.run_step();
    while (const auto section = writer.take_section()) {
      shard::compress_section(section->effects, log.snapshot_sections.emplace_back());
    }
    log.snapshot_index.description.metadata = shard::encode_snapshot_metadata(writer.get_digests());
  }
  for (const std::string& section : log.snapshot_sections) {
    log.snapshot_index.sections.push_back({0, section.size(), compute_checksum(section)});
  }
  now_ += 2;
}

void ModelCluster::take_snapshot() {
  const ShardId chosen_id =
      random_.draw_chance(10) ? kSystemShardId : random_.draw_element(shards_).first;
  if (Log& log = logs_.at(chosen_id); log.entries.size() > log.snapshot_index.description.lsn) {
    write_snapshot(chosen_id, log);
  }
  replicate_logs();
  for (auto& [id, log] : logs_) {
    const Lsn lsn = log.snapshot_index.description.lsn;
    for (std::size_t index = 0; index < kNodeCount; ++index) {
      std::optional<log::LogExtent>& member = log.members[index];
      if (!member || index == stopped_node_) continue;
      if (lsn > 0) member->snapshot = {1, lsn};
      if (!holds_[index].is_held(id, lsn, get_elapsed_time())) member->trim_lsn = lsn;
      if (id != kSystemShardId && !shards_.contains(id) &&
          !holds_[index].is_held(id, log::HoldTrimming::kWholeLog, get_elapsed_time())) {
        member.reset();
      }
    }
  }
}

void ModelCluster::add_shard() {
  const control::ShardRecord record = create_shard({});
  change_map({map_.cluster, record});
}

void ModelCluster::move_slots() {
  const ShardId source = random_.draw_element(shards_).first;
  const ShardId target = random_.draw_element(shards_).first;
  const auto first_slot = static_cast<Slot>(random_.draw_index(kSlotCount / 2));
  const SlotSet slots =
      make_slot_set({{first_slot, static_cast<Slot>(first_slot + kSlotCount / 2)}});
  transfer_slots(source, target,
                 slots & ~locked_slots_ & shards_.at(source).ownership.get_served_slots());
}

void ModelCluster::remove_shard() {
  if (shards_.size() == 1) return;
  const ShardId id = shards_.rbegin()->first;
  if ((shards_.at(id).ownership.get_served_slots() & locked_slots_).any()) return;
  transfer_slots(id, shards_.begin()->first, SlotSet(shards_.at(id).ownership.get_served_slots()));
  shards_.erase(id);
  change_map({control::EraseShard{id}});
}

// The two shards' clocks differ slightly, so some times show the slots with two owners or none.
void ModelCluster::transfer_slots(ShardId source, ShardId target, const SlotSet& slots) {
  if (source == target || slots.none()) return;
  const UnixMilliseconds skew_ms = max_clock_error_ms_ == 0 ? kMaxMoveSkewMs : 0;
  const UnixMilliseconds source_error_ms = random_.draw_integer(-skew_ms, skew_ms);
  const UnixMilliseconds target_error_ms = random_.draw_integer(-skew_ms, skew_ms);
  const std::vector<SlotRange> ranges = make_slot_ranges(slots);
  shard::SlotOwnership& source_ownership = shards_.at(source).ownership;
  shard::SlotOwnership& target_ownership = shards_.at(target).ownership;
  now_ += skew_ms;
  move_times_.push_back(now_ + (source_error_ms + target_error_ms) / 2);

  shard::SlotState state = source_ownership.get_state();
  state.frozen = {{++last_move_id_}, target, ranges};
  run_transaction(source, source_error_ms, [&](store::Transaction& transaction, Lsn lsn) {
    source_ownership.write(transaction, state, lsn);
  });
  run_transaction(target, target_error_ms, [&](store::Transaction& transaction, Lsn lsn) {
    store::SlotExporter exporter(shards_.at(source).database, slots);
    while (!exporter.is_scan_complete()) exporter.run_step();
    for (std::string chunk; !(chunk = exporter.take_chunk()).empty();)
      store::EffectApplier(transaction).import_effects(chunk).value();
    if (max_clock_error_ms_ != 0)
      shard::record_cause(transaction, {source, logs_.at(source).entries.size()});
    target_ownership.write(
        transaction,
        {.owned_slots = make_slot_ranges(target_ownership.get_served_slots() | slots),
         .finished = *state.frozen},
        lsn);
  });
  state = {.owned_slots = make_slot_ranges(make_slot_set(state.owned_slots) & ~slots),
           .finished = *state.frozen};
  run_transaction(source, source_error_ms, [&](store::Transaction& transaction, Lsn lsn) {
    for (const SlotRange range : ranges) transaction.delete_slots(range);
    source_ownership.write(transaction, state, lsn);
  });
  now_ += skew_ms;
}

void ModelCluster::set_wrong_clock(std::size_t clock_index, UnixMilliseconds offset_ms) {
  clock_offsets_ = {};
  clock_offsets_.at(clock_index) = offset_ms;
}

void ModelCluster::restore_clock_majority() {
  for (std::size_t index = 0; index < kNodeCount && stopped_node_ < kNodeCount; ++index) {
    if (index != stopped_node_) clock_offsets_[index] = 0;
  }
}

std::unique_ptr<LogNodeConnection> ModelCluster::open_connection(const io::PeerAddress& node) {
  return std::make_unique<Connection>(*this, std::stoul(node.node));
}

Result<std::unique_ptr<log::SnapshotDownload>> ModelCluster::open_snapshot(
    const std::vector<io::PeerAddress>& /*members*/, ShardId shard, Lsn /*min_lsn*/) {
  const Log& log = logs_.at(shard);
  return std::make_unique<StoredDownload>(log.snapshot_index, log.snapshot_sections);
}

}  // namespace keelkv::backup
