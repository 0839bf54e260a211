#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/types.h"
#include "store/key.h"

namespace keelkv::store {

class Allocator;
class ExpansionMeter;
struct DatabaseState;

// Returns a new entry with the name, the deadline and the uncompressed value of `entry`.
Entry* create_expanded_entry(const Entry& entry, Allocator& allocator);

// Gives transactions only uncompressed entries. A key that was only read gets its compressed entry
// back when the transaction finishes, so a scan of all keys costs no memory.
class KeyExpander {
 public:
  explicit KeyExpander(DatabaseState& state) : state_(state) {}

  // Resets the age of `entry`, or replaces it if it is compressed. Returns the key's entry.
  Entry* activate_entry(const KeyLocation& location, Entry& entry, ExpansionMeter* meter);

  bool has_expansions() const { return !expansions_.empty(); }
  std::size_t count_expansions() const { return expansions_.size(); }
  // Returns the compressed entry from which the key was just expanded, or null. Ignores the first
  // `ignored_count` of all expansions.
  const Entry* find_compressed_entry(const KeyLocation& location,
                                     std::uint64_t ignored_count) const;
  // Invalidates every Key and view of a client's key. Precondition: no write has committed since
  // the expansions.
  void restore_unwritten_keys();
  void keep_expansions();

  // A key cannot be compressed again while a write to it is uncommitted. Call this after the undo
  // record of such a write was added.
  void add_to_backlog(const Entry& compressed_entry);
  // Returns whether those keys take so much memory that a further write must wait for a commit. One
  // that `is_pipelined` waits sooner, so that a bulk job leaves room for the other clients.
  bool is_backlog_full(bool is_pipelined) {
    if (backlog_bytes_ < kMaxBacklogBytes) [[likely]] {
      return false;
    }
    remove_committed_backlog();
    return backlog_bytes_ >= (is_pipelined ? 1 : 2) * kMaxBacklogBytes;
  }

  // Keys that are read repeatedly stay expanded, until they have taken `size_bytes`.
  void set_promotion_budget(std::size_t size_bytes) { promotion_budget_bytes_ = size_bytes; }
  std::uint64_t get_total_expansion_count() const { return expansion_count_; }

 private:
  struct Expansion {
    KeyLocation location;  // Its name points into `compressed_entry`.
    Entry* compressed_entry = nullptr;
    Entry* expanded_entry = nullptr;  // This is null if `compressed_entry` must not return.
  };

  struct UncommittedWrite {
    Lsn lsn = 0;
    std::size_t uncompressed_bytes = 0;
  };

  // A worker needs about as long to expand this much as a commit takes.
  static constexpr std::size_t kMaxBacklogBytes = 2 * kMiB;

  void remove_committed_backlog();
  bool try_promote(Entry& compressed_entry);

  DatabaseState& state_;
  std::vector<Expansion> expansions_;
  std::size_t backlog_bytes_ = 0;
  std::deque<UncommittedWrite> backlog_;
  std::size_t promotion_budget_bytes_ = 0;
  std::uint64_t expansion_count_ = 0;
};

}  // namespace keelkv::store
