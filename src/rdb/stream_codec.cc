#include "rdb/stream_codec.h"

#include <algorithm>
#include <map>
#include <vector>

#include "rdb/packed_encodings.h"
#include "resp/numbers.h"

namespace keelkv::rdb {
namespace {

using store::StreamId;

// A node is a listpack: live count, deleted count, the count and names of the shared fields, 0, and
// the entries. An entry is: flags, its ID minus the node's, then either the values of the shared
// fields or a count and pairs, then the number of its elements so far.
constexpr std::int64_t kDeletedFlag = 1;
constexpr std::int64_t kSharedFieldsFlag = 2;
constexpr std::size_t kMaxNodeEntryCount = 100;
constexpr std::size_t kMaxNodeBytes = 4096;
// This is what a record costs in the stream's tree, beyond its names and values.
constexpr std::size_t kRecordOverheadBytes = 48;

StreamId read_id(Decoder& decoder) { return {decoder.read_length(), decoder.read_length()}; }

void write_id(Encoder& encoder, StreamId id) {
  encoder.write_length(id.milliseconds);
  encoder.write_length(id.sequence);
}

StreamId parse_binary_id(std::string_view bytes) {
  if (bytes.size() != sizeof(StreamId))
    throw_format_error("a stream ID has {} bytes", bytes.size());
  ByteReader reader(bytes);
  return StreamId::read(reader);
}

StreamId read_binary_id(Decoder& decoder) {
  return parse_binary_id(decoder.read_bytes(sizeof(StreamId)));
}

class NodeReader {
 public:
  explicit NodeReader(std::span<const std::string> elements) : remaining_(elements) {}

  bool is_at_end() const { return remaining_.empty(); }

  std::span<const std::string> read_strings(std::uint64_t count) {
    if (count > remaining_.size()) throw_format_error("a stream node ends inside an entry");
    return std::exchange(remaining_, remaining_.subspan(count)).first(count);
  }

  std::uint64_t read_integer() {
    const std::optional<std::int64_t> value = resp::parse_int64(read_strings(1).front());
    if (!value) throw_format_error("a stream node has a string in place of an integer");
    return *value;
  }

  // Returns the names and values of the next entry.
  std::vector<std::string_view> read_fields(std::span<const std::string> shared_names,
                                            bool uses_shared_names) {
    const std::uint64_t count = uses_shared_names ? shared_names.size() : read_integer();
    std::vector<std::string_view> strings;
    for (std::uint64_t index = 0; index < count; ++index) {
      strings.emplace_back(uses_shared_names ? shared_names[index] : read_strings(1).front());
      strings.emplace_back(read_strings(1).front());
    }
    return strings;
  }

