#include "transfer/cluster_importer.h"

#include <absl/strings/numbers.h>

#include <set>

#include "base/checksum.h"
#include "base/logging.h"
#include "base/overloaded.h"
#include "base/slot_tags.h"
#include "base/types.h"
#include "rdb/dump_payload.h"
#include "rdb/stream_codec.h"
#include "resp/numbers.h"

namespace keelkv::transfer {
namespace {

constexpr std::size_t kMaxBatchCommandCount = 8192;
constexpr std::size_t kMaxBatchBytes = 8 * kMiB;
// A larger value is sent in pieces, so that no command stalls its worker or exceeds a log record.
constexpr std::size_t kMaxRestoredMemoryBytes = 1 * kMiB;
// A smaller value is sent as the file encodes it.
constexpr std::size_t kMaxUndecodedBytes = 128 * kKiB;
constexpr std::size_t kMaxRestoredPendingBytes = 16 * kMiB;
constexpr std::size_t kMaxPieceArgumentCount = 1024;
constexpr std::size_t kMaxPieceBytes = 1 * kMiB;

std::size_t get_memory_bytes(const rdb::ValueView& value) {
  return std::visit(
      Overloaded{[](std::string_view string) { return string.size(); },
                 [](const store::StreamReader& stream) { return stream.get_memory_bytes(); },
                 [](const auto* collection) { return collection->get_memory_bytes(); }},
      value);
}

// A hash also ends with its last field.
std::optional<UnixMilliseconds> find_final_deadline(const rdb::ValueView& value,
                                                    std::optional<UnixMilliseconds> deadline) {
  const auto* hash = std::get_if<const store::Hash*>(&value);
  const auto field_deadline = hash != nullptr ? (*hash)->find_final_deadline() : std::nullopt;
  return field_deadline && (!deadline || *field_deadline < *deadline) ? field_deadline : deadline;
}

std::string make_temporary_prefix(std::string_view name) {
  return fmt::format("{}{}{:016x}:", get_slot_tag(get_key_slot(name)), kTemporaryKeyMarker,
                     compute_checksum(name));
}

std::string format_id(store::StreamId id) {
  return fmt::format("{}-{}", id.milliseconds, id.sequence);
}

std::size_t estimate_pending_bytes(const store::StreamReader& stream) {
  constexpr std::size_t kRecordOverheadBytes = 40;
  std::size_t size_bytes = 0;
  for (const store::StreamGroup& group : stream.list_groups()) {
    for (const store::StreamConsumer& consumer : stream.list_consumers(group.name)) {
      // The group and the consumer each have a record of a pending entry.
      size_bytes += 2 * stream.count_pending({group.name, consumer.name}) *
                    (kRecordOverheadBytes + group.name.size() + consumer.name.size());
    }
  }
  return size_bytes;
}

std::set<store::StreamId> list_deleted_pending_ids(const store::StreamReader& stream) {
  std::set<store::StreamId> ids;
  for (const store::StreamGroup& group : stream.list_groups()) {
    stream.visit_pending({group.name}, {}, [&](const store::PendingEntry& pending) {
      if (!stream.find_entry({pending.id, pending.id})) ids.insert(pending.id);
      return true;
    });
  }
  return ids;
}

// Builds one value under a new key. It sends no command twice, and stops at the first error.
class PieceWriter {
 public:
  PieceWriter(ImportTarget& target, Slot slot, std::string key)
      : target_(target), slot_(slot), key_(std::move(key)) {}

  void write_value(std::string_view string) {
    for (std::size_t offset = 0; offset < string.size(); offset += kMaxPieceBytes) {
      add_command("APPEND", {string.substr(offset, kMaxPieceBytes)});
    }
  }

  void write_value(const store::List* list) {
    list->visit_forward(0,
                        [&](std::string_view element) { return add_elements("RPUSH", {element}); });
  }

  void write_value(const store::Set* set) {
    set->for_each([&](std::string_view member) { add_elements("SADD", {member}); });
  }

