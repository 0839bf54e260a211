#include "store/types/stream.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace keelkv::store {
namespace {

// A search costs as much as visiting this many records.
constexpr std::size_t kVisitsPerSearch = 6;

// A name inside a key ends with two zero bytes, and its own zero bytes are followed by 0xFF. So
// keys sort like their names, and no key is a prefix of another.
std::string encode_name(std::string_view name) {
  std::string encoded;
  for (const char byte : name) {
    encoded.push_back(byte);
    if (byte == '\0') encoded.push_back('\xFF');
  }
  return encoded.append(2, '\0');
}

std::string read_name(ByteReader& reader) {
  std::string name;
  for (;;) {
    const std::uint8_t byte = reader.read_byte();
    if (byte == 0 && reader.read_byte() == 0) return name;
    name.push_back(static_cast<char>(byte));
  }
}

std::string make_prefix(const PendingScope& scope) {
  return encode_name(scope.group) + (scope.consumer ? encode_name(*scope.consumer) : "");
}

void write_id(ByteWriter& writer, StreamId id) {
  writer.write_varint(id.milliseconds);
  writer.write_varint(id.sequence);
}

StreamId read_id(ByteReader& reader) { return {reader.read_varint(), reader.read_varint()}; }

// The last byte of a member repeats its kind, because members must be distinct across scores.
std::string_view get_record(const ScoredMember& stored) {
  return stored.member.substr(0, stored.member.size() - 1);
}

StreamEntry decode_entry(std::string_view record) {
  ByteReader reader(record);
  return {StreamId::read(reader), reader.read_varint(), reader.get_remaining()};
}

StreamGroup read_group(std::string name, ByteReader& reader) {
  StreamGroup group{std::move(name), read_id(reader)};
  if (!reader.is_at_end()) group.read_count = reader.read_signed_varint();
  return group;
}

StreamConsumer read_consumer(std::string name, ByteReader& reader) {
  return {std::move(name), reader.read_signed_varint(), reader.read_signed_varint()};
}

PendingEntry read_pending(StreamId id, ByteReader& reader) {
  return {id, std::string(reader.read_string()), reader.read_signed_varint(), reader.read_varint()};
}

}  // namespace

std::optional<StreamId> StreamId::get_next() const {
  if (*this == kMaxStreamId) return std::nullopt;
  return StreamId{milliseconds + (sequence == UINT64_MAX), sequence + 1};
}

std::optional<StreamId> StreamId::get_previous() const {
  if (*this == kMinStreamId) return std::nullopt;
  return StreamId{milliseconds - (sequence == 0), sequence - 1};
}

std::string StreamId::encode() const {
  std::string bytes;
  append_to(bytes);
  return bytes;
}

void StreamId::append_to(std::string& output) const {
  const std::uint64_t words[] = {std::byteswap(milliseconds), std::byteswap(sequence)};
  output.append(reinterpret_cast<const char*>(words), sizeof(words));
}

StreamId StreamId::read(ByteReader& reader) {
  return {std::byteswap(reader.read_fixed<std::uint64_t>()),
          std::byteswap(reader.read_fixed<std::uint64_t>())};
}

StreamReader::Ranks StreamReader::find_prefix(Kind kind, std::string_view prefix) const {
  count_visits(kVisitsPerSearch);
  const double score = std::to_underlying(kind);
  const std::size_t first = records_.count_before({score, prefix});
  // Returns the least string that is above every string with the prefix, if there is one.
  std::string limit(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1));
  if (limit.empty()) return {first, records_.count_below_score(score, true) - first};
  limit.back() = static_cast<char>(static_cast<std::uint8_t>(limit.back()) + 1);
  return {first, records_.count_before({score, limit}) - first};
}

StreamReader::Ranks StreamReader::find_ids(Kind kind, std::string_view prefix,
                                           StreamIdRange range) const {
  if (range.first > range.last) return {};
  const auto count_before = [&](StreamId id) {
    return records_.count_before({static_cast<double>(kind), std::string(prefix) + id.encode()});
  };
  if (range.last < kMaxStreamId) {
    const std::size_t first = count_before(range.first);
    return {first, count_before(*range.last.get_next()) - first};
  }
  const Ranks all = find_prefix(kind, prefix);
  const std::size_t first = range.first == kMinStreamId ? all.first : count_before(range.first);
  return {first, all.first + all.count - first};
}

