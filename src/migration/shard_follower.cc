#include "migration/shard_follower.h"

#include "base/injection.h"
#include "base/thread_start.h"
#include "commands/argument_parsing.h"
#include "migration/replication_link.h"
#include "migration/slot_move_monitor.h"
#include "migration/slot_writer.h"
#include "migration/snapshot_loader.h"
#include "migration/source_clock.h"
#include "migration/stream_reader.h"
#include "migration/translator.h"
#include "transfer/parallel_reader.h"

namespace keelkv::migration {
namespace {

constexpr Duration kReconnectDelay = 200ms;
// Each snapshot makes the source fork, so one that keeps failing must not be requested forever.
constexpr int kMaxUnfinishedSnapshotCount = 5;
// This bounds the delay between the reloads that a recurring command causes.
constexpr Duration kMaxReloadDelay = 60s;
// The follower asks at this interval whether the source has abandoned a slot move.
constexpr Duration kSlotMoveCheckInterval = 1s;
// A question to the source delays the writes that have arrived.
constexpr Duration kSourceTimeout = 3s;

void sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

// A failover of the source can lose writes that some slots have applied beyond the checkpoint. The
// primary cannot detect that, because PSYNC names only the checkpoint.
bool can_resume(const Origin& checkpoint, std::span<const SlotProgress> slots,
                const ReplicationInfo& info) {
  const std::int64_t highest_offset = std::max(
      checkpoint.offset, std::ranges::max_element(slots, {}, &SlotProgress::offset)->offset);
  return has_offset(info, checkpoint.replication_id, highest_offset);
}

bool is_deletion(const SlotWriter::Write& write) {
  return write.request.command.front() == "UNLINK";
}

Status record_writes(ExpiredFieldCheck& check, std::span<const SlotWriter::Write> writes) {
  for (const SlotWriter::Write& write : writes)
    KEELKV_RETURN_IF_ERROR(check.record_write(write.request));
  return {};
}

// Represents the complete transactions that have arrived.
struct Batch {
  std::vector<std::vector<SlotWriter::Write>> transactions;
  // This says why the batch has ended early, if it has.
  Result<Translation> last_translation;
  std::uint64_t write_count = 0;
  bool changes_libraries = false;
  // The last command is REPLCONF GETACK.
  bool requests_acknowledgement = false;
};

// Such a command needs the option SOURCETIME.
bool may_read_expired_field(const client::Request& request) {
  const auto names_field = [](std::string_view argument) { return argument.contains("->"); };
  return commands::is_keyword(request.command.front(), "copy") ||
         (commands::is_keyword(request.command.front(), "sort") &&
          std::ranges::any_of(request.command, names_field));
}

// Advances the offset and the selected database of `checkpoint`.
Result<Batch> read_batch(StreamReader& reader, const Options& options, SourceClock& clock,
                         Origin& checkpoint) {
  Batch batch;
  Result<Translation>& translation = batch.last_translation;
  for (std::vector<SlotWriter::Write> transaction;;) {
    KEELKV_ASSIGN_OR_RETURN(const auto command, reader.read_command());
    if (!command) return batch;
    checkpoint.offset += command->size_bytes;
    if (command->arguments.empty()) continue;
    batch.requests_acknowledgement = commands::is_keyword(command->arguments[0], "replconf");
    translation =
        translate_command(command->arguments, options.database, checkpoint.selected_database);
    if (translation && translation->drops_producer_state && !options.may_drop_producer_state) {
      translation = make_error(ErrorCode::kInvalidArgument, "stream {:?} {}",
                               command->arguments[1].substr(0, 200), transfer::kProducerStateError);
    }
    if (!translation || !translation->reload_cause.empty()) return batch;
    batch.changes_libraries |= translation->changes_libraries;
    batch.write_count += translation->requests.empty() ? 0 : 1;
    for (client::Request& request : translation->requests) {
      if (may_read_expired_field(request)) {
        const UnixMilliseconds time = clock.find_latest_execution_time(checkpoint.offset);
        request.command.insert(request.command.end(), {"SOURCETIME", std::to_string(time)});
      }
      transaction.push_back({std::move(request), checkpoint.offset, translation->has_large_result});
    }
    if (reader.is_in_transaction() || transaction.empty()) continue;
    if (!SlotWriter::can_apply(transaction)) {
      translation->reload_cause = "a transaction is too large for one request";
      return batch;
    }
    batch.transactions.push_back(std::exchange(transaction, {}));
  }
}

}  // namespace

ShardFollower::ShardFollower(const Options& options, std::uint64_t owner_id, SourceShard shard,
                             std::size_t load_thread_count, Counters& counters)
    : options_(options),
      owner_id_(owner_id),
      shard_(std::move(shard)),
      load_thread_count_(load_thread_count),
      counters_(counters),
      source_(limit_timeout(options.source, kSourceTimeout)),
      target_(options.target),
      result_(start_async([this] { return run_sessions(); })) {}

std::optional<std::int64_t> ShardFollower::get_applied_offset() const {
  const std::int64_t offset = applied_offset_;
  return offset < 0 ? std::nullopt : std::optional(offset);
}

Status ShardFollower::poll_status() {
  const std::future_status state = result_.wait_for(0s);
  if (state == std::future_status::deferred) {
    return make_error(ErrorCode::kUnavailable, "cannot start a thread to follow a source shard");
  }
  return state == std::future_status::ready ? result_.get() : Status();
}

void ShardFollower::print_event(std::string_view text) const {
  fmt::print(stderr, "Source {}: {}\n", io::format_endpoint(shard_.primary), text);
}

Status ShardFollower::run_sessions() {
  std::string last_message;
  Duration reload_delay{};
  while (!stop_source_.stop_requested()) {
    const MonotonicTime start_time = MonotonicClock::now();
    const Status status = run_session();
    if (applied_offset_.exchange(-1) >= 0) last_message.clear();
    if (status) {
      if (MonotonicClock::now() - start_time > kMaxReloadDelay) reload_delay = {};
      sleep_unless_stopped(stop_source_.get_token(), reload_delay);
      reload_delay = std::clamp(2 * reload_delay, kReconnectDelay, kMaxReloadDelay);
      continue;
    }
    const auto& [code, message] = status.error();
    if ((code != ErrorCode::kUnavailable && !is_fenced(status.error())) ||
        unfinished_snapshot_count_ == kMaxUnfinishedSnapshotCount) {
      return make_error(code, "source {}: {}", io::format_endpoint(shard_.primary), message);
    }
    if (std::exchange(last_message, message) != message) print_event("reconnecting: " + message);
    sleep_unless_stopped(stop_source_.get_token(), kReconnectDelay);
  }
  return {};
}

Result<Control> ShardFollower::allocate_epoch() {
  return update_control(target_, [&](Control& control) -> Status {
    if (control.phase != Phase::kFollowing && control.phase != Phase::kSealed) {
      return make_error(ErrorCode::kUnavailable, "the migration is ending");
    }
    if (control.owner_id != owner_id_) {
      return make_error(ErrorCode::kUnavailable, "this import no longer owns the migration");
    }
    if (control.phase == Phase::kSealed) {
      KEELKV_ASSIGN_OR_RETURN(const bool is_running, is_cutover_running(target_, control));
      if (is_running) return make_error(ErrorCode::kUnavailable, "a cutover has begun");
      control.phase = Phase::kFollowing;
      control.cutover_id = 0;
    }
    ++control.epoch;
    return {};
  });
}

Status ShardFollower::run_session() {
  ReplicationLink link(options_, shard_.primary, stop_source_.get_token());
  KEELKV_ASSIGN_OR_RETURN(const ReplicationInfo info, link.connect());
  SourceClock clock(source_, shard_, info);
  KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
  KEELKV_ASSIGN_OR_RETURN(const Control control, allocate_epoch());
  SlotWriter writer(target_, control, stop_source_.get_token());
  KEELKV_ASSIGN_OR_RETURN(const std::vector<SlotProgress> slots, writer.acquire(shard_.slots));
  KEELKV_RETURN_IF_ERROR(check_history(source_, shard_, info, slots));

  const std::uint64_t scope = compute_scope(shard_.slots, options_.source.database);
  const std::optional<Origin> checkpoint = find_checkpoint(slots, scope);
  const bool lacks_fields = checkpoint && checkpoint->resumption == Resumption::kNeedsFieldCheck &&
                            !is_field_check_complete_;
  if (lacks_fields) print_event("reloading: the deadlines of some hash fields were not checked");
  const bool is_resumable = checkpoint && !lacks_fields && can_resume(*checkpoint, slots, info);
  Origin origin = checkpoint.value_or(Origin());
  KEELKV_ASSIGN_OR_RETURN(const ReplicationLink::StreamStart start,
                          link.start_stream(is_resumable ? info.id : "", origin.offset));
  print_event(fmt::format("{} at offset {}",
                          start.has_snapshot ? "receiving a snapshot" : "resuming", start.offset));
  if (start.has_snapshot) {
    origin = {
        .generation = control.epoch, .is_complete = true, .scope = scope, .offset = start.offset};
  }
  origin.address = io::format_endpoint(shard_.primary);
  origin.run_id = info.run_id;
  origin.replication_id = start.replication_id;
  std::unique_ptr<SlotMoveMonitor> monitor;
  if (info.is_cluster) {
    monitor = std::make_unique<SlotMoveMonitor>(limit_timeout(options_.source, kSourceTimeout),
                                                shard_, link, applied_offset_);
  }
  if (start.has_snapshot) {
    KEELKV_RETURN_IF_ERROR(reload_slots(link, writer, slots, origin));
    counters_.has_loaded_shard = true;
    field_check_.clear();
  }
  field_check_.set_source_keeps_expired_fields(info.keeps_expired_fields);
  is_field_check_complete_ = true;
  // These blocks fence late duplicates of the load. They also name the history before any slot has
  // an offset of it.
  for (const Slot slot : shard_.slots) writer.add_origin(slot, origin);
  KEELKV_RETURN_IF_ERROR(writer.flush());
  unfinished_snapshot_count_ = 0;
  ++counters_.library_change_count;

  Status status = apply_stream(link, writer, std::move(origin), clock, monitor.get());
  // Valkey can rename a hash whose fields have all expired, which is gone here.
  if (!status && (status.error().message.contains(": AMBIGUOUS ") ||
                  status.error().message.contains("ERR no such key (in RENAME"))) {
    print_event("reloading: " + status.error().message);
    status = {};
  }
  if (status ||
      (status.error().code == ErrorCode::kInvalidArgument && !is_fenced(status.error()))) {
    KEELKV_RETURN_IF_ERROR(mark_for_reload());
  }
  return status;
}

// Only the primary knows whether the deletion at `offset` is part of a slot move. If it is lost,
// the copy ends with the queued writes, which precede that deletion.
Status ShardFollower::wait_for_observation(ReplicationLink& link, SlotWriter& writer,
                                           SlotMoveMonitor& monitor, std::int64_t offset) {
  for (bool is_first_attempt = true; !stop_source_.stop_requested(); is_first_attempt = false) {
    const auto observation = monitor.observe_slots(offset);
    if (observation) return {};
    KEELKV_RETURN_IF_ERROR(writer.flush());
    if (is_first_attempt) {
      print_event(fmt::format(
          "the deletion at offset {} and the later writes need an answer to CLUSTER NODES: {}",
          offset, observation.error().message));
    }
    KEELKV_RETURN_IF_ERROR(link.get_status());
    sleep_unless_stopped(stop_source_.get_token(), kReconnectDelay);
  }
  return make_error(ErrorCode::kCancelled, "the import was stopped");
}

Status ShardFollower::repair_expired_fields(SlotWriter& writer, std::int64_t offset) {
  KEELKV_ASSIGN_OR_RETURN(std::vector<client::Request> repairs, field_check_.find_repairs(offset));
  for (client::Request& repair : repairs) {
    if (writer.has_slot(repair.slot)) writer.add_block(std::move(repair));
  }
  Status status = writer.flush();
  if (!status) is_field_check_complete_ = false;
  return status;
}

bool ShardFollower::is_source_shutting_down() {
  const auto infos = source_.execute_on_nodes({&shard_.primary, 1}, {"INFO", "server"});
  return infos.front() && !find_info_field(infos.front()->text, "shutdown_in_milliseconds").empty();
}

// Resuming would reach the same command again.
Status ShardFollower::mark_for_reload() {
  KEELKV_ASSIGN_OR_RETURN(const Control control, allocate_epoch());
  SlotWriter writer(target_, control, stop_source_.get_token());
  KEELKV_ASSIGN_OR_RETURN(const auto slots, writer.acquire(std::span(shard_.slots).first(1)));
  Origin checkpoint = slots.front().origin.value_or(Origin());
  checkpoint.resumption = Resumption::kNeedsReload;
  writer.add_origin(shard_.slots.front(), checkpoint);
  return writer.flush();
}

// An old copy stays until the whole snapshot has arrived and is valid, because the source may be
// lost earlier.
Status ShardFollower::reload_slots(ReplicationLink& link, SlotWriter& writer,
                                   std::span<const SlotProgress> slots, Origin origin) {
  ++unfinished_snapshot_count_;
  origin.is_complete = false;
  return link.receive_snapshot([&](const rdb::GrowingFile& snapshot) -> Status {
    const auto has_copy = [](const SlotProgress& slot) { return slot.origin.has_value(); };
    if (std::ranges::any_of(slots, has_copy)) {
      KEELKV_RETURN_IF_ERROR(check_snapshot(options_, snapshot, load_thread_count_));
    }
    const MonotonicTime start_time = MonotonicClock::now();
    for (const Slot slot : shard_.slots) writer.add_reset(slot, origin);
    KEELKV_RETURN_IF_ERROR(writer.flush());
    options_.target.fallback_endpoints = target_.get_known_addresses();
    KEELKV_RETURN_IF_ERROR(load_snapshot(options_, snapshot, writer, load_thread_count_,
                                         stop_source_.get_token(), counters_.loaded_key_count));
    print_event(fmt::format("loaded {} bytes in {:.2f} s", snapshot(SIZE_MAX)->contents.size(),
                            to_seconds(MonotonicClock::now() - start_time)));
    return {};
  });
}

// The checkpoint of each batch commits with the next batch, or alone if no input is waiting.
//
// The source deletes each key that it moves to another shard, whose follower cannot write it. Such
// a slot is incomplete until its next snapshot.
Status ShardFollower::apply_stream(ReplicationLink& link, SlotWriter& writer, Origin checkpoint,
                                   SourceClock& clock, SlotMoveMonitor* monitor) {
  StreamReader reader;
  SlotSet incomplete_slots;
  MonotonicTime next_check_time = MonotonicTime::min();
  std::int64_t observed_offset = -1;
  // The source has kept a slot that is marked.
  bool has_move_ended = false;
  const auto mark_departing_slots = [&](const SlotMoveMonitor::Observation& observation) {
    observed_offset = observation.offset;
    const SlotSet& slots = observation.departing_slots;
    has_move_ended |= (incomplete_slots & ~slots).any();
    Origin origin = checkpoint;
    origin.is_complete = false;
    for (const Slot slot : shard_.slots) {
      if (slots[slot] && !incomplete_slots[slot]) writer.add_origin(slot, origin);
    }
    incomplete_slots |= slots;
    checkpoint.is_complete = !incomplete_slots[shard_.slots.front()];
  };
  bool is_shutting_down = false;
  // After an error, the writes that have arrived are still applied, but get no checkpoint.
  Status repair_status;
  field_check_.restart_round();
  for (bool has_queued_checkpoint = monitor != nullptr;;) {
    applied_offset_ = checkpoint.offset;
    link.acknowledge_offset(checkpoint.offset, /*is_exact=*/is_shutting_down);
    KEELKV_RETURN_IF_ERROR(
        link.read_stream(reader.get_buffer(), /*should_wait=*/!has_queued_checkpoint));
    const std::int64_t batch_offset = checkpoint.offset;
    KEELKV_ASSIGN_OR_RETURN(Batch batch, read_batch(reader, options_, clock, checkpoint));
    Result<Translation>& translation = batch.last_translation;
    if (batch.changes_libraries) ++counters_.library_change_count;
    const bool is_check_due = next_check_time == MonotonicTime::min() ||
                              (incomplete_slots.any() && MonotonicClock::now() > next_check_time);
    if (monitor != nullptr && is_check_due) {
      next_check_time = MonotonicClock::now() + kSlotMoveCheckInterval;
      if (const auto observation = monitor->observe_slots()) mark_departing_slots(*observation);
    }
    for (auto& transaction : batch.transactions) {
      const std::int64_t offset = transaction.back().offset;
      if (monitor != nullptr && offset > observed_offset &&
          std::ranges::any_of(transaction, is_deletion)) {
        KEELKV_RETURN_IF_ERROR(wait_for_observation(link, writer, *monitor, offset));
        mark_departing_slots(*monitor->observe_slots(offset));
      }
      if (const Status status = record_writes(field_check_, transaction); !status) {
        translation = Translation{.reload_cause = status.error().message};
        break;
      }
      writer.add_transaction(std::move(transaction));
    }
    if (has_move_ended && translation) translation->reload_cause = "a slot move has ended";
    KEELKV_RETURN_IF_ERROR(writer.flush());
    if (batch.write_count > 0) reach_injection_point("migration_writes_applied");
    if (checkpoint.resumption == Resumption::kNeedsFieldCheck)
      reach_injection_point("migration_checkpoint_has_unchecked_field");
    counters_.write_count += batch.write_count;
    if (!translation) return std::unexpected(translation.error());
    if (!translation->reload_cause.empty()) {
      print_event("reloading: " + translation->reload_cause);
      return {};
    }
    has_queued_checkpoint = checkpoint.offset > batch_offset;
    if (!has_queued_checkpoint) {
      KEELKV_RETURN_IF_ERROR(repair_status);
      continue;
    }
    if (repair_status) repair_status = repair_expired_fields(writer, checkpoint.offset);
    if (!repair_status) continue;
    checkpoint.resumption = field_check_.has_unchecked_deadlines() ? Resumption::kNeedsFieldCheck
                                                                   : Resumption::kPossible;
    writer.add_origin(shard_.slots.front(), checkpoint);
    is_shutting_down =
        (is_shutting_down || batch.requests_acknowledgement) && is_source_shutting_down();
  }
}

}  // namespace keelkv::migration
