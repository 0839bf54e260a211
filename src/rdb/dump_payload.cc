#include "rdb/dump_payload.h"

namespace keelkv::rdb {

std::string seal_payload(std::string data, int version) {
  ByteWriter writer(data);
  writer.write_fixed<std::uint16_t>(version);
  writer.write_fixed(compute_crc64(data));
  return data;
}

Result<PayloadContents> open_payload(std::string_view payload) {
  constexpr std::size_t kFooterBytes = sizeof(std::uint16_t) + sizeof(std::uint64_t);
  if (payload.size() < kFooterBytes) {
    return make_error(ErrorCode::kCorruption, "the payload has only {} bytes", payload.size());
  }
  ByteReader reader(payload);
  const PayloadContents contents{reader.read_bytes(payload.size() - kFooterBytes),
                                 reader.read_fixed<std::uint16_t>()};
  if (!is_supported_version(contents.version)) {
    return make_error(ErrorCode::kUnsupportedVersion, "RDB version {} is not supported",
                      contents.version);
  }
  if (reader.read_fixed<std::uint64_t>() !=
      compute_crc64(payload.substr(0, payload.size() - sizeof(std::uint64_t)))) {
    return make_error(ErrorCode::kCorruption, "the payload's checksum is wrong");
  }
  return contents;
}

std::string dump_value(const ValueView& value) {
  std::string data;
  Encoder encoder(data);
  const int version = write_value(encoder, value);
  return seal_payload(std::move(data), version);
}

Result<Value> restore_value(const PayloadContents& contents, std::size_t max_decoded_bytes) try {
  Decoder decoder(contents.data, max_decoded_bytes);
  const Type type{decoder.read_byte()};
  Value value = read_value(decoder, type, contents.version);
  if (!decoder.is_at_end()) {
    throw_format_error("{} bytes follow the value", decoder.get_remaining().size());
  }
  if (is_empty_collection(value)) throw_format_error("the collection is empty");
  return value;
} catch (const FormatError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

std::string dump_libraries(std::span<const std::string_view> sources) {
  std::string data;
  Encoder encoder(data);
  for (const std::string_view source : sources) {
    encoder.write_opcode(Opcode::kFunctionLibrary);
    encoder.write_string(source);
  }
  return seal_payload(std::move(data), kCommonVersion);
}

Result<std::vector<std::string>> restore_libraries(const PayloadContents& contents,
                                                   std::size_t max_decoded_bytes) try {
  std::vector<std::string> sources;
  for (Decoder decoder(contents.data, max_decoded_bytes); !decoder.is_at_end();) {
    if (Opcode{decoder.read_byte()} != Opcode::kFunctionLibrary) {
      throw_format_error("given type is not a function");
    }
    sources.push_back(decoder.read_string());
  }
  return sources;
} catch (const FormatError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

}  // namespace keelkv::rdb
