// The only way to read or change a Database.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/slot.h"
#include "base/types.h"
#include "store/key.h"
#include "store/time_bounds.h"
#include "store/value_page.h"
#include "store/views.h"

namespace keelkv::store {

class Value;
struct DatabaseState;
struct ScoredMember;

// Passes a sequence of members to a SortedSet::Visitor.
using MemberProducer = absl::FunctionRef<void(absl::FunctionRef<bool(const ScoredMember&)>)>;

enum class TransactionMode : std::uint8_t {
  // On a primary: reads see uncommitted writes and depend on them. Lookups delete expired keys.
  kLatest,
  // On a primary, for a read-only command of a connection that has no reply waiting for a commit:
  // views show the last committed version. Any other read of an uncommitted write switches the
  // transaction to kLatest.
  kCommitted,
  // Read-only. A deadline that has passed, but is not below the expiry watermark, makes it wait.
  kReplica,
};

struct TransactionOptions {
  TransactionMode mode = TransactionMode::kLatest;
  UnixMilliseconds now_ms = 0;
  // The LSN that the record will have if the transaction writes. Above all earlier ones.
  Lsn lsn = 0;
  // Null, or locate_key() of a name that will probably be opened, which is then not hashed again.
  // It and the bytes of the name must stay unchanged until the transaction finishes.
  const KeyLocation* located_key = nullptr;
  // Null if `now_ms` is exact.
  const TimeBounds* time_bounds = nullptr;
};

struct TransactionResult {
  // The record to append at TransactionOptions::lsn, or empty. Valid until the next transaction.
  std::string_view effects;
  // The reply must wait until this LSN commits. 0 if nothing uncommitted was read or written.
  Lsn dependency_lsn = 0;
  // Only in kCommitted: the command mixed committed and uncommitted versions. Nothing was written.
  // Discard the reply and execute the command again in kLatest.
  bool must_retry = false;
  // Unless this is kNone, nothing was written. Discard the reply and execute the command later.
  WaitReason wait_reason = WaitReason::kNone;
};

enum class ListEnd : std::uint8_t { kFront, kBack };

// Learns of each compressed value before a lookup expands it, and may throw to prevent that.
class ExpansionMeter {
 public:
  virtual void record_expansion(std::size_t logical_bytes) = 0;

 protected:
  ~ExpansionMeter() = default;
};

// Executes one command, MULTI/EXEC block or script. Reads record the uncommitted state that they
// observe. Each mutation primitive changes memory, encodes its effect and keeps an undo record.
//
// A primitive for one type requires a key that has that type or is missing, and aborts otherwise.
// Adding to a missing key creates it. Removing the last element deletes the key, except for a
// stream. A primitive that changes nothing logs nothing. Arguments may point into stored values.
//
// KeyspaceReader, KeyExpirer and EffectApplier work inside a transaction too.
class Transaction {
 public:
  struct Savepoint {
    std::size_t effects_bytes = 0;
    std::uint64_t undo_sequence = 0;
  };

  explicit Transaction(DatabaseState& state) : state_(state) {}
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;

  bool is_read_only() const { return options_.mode == TransactionMode::kReplica; }
  bool has_served_slots() const;
  // Returns whether a served slot was in a live migration when the transaction began. No deadline
  // has passed then.
  bool is_migrating() const { return is_migrating_; }

  // --- Time ---

  // These methods, lookups and scans set must_wait() if the time bounds cannot answer them. The
  // command may then continue with unreliable results, because finish() undoes it.
  bool must_wait() const { return wait_reason_ != WaitReason::kNone; }

  // Returns the same time throughout the transaction, and none below the expiry watermark.
  UnixMilliseconds get_now_ms() const {
    if (!time_.is_known) wait_reason_ = WaitReason::kTime;
    return options_.now_ms;
  }
  // Returns the time to which `lifetime_ms` is added to give a deadline. The deadline of a lifetime
  // that is not positive has been reached.
  UnixMilliseconds get_lifetime_start(std::int64_t lifetime_ms);
  bool has_reached(UnixMilliseconds deadline);

  // --- Lookups ---

  // Looks `name` up. An expired key or hash field is deleted or hidden.
  Key open(std::string_view name);
  // The hidden keyspaces. Tokens move with their slot. delete_all_keys() affects neither.
  Key open_token(Slot slot, std::string_view name);
  Key open_metadata(std::string_view name);

