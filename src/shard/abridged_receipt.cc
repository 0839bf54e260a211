#include "shard/abridged_receipt.h"

#include <cstring>

#include "base/bytes.h"
#include "shard/record_type.h"

namespace keelkv::shard {
namespace {

std::string_view get_element(std::span<const std::string_view> elements, std::size_t index,
                             bool is_reversed) {
  return elements[is_reversed ? elements.size() - 1 - index : index];
}

std::optional<std::string> encode_body(std::string_view receipt,
                                       std::span<const std::string_view> elements,
                                       bool is_reversed) {
  std::string body(1, is_reversed ? '\1' : '\0');
  ByteWriter writer(body);
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const std::string_view element = get_element(elements, index, is_reversed);
    // Unlike find(), this takes linear time for any bytes.
    const auto* const match = static_cast<const char*>(
        memmem(receipt.data(), receipt.size(), element.data(), element.size()));
    if (match == nullptr) return std::nullopt;
    const auto offset = static_cast<std::size_t>(match - receipt.data());
    writer.write_string(receipt.substr(0, offset));
    receipt.remove_prefix(offset + element.size());
  }
  writer.write_string(receipt);
  return body;
}

}  // namespace

std::optional<std::string> abridge_receipt(std::string_view receipt,
                                           std::span<const std::string_view> elements) {
  if (elements.empty()) return std::nullopt;
  std::optional<std::string> body = encode_body(receipt, elements, /*is_reversed=*/false);
  if (!body) body = encode_body(receipt, elements, /*is_reversed=*/true);
  if (!body) return std::nullopt;
  std::string abridged(1, static_cast<char>(RecordType::kAbridgedReceipt));
  ByteWriter(abridged).write_string(*body);
  return abridged;
}

Result<std::string> restore_receipt(std::string_view body,
                                    std::span<const std::string_view> elements) {
  ByteReader reader(body);
  const bool is_reversed = reader.read_byte() != 0;
  std::size_t byte_count = body.size();
  for (const std::string_view element : elements) byte_count += element.size();
  std::string receipt;
  receipt.reserve(byte_count);
  for (std::size_t index = 0; index < elements.size(); ++index)
    receipt.append(reader.read_string()).append(get_element(elements, index, is_reversed));
  receipt.append(reader.read_string());
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption,
                      "an abridged receipt of {} bytes does not match the {} removed elements",
                      body.size(), elements.size());
  }
  return receipt;
}

}  // namespace keelkv::shard