 private:
  std::span<const std::string> remaining_;
};

// `last_id` is the ID of the last entry so far.
void read_node(Decoder& decoder, store::StreamWriter& stream, StreamId& last_id) {
  const StreamId base_id = parse_binary_id(decoder.read_string());
  const std::vector<std::string> elements =
      read_packed_elements(decoder, PackedEncoding::kListpack);
  NodeReader node(elements);
  node.read_strings(2);
  const std::span<const std::string> shared_names = node.read_strings(node.read_integer());
  node.read_strings(1);
  while (!node.is_at_end()) {
    const std::uint64_t flags = node.read_integer();
    const StreamId id{base_id.milliseconds + node.read_integer(),
                      base_id.sequence + node.read_integer()};
    const auto strings = node.read_fields(shared_names, (flags & kSharedFieldsFlag) != 0);
    node.read_strings(1);
    if ((flags & kDeletedFlag) != 0) continue;
    if (id <= last_id) throw_format_error("the entries of a stream are not in ascending order");
    for (const std::string_view string : strings) decoder.charge_bytes(string.size());
    stream.append_entry(last_id = id, strings);
  }
}

void read_metadata(Decoder& decoder, Type type, store::StreamWriter& stream, StreamId last_id) {
  const std::uint64_t length = decoder.read_length();
  store::StreamMetadata metadata{.last_id = read_id(decoder), .added_count = length};
  if (type >= Type::kStream2) {
    read_id(decoder);  // This is the ID of the first entry.
    metadata.max_deleted_id = read_id(decoder);
    metadata.added_count = decoder.read_length();
  }
  if (length != stream.count_entries()) {
    throw_format_error("a stream of {} entries declares {}", stream.count_entries(), length);
  }
  if (metadata.last_id < last_id) throw_format_error("a stream's last ID precedes its last entry");
  stream.put_metadata(metadata);
}

void read_consumer(Decoder& decoder, Type type, store::StreamWriter& stream, std::string_view group,
                   std::map<StreamId, store::PendingEntry>& unowned) {
  store::StreamConsumer consumer{decoder.read_string(), decoder.read_fixed<std::int64_t>()};
  consumer.active_ms =
      type >= Type::kStream3 ? decoder.read_fixed<std::int64_t>() : consumer.seen_ms;
  if (stream.find_consumer(group, consumer.name)) throw_format_error("a group repeats a consumer");
  const std::size_t record_bytes = kRecordOverheadBytes + group.size() + consumer.name.size();
  decoder.charge_bytes(record_bytes);
  stream.put_consumer(group, consumer);
  for (std::size_t count = decoder.read_count(); count > 0; --count) {
    auto node = unowned.extract(read_binary_id(decoder));
    if (!node) throw_format_error("a consumer has a pending entry that its group lacks");
    node.mapped().consumer = consumer.name;
    decoder.charge_bytes(2 * record_bytes);
    stream.put_pending(group, node.mapped());
  }
}

void read_group(Decoder& decoder, Type type, store::StreamWriter& stream) {
  store::StreamGroup group{decoder.read_string(), read_id(decoder)};
  if (type == Type::kStream1) {
    group.read_count = stream.derive_added_count(stream.get_metadata(), group.last_delivered_id);
  } else if (const std::uint64_t count = decoder.read_length(); count <= INT64_MAX) {
    group.read_count = count;
  }
  if (stream.find_group(group.name)) throw_format_error("a stream repeats a group");
  stream.put_group(group);

  std::map<StreamId, store::PendingEntry> unowned;
  for (std::size_t count = decoder.read_count(); count > 0; --count) {
    const store::PendingEntry pending{
        read_binary_id(decoder), {}, decoder.read_fixed<std::int64_t>(), decoder.read_length()};
    if (!unowned.emplace(pending.id, pending).second) {
      throw_format_error("a group repeats a pending entry");
    }
  }
  for (std::size_t count = decoder.read_count(); count > 0; --count) {
    read_consumer(decoder, type, stream, group.name, unowned);
  }
  const bool has_released_entries = type >= Type::kRedisStream5 && decoder.read_length() > 0;
  if (has_released_entries || !unowned.empty()) {
    throw_format_error("group {:?} has pending entries without a consumer, as after XNACK",
                       group.name);
  }
}

// Redis's recent producer IDs, for the IDMP options of XADD, which KeelKV does not have.
// Returns the time at which the last of them expires, or 0 if there is none.
UnixMilliseconds skip_producer_state(Decoder& decoder) {
  constexpr std::uint64_t kMaxTime = std::uint64_t{1} << 52;
  const std::uint64_t duration_ms = 1000 * std::min<std::uint64_t>(decoder.read_length(), kMaxTime);
  std::uint64_t deadline = 0;
  decoder.read_length();
  const std::size_t producer_count = decoder.read_count();
  for (std::size_t index = 0; index < producer_count; ++index) {
    decoder.read_string();
    for (std::size_t count = decoder.read_count(); count > 0; --count) {
      decoder.read_string();
      deadline =
          std::max(deadline, std::min(read_id(decoder).milliseconds, kMaxTime) + duration_ms);
    }
  }
  decoder.read_length();
  decoder.read_length();
  return static_cast<UnixMilliseconds>(deadline);
}

// Builds nodes whose shared fields are those of their first entry.
class NodeWriter {
 public:
  void add_entry(const store::StreamEntry& entry) {
    std::vector<std::string_view> names;
    std::vector<std::string_view> values;
    entry.visit_strings([&](std::string_view string) {
      (names.size() == values.size() ? names : values).push_back(string);
    });
    if (entry_count_ == 0) {
      base_id_ = entry.id;
      shared_names_ = names;
    }
    const bool uses_shared_names = names == shared_names_;
    entries_.add_integer(uses_shared_names ? kSharedFieldsFlag : 0);
    entries_.add_integer(entry.id.milliseconds - base_id_.milliseconds);
    entries_.add_integer(entry.id.sequence - base_id_.sequence);
    if (!uses_shared_names) entries_.add_integer(names.size());
    for (std::size_t index = 0; index < values.size(); ++index) {
      if (!uses_shared_names) entries_.add_string(names[index]);
      entries_.add_string(values[index]);
    }
    entries_.add_integer(uses_shared_names ? 3 + values.size() : 4 + 2 * values.size());
    if (++entry_count_ == kMaxNodeEntryCount || entries_.get_size_bytes() >= kMaxNodeBytes) {
      finish_node();
    }
  }

  void write_nodes(Encoder& encoder) {
    if (entry_count_ > 0) finish_node();
    encoder.write_length(node_count_);
    encoder.write_bytes(nodes_);
  }

  bool has_ambiguous_size() const { return has_ambiguous_size_; }

