// A script, or a command whose keys span shards, runs on its home. Its other keys are exported:
// locked on their shards, and sent by value. See docs/contributors/formats/decisions.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "commands/command_spec.h"

namespace keelkv::store {
class EffectWriter;
class Key;
class Transaction;
}  // namespace keelkv::store

namespace keelkv::server::cross_shard {

// This limits the exported values of one request.
inline constexpr std::size_t kMaxExportedBytes = 1 * kMiB;

// Names a key to export, and the part of its value that the request can observe. Without
// `needs_value`, `end_element_count` and `members`, that is only the key's type and deadline.
struct ExportRequest {
  std::string name;       // For a token, this is the client's name of the token.
  bool is_token = false;  // The slot of a token is that of its name too.
  bool may_write = false;
  bool may_create = false;  // Otherwise a missing key needs only a shared lock.
  bool needs_value = false;
  // This many elements are needed from each end of a list or a sorted set.
  std::uint64_t end_element_count = 0;
  // The value may pass to another shard, where no clock sample would extend its deadlines.
  bool needs_final_deadlines = false;
  std::vector<std::string> members;  // These members of a set are needed.
};

struct ExportedKey {
  std::string name;
  bool is_token = false;
  bool is_writable = false;  // The key needs an exclusive lock, and otherwise a shared one.
  std::string effects;       // These create the key. They are empty if it is missing.
  // `effects` lack this many elements in the middle of a list or a sorted set.
  std::uint64_t omitted_element_count = 0;
  bool is_partial =
      false;  // The key exists, and `effects` have placeholders for some of its value.
  bool has_provisional_deadlines = false;
  // Unless this is empty, it is a result of store::Hash::encode_packed_fields() that creates the
  // key, and `effects` only set the deadline.
  std::string packed_fields;
  bool is_migrating = false;  // Its shard refuses writes, so the request may only read there.

  // Returns 0 if the key is missing.
  std::size_t get_value_bytes() const { return effects.size() + packed_fields.size(); }
};

// Extends `request` by what the command needs of the key at `position` in get_key_indexes(). Call
// it for each occurrence of the key in the client's request.
void add_key_use(ExportRequest& request, const commands::CommandSpec& spec,
                 commands::Arguments arguments, std::size_t position);

// Returns the request for a key that a script has used without declaring it.
inline ExportRequest make_whole_export(std::string name) {
  return {.name = std::move(name),
          .may_write = true,
          .may_create = true,
          .needs_value = true,
          .needs_final_deadlines = true};
}

inline ExportRequest make_token_export(std::string name) {
  ExportRequest request = make_whole_export(std::move(name));
  request.is_token = true;
  request.needs_final_deadlines = false;
  return request;
}

// Opens the key, which deletes it if it has expired. Returns nothing, in time proportional to
// `max_bytes`, if the result would exceed that. The key of a token is make_token_key(request.name).
std::optional<ExportedKey> export_key(store::Transaction& transaction, const ExportRequest& request,
                                      std::size_t max_bytes);

// Returns whether the key or one of its fields has a deadline.
bool has_deadlines(const store::Key& key);

// Appends the effects that replace the client's key `key`, which exists, with its value and
// deadline. Returns false once `writer` has more than `max_bytes`.
bool write_whole_value(const store::Key& key, store::EffectWriter& writer, std::size_t max_bytes,
                       bool has_expired_fields);

}  // namespace keelkv::server::cross_shard
