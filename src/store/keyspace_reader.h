#pragma once

#include <bit>

#include "store/transaction.h"

namespace keelkv::store {

class MemoryReport;

// The cursors of KeyspaceReader::scan_keys() are below 2 to this power.
inline constexpr int kScanCursorBits = 38;

// A scan cursor is a slot and the leading bits of a position in its table.
inline constexpr int kCursorPositionBits = kScanCursorBits - std::countr_zero(kSlotCount);

inline std::size_t get_cursor_slot(std::uint64_t cursor) { return cursor >> kCursorPositionBits; }
inline std::uint64_t get_first_cursor(std::size_t slot) { return slot << kCursorPositionBits; }

struct ScannedKey {
  std::string_view name;
  ValueType type = ValueType::kNone;
};

// Counts and scans keys for a transaction, which then depends on every uncommitted write.
class KeyspaceReader {
 public:
  // While this exists, reads do not add to DatabaseStatistics::keyspace_read_count, so they delay
  // no slot move.
  class UncountedReads {
   public:
    explicit UncountedReads(KeyspaceReader& reader);
    UncountedReads(const UncountedReads&) = delete;
    UncountedReads& operator=(const UncountedReads&) = delete;
    ~UncountedReads() { read_count_ = initial_count_; }

   private:
    std::uint64_t& read_count_;
    const std::uint64_t initial_count_ = read_count_;
  };

  explicit KeyspaceReader(Transaction& transaction) : transaction_(transaction) {}

  const SlotSet& get_served_slots() const;

  // Both include expired keys that have not been deleted yet.
  std::uint64_t count_keys();
  std::uint64_t count_keys_in_slot(Slot slot);
  // Returns the number of keys that have not expired, in `slot` or else in all served slots. It
  // passes the number of keys that each step has examined to `record_work`, which may throw. If
  // `may_await_sweep`, a primary's transaction waits for the sweep instead of examining many.
  std::uint64_t count_live_keys(std::optional<Slot> slot, bool may_await_sweep,
                                absl::FunctionRef<void(std::size_t)> record_work);
  // The result is for limits and estimates, so the transaction gains no dependency.
  std::size_t count_metadata_keys() const;

  // Appends about `count` keys, from `cursor` (0 at first), and returns the next cursor (0 at the
  // end). Returns each key that exists throughout a scan exactly once. With `slot`, scans only that
  // slot. The names stay valid until the transaction finishes.
  std::uint64_t scan_keys(std::uint64_t cursor, std::size_t count, std::vector<ScannedKey>& keys,
                          std::optional<Slot> slot = std::nullopt);
  // Works like scan_keys(), for the served slots of `range`.
  std::uint64_t scan_range(SlotRange range, std::uint64_t cursor, std::size_t count,
                           std::vector<ScannedKey>& keys);
  // Returns whether the shard serves the slot of `cursor`, as it does for each that it has
  // returned.
  bool serves_scan_cursor(std::uint64_t cursor) const;
  // Returns the served slots from that of `cursor` to that of `next_cursor`, its result.
  SlotSet get_scanned_slots(std::uint64_t cursor, std::uint64_t next_cursor) const;
  // Works like scan_keys(), for the tokens of `slot`. It includes expired ones.
  std::uint64_t scan_tokens(Slot slot, std::uint64_t cursor, std::size_t count,
                            std::vector<Entry*>& tokens);
  std::optional<std::string_view> find_random_key();
  std::vector<std::string_view> list_metadata_names(std::string_view prefix);
  // See MemoryReport::add_keys(). It expands no key.
  void report_memory(MemoryReport& report, std::size_t sample_count);
  void report_key_tables(MemoryReport& report) const;

 private:
  // Makes a replica's transaction wait if a key has expired about which the log says nothing yet,
  // so that its counts are not further behind than the primary's.
  void wait_for_logged_expiry();
  void wait_for_sweep();
  void append_live_keys(std::span<Entry* const> entries, std::vector<ScannedKey>& keys);
  void find_keys_among_expired(std::vector<ScannedKey>& keys);

  Transaction& transaction_;
  DatabaseState& state_ = transaction_.state_;
  const TimeBounds& time_ = transaction_.time_;
};

}  // namespace keelkv::store
