// The input is a value type, a dictionary and a value. Whatever their bytes, decoding must fail
// cleanly, and compression must return the same bytes.
#include "base/bytes.h"
#include "base/check.h"
#include "store/compression/compressed_value.h"
#include "store/value.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace keelkv;
  using namespace keelkv::store;
  constexpr std::array kTypes{ValueType::kHash, ValueType::kList, ValueType::kSet,
                              ValueType::kSortedSet, ValueType::kStream};
  ByteReader reader({reinterpret_cast<const char*>(data), size});
  const ValueType type = kTypes.at(reader.read_byte() % kTypes.size());
  const std::string_view dictionary_bytes = reader.read_string();
  const std::string_view bytes = reader.get_remaining();
  const DictionaryPointer dictionary =
      dictionary_bytes.empty() ? nullptr : Dictionary::define(dictionary_bytes);

  std::ignore = CompressedValue{type, dictionary.get(), bytes}.decompress_block();
  std::ignore = deserialize_container(type, bytes);
  std::string block;
  compress_value(type, bytes, size, FrameEncoder(dictionary), block);
  const CompressedValue compressed{type, dictionary.get(), block};
  KEELKV_CHECK(compressed.decompress_block() == bytes);
  return 0;
}
