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

// Identifies the keys that a token's request may have written, so that a repair of those keys can
// find the token.
struct TokenScope {
  static std::uint32_t compute_hash(std::string_view name);
  static TokenScope decode(std::string_view bytes);
  std::string encode() const;
  void add_key(std::string_view name);

  std::uint32_t tag_hash = 0;  // This is 0 unless all keys have the same hash tag.
  absl::InlinedVector<std::uint32_t, 4> key_hashes;
};

}  // namespace keelkv::commands
