// A stream with its consumer groups, stored as records in a SortedSet. So it needs no effects, undo
// records, digest or snapshot code of its own, and every count is a difference of two ranks.
// docs/contributors/formats/stream-records.md describes the records.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "store/types/sorted_set.h"

namespace keelkv::store {

struct StreamId {
  std::uint64_t milliseconds = 0;
  std::uint64_t sequence = 0;

  friend auto operator<=>(const StreamId&, const StreamId&) = default;

  // Each returns nullopt at its end of the range of IDs.
  std::optional<StreamId> get_next() const;
  std::optional<StreamId> get_previous() const;

  // Returns 16 bytes, big-endian, so that the order of the bytes is the order of the IDs.
  std::string encode() const;
  void append_to(std::string& output) const;
  static StreamId read(ByteReader& reader);
};

inline constexpr StreamId kMinStreamId;
inline constexpr StreamId kMaxStreamId{UINT64_MAX, UINT64_MAX};

// Includes both ends.
struct StreamIdRange {
  StreamId first = kMinStreamId;
  StreamId last = kMaxStreamId;
};

struct StreamEntry {
  StreamId id;
  // Field names and values, alternating.
  std::size_t string_count = 0;
  std::string_view encoded_strings;

  template <typename Visitor>
  void visit_strings(Visitor&& visit) const {
    ByteReader reader(encoded_strings);
    while (!reader.is_at_end()) visit(reader.read_string());
  }
};

struct StreamMetadata {
  StreamId last_id;
  StreamId max_deleted_id;
  std::uint64_t added_count = 0;
};

struct StreamGroup {
  std::string name;
  StreamId last_delivered_id;
  // The number of entries ever added up to `last_delivered_id`, if known.
  std::optional<std::int64_t> read_count;
};

struct StreamConsumer {
  std::string name;
  std::int64_t seen_ms = 0;
  // This is the time of the last delivery, or -1.
  std::int64_t active_ms = -1;
};

// An entry that was delivered to a group and is not acknowledged.
struct PendingEntry {
  StreamId id;
  std::string consumer;
  std::int64_t delivery_ms = 0;
  std::uint64_t delivery_count = 0;
};

// Selects the pending entries of a group, or of one of its consumers.
struct PendingScope {
  std::string_view group;
  std::optional<std::string_view> consumer;
};

// Visitors return whether to continue, and must not modify the stream.
class StreamReader {
 public:
  explicit StreamReader(const SortedSet& records) : records_(records) {}
  StreamReader(const StreamReader&) = default;
  virtual ~StreamReader() = default;

  std::size_t get_memory_bytes() const { return records_.get_memory_bytes(); }
  StreamMetadata get_metadata() const;
  StreamId get_last_id() const;
  std::size_t count_entries(StreamIdRange range = {}) const;
  // Returns the first entry in `range`, or the last one if `is_reversed`.
  std::optional<StreamEntry> find_entry(StreamIdRange range, bool is_reversed = false) const;
  void visit_entries(StreamIdRange range, bool is_reversed,
                     absl::FunctionRef<bool(const StreamEntry&)> visit) const;

  // Returns kMinStreamId if there are no entries.
  StreamId get_first_id() const;
  // Returns whether XDEL may have removed an entry at or after `id`.
  bool has_deletions_from(const StreamMetadata& metadata, StreamId id) const;
  // Returns the number of entries ever added up to `id`, if that can be derived.
  std::optional<std::int64_t> derive_added_count(const StreamMetadata& metadata, StreamId id) const;

  // Lists are sorted by name.
  std::optional<StreamGroup> find_group(std::string_view name) const;
  std::vector<StreamGroup> list_groups() const;
  std::optional<StreamConsumer> find_consumer(std::string_view group, std::string_view name) const;
  std::vector<StreamConsumer> list_consumers(std::string_view group) const;