std::optional<std::pair<std::size_t, ByteReader>> StreamReader::find_record(
    Kind kind, std::string_view key) const {
  count_visits(kVisitsPerSearch / 2);
  const double score = std::to_underlying(kind);
  const std::size_t rank = records_.count_before({score, key});
  if (rank == records_.size()) return std::nullopt;
  const ScoredMember stored = records_.get_at_rank(rank);
  if (stored.score != score || !get_record(stored).starts_with(key)) return std::nullopt;
  return std::pair(rank, ByteReader(get_record(stored).substr(key.size())));
}

void StreamReader::visit_records(Ranks ranks, bool is_reversed,
                                 absl::FunctionRef<bool(std::string_view)> visit) const {
  if (ranks.count == 0) return;
  std::size_t remaining_count = ranks.count;
  const auto visit_next = [&](const ScoredMember& stored) {
    count_visits(1);
    return visit(get_record(stored)) && --remaining_count > 0;
  };
  is_reversed ? records_.visit_backward(ranks.first + ranks.count - 1, visit_next)
              : records_.visit_forward(ranks.first, visit_next);
}

// The record holds only what the entries do not show, so that appending an entry leaves it alone.
StreamMetadata StreamReader::get_stored_metadata() const {
  if (records_.empty()) return {};
  const ScoredMember first = records_.get_at_rank(0);
  if (first.score != std::to_underlying(Kind::kMetadata)) return {};
  ByteReader reader(get_record(first));
  return {read_id(reader), read_id(reader), reader.read_varint()};
}

StreamId StreamReader::get_last_id() const {
  const StreamId stored_id = get_stored_metadata().last_id;
  if (records_.empty()) return stored_id;
  const ScoredMember last = records_.get_at_rank(records_.size() - 1);
  if (last.score != std::to_underlying(Kind::kEntry)) return stored_id;
  return std::max(stored_id, decode_entry(get_record(last)).id);
}

StreamMetadata StreamReader::get_metadata() const {
  const StreamMetadata stored = get_stored_metadata();
  // Commands take and report the count as a signed integer.
  return {get_last_id(), stored.max_deleted_id,
          std::min<std::uint64_t>(stored.added_count + count_entries(), INT64_MAX)};
}

std::size_t StreamReader::count_entries(StreamIdRange range) const {
  if (range.first == kMinStreamId && range.last == kMaxStreamId) {
    return records_.size() - records_.count_below_score(std::to_underlying(Kind::kEntry));
  }
  return find_ids(Kind::kEntry, {}, range).count;
}

void StreamReader::visit_entries(StreamIdRange range, bool is_reversed,
                                 absl::FunctionRef<bool(const StreamEntry&)> visit) const {
  visit_records(find_ids(Kind::kEntry, {}, range), is_reversed,
                [&](std::string_view record) { return visit(decode_entry(record)); });
}

std::optional<StreamEntry> StreamReader::find_entry(StreamIdRange range, bool is_reversed) const {
  std::optional<StreamEntry> found;
  visit_entries(range, is_reversed, [&](const StreamEntry& entry) {
    found = entry;
    return false;
  });
  return found;
}

StreamId StreamReader::get_first_id() const {
  const std::optional<StreamEntry> first = find_entry({});
  return first ? first->id : kMinStreamId;
}

bool StreamReader::has_deletions_from(const StreamMetadata& metadata, StreamId id) const {
  return metadata.max_deleted_id != kMinStreamId && id <= metadata.max_deleted_id &&
         count_entries() > 0;
}

std::optional<std::int64_t> StreamReader::derive_added_count(const StreamMetadata& metadata,
                                                             StreamId id) const {
  const std::size_t entry_count = count_entries();
  if (metadata.added_count == 0) return 0;
  if (id == metadata.last_id || (entry_count == 0 && id < metadata.last_id)) {
    return metadata.added_count;
  }
  // Otherwise it is known only up to the first entry, if nothing after that was deleted.
  const StreamId first_id = get_first_id();
  const bool is_among_deleted = id != kMinStreamId && id < metadata.max_deleted_id;
  if (id > first_id || metadata.max_deleted_id >= first_id || is_among_deleted) return std::nullopt;
  return metadata.added_count - entry_count + (id == first_id);
}

