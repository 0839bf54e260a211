#include "rdb/encoded_key.h"

#include "rdb/dump_payload.h"

namespace keelkv::rdb {
namespace {

// Returns 0 for an intset or listpack that may have no elements.
std::uint64_t skip_packed_elements(Decoder& decoder) {
  // An empty one has at most 8 bytes, and skip_string() adds 16.
  constexpr std::uint64_t kMaxEmptyBytes = 24;
  const std::uint64_t size_bytes = decoder.skip_string();
  return size_bytes > kMaxEmptyBytes ? size_bytes : 0;
}

std::uint64_t skip_element(Decoder& decoder, Type type) {
  if (type == Type::kListOfListpacks) {
    decoder.read_length();  // This is the kind of the node.
    return skip_packed_elements(decoder);
  }
  std::uint64_t size_bytes = decoder.skip_string();
  if (type == Type::kHash) size_bytes += decoder.skip_string();
  if (type == Type::kSortedSet) size_bytes += decoder.read_bytes(sizeof(double)).size();
  return size_bytes;
}

}  // namespace

std::optional<std::uint64_t> skip_value(Decoder& decoder, Type type) {
  Decoder lookahead = decoder;
  std::uint64_t size_bytes = 0;
  switch (type) {
    case Type::kString:
      size_bytes = lookahead.skip_string();
      break;
    case Type::kSetIntset:
    case Type::kSetListpack:
    case Type::kHashListpack:
    case Type::kSortedSetListpack:
      size_bytes = skip_packed_elements(lookahead);
      break;
    case Type::kList:
    case Type::kListOfListpacks:
    case Type::kSet:
    case Type::kHash:
    case Type::kSortedSet:
      for (std::size_t count = lookahead.read_count(); count > 0; --count) {
        size_bytes += skip_element(lookahead, type);
      }
      break;
    default:
      break;
  }
  if (size_bytes == 0) return std::nullopt;
  decoder = lookahead;
  return size_bytes;
}

Status EncodedKey::decode_value() try {
  Decoder decoder(bytes);
  if (value == nullptr) value = std::make_unique<Value>(read_value(decoder, type, version));
  return {};
} catch (const FormatError& error) {
  return make_error(ErrorCode::kCorruption, "at offset {}, in key {:?}: {}", file_offset,
                    name.substr(0, 200), error.what());
}

std::string EncodedKey::make_payload() const {
  constexpr std::size_t kFramingBytes = 11;
  std::string data;
  data.reserve(bytes.size() + kFramingBytes);
  Encoder encoder(data);
  encoder.write_type(type);
  encoder.write_bytes(bytes);
  return seal_payload(std::move(data), version);
}

}  // namespace keelkv::rdb
