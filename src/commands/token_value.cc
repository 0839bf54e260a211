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

std::size_t TokenScope::get_hash_bytes(std::uint8_t version) {
  return version >= TokenValue::kWideScopeVersion ? sizeof(std::uint64_t) : sizeof(std::uint32_t);
}

std::uint64_t TokenScope::truncate_hash(std::uint64_t hash, std::uint8_t version) {
  return std::max<std::uint64_t>(
      version >= TokenValue::kWideScopeVersion ? hash : static_cast<std::uint32_t>(hash), 1);
}

std::uint64_t TokenScope::compute_hash(std::string_view name, std::uint8_t version) {
  return truncate_hash(compute_checksum(name), version);
}

TokenScope TokenScope::decode(std::string_view bytes, std::uint8_t version) {
  ByteReader reader(bytes);
  const auto read_hash = [&]() -> std::uint64_t {
    return version >= TokenValue::kWideScopeVersion ? reader.read_fixed<std::uint64_t>()
                                                    : reader.read_fixed<std::uint32_t>();
  };
  TokenScope scope{.tag_hash = read_hash(), .key_hashes = {}};
  while (!reader.is_at_end()) scope.key_hashes.push_back(read_hash());
  return scope;
}

std::string TokenScope::encode(std::uint8_t version) const {
  auto hashes = key_hashes;
  for (std::uint64_t& hash : hashes) hash = truncate_hash(hash, version);
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  std::string bytes;
  ByteWriter writer(bytes);
  const auto write_hash = [&](std::uint64_t hash) {
    version >= TokenValue::kWideScopeVersion ? writer.write_fixed(hash)
                                             : writer.write_fixed(static_cast<std::uint32_t>(hash));
  };
  write_hash(tag_hash == 0 ? 0 : truncate_hash(tag_hash, version));
  std::ranges::for_each(hashes, write_hash);
  return bytes;
}

void TokenScope::add_key(std::string_view name) {
  const std::optional<std::string_view> tag = find_hash_tag(name);
  const std::uint64_t hash = tag ? compute_hash(*tag, TokenValue::kWideScopeVersion) : 0;
  tag_hash = key_hashes.empty() || tag_hash == hash ? hash : 0;
  key_hashes.push_back(compute_hash(name, TokenValue::kWideScopeVersion));
}

}  // namespace keelkv::commands
