#pragma once

#include "store/transaction.h"

namespace keelkv::store {

class ProvisionalDeadlines;
struct DeadlineExtension;

// Returns the deadline of the key, or that of its last field if that is earlier, or kNeverMs.
UnixMilliseconds get_final_deadline(const Entry& entry);

// Handles deadlines for a transaction. It deletes a bounded number of expired keys and fields,
// hides the others behind the logged watermark, and makes the transaction wait if its time bounds
// leave a deadline open. See journal/expiry.md.
class KeyExpirer {
 public:
  explicit KeyExpirer(Transaction& transaction) : transaction_(transaction) {}

  // Deletes a bounded number of expired keys, tokens and hash fields, and raises the expiry
  // watermark. Returns whether calling again at once is likely to find more. If `is_log_full`, it
  // leaves the deletions that would take more disk space than they free.
  bool expire_keys(bool is_log_full = false);
  // Raises the watermark if the transaction's writes depend on a deadline that it does not cover.
  // A replica could otherwise show those writes together with data that had expired before them.
  void log_passed_deadlines();

  // Precondition: `watermark` is above the present one, or nothing expired is left to delete.
  void set_expiry_watermark(UnixMilliseconds watermark);

  ProvisionalDeadlines& get_provisional_deadlines();
  // Does nothing if the deadline has changed since, or if its slot is no longer served.
  void extend_deadline(const DeadlineExtension& extension);
  // Makes the transaction wait unless the deadlines of the client's key `name` can get no
  // extension. Call this before they pass to a key of another shard.
  void wait_for_final_deadlines(std::string_view name);

 private:
  friend class KeyspaceReader;
  friend class Transaction;

  void apply_deadlines(Key& key);
  bool prepare_expiry_write();
  bool try_reserve_inline_deletions(std::size_t count, std::size_t name_bytes);
  void rely_on_watermark(bool must_raise);
  void delete_expired_key(Key& key);
  // `may_delete` is asked before each field, and ends the deletions by returning false.
  void delete_expired_fields(Key& key, absl::FunctionRef<bool(const HashField&)> may_delete);

  Transaction& transaction_;
  DatabaseState& state_ = transaction_.state_;
  const TimeBounds& time_ = transaction_.time_;
};

}  // namespace keelkv::store