  std::size_t count_pending(const PendingScope& scope) const;
  std::optional<PendingEntry> find_pending(std::string_view group, StreamId id) const;
  std::optional<StreamId> find_last_pending_id(std::string_view group) const;
  void visit_pending(const PendingScope& scope, StreamIdRange range,
                     absl::FunctionRef<bool(const PendingEntry&)> visit) const;
  std::vector<PendingEntry> list_pending(const PendingScope& scope, StreamIdRange range = {},
                                         std::size_t max_count = SIZE_MAX) const;

 protected:
  // Represents the score of a record. Entries come last, so that adding one appends to the tree.
  enum class Kind : std::uint8_t {
    kMetadata = 0,
    kGroup = 1,
    kConsumer = 2,
    kPending = 3,
    kConsumerPending = 4,
    kEntry = 5,
  };

  struct Ranks {
    std::size_t first = 0;
    std::size_t count = 0;
  };

  // Returns the ranks of the records whose bytes start with `prefix`.
  Ranks find_prefix(Kind kind, std::string_view prefix) const;
  // Returns the ranks of the records whose bytes start with `prefix` and an ID in `range`.
  Ranks find_ids(Kind kind, std::string_view prefix, StreamIdRange range) const;
  // Returns the rank of the one record that starts with `key`, and a reader of its other bytes.
  std::optional<std::pair<std::size_t, ByteReader>> find_record(Kind kind,
                                                                std::string_view key) const;
  void visit_records(Ranks ranks, bool is_reversed,
                     absl::FunctionRef<bool(std::string_view)> visit) const;

 private:
  // This precedes each search and each visit of a record. It may throw to end a long visit.
  virtual void count_visits(std::size_t /*record_count*/) const {}
  StreamMetadata get_stored_metadata() const;

  const SortedSet& records_;
};

// Expresses every change as insertions and removals of records, which a subclass applies.
class StreamWriter : public StreamReader {
 public:
  using StreamReader::StreamReader;
  StreamWriter(const StreamWriter&) = delete;
  StreamWriter& operator=(const StreamWriter&) = delete;

  // Precondition: `id` is above get_last_id().
  void append_entry(StreamId id, std::span<const std::string_view> strings);
  // Returns the number of distinct entries that existed.
  std::size_t delete_entries(std::span<const StreamId> ids);
  // Precondition: `count` <= count_entries().
  void trim_oldest_entries(std::size_t count);
  // Precondition: no entry has an ID above `metadata.last_id`.
  void put_metadata(const StreamMetadata& metadata);

  // Deleting a group or a consumer also deletes everything that belongs to it.
  void put_group(const StreamGroup& group);
  void delete_group(std::string_view name);
  void put_consumer(std::string_view group, const StreamConsumer& consumer);
  void delete_consumer(std::string_view group, std::string_view name);
  // Precondition: the group and the consumer exist.
  void put_pending(std::string_view group, const PendingEntry& pending);
  // Returns whether the entry was pending.
  bool delete_pending(std::string_view group, StreamId id);

 protected:
  virtual void insert_record(double score, std::string_view bytes) = 0;
  // `count` is not 0.
  virtual void erase_records(std::size_t first_rank, std::size_t count) = 0;

 private:
  void add_record(Kind kind, std::string record);
  void put_record(Kind kind, std::string key, std::string_view value);
  // Returns the number of records erased.
  std::size_t erase_prefix(Kind kind, std::string_view prefix);
};

// Writes to records that no database holds yet.
class StreamBuilder : public StreamWriter {
 public:
  explicit StreamBuilder(SortedSet& records) : StreamWriter(records), records_(records) {}

 private:
  void insert_record(double score, std::string_view bytes) override { records_.set(bytes, score); }
  void erase_records(std::size_t first_rank, std::size_t count) override {
    records_.erase_ranks(first_rank, count);
  }

  SortedSet& records_;
};

}  // namespace keelkv::store
