// The stored value of an idempotency token (docs/contributors/formats/tokens.md).
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace keelkv::commands {

struct TokenValue {
  static constexpr std::uint8_t kUnhashedVersion = 1;
  static constexpr std::uint8_t kUnscopedVersion = 2;
  static constexpr std::uint8_t kScopedVersion = 3;
  // The scope has 64-bit hashes, and the fingerprint of a script includes its user.
  static constexpr std::uint8_t kWideScopeVersion = 4;
  static constexpr std::uint8_t kNewestVersion = kWideScopeVersion;
  // A repair has undone only a part of the request, so it can be neither replayed nor repeated.
  static constexpr std::uint8_t kInvalidatedProtocol = 0;

  // The result refers to `bytes`.
  static TokenValue decode(std::string_view bytes);
  std::string encode() const;

  std::uint8_t version = kScopedVersion;
  std::uint8_t protocol = kInvalidatedProtocol;
  std::uint64_t fingerprint = 0;
  std::string_view scope = {};  // This is an encoded TokenScope, or empty before kScopedVersion.
  std::string_view reply = {};
};

// Identifies the keys that a token's request has written, so that a repair of those keys can find
// the token. Each `version` is that of the TokenValue, and selects the width of the hashes.
struct TokenScope {
  static std::size_t get_hash_bytes(std::uint8_t version);
  // Returns the hash that a token of `version` stores in place of `hash`. It is never 0.
  static std::uint64_t truncate_hash(std::uint64_t hash, std::uint8_t version);
  static std::uint64_t compute_hash(std::string_view name, std::uint8_t version);
  static TokenScope decode(std::string_view bytes, std::uint8_t version);
  std::string encode(std::uint8_t version) const;
  void add_key(std::string_view name);

  std::uint64_t tag_hash = 0;  // This is 0 unless all keys have the same hash tag.
  absl::InlinedVector<std::uint64_t, 4> key_hashes;
};

}  // namespace keelkv::commands
