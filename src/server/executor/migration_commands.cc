#include "server/executor/migration_commands.h"

#include <absl/strings/ascii.h>

#include "base/bytes.h"
#include "commands/argument_parsing.h"
#include "commands/help.h"
#include "commands/incomplete_slot.h"
#include "server/executor/client_environment.h"
#include "store/database_state.h"
#include "store/decision_hash.h"
#include "store/keyspace_reader.h"
#include "store/migrating_slots.h"
#include "store/part_locks.h"

namespace keelkv::server {
namespace {

using namespace commands;

constexpr std::string_view kControlEntryName = "migration-control:1";
// In this slot, it has a migration::Control, which starts with the phase.
constexpr Slot kControlSlot = 0;
constexpr std::uint8_t kFirstRestorePhase = 7;
// This metadata entry holds the ID of the last migration that ended on the shard.
constexpr std::string_view kEndedMigrationName = "migration-ended:1";
// This one holds the IDs of earlier ones, each between two spaces, and the latest last.
constexpr std::string_view kEarlierMigrationsName = "migration-ended-earlier:1";
constexpr std::size_t kMaxEarlierMigrationsBytes = 16 * kKiB;
// The value of an idempotency token never starts with this byte.
constexpr char kEntryPrefix = 0;

constexpr std::size_t kKeyIndex = 2;
constexpr std::size_t kMigrationIdIndex = 3;
constexpr std::size_t kEpochIndex = 4;
constexpr std::size_t kSequenceIndex = 5;
constexpr std::size_t kOffsetIndex = 6;
constexpr std::size_t kOriginIndex = 7;
constexpr std::size_t kFirstLoadedIndex = 6;
constexpr std::size_t kFirstAppliedIndex = 8;
constexpr std::size_t kMaxOpaqueBytes = 4 * kKiB;

std::uint64_t parse_number(const CommandContext& context, std::size_t index) {
  return parse_count(context.arguments[index]);
}

std::string_view parse_opaque_value(std::string_view argument) {
  if (argument.size() <= kMaxOpaqueBytes) return argument;
  throw_error("ERR a migration's state of {} bytes exceeds {} bytes", argument.size(),
              kMaxOpaqueBytes);
}

// Represents the migration entry of the slot that a request names.
class SlotEntry {
 public:
  // The order of the members is the stored one.
  struct Header {
    std::uint64_t migration_id = 0;
    std::uint64_t epoch = 0;
    std::uint64_t sequence = 0;
    std::uint64_t offset = 0;
  };

  explicit SlotEntry(const CommandContext& context)
      : context_(context), slot_(get_key_slot(context.arguments[kKeyIndex])) {
    const store::Key key = open_key();
    if (key.exists()) header_ = load_unaligned<Header>(key.get_string().data() + 1);
  }

  Slot get_slot() const { return slot_; }
  bool has_requested_migration() const {
    return header_ && header_->migration_id == parse_number(context_, kMigrationIdIndex);
  }

  // Returns the header, unless the request has another migration ID or an earlier epoch.
  Header check_fence() const {
    if (!has_requested_migration()) throw_error("FENCED slot {} is not in this migration", slot_);
    if (parse_number(context_, kEpochIndex) < header_->epoch) {
      throw_error("FENCED slot {} has a writer with the later epoch {}", slot_, header_->epoch);
    }
    return *header_;
  }

  Header check_writer() const {
    const Header header = check_fence();
    if (header.epoch == parse_number(context_, kEpochIndex)) return header;
    throw_error("ERR this epoch has not acquired slot {}", slot_);
  }

  void write_header(const Header& header) {
    store::Key key = open_key();
    context_.transaction.write_string_range(key, 1, get_bytes(header_.emplace(header)));
  }

  void write_entry(const Header& header, std::string_view origin) {
    store::Key key = open_key();
    context_.transaction.set_string(
        key, fmt::format("{}{}{}", kEntryPrefix, get_bytes(header_.emplace(header)), origin));
  }

  // Removes the origin of an incomplete slot of the requested migration.
  void allow_reads() {
    if (has_requested_migration() && is_slot_incomplete(context_.transaction, slot_))
      write_entry(Header(*header_), {});
  }