  void write_value(const store::SortedSet* sorted_set) {
    sorted_set->visit_forward(0, [&](const store::ScoredMember& entry) {
      resp::NumberBuffer buffer;
      return add_elements("ZADD", {resp::format_double(entry.score, buffer), entry.member});
    });
  }

  void write_value(const store::Hash* hash) {
    hash->for_each(
        [&](const store::HashField& field) { add_elements("HSET", {field.name, field.value}); });
    hash->for_each_by_deadline([&](const store::HashField& field) {
      return add_command("HPEXPIREAT",
                         {std::to_string(field.deadline_ms), "FIELDS", "1", field.name});
    });
  }

  // Only RESTORE recreates the idle times of consumers, but it must fit in one record.
  void write_value(const store::StreamReader& stream) {
    const bool restores_pending = estimate_pending_bytes(stream) <= kMaxRestoredPendingBytes;
    std::string groups;
    rdb::Encoder encoder(groups);
    encoder.write_type(rdb::Type::kStream3);
    rdb::write_stream_groups_only(encoder, stream, restores_pending);
    add_command("RESTORE", {"0", rdb::seal_payload(std::move(groups), rdb::kCommonVersion)});
    if (restores_pending) {
      add_entries(stream, {});
    } else {
      add_entries_and_pending(stream);
    }
    const store::StreamMetadata metadata = stream.get_metadata();
    add_command("XSETID",
                {format_id(metadata.last_id), "ENTRIESADDED", std::to_string(metadata.added_count),
                 "MAXDELETEDID", format_id(metadata.max_deleted_id)});
  }

  // These return false once a command has failed.
  bool add_command(std::string_view name, std::initializer_list<std::string_view> arguments) {
    if (batch_.size() >= kMaxBatchCommandCount || batch_bytes_ >= kMaxBatchBytes) flush();
    if (!status_) return false;
    batch_.push_back({slot_, {std::string(name), key_}, /*is_fenced=*/true});
    piece_bytes_ = 0;
    for (const std::string_view argument : arguments) append_argument(argument);
    return true;
  }

  void add_rename(std::string_view name) {
    if (add_command("RENAME", {name})) batch_.back().watched_key = name;
  }

  const Status& flush() {
    for (const Result<resp::Reply>& reply : target_.execute_once(std::exchange(batch_, {}))) {
      if (!reply && status_) status_ = std::unexpected(reply.error());
    }
    batch_bytes_ = 0;
    return status_;
  }

 private:
  void add_entries(const store::StreamReader& stream, store::StreamIdRange range) {
    stream.visit_entries(range, false, [&](const store::StreamEntry& entry) {
      if (!add_command("XADD", {format_id(entry.id)})) return false;
      entry.visit_strings([&](std::string_view string) { append_argument(string); });
      return true;
    });
  }

  // XCLAIM needs an entry that exists, so a deleted one gets a placeholder until it is claimed.
  void add_entries_and_pending(const store::StreamReader& stream) {
    const std::set<store::StreamId> deleted_ids = list_deleted_pending_ids(stream);
    store::StreamId first_id;
    for (const store::StreamId id : deleted_ids) {
      add_entries(stream, {std::exchange(first_id, id), id});
      add_command("XADD", {format_id(id), "", ""});
    }
    add_entries(stream, {first_id});
    for (const store::StreamGroup& group : stream.list_groups()) {
      stream.visit_pending({group.name}, {}, [&](const store::PendingEntry& pending) {
        return add_command("XCLAIM", {group.name, pending.consumer, "0", format_id(pending.id),
                                      "TIME", std::to_string(pending.delivery_ms), "RETRYCOUNT",
                                      std::to_string(pending.delivery_count), "FORCE", "JUSTID"});
      });
    }
    // XDEL sets the maximum deleted ID, and XSETID cannot reset that for a stream that was only
    // trimmed.
    if (stream.count_entries() == 0) {
      add_command("XTRIM", {"MAXLEN", "0"});
      return;
    }
    first_id = stream.get_first_id();
    add_command("XTRIM", {"MINID", format_id(first_id)});
    for (auto id = deleted_ids.upper_bound(first_id); id != deleted_ids.end(); ++id) {
      add_elements("XDEL", {format_id(*id)});
    }
  }