  // Returns the previous meter. Either may be null.
  ExpansionMeter* exchange_expansion_meter(ExpansionMeter* meter) {
    return std::exchange(expansion_meter_, meter);
  }
  // Bounds the memory of a transaction that reads many compressed keys. It may invalidate every Key
  // and view of a client's key.
  void limit_expanded_keys();

  // These count the lookups of clients' keys in all transactions of the database.
  std::uint64_t get_lookup_count() const { return lookup_count_; }
  std::uint64_t get_miss_count() const { return miss_count_; }

  // Prefer these in read-only commands: they do not wait for uncommitted writes.
  StringView open_string(std::string_view name);
  HashView open_hash(std::string_view name);
  SortedSetView open_sorted_set(std::string_view name);

  // These read the existing `key` in pages, all of which show its state at the first call. They
  // cannot be undone. The cursors derive from `random`, which must be unpredictable.
  Result<ValuePage> open_value_cursor(const Key& key, std::uint64_t random);
  Result<ValuePage> read_value_page(std::string_view name, std::uint64_t cursor);

  // Makes the reply wait for every write executed so far.
  void depend_on_all_writes();

  // --- Keys of any type ---

  // Returns whether the key existed.
  bool delete_key(Key& key);
  // kNoDeadline makes the key persistent. Does nothing for a missing key.
  void set_deadline(Key& key, UnixMilliseconds deadline);
  // Both replace `destination` and carry the deadline over. `source` exists and has another name.
  // A large copy shares its memory with the source until one of them is written.
  void rename_key(Key& source, Key& destination);
  void copy_key(const Key& source, Key& destination);
  // Memory is freed in the background.
  void delete_all_keys();
  void delete_all_tokens();
  // Deletes the keys and the tokens of `slots`.
  void delete_slots(SlotRange slots);

  // Each replaces a value of any type with a finished container. An empty one, except a stream,
  // deletes the key.
  void put_hash(Key& key, Hash&& hash, UnixMilliseconds deadline = kNoDeadline);
  void put_list(Key& key, List&& list, UnixMilliseconds deadline = kNoDeadline);
  void put_set(Key& key, Set&& set, UnixMilliseconds deadline = kNoDeadline);
  void put_sorted_set(Key& key, SortedSet&& sorted_set, UnixMilliseconds deadline = kNoDeadline);
  void put_stream(Key& key, SortedSet&& records, UnixMilliseconds deadline = kNoDeadline);
  // Like put_sorted_set(), with the `count` distinct members that `produce` passes to its argument.
  // Ascending order is fastest. `produce` may read `key`, and if it throws, nothing has changed.
  // The bytes of the members must stay valid until this returns.
  void build_sorted_set(Key& key, std::size_t count, MemberProducer produce);

  // For the statistics: a command deleted keys or fields because their new deadline had passed.
  void count_expirations(std::size_t key_count, std::size_t field_count);

  // --- Strings ---

  // Replaces a value of any type. Pass key.get_deadline() to keep the deadline.
  void set_string(Key& key, std::string_view bytes, UnixMilliseconds deadline = kNoDeadline);
  // Overwrites from `offset`, after extending the string with zero bytes if it is shorter. The cost
  // is proportional to `bytes`, not to the string. To append, pass the size as `offset`.
  void write_string_range(Key& key, std::size_t offset, std::string_view bytes);

  // --- Hashes ---

  // Sets the value and the field's deadline. Returns whether the field is new.
  bool set_field(Key& key, std::string_view field, std::string_view value,
                 UnixMilliseconds deadline = kNoDeadline);
  // Each returns whether the field existed.
  bool set_field_deadline(Key& key, std::string_view field, UnixMilliseconds deadline);
  bool delete_field(Key& key, std::string_view field);

  // --- Sets. Each returns whether the set changed. ---

  bool add_member(Key& key, std::string_view member);
  bool remove_member(Key& key, std::string_view member);

  // --- Sorted sets, and the records of streams ---

  // Replaces a value of any type with a stream that has no records.
  void create_stream(Key& key);
  // Returns the previous score. `score` is not NaN; -0 is stored as 0.
  std::optional<double> set_score(Key& key, std::string_view member, double score);
  // Returns whether the member existed.
  bool remove_score(Key& key, std::string_view member);
  // Removes the members with ranks in [first_rank, first_rank + count), which must exist. May
  // replace the container of a sorted set, but not that of a stream.
  void remove_ranks(Key& key, std::size_t first_rank, std::size_t count);

