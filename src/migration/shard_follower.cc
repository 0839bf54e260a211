#include "migration/shard_follower.h"

#include "base/random.h"
#include "migration/replication_link.h"
#include "migration/slot_writer.h"
#include "migration/snapshot_loader.h"
#include "migration/translator.h"

namespace keelkv::migration {
namespace {

constexpr Duration kReconnectDelay = 200ms;
// Each snapshot makes the source fork, so one that keeps failing must not be requested forever.
constexpr int kMaxUnfinishedSnapshotCount = 5;
constexpr std::size_t kGenerationDigitCount = 12;

// A failover of the source can lose writes that some slots have applied beyond the checkpoint. The
// primary cannot detect that, because PSYNC names only the checkpoint.
bool can_resume(const Checkpoint& checkpoint, std::span<const resp::Reply> markers,
                const ReplicationInfo& info) {
  const std::optional<std::int64_t> highest_offset = find_highest_offset(checkpoint, markers);
  if (!highest_offset) return false;
  return checkpoint.replication_id == info.id ||
         (checkpoint.replication_id == info.previous_id && *highest_offset < info.branch_offset);
}

}  // namespace

ShardFollower::ShardFollower(const Options& options, SourceShard shard,
                             std::size_t load_thread_count, Counters& counters)
    : options_(options),
      shard_(std::move(shard)),
      load_thread_count_(load_thread_count),
      checkpoint_key_(shard_.slots, options.source.database),
      counters_(counters),
      target_(options.target),
      result_(std::async(std::launch::async, [this] { return run_sessions(); })) {}

std::optional<std::int64_t> ShardFollower::get_applied_offset() const {
  const std::int64_t offset = applied_offset_;
  return offset < 0 ? std::nullopt : std::optional(offset);
}

Status ShardFollower::poll_status() {
  return result_.wait_for(0s) == std::future_status::ready ? result_.get() : Status();
}

void ShardFollower::print_event(std::string_view text) const {
  fmt::print(stderr, "Source {}: {}\n", io::format_endpoint(shard_.primary), text);
}

Status ShardFollower::run_sessions() {
  std::string last_message;
  while (!stop_source_.stop_requested()) {
    const Status status = run_session();
    if (applied_offset_.exchange(-1) >= 0) last_message.clear();
    if (status) continue;
    const auto& [code, message] = status.error();
    if (code != ErrorCode::kUnavailable ||
        unfinished_snapshot_count_ == kMaxUnfinishedSnapshotCount) {
      return make_error(code, "source {}: {}", io::format_endpoint(shard_.primary), message);
    }
    if (std::exchange(last_message, message) != message) print_event("reconnecting: " + message);
    std::this_thread::sleep_for(kReconnectDelay);
  }
  return {};
}

Status ShardFollower::check_state() {
  KEELKV_ASSIGN_OR_RETURN(const std::string state, read_state(target_));
  if (state == kFollowingState) return {};
  return make_error(ErrorCode::kUnavailable, "a cutover has begun");
}

Status ShardFollower::run_session() {
  ReplicationLink link(options_, shard_.primary, stop_source_.get_token());
  KEELKV_ASSIGN_OR_RETURN(const ReplicationInfo info, link.connect());
  KEELKV_RETURN_IF_ERROR(target_.refresh_topology());
  KEELKV_ASSIGN_OR_RETURN(const std::optional<Checkpoint> stored,
                          checkpoint_key_.read_checkpoint(target_));
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> markers,
                          read_markers(target_, shard_.slots));
  // A cutover changes the state and then deletes the markers, so either this or acquire_slots()
  // fails.
  KEELKV_RETURN_IF_ERROR(check_state());

  Checkpoint checkpoint = stored.value_or(Checkpoint());
  const bool is_resumable = stored && can_resume(checkpoint, markers, info);
  KEELKV_ASSIGN_OR_RETURN(const ReplicationLink::StreamStart start,
                          link.start_stream(is_resumable ? info.id : "", checkpoint.offset));
  if (start.has_snapshot) {
    ++unfinished_snapshot_count_;
    checkpoint = {.generation = generate_random_hex(kGenerationDigitCount), .offset = start.offset};
  }
  checkpoint.replication_id = start.replication_id;
  print_event(fmt::format("{} at offset {}",
                          start.has_snapshot ? "receiving a snapshot" : "resuming", start.offset));