  void append_argument(std::string_view argument) {
    batch_.back().command.emplace_back(argument);
    piece_bytes_ += argument.size();
    batch_bytes_ += argument.size() + sizeof(std::string);
  }

  // Extends the last command if it has the same name and room.
  bool add_elements(std::string_view name, std::initializer_list<std::string_view> arguments) {
    if (batch_.empty() || batch_.back().command[0] != name || piece_bytes_ >= kMaxPieceBytes ||
        batch_.back().command.size() >= kMaxPieceArgumentCount) {
      return add_command(name, arguments);
    }
    for (const std::string_view argument : arguments) append_argument(argument);
    return true;
  }

  ImportTarget& target_;
  Slot slot_;
  std::string key_;
  std::vector<client::Request> batch_;
  std::size_t batch_bytes_ = 0;
  std::size_t piece_bytes_ = 0;
  Status status_;
};

}  // namespace

void ClusterImporter::read_target_clock() {
  const Result<resp::Reply> reply = target_->execute_once({{client::Request{0, {"TIME"}}}}).front();
  std::int64_t seconds = 0;
  std::int64_t microseconds = 0;
  if (reply && reply->elements.size() == 2 && absl::SimpleAtoi(reply->elements[0].text, &seconds) &&
      absl::SimpleAtoi(reply->elements[1].text, &microseconds)) {
    start_time_ = std::min(get_unix_milliseconds(), seconds * 1000 + microseconds / 1000);
  }
}

Status ClusterImporter::connect(bool allows_existing_keys) {
  KEELKV_RETURN_IF_ERROR(target_->refresh_topology());
  read_target_clock();
  if (allows_existing_keys) return {};
  KEELKV_ASSIGN_OR_RETURN(const std::vector<resp::Reply> sizes,
                          target_->execute_on_all_shards({"DBSIZE"}));
  std::int64_t key_count = 0;
  for (const resp::Reply& size : sizes) key_count += size.integer;
  if (key_count == 0) return {};
  return make_error(ErrorCode::kAlreadyExists,
                    "the cluster has {} keys; --replace overwrites those with the same names",
                    key_count);
}

bool ClusterImporter::count_key(std::optional<UnixMilliseconds> deadline) {
  const bool has_expired = deadline && *deadline <= start_time_;
  ++(has_expired ? expired_key_count_ : key_count_);
  return !has_expired;
}

Status ClusterImporter::add_key(rdb::EncodedKey& key) {
  if (key.value == nullptr && key.expanded_bytes <= kMaxUndecodedBytes) {
    return count_key(key.deadline) ? add_payload(key.name, key.make_payload(), key.deadline)
                                   : Status();
  }
  KEELKV_RETURN_IF_ERROR(key.decode_value());
  if (rdb::get_producer_deadline(*key.value) > get_unix_milliseconds()) {
    log_warning("stream {:?} loses its IDMP state, because KeelKV refuses XADD with IDMP",
                key.name.substr(0, 200));
  }
  return add_key(key.name, rdb::make_view(*key.value), key.deadline);
}

Status ClusterImporter::add_key(const store::Key& key) {
  const bool has_deadline = key.get_deadline() != store::kNoDeadline;
  return add_key(key.get_name(), rdb::make_view(key),
                 has_deadline ? std::optional(key.get_deadline()) : std::nullopt);
}

Status ClusterImporter::add_key(std::string_view name, const rdb::ValueView& value,
                                std::optional<UnixMilliseconds> deadline) {
  const std::optional<UnixMilliseconds> final_deadline = find_final_deadline(value, deadline);
  const bool is_large = get_memory_bytes(value) > kMaxRestoredMemoryBytes;
  if (!count_key(final_deadline)) {
    if (!is_large) return {};
    // This deletes the part that a killed import had built before the key expired.
    return target_->retry_while_unavailable([&]() -> Status {
      KEELKV_RETURN_IF_ERROR(
          target_->claim_temporary_name(get_key_slot(name), make_temporary_prefix(name)));
      return {};
    });
  }
  // RESTORE of an expired value would delete the key, and only the target's clock decides that.
  if (is_large || (keeps_keys_of_expired_values_ && final_deadline)) {
    KEELKV_RETURN_IF_ERROR(finish());
    const Status status = add_key_by_rename(name, value, deadline);
    if (status) return {};
    return make_error(status.error().code, "key {:?}: {}", name.substr(0, 200),
                      status.error().message);
  }
  return add_payload(name, rdb::dump_value(value), deadline);
}

Status ClusterImporter::add_payload(std::string_view name, std::string payload,
                                    std::optional<UnixMilliseconds> deadline) {
  batch_bytes_ += name.size() + payload.size();
  client::Command command{"RESTORE", std::string(name), std::to_string(deadline.value_or(0)),
                          {},        "REPLACE",         "ABSTTL"};
  command[3] = std::move(payload);
  batch_.push_back({get_key_slot(name), std::move(command), /*is_fenced=*/true, std::string(name)});
  return batch_.size() >= kMaxBatchCommandCount || batch_bytes_ >= kMaxBatchBytes ? finish()
                                                                                  : Status();
}

// After a command of unknown outcome, the next attempt uses another temporary key.
Status ClusterImporter::add_key_by_rename(std::string_view name, const rdb::ValueView& value,
                                          std::optional<UnixMilliseconds> deadline) {
  const Slot slot = get_key_slot(name);
  const bool may_expire = find_final_deadline(value, deadline).has_value();
  return target_->retry_while_unavailable([&]() -> Status {
    KEELKV_ASSIGN_OR_RETURN(const std::string temporary_name,
                            target_->claim_temporary_name(slot, make_temporary_prefix(name)));
    PieceWriter writer(*target_, slot, temporary_name);
    if (get_memory_bytes(value) > kMaxRestoredMemoryBytes) {
      std::visit([&](const auto& contents) { writer.write_value(contents); }, value);
    } else {
      writer.add_command("RESTORE", {"0", rdb::dump_value(value)});
    }
    if (deadline) writer.add_command("PEXPIREAT", {std::to_string(*deadline)});
    // The rename must not follow a failed piece.
    if (writer.flush()) writer.add_rename(name);
    const Status status = writer.flush();
    if (status) return {};
    // The key, or its last field, expired meanwhile. MIGRATION LOAD also names the command.
    const std::string& error = status.error().message;
    if (may_expire &&
        (error.ends_with("ERR no such key") || error.contains("ERR no such key (in RENAME"))) {
      --key_count_;
      ++expired_key_count_;
      return {};
    }
    KEELKV_RETURN_IF_ERROR(target_->execute_idempotent({{slot, {"UNLINK", temporary_name}}}));
    return status;
  });
}

Status ClusterImporter::add_function_library(std::string_view source) {
  const client::Command command{"FUNCTION", "LOAD", "REPLACE", std::string(source)};
  return target_->write_to_all_shards({&command, 1});
}

Status ClusterImporter::add_scripts(const std::set<std::string>& sources) {
  // Each batch costs a confirmation of all slots, and is copied for each shard.
  constexpr std::size_t kMaxScriptBatchBytes = 64 * kKiB;
  std::vector<client::Command> commands;
  std::size_t size_bytes = 0;
  for (const std::string& source : sources) {
    commands.push_back({"SCRIPT", "LOAD", source});
    size_bytes += source.size();
    if (size_bytes < kMaxScriptBatchBytes) continue;
    KEELKV_RETURN_IF_ERROR(target_->write_to_all_shards(std::exchange(commands, {})));
    size_bytes = 0;
  }
  return commands.empty() ? Status() : target_->write_to_all_shards(commands);
}

Status ClusterImporter::finish() {
  batch_bytes_ = 0;
  KEELKV_RETURN_IF_ERROR(target_->execute_idempotent(std::exchange(batch_, {})));
  return {};
}

}  // namespace keelkv::transfer