  void write_reply() const {
    if (!header_) return context_.reply.write_null_array();
    context_.reply.write_array_header(2);
    context_.reply.write_integer(header_->offset == store::kRestoreOffset ? 0 : header_->offset);
    context_.reply.write_bulk_string(open_key().get_string().substr(1 + sizeof(Header)));
  }

  void delete_entry() const {
    store::Key key = open_key();
    context_.transaction.delete_key(key);
  }

  // This deletes the tokens too, and may delete the entry.
  void delete_keys() const {
    store::Transaction& transaction = context_.transaction;
    if (store::KeyspaceReader(transaction).count_keys_in_slot(slot_) == 0 && !has_tokens()) return;
    const std::string control(transaction.open_token(slot_, kControlEntryName).get_string());
    transaction.delete_keys({slot_, slot_});
    store::delete_tokens_except_decisions(transaction, {slot_, slot_});
    if (control.empty()) return;
    store::Key key = transaction.open_token(slot_, kControlEntryName);
    transaction.set_string(key, control);
  }

 private:
  static std::string_view get_bytes(const Header& header) {
    return {reinterpret_cast<const char*>(&header), sizeof(header)};
  }

  bool has_tokens() const {
    constexpr std::size_t kMaxMigrationEntryCount = 2;
    std::vector<store::Entry*> entries;
    std::uint64_t cursor = 0;
    do {
      cursor = store::KeyspaceReader(context_.transaction)
                   .scan_tokens(slot_, cursor, kMaxMigrationEntryCount + 1, entries);
    } while (cursor != 0 && entries.size() <= kMaxMigrationEntryCount);
    return std::ranges::any_of(entries, [](const store::Entry* entry) {
      return !entry->get_string().starts_with(kEntryPrefix);
    });
  }

  store::Key open_key() const {
    return context_.transaction.open_token(slot_, store::kMigrationEntryName);
  }