std::optional<StreamGroup> StreamReader::find_group(std::string_view name) const {
  auto record = find_record(Kind::kGroup, encode_name(name));
  if (!record) return std::nullopt;
  return read_group(std::string(name), record->second);
}

std::vector<StreamGroup> StreamReader::list_groups() const {
  std::vector<StreamGroup> groups;
  visit_records(find_prefix(Kind::kGroup, {}), false, [&](std::string_view record) {
    ByteReader reader(record);
    groups.push_back(read_group(read_name(reader), reader));
    return true;
  });
  return groups;
}

std::optional<StreamConsumer> StreamReader::find_consumer(std::string_view group,
                                                          std::string_view name) const {
  auto record = find_record(Kind::kConsumer, make_prefix({group, name}));
  if (!record) return std::nullopt;
  return read_consumer(std::string(name), record->second);
}

std::vector<StreamConsumer> StreamReader::list_consumers(std::string_view group) const {
  const std::string prefix = encode_name(group);
  std::vector<StreamConsumer> consumers;
  visit_records(find_prefix(Kind::kConsumer, prefix), false, [&](std::string_view record) {
    ByteReader reader(record.substr(prefix.size()));
    consumers.push_back(read_consumer(read_name(reader), reader));
    return true;
  });
  return consumers;
}

std::size_t StreamReader::count_pending(const PendingScope& scope) const {
  return find_prefix(scope.consumer ? Kind::kConsumerPending : Kind::kPending, make_prefix(scope))
      .count;
}

std::optional<PendingEntry> StreamReader::find_pending(std::string_view group, StreamId id) const {
  auto record = find_record(Kind::kPending, encode_name(group) + id.encode());
  if (!record) return std::nullopt;
  return read_pending(id, record->second);
}

std::optional<StreamId> StreamReader::find_last_pending_id(std::string_view group) const {
  const std::string prefix = encode_name(group);
  const Ranks ranks = find_prefix(Kind::kPending, prefix);
  if (ranks.count == 0) return std::nullopt;
  ByteReader reader(
      records_.get_at_rank(ranks.first + ranks.count - 1).member.substr(prefix.size()));
  return StreamId::read(reader);
}

void StreamReader::visit_pending(const PendingScope& scope, StreamIdRange range,
                                 absl::FunctionRef<bool(const PendingEntry&)> visit) const {
  const std::string prefix = make_prefix(scope);
  const Kind kind = scope.consumer ? Kind::kConsumerPending : Kind::kPending;
  visit_records(find_ids(kind, prefix, range), false, [&](std::string_view record) {
    ByteReader reader(record.substr(prefix.size()));
    const StreamId id = StreamId::read(reader);
    return visit(scope.consumer ? find_pending(scope.group, id).value() : read_pending(id, reader));
  });
}

std::vector<PendingEntry> StreamReader::list_pending(const PendingScope& scope, StreamIdRange range,
                                                     std::size_t max_count) const {
  std::vector<PendingEntry> entries;
  visit_pending(scope, range, [&](const PendingEntry& pending) {
    if (entries.size() < max_count) entries.push_back(pending);
    return entries.size() < max_count;
  });
  return entries;
}

void StreamWriter::add_record(Kind kind, std::string record) {
  record.push_back(static_cast<char>(kind));
  insert_record(std::to_underlying(kind), record);
}

void StreamWriter::put_record(Kind kind, std::string key, std::string_view value) {
  if (const auto previous = find_record(kind, key)) {
    if (previous->second.get_remaining() == value) return;
    erase_records(previous->first, 1);
  }
  add_record(kind, std::move(key.append(value)));
}

std::size_t StreamWriter::erase_prefix(Kind kind, std::string_view prefix) {
  const Ranks ranks = find_prefix(kind, prefix);
  if (ranks.count > 0) erase_records(ranks.first, ranks.count);
  return ranks.count;
}

