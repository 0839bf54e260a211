#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "store/database.h"

namespace keelkv::store {

// Lets a transaction use keys of slots that its database does not serve, which are *foreign*. While
// this exists, what is imported does not expire, and the KeyObserver does not learn of them.
//
// The transaction must be rolled back to before the constructor, unless finish() is called.
class ImportedKeys : private KeyObserver {
 public:
  explicit ImportedKeys(Transaction& transaction);
  ImportedKeys(const ImportedKeys&) = delete;
  ImportedKeys& operator=(const ImportedKeys&) = delete;
  ~ImportedKeys() override;

  bool is_foreign(TableId table) const;

  // Overlaps the cache misses of importing or opening the keys at `locations`.
  void prefetch_keys(std::span<const KeyLocation> locations) const;
  // If the key `name` is a large sorted set, overlaps the cache misses of looking up `members`.
  void prefetch_members(std::string_view name, std::span<const std::string_view> members) const;

  // Replaces a foreign key with the hash in `packed_fields`, unless that is empty, and applies
  // `effects`. Leaves no effects. A slot that is moving here can have a copy of the key.
  // Precondition: the transaction has written nothing else since the constructor.
  Status import_key(TableId table, std::string_view name, std::string_view effects,
                    std::string_view packed_fields = {});

  // Returns by how much the time of the last get_lifetime_start() can be too early. The lifetime of
  // a client's foreign key waits for a clock sample instead.
  std::int64_t get_max_time_error_ms() const;

  // The KeyObserver then learns of no changed or created key. The transaction must be rolled back.
  void hide_further_changes() { hides_changes_ = true; }

  // While `handler` is not empty, it gets the name of each foreign key that is created.
  void set_creation_handler(std::function<void(std::string_view)> handler);

  // Returns the effects since the constructor.
  std::string_view get_effects() const;
  // Returns whether the key existed at the constructor. Precondition: it has been written since.
  bool did_key_exist(TableId table, std::string_view name) const;

  // Restores the foreign keys, and replaces get_effects() with `local_effects`, which must make the
  // same changes to all other keys. This spares undoing and repeating those changes.
  void finish(std::string_view local_effects);

 private:
  bool is_hidden(std::string_view name) const {
    return observer_ == nullptr || hides_changes_ || is_foreign(get_key_slot(name));
  }

  // KeyObserver
  void on_key_changed(std::string_view name) override;
  void on_all_keys_changed() override;
  void on_key_created(std::string_view name) override;
  void on_key_expired(std::string_view name) override;
  void on_hash_fields_expired(std::string_view name, bool is_key_deleted) override;

  Transaction& transaction_;
  DatabaseState& state_;
  KeyObserver* const observer_;
  const Transaction::Savepoint start_;
  std::function<void(std::string_view)> handle_creation_;
  bool hides_changes_ = false;
};

}  // namespace keelkv::store