  const CommandContext& context_;
  const Slot slot_;
  std::optional<Header> header_;
};

// Each command follows its argument count. Returns nullopt unless all are non-blocking writes with
// keys.
std::optional<std::vector<ReplicatedCommand>> split_commands(Arguments arguments) {
  static const CommandTable table;
  std::vector<ReplicatedCommand> commands;
  while (!arguments.empty()) {
    const std::int64_t count = resp::parse_int64(arguments.front()).value_or(0);
    if (count <= 0 || count >= std::ssize(arguments)) return std::nullopt;
    const Arguments command = arguments.subspan(1, count);
    const CommandSpec* const spec = table.resolve_command(command);
    if (spec == nullptr || (spec->flags & (kWrite | kBlocking)) != kWrite || !spec->has_keys())
      return std::nullopt;
    commands.push_back({spec, command});
    arguments = arguments.subspan(1 + count);
  }
  return commands;
}

template <std::size_t kFirstIndex>
void find_nested_keys(Arguments arguments, KeyIndexes& indexes) {
  const auto commands = split_commands(arguments.subspan(kFirstIndex));
  if (!commands) return;
  for (const ReplicatedCommand& command : *commands) {
    for (const std::uint32_t index : get_key_indexes(*command.spec, command.arguments)) {
      indexes.push_back(&command.arguments[index] - arguments.data());
    }
  }
}

// Executes all of `commands`, or throws and changes nothing.
void execute_replicated(const CommandContext& context,
                        std::span<const ReplicatedCommand> commands) {
  const store::Transaction::Savepoint savepoint = context.transaction.get_savepoint();
  std::string buffer;
  resp::ReplyWriter reply(buffer);
  for (const ReplicatedCommand& command : commands) {
    const Arguments arguments = command.arguments;
    const CommandSpec& spec = *context.environment.get_command_table().resolve_command(arguments);
    reply.truncate(0);
    if (const auto error = context.environment.check_permissions(spec, arguments)) {
      reply.write_error(*error);
    } else {
      CommandContext nested{.transaction = context.transaction,
                            .arguments = arguments,
                            .reply = reply,
                            .environment = context.environment,
                            .is_replicated = true};
      execute_command(spec, nested);
    }
    const std::string_view result = reply.get_bytes_since(0);
    if (!result.starts_with('-')) continue;
    context.transaction.roll_back(savepoint);
    context.environment.discard_command_messages();
    const KeyIndexes indexes = get_key_indexes(spec, arguments);
    throw_error("{} (in {} of key {:?})", result.substr(1, result.size() - 3),
                absl::AsciiStrToUpper(std::string(spec.name)),
                arguments[indexes.empty() ? 1 : indexes.front()].substr(0, 200));
  }
}

void execute_nested_commands(const CommandContext& context, std::size_t first_index) {
  const auto commands = split_commands(context.arguments.subspan(first_index));
  if (!commands)
    throw_error("ERR expected non-blocking writes with keys, each after its argument count");
  execute_replicated(context, *commands);
}

// Replaces the control entry if it has the expected value, and replies with its value afterwards.
void execute_swap(CommandContext& context) {
  store::Key key =
      context.transaction.open_token(get_key_slot(context.arguments[kKeyIndex]), kControlEntryName);
  const std::string_view current = key.exists() ? key.get_string().substr(1) : "";
  const std::string_view next = parse_opaque_value(context.arguments[4]);
  if (current != context.arguments[3] || current == next) {
    return context.reply.write_bulk_string(current);
  }
  if (next.empty()) {
    context.transaction.delete_key(key);
  } else {
    context.transaction.set_string(key, kEntryPrefix + std::string(next));
  }
  context.reply.write_bulk_string(next);
}

// Throws unless BEGIN is either without options, or has RESTORE at a version that supports it.
bool parse_restore_option(const CommandContext& context) {
  ArgumentReader reader(context.arguments, kMigrationIdIndex + 1);
  const bool is_restore = reader.accept_keyword("restore");
  reader.expect_end();
  if (!is_restore) return false;
  // Release 0.4 neither deletes nor loads tokens, and could become the primary.
  context.environment.use_session([](Environment& session) {
    const PortExecutor& port = static_cast<ClientEnvironment&>(session).get_port_executor();
    if (port.get_topology().cluster_version >= ClusterVersion::k4) return;
    throw_error(
        "ERR a whole restore needs cluster version {}; run `keelkv cluster finalize-upgrade`",
        get_version_number(ClusterVersion::k4));
  });
  return true;
}

// A restore deletes the cluster's keys before it executes any of these commands.
void check_restore_permissions(const CommandContext& context) {
  constexpr auto kNames = std::to_array<std::string_view>({"append",
                                                           "function|flush",
                                                           "function|load",
                                                           "hpexpireat",
                                                           "hset",
                                                           "migration|acquire",
                                                           "migration|apply",
                                                           "migration|end",
                                                           "migration|load",
                                                           "migration|read",
                                                           "migration|reset",
                                                           "pexpireat",
                                                           "rename",
                                                           "restore",
                                                           "rpush",
                                                           "sadd",
                                                           "script|flush",
                                                           "script|load",
                                                           "time",
                                                           "tokenset",
                                                           "unlink",
                                                           "xadd",
                                                           "xclaim",
                                                           "xdel",
                                                           "xgroup|create",
                                                           "xgroup|createconsumer",
                                                           "xsetid",
                                                           "xtrim",
                                                           "zadd"});
  constexpr std::size_t kArgumentCount = 8;
  // Only a pattern for all keys matches both.
  for (const std::string_view key : {context.arguments[kKeyIndex], std::string_view()}) {
    const std::vector<std::string_view> arguments(kArgumentCount, key);
    for (const std::string_view name : kNames) {
      const CommandSpec& spec = *context.environment.get_command_table().find_command(name);
      if (const auto error = context.environment.check_permissions(spec, arguments))
        throw_error("{}, which a whole restore needs", *error);
    }
  }
}

bool has_ended(store::Transaction& transaction, std::string_view migration_id) {
  if (transaction.open_metadata(kEndedMigrationName).get_string() == migration_id) return true;
  const store::Key earlier = transaction.open_metadata(kEarlierMigrationsName);
  return earlier.get_string().contains(fmt::format(" {} ", migration_id));
}

// A stalled process can send its BEGIN after any number of later migrations.
void record_end(store::Transaction& transaction, std::string_view migration_id) {
  if (has_ended(transaction, migration_id)) return;
  store::Key ended = transaction.open_metadata(kEndedMigrationName);
  const std::string previous_id(ended.get_string());
  transaction.set_string(ended, migration_id);
  if (previous_id.empty()) return;
  store::Key earlier = transaction.open_metadata(kEarlierMigrationsName);
  std::string ids = fmt::format("{} {} ", earlier.get_string(), previous_id);
  ids.erase(0, ids.size() - std::min(ids.size(), kMaxEarlierMigrationsBytes));
  transaction.set_string(earlier, ids);
}

void execute_begin(CommandContext& context) {
  const bool accepts_keys = parse_restore_option(context);
  store::Transaction& transaction = context.transaction;
  const std::uint64_t migration_id = parse_number(context, kMigrationIdIndex);
  SlotEntry entry(context);
  if (entry.has_requested_migration()) return context.reply.write_ok();
  if (has_ended(transaction, context.arguments[kMigrationIdIndex]))
    throw_error("FENCED migration {} has ended", migration_id);
  if (accepts_keys) check_restore_permissions(context);
  // The release of a transaction's part would write during the migration.
  store::PartLocks(transaction).wait_for_all_locks();
  if (const std::uint64_t key_count = store::KeyspaceReader(transaction).count_keys();
      key_count > 0 && !accepts_keys) {
    throw_error("ERR a live migration needs an empty cluster, but a shard has {} keys", key_count);
  }
  entry.write_entry(
      {.migration_id = migration_id, .offset = accepts_keys ? store::kRestoreOffset : 0}, {});
  context.reply.write_ok();
}

void execute_read(CommandContext& context) { SlotEntry(context).write_reply(); }

void execute_acquire(CommandContext& context) {
  SlotEntry entry(context);
  SlotEntry::Header header = entry.check_fence();
  if (const std::uint64_t epoch = parse_number(context, kEpochIndex); epoch > header.epoch) {
    header.epoch = epoch;
    header.sequence = 0;
    entry.write_header(header);
  }
  entry.write_reply();
}

// APPLY executes commands, and RESET deletes the slot's keys. Both advance its sequence number.
template <bool kDeletesKeys>
void execute_in_sequence(CommandContext& context) {
  SlotEntry entry(context);
  SlotEntry::Header header = entry.check_writer();
  const std::uint64_t sequence = parse_number(context, kSequenceIndex);
  const std::string_view origin = parse_opaque_value(context.arguments[kOriginIndex]);
  if (sequence <= header.sequence) return context.reply.write_simple_string("DUPLICATE");
  if (sequence != ++header.sequence) {
    throw_error("TRYAGAIN slot {} expects sequence number {}", entry.get_slot(), header.sequence);
  }
  const std::uint64_t offset = parse_number(context, kOffsetIndex);
  if (header.offset != store::kRestoreOffset) header.offset = offset;
  kDeletesKeys ? entry.delete_keys() : execute_nested_commands(context, kFirstAppliedIndex);
  kDeletesKeys || !origin.empty() ? entry.write_entry(header, origin) : entry.write_header(header);
  context.reply.write_ok();
}

// Returns the only command of a LOAD, if that writes code, or a token of `slot`.
std::optional<ReplicatedCommand> find_hidden_write(const CommandContext& context, Slot slot) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"function|flush", "function|load", "script|flush", "script|load", "tokenset"});
  const Arguments command = context.arguments.subspan(kFirstLoadedIndex + 1);
  if (command.empty() ||
      resp::parse_int64(context.arguments[kFirstLoadedIndex]) != std::ssize(command))
    return std::nullopt;
  const CommandSpec* const spec = context.environment.get_command_table().resolve_command(command);
  if (spec == nullptr || std::ranges::count(kNames, spec->name) == 0 ||
      (spec->has_keys() && get_key_slot(command[1]) != slot))
    return std::nullopt;
  return ReplicatedCommand{spec, command};
}