 private:
  void finish_node() {
    ListpackBuilder node;
    node.add_integer(std::exchange(entry_count_, 0));
    node.add_integer(0);
    node.add_integer(shared_names_.size());
    for (const std::string_view name : shared_names_) node.add_string(name);
    node.add_integer(0);
    node.add_elements(std::exchange(entries_, {}));
    Encoder encoder(nodes_);
    encoder.write_string(base_id_.encode());
    encoder.write_string(node.finish());
    has_ambiguous_size_ |= node.has_ambiguous_size();
    ++node_count_;
  }

  std::string nodes_;
  std::size_t node_count_ = 0;
  bool has_ambiguous_size_ = false;
  // This is the node being built.
  StreamId base_id_;
  std::vector<std::string_view> shared_names_;
  ListpackBuilder entries_;
  std::size_t entry_count_ = 0;
};

bool write_entries_and_metadata(Encoder& encoder, const store::StreamReader& stream) {
  NodeWriter nodes;
  stream.visit_entries({}, false, [&](const store::StreamEntry& entry) {
    nodes.add_entry(entry);
    return true;
  });
  nodes.write_nodes(encoder);
  const store::StreamMetadata metadata = stream.get_metadata();
  encoder.write_length(stream.count_entries());
  write_id(encoder, metadata.last_id);
  write_id(encoder, stream.find_entry({}).value_or(store::StreamEntry()).id);
  write_id(encoder, metadata.max_deleted_id);
  encoder.write_length(metadata.added_count);
  return nodes.has_ambiguous_size();
}

void write_pending(Encoder& encoder, const store::StreamReader& stream,
                   const store::PendingScope& scope) {
  encoder.write_length(stream.count_pending(scope));
  stream.visit_pending(scope, {}, [&](const store::PendingEntry& pending) {
    encoder.write_bytes(pending.id.encode());
    if (scope.consumer) return true;
    encoder.write_fixed(pending.delivery_ms);
    encoder.write_length(pending.delivery_count);
    return true;
  });
}

void write_groups(Encoder& encoder, const store::StreamReader& stream, bool includes_pending) {
  const store::SortedSet no_records;
  const store::StreamReader pending_source =
      includes_pending ? stream : store::StreamReader(no_records);
  const std::vector<store::StreamGroup> groups = stream.list_groups();
  encoder.write_length(groups.size());
  for (const store::StreamGroup& group : groups) {
    encoder.write_string(group.name);
    write_id(encoder, group.last_delivered_id);
    encoder.write_length(group.read_count.value_or(-1));
    write_pending(encoder, pending_source, {group.name});
    const std::vector<store::StreamConsumer> consumers = stream.list_consumers(group.name);
    encoder.write_length(consumers.size());
    for (const store::StreamConsumer& consumer : consumers) {
      encoder.write_string(consumer.name);
      encoder.write_fixed(consumer.seen_ms);
      encoder.write_fixed(consumer.active_ms);
      write_pending(encoder, pending_source, {group.name, consumer.name});
    }
  }
}

}  // namespace

StreamRecords read_stream(Decoder& decoder, Type type) {
  store::SortedSet records;
  store::StreamBuilder stream(records);
  StreamId last_id;
  for (std::size_t count = decoder.read_count(); count > 0; --count)
    read_node(decoder, stream, last_id);
  read_metadata(decoder, type, stream, last_id);
  for (std::size_t count = decoder.read_count(); count > 0; --count)
    read_group(decoder, type, stream);
  const UnixMilliseconds producer_deadline =
      type >= Type::kRedisStream4 ? skip_producer_state(decoder) : 0;
  return {std::move(records), producer_deadline};
}

bool clamp_stream_counters(store::SortedSet& records) {
  store::StreamBuilder stream(records);
  store::StreamMetadata metadata = stream.get_metadata();
  const std::uint64_t added_count =
      std::clamp<std::uint64_t>(metadata.added_count, stream.count_entries(), INT64_MAX);
  bool has_changed = std::exchange(metadata.added_count, added_count) != added_count;
  if (has_changed) stream.put_metadata(metadata);
  for (store::StreamGroup& group : stream.list_groups()) {
    if (static_cast<std::uint64_t>(group.read_count.value_or(0)) <= added_count) continue;
    group.read_count = added_count;
    stream.put_group(group);
    has_changed = true;
  }
  return has_changed;
}

bool write_stream(Encoder& encoder, const store::StreamReader& stream) {
  const bool has_ambiguous_size = write_entries_and_metadata(encoder, stream);
  write_groups(encoder, stream, /*includes_pending=*/true);
  return has_ambiguous_size;
}

void write_stream_groups_only(Encoder& encoder, const store::StreamReader& stream,
                              bool includes_pending) {
  const store::SortedSet no_records;
  write_entries_and_metadata(encoder, store::StreamReader(no_records));
  write_groups(encoder, stream, includes_pending);
}

}  // namespace keelkv::rdb