  // --- Lists. Indexes count from the front and must be in range. ---

  void push_element(Key& key, ListEnd end, std::string_view element);
  // The new element gets `index`, which may equal the size.
  void insert_element(Key& key, std::size_t index, std::string_view element);
  void set_element(Key& key, std::size_t index, std::string_view element);
  // To pop, read the elements and then remove them.
  void remove_elements(Key& key, std::size_t first_index, std::size_t count);

  // --- For the shard ---

  std::string_view get_effects() const;
  std::size_t get_effects_bytes() const;
  Savepoint get_savepoint() const;
  // The writes since `savepoint` were not asked for, like the deletion of an expired key.
  void mark_incidental(const Savepoint& savepoint);
  // Returns whether any other write has followed `savepoint`.
  bool has_requested_write(const Savepoint& savepoint) const;
  // Undoes the writes since `savepoint` and invalidates every Key. Dependencies remain.
  void roll_back(const Savepoint& savepoint);
  // Undoes all writes of this transaction.
  void roll_back();

  // Ends the transaction.
  [[nodiscard]] TransactionResult finish();

 private:
  friend class Database;
  friend class EffectApplier;
  friend class Fork;
  friend class KeyExpirer;
  friend class KeyspaceReader;
  friend class StagedChanges;

  // Inline and by field, because a copy of the whole would stall on the caller's narrower stores.
  void reset(const TransactionOptions& options) {
    options_.mode = options.mode;
    options_.lsn = options.lsn;
    options_.located_key = options.located_key;
    reset_time(options.now_ms, options.time_bounds);
    reset_progress();
  }
  void reset_time(UnixMilliseconds now_ms, const TimeBounds* bounds);
  void reset_progress();

  bool is_located(std::string_view name) const {
    const KeyLocation* location = options_.located_key;
    return location != nullptr && location->name.data() == name.data() &&
           location->name.size() == name.size();
  }

  Key find(const KeyLocation& location) const;
  // The value may be compressed, so the result is good only for replacing or deleting it.
  Key find_without_value(const KeyLocation& location) const;
  Key open(const KeyLocation& location);
  void add_dependency(Lsn lsn);
  void switch_to_latest();
  void wait_for_locks(std::size_t first_table, std::size_t end_table);

  void track_deadline(const Key& key, std::optional<std::string_view> field,
                      UnixMilliseconds deadline);
  void track_inherited_deadline(const Key& key);

  const Entry* open_view(std::string_view name, ValueType type, ViewBase& view);
  const Entry* open_view(const KeyLocation& location, ValueType type, ViewBase& view);

  void prepare_write(Key& key);
  template <typename AnyEffect>
  void log_effect(const Key& key, AnyEffect& effect);
  void notify_change(const Key& key) const;
  void replace_entry(Key& key, Entry* new_entry);
  void install_entry(const KeyLocation& location, const Entry* entry);
  void create_value(Key& key, ValueType type, std::size_t expected_size);
  void put_value(Key& key, std::unique_ptr<Value> value, UnixMilliseconds deadline);
  void clear_tables(TableId first, TableId last);
  template <typename AnyChange>
  auto change_value(Key& key, ValueType type, AnyChange change);

  DatabaseState& state_;
  TransactionOptions options_;
  ExpansionMeter* expansion_meter_ = nullptr;
  TimeBounds time_;
  std::size_t inline_deletion_count_ = 0;
  mutable WaitReason wait_reason_ = WaitReason::kNone;
  std::uint64_t lookup_count_ = 0;
  std::uint64_t miss_count_ = 0;
  Lsn dependency_lsn_ = 0;
  // The newest uncommitted write, and the end of the undo log, when the transaction began.
  Lsn previous_lsn_ = 0;
  std::uint64_t first_undo_sequence_ = 0;
  // Applying committed records, which need neither effects nor undo records.
  bool is_replaying_ = false;
  bool is_migrating_ = false;
  bool has_read_old_version_ = false;
  bool has_provisional_lifetime_ = false;
  bool must_retry_ = false;
};

}  // namespace keelkv::store