// The requests of a load have no order, so that several threads can fill one slot.
void execute_load(CommandContext& context) {
  const SlotEntry entry(context);
  if (entry.check_writer().sequence != parse_number(context, kSequenceIndex)) {
    throw_error("FENCED the load of slot {} has ended", entry.get_slot());
  }
  if (const auto command = find_hidden_write(context, entry.get_slot())) {
    execute_replicated(context, {&*command, 1});
  } else {
    execute_nested_commands(context, kFirstLoadedIndex);
  }
  context.reply.write_ok();
}

void execute_libraries(CommandContext& context) {
  SlotEntry(context).check_fence();
  const std::array<std::string_view, 4> restore{"FUNCTION", "RESTORE", context.arguments.back(),
                                                "FLUSH"};
  execute_replicated(context, {{ReplicatedCommand{.arguments = restore}}});
  context.reply.write_ok();
}

void execute_end(CommandContext& context) {
  if (is_keyword(context.arguments.back(), "prepare")) {
    SlotEntry(context).allow_reads();
    return context.reply.write_ok();
  }
  const bool discards_keys = is_keyword(context.arguments.back(), "discard");
  if (!discards_keys && !is_keyword(context.arguments.back(), "keep")) throw_syntax_error();
  parse_number(context, kMigrationIdIndex);
  const SlotEntry entry(context);
  if (entry.has_requested_migration()) {
    if (discards_keys) entry.delete_keys();
    entry.delete_entry();
  }
  record_end(context.transaction, context.arguments[kMigrationIdIndex]);
  context.reply.write_ok();
}

