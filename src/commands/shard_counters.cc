#include "commands/shard_counters.h"

#include "base/bytes.h"

namespace keelkv::commands {
namespace {

// In the order of ShardEvent.
constexpr std::string_view kEntryNames[] = {"counter:slot-changes", "counter:key-flushes",
                                            "counter:script-flushes", "counter:library-flushes"};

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

void count_shard_event(store::Transaction& transaction, ShardEvent event) {
  std::string value;
  ByteWriter writer(value);
  writer.write_varint(read_shard_counter(transaction, event).count + 1);
  writer.write_varint(transaction.get_now_ms());
  store::Key key = open_counter(transaction, event);
  transaction.set_string(key, value);
}

}  // namespace keelkv::commands
