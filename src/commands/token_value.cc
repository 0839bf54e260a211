#include "commands/token_value.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/slot.h"

namespace keelkv::commands {

TokenValue TokenValue::decode(std::string_view bytes) {
  ByteReader reader(bytes);
  TokenValue value{reader.read_byte(), reader.read_byte(), reader.read_fixed<std::uint64_t>()};
  if (value.version >= kScopedVersion) value.scope = reader.read_string();
  value.reply = reader.get_remaining();
  return value;
}

std::string TokenValue::encode() const {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_byte(version);
  writer.write_byte(protocol);
  writer.write_fixed(fingerprint);
  if (version >= kScopedVersion) writer.write_string(scope);
  writer.write_bytes(reply);
  return bytes;
}

std::uint32_t TokenScope::compute_hash(std::string_view name) {
  return std::max(static_cast<std::uint32_t>(compute_checksum(name)), 1U);
}

TokenScope TokenScope::decode(std::string_view bytes) {
  ByteReader reader(bytes);
  TokenScope scope{.tag_hash = reader.read_fixed<std::uint32_t>(), .key_hashes = {}};
  while (!reader.is_at_end()) scope.key_hashes.push_back(reader.read_fixed<std::uint32_t>());
  return scope;
}

std::string TokenScope::encode() const {
  auto hashes = key_hashes;
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed(tag_hash);
  for (const std::uint32_t hash : hashes) writer.write_fixed(hash);
  return bytes;
}

void TokenScope::add_key(std::string_view name) {
  const std::optional<std::string_view> tag = find_hash_tag(name);
  const std::uint32_t hash = tag ? compute_hash(*tag) : 0;
  tag_hash = key_hashes.empty() || tag_hash == hash ? hash : 0;
  key_hashes.push_back(compute_hash(name));
}

}  // namespace keelkv::commands