void StreamWriter::append_entry(StreamId id, std::span<const std::string_view> strings) {
  std::size_t max_bytes = sizeof(StreamId) + kMaxVarintBytes;
  for (const std::string_view string : strings) max_bytes += kMaxVarintBytes + string.size();
  std::string record;
  record.reserve(max_bytes);
  ByteWriter writer(record);
  id.append_to(record);
  writer.write_varint(strings.size());
  for (const std::string_view string : strings) writer.write_string(string);
  add_record(Kind::kEntry, std::move(record));
}

std::size_t StreamWriter::delete_entries(std::span<const StreamId> ids) {
  StreamMetadata metadata = get_metadata();
  std::size_t deleted_count = 0;
  for (const StreamId id : ids) {
    if (erase_prefix(Kind::kEntry, id.encode()) == 0) continue;
    metadata.max_deleted_id = std::max(metadata.max_deleted_id, id);
    ++deleted_count;
  }
  if (deleted_count > 0) put_metadata(metadata);
  return deleted_count;
}

void StreamWriter::trim_oldest_entries(std::size_t count) {
  if (count == 0) return;
  const StreamMetadata metadata = get_metadata();
  erase_records(find_prefix(Kind::kEntry, {}).first, count);
  put_metadata(metadata);
}

void StreamWriter::put_metadata(const StreamMetadata& metadata) {
  std::string value;
  ByteWriter writer(value);
  write_id(writer, metadata.last_id);
  write_id(writer, metadata.max_deleted_id);
  writer.write_varint(metadata.added_count - count_entries());
  put_record(Kind::kMetadata, {}, value);
}

void StreamWriter::put_group(const StreamGroup& group) {
  std::string value;
  ByteWriter writer(value);
  write_id(writer, group.last_delivered_id);
  if (group.read_count) writer.write_signed_varint(*group.read_count);
  put_record(Kind::kGroup, encode_name(group.name), value);
}

void StreamWriter::delete_group(std::string_view name) {
  for (const Kind kind : {Kind::kGroup, Kind::kConsumer, Kind::kPending, Kind::kConsumerPending}) {
    erase_prefix(kind, encode_name(name));
  }
}

void StreamWriter::put_consumer(std::string_view group, const StreamConsumer& consumer) {
  std::string value;
  ByteWriter writer(value);
  writer.write_signed_varint(consumer.seen_ms);
  writer.write_signed_varint(consumer.active_ms);
  put_record(Kind::kConsumer, make_prefix({group, consumer.name}), value);
}

void StreamWriter::delete_consumer(std::string_view group, std::string_view name) {
  for (const PendingEntry& pending : list_pending({group, name})) {
    erase_prefix(Kind::kPending, encode_name(group) + pending.id.encode());
  }
  erase_prefix(Kind::kConsumerPending, make_prefix({group, name}));
  erase_prefix(Kind::kConsumer, make_prefix({group, name}));
}

void StreamWriter::put_pending(std::string_view group, const PendingEntry& pending) {
  const std::string id = pending.id.encode();
  const std::optional<PendingEntry> previous = find_pending(group, pending.id);
  if (previous && previous->consumer != pending.consumer) {
    erase_prefix(Kind::kConsumerPending, make_prefix({group, previous->consumer}) + id);
  }
  if (!previous || previous->consumer != pending.consumer) {
    add_record(Kind::kConsumerPending, make_prefix({group, pending.consumer}) + id);
  }
  std::string value;
  ByteWriter writer(value);
  writer.write_string(pending.consumer);
  writer.write_signed_varint(pending.delivery_ms);
  writer.write_varint(pending.delivery_count);
  put_record(Kind::kPending, encode_name(group) + id, value);
}

bool StreamWriter::delete_pending(std::string_view group, StreamId id) {
  auto record = find_record(Kind::kPending, encode_name(group) + id.encode());
  if (!record) return false;
  const PendingEntry pending = read_pending(id, record->second);
  erase_records(record->first, 1);
  erase_prefix(Kind::kConsumerPending, make_prefix({group, pending.consumer}) + id.encode());
  return true;
}

}  // namespace keelkv::store