  SlotWriter writer(target_, checkpoint.generation);
  KEELKV_RETURN_IF_ERROR(writer.acquire_slots(shard_.slots, markers));
  if (start.has_snapshot) KEELKV_RETURN_IF_ERROR(reload_slots(link, writer));
  // The checkpoint must name the history before any marker has an offset of it.
  writer.add_request(checkpoint_key_.make_write_request(checkpoint));
  KEELKV_RETURN_IF_ERROR(writer.flush());
  unfinished_snapshot_count_ = 0;

  Status status = apply_stream(link, writer, std::move(checkpoint));
  if (status || status.error().code == ErrorCode::kInvalidArgument) {
    // Resuming would reach the same command again.
    KEELKV_RETURN_IF_ERROR(target_.execute_idempotent({checkpoint_key_.make_delete_request()}));
  }
  return status;
}

Status ShardFollower::reload_slots(ReplicationLink& link, SlotWriter& writer) {
  // Any cutover that changes the state after this finds the new generation, and fails.
  KEELKV_RETURN_IF_ERROR(check_state());
  KEELKV_RETURN_IF_ERROR(clear_slots(target_, writer, shard_.slots));
  return link.receive_snapshot([&](std::string_view snapshot) -> Status {
    const MonotonicTime start_time = MonotonicClock::now();
    KEELKV_RETURN_IF_ERROR(load_snapshot(options_, snapshot, writer, load_thread_count_,
                                         stop_source_.get_token(), counters_.loaded_key_count));
    // A late duplicate of a loaded key would undo a later write or a restored deadline.
    KEELKV_RETURN_IF_ERROR(writer.renew_markers());
    print_event(fmt::format("loaded {} bytes in {:.2f} s", snapshot.size(),
                            to_seconds(MonotonicClock::now() - start_time)));
    return {};
  });
}

// The checkpoint of each batch commits with the next batch, or alone if no input is waiting.
Status ShardFollower::apply_stream(ReplicationLink& link, SlotWriter& writer,
                                   Checkpoint checkpoint) {
  resp::RequestParser parser;
  std::string buffer;
  std::vector<std::string_view> arguments;
  for (bool has_queued_checkpoint = false;;) {
    applied_offset_ = checkpoint.offset;
    link.acknowledge_offset(checkpoint.offset);
    KEELKV_RETURN_IF_ERROR(link.read_stream(buffer, /*should_wait=*/!has_queued_checkpoint));
    std::size_t parsed_bytes = 0;
    std::uint64_t write_count = 0;
    while (parsed_bytes < buffer.size()) {
      arguments.clear();
      const resp::ParseResult parsed =
          parser.parse(std::string_view(buffer).substr(parsed_bytes), arguments);
      if (parsed.status == resp::ParseStatus::kIncomplete) break;
      if (parsed.status == resp::ParseStatus::kError) {
        return make_error(ErrorCode::kInvalidArgument, "cannot parse the command at offset {}: {}",
                          checkpoint.offset, parser.get_error());
      }
      parsed_bytes += parsed.byte_count;
      checkpoint.offset += parsed.byte_count;
      if (arguments.empty()) continue;
      KEELKV_ASSIGN_OR_RETURN(
          Translation translation,
          translate_command(arguments, options_.database, checkpoint.selected_database));
      if (translation.needs_reload) return {};
      write_count += translation.requests.empty() ? 0 : 1;
      for (client::Request& request : translation.requests) {
        writer.add_write(std::move(request), checkpoint.offset);
      }
    }
    buffer.erase(0, parsed_bytes);
    KEELKV_RETURN_IF_ERROR(writer.flush());
    counters_.write_count += write_count;
    has_queued_checkpoint = parsed_bytes > 0;
    if (has_queued_checkpoint) writer.add_request(checkpoint_key_.make_write_request(checkpoint));
  }
}

}  // namespace keelkv::migration
