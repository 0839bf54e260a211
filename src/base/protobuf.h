// Encodes plain structs as the Protobuf messages that the .proto files in src/ define.
//
// Each module's protobuf_mappings.cc converts its structs to and from the generated classes
// (base/protobuf_conversion.h), so that no other source file has to compile Protobuf's headers.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace keelkv {

// If a struct declares `static constexpr bool kHasSchema = true`, encode() and decode() of
// base/codec.h use Protobuf for it and for everything inside it.
template <typename T>
concept HasSchema = T::kHasSchema;

template <typename T>
struct ProtobufCodec {
  static std::string encode(const T& value);
  // Fails with kCorruption if `bytes` is malformed, or if a field does not fit into its member. An
  // absent field decodes as zero, and an unknown field is ignored.
  static Result<T> decode(std::string_view bytes);
};

}  // namespace keelkv
