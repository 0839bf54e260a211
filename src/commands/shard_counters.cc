#include "commands/shard_counters.h"

#include "base/bytes.h"
#include "base/injection.h"
#include "commands/command_error.h"

namespace keelkv::commands {
namespace {

// The names are in the order of ShardEvent.
constexpr std::string_view kEntryNames[] = {"counter:slot-changes", "counter:key-flushes",
                                            "counter:script-flushes", "counter:library-flushes",
                                            "counter:slot-changes-during-read"};

store::Key open_counter(store::Transaction& transaction, ShardEvent event) {
  return transaction.open_metadata(kEntryNames[static_cast<std::size_t>(event)]);
}

}  // namespace

ShardCounter read_shard_counter(store::Transaction& transaction, ShardEvent event) {
  const store::Key key = open_counter(transaction, event);
  if (!key.exists()) return {};
  ByteReader reader(key.get_string());
  return {reader.read_varint(), static_cast<UnixMilliseconds>(reader.read_varint())};
}

void count_shard_event(store::Transaction& transaction, ShardEvent event,
                       std::optional<UnixMilliseconds> time_ms) {
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(read_shard_counter(transaction, event).count + 1);
  writer.write_varint(time_ms.value_or(transaction.get_now_ms()));
  store::Key key = open_counter(transaction, event);
  transaction.set_string(key, value);
}

void reset_shard_counter(store::Transaction& transaction, ShardEvent event) {
  store::Key key = open_counter(transaction, event);
  transaction.delete_key(key);
}

void check_keyspace_read(store::Transaction& transaction) {
  const UnixMilliseconds change_time_ms =
      read_shard_counter(transaction, ShardEvent::kSlotChangeDuringRead).last_time_ms;
  if (change_time_ms != 0 &&
      std::abs(transaction.get_now_ms() - change_time_ms) <= kMaxKeyspaceReadGap.count() &&
      !reach_injection_point("bug_count_keys_after_forced_move")) {
    throw_error("ERR slots have moved since another shard was read; read every shard again");
  }
}

}  // namespace keelkv::commands
