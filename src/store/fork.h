// Lets another thread execute a long transaction. See journal/large-commands.md.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/database.h"
#include "store/key_name.h"

namespace keelkv::store {

// Represents a part of the effects of a fork's transaction.
struct Fragment {
  // A section holds elements of a new value, in the form of a snapshot section, which loads faster.
  enum class Kind : std::uint8_t { kEffects, kSection };

  Kind kind = Kind::kEffects;
  std::string effects;
};

// A private database that starts with some keys of another one, its origin. Large values are shared
// instead of copied, and later writes to either database do not affect the other. The constructor
// and StagedChanges run on the origin's thread. The rest may run on any one thread at a time.
class Fork {
 public:
  // A fragment ends with the effect that reaches `fragment_bytes`. No transaction may be open.
  Fork(Database& origin, std::span<const KeyName> keys, std::size_t fragment_bytes = 64 * kKiB);
  // May free large values synchronously.
  ~Fork();

  // Returns whether constructing a fork would take little time. If not, it will once the earlier
  // forks are destroyed and the origin has done its background work.
  static bool is_cheap(Database& origin, std::span<const KeyName> keys);
  // Returns false if the compressed values among `keys` are too large for a worker to copy.
  static bool can_share_keys(Database& origin, std::span<const KeyName> keys);

  // Begins the fork's only transaction. It has the time of the origin's last transaction, which has
  // opened the keys, and is read-only if that was.
  Transaction& begin_transaction();
  // Returns false if the transaction was undone because it has to wait.
  bool finish_transaction();
  // A fork cannot write the expiry watermark. This makes `commit`, a transaction of the origin,
  // raise it above the deadlines that the finished transaction has treated as passed.
  void log_passed_deadlines(Transaction& commit) const;
  // Returns the next part of the finished transaction's effects, or nothing after the last. Another
  // thread may take the first get_streamed_count() parts while the transaction is still running.
  std::optional<Fragment> take_fragment();
  // Any thread may call these two at any time. The transaction blocks while many streamed
  // fragments wait to be taken, until abandon_fragments() is called.
  std::size_t get_streamed_count() const;
  void abandon_fragments();

  // On a replica: applies the fragments of a fork that had the same keys at the same LSN, in order.
  Status apply_fragment(const Fragment& fragment);

  // Includes the keys whose changes were rolled back.
  std::vector<KeyName> list_changed_keys() const;
  // Returns the memory of the values that the finished transaction or the fragments have built.
  std::size_t get_built_bytes() const;

 private:
  friend class StagedChanges;
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

// The changed keys of a fork, which count toward the memory of its origin but are not visible yet.
class StagedChanges {
 public:
  // Takes constant time for each key. Afterwards `fork` can only be destroyed. `origin` must
  // outlive this object.
  StagedChanges(Database& origin, Fork& fork);
  StagedChanges(const StagedChanges&) = delete;
  StagedChanges& operator=(const StagedChanges&) = delete;
  ~StagedChanges();

  // Replaces the keys as a write of `transaction` that has undo records but no effects. If that
  // write is undone, the changes can be installed again.
  void install(Transaction& transaction) const;
  // Replaces the keys as a committed write. Precondition: the origin has no uncommitted write.
  void install_committed() const;

 private:
  struct Change {
    KeyName key;
    Entry* entry = nullptr;  // It is null for a deletion.
  };

  Database& origin_;
  std::vector<Change> changes_;
};

}  // namespace keelkv::store