template <std::size_t kFirstIndex>
constexpr KeySpec kNestedKeys{
    .first = kKeyIndex, .last = kKeyIndex, .step = 1, .find_keys = find_nested_keys<kFirstIndex>};

constexpr std::uint32_t kFlags = kAdmin | kNoScript | kNoMulti | kNoFork;
constexpr RowFactory make_row{};

constexpr std::array kCommands{
    make_row("migration|swap", 5, kFlags | kWrite, kSubcommandKey, execute_swap,
             "key expected-state new-state"),
    make_row("migration|begin", -4, kFlags | kWrite, kSubcommandKey, execute_begin,
             "key id [RESTORE]"),
    make_row("migration|read", 3, kFlags, kSubcommandKey, execute_read, "key"),
    make_row("migration|acquire", 5, kFlags | kWrite, kSubcommandKey, execute_acquire,
             "key id epoch"),
    make_row("migration|reset", 8, kFlags | kWrite, kSubcommandKey, execute_in_sequence<true>,
             "key id epoch sequence offset origin"),
    make_row("migration|load", -7, kFlags | kWrite | kDenyOom, kNestedKeys<kFirstLoadedIndex>,
             execute_load, "key id epoch sequence (numargs command [arg ...]) ..."),
    make_row("migration|apply", -8, kFlags | kWrite | kDenyOom, kNestedKeys<kFirstAppliedIndex>,
             execute_in_sequence<false>,
             "key id epoch sequence offset origin [numargs command [arg ...]] ..."),
    make_row("migration|libraries", 6, kFlags | kWrite, kSubcommandKey, execute_libraries,
             "key id epoch payload"),
    mark_as_deleting(make_row("migration|end", 5, kFlags | kWrite, kSubcommandKey, execute_end,
                              "key id (PREPARE | KEEP | DISCARD)")),
    make_help_command("migration|help", 0),
};

}  // namespace

std::span<const CommandSpec> get_migration_commands() { return kCommands; }

std::optional<std::vector<ReplicatedCommand>> find_replicated_commands(const CommandSpec& spec,
                                                                       Arguments arguments) {
  if (spec.handler == execute_load) return split_commands(arguments.subspan(kFirstLoadedIndex));
  if (spec.handler != execute_in_sequence<false> || arguments.size() == kFirstAppliedIndex)
    return std::nullopt;
  return split_commands(arguments.subspan(kFirstAppliedIndex));
}

std::string describe_restore_lock(store::Database& database) {
  const store::Entry* const control = database.get_state().keyspace.find(
      store::locate_key(store::kFirstTokenTable + kControlSlot, kControlEntryName));
  if (control == nullptr || control->get_string().size() < 2 ||
      static_cast<std::uint8_t>(control->get_string()[1]) < kFirstRestorePhase)
    return {};
  return "a whole restore has locked the cluster, which refuses writes. If it no longer runs, "
         "repeat it, or run `keelkv restore --abort`";
}

store::KeyName make_migration_entry_key(Arguments arguments) {
  return {static_cast<store::TableId>(store::kFirstTokenTable + get_key_slot(arguments[kKeyIndex])),
          std::string(store::kMigrationEntryName)};
}

}  // namespace keelkv::server
