#include "rdb/packed_encodings.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bit>

namespace keelkv::rdb {
namespace {

using Sink = absl::FunctionRef<void(std::string element)>;

constexpr std::uint8_t kTerminator = 0xFF;
// In the header of a listpack or ziplist, this means that there are too many elements to count.
constexpr std::uint16_t kUnknownCount = 0xFFFF;

// Each listpack element ends with its own size, in 7-bit groups, for reading backward.
std::size_t get_trailer_bytes(std::size_t element_bytes) {
  return (std::bit_width(element_bytes) + 6) / 7;
}

// At these sizes, most releases of Redis and Valkey begin the trailer with an additional zero byte.
bool is_ambiguous_size(std::size_t element_bytes) {
  return element_bytes > 127 &&
         get_trailer_bytes(element_bytes + 1) > get_trailer_bytes(element_bytes);
}

void skip_trailer(Decoder& input, std::size_t element_bytes) {
  if (is_ambiguous_size(element_bytes) && input.get_remaining().starts_with('\0'))
    input.read_byte();
  input.read_bytes(get_trailer_bytes(element_bytes));
}

std::string read_listpack_element(Decoder& input, std::uint8_t first) {
  constexpr std::size_t kIntegerBytes[] = {2, 3, 4, 8};
  if (first < 0x80) return std::to_string(first);
  if (first < 0xC0) return std::string(input.read_bytes(first & 0x3F));
  if (first < 0xE0) {
    const int bits = (first & 0x1F) << 8 | input.read_byte();
    return std::to_string(bits < 4096 ? bits : bits - 8192);
  }
  if (first < 0xF0) return std::string(input.read_bytes((first & 0x0F) << 8 | input.read_byte()));
  if (first == 0xF0) return std::string(input.read_bytes(input.read_fixed<std::uint32_t>()));
  if (first <= 0xF4) return std::to_string(input.read_signed(kIntegerBytes[first - 0xF1]));
  throw_format_error("byte {:#x} does not start a listpack element", first);
}

std::string read_ziplist_element(Decoder& input) {
  const std::uint8_t first = input.read_byte();
  if (first < 0x40) return std::string(input.read_bytes(first));
  if (first < 0x80) return std::string(input.read_bytes((first & 0x3F) << 8 | input.read_byte()));
  if (first < 0xC0) {
    return std::string(input.read_bytes(std::byteswap(input.read_fixed<std::uint32_t>())));
  }
  if (first >= 0xF1 && first <= 0xFD) return std::to_string(first - 0xF1);
  for (const auto& [code, size] :
       {std::pair(0xFE, 1), {0xC0, 2}, {0xF0, 3}, {0xD0, 4}, {0xE0, 8}}) {
    if (first == code) return std::to_string(input.read_signed(size));
  }
  throw_format_error("byte {:#x} does not start a ziplist element", first);
}

// The two encodings share their outline: total size, count, elements, terminator.
void decode_listpack_or_ziplist(Decoder& input, bool is_ziplist, Sink add) {
  const std::size_t size = input.get_remaining().size();
  if (const auto declared_size = input.read_fixed<std::uint32_t>(); declared_size != size) {
    throw_format_error("a packed collection of {} bytes declares {}", size, declared_size);
  }
  if (is_ziplist) input.read_fixed<std::uint32_t>();  // This is the offset of the last element.
  const auto declared_count = input.read_fixed<std::uint16_t>();
  std::size_t count = 0;
  for (std::uint8_t first = 0; (first = input.read_byte()) != kTerminator; ++count) {
    if (is_ziplist) {
      // This is the size of the previous element.
      if (first == 0xFE) input.read_fixed<std::uint32_t>();
      add(read_ziplist_element(input));
    } else {
      const std::size_t size_before = input.get_remaining().size() + 1;
      add(read_listpack_element(input, first));
      skip_trailer(input, size_before - input.get_remaining().size());
    }
  }
  if (declared_count != kUnknownCount && declared_count != count) {
    throw_format_error("a packed collection of {} elements declares {}", count, declared_count);
  }
}

void decode_intset(Decoder& input, Sink add) {
  const auto width = input.read_fixed<std::uint32_t>();
  if (width != 2 && width != 4 && width != 8) throw_format_error("intset width is {}", width);
  for (auto count = input.read_fixed<std::uint32_t>(); count > 0; --count) {
    add(std::to_string(input.read_signed(width)));
  }
}

void decode_zipmap(Decoder& input, Sink add) {
  const auto complete_length = [&](std::uint8_t first) -> std::size_t {
    return first < 254 ? first : input.read_fixed<std::uint32_t>();
  };
  input.read_byte();  // This is the count, if it is small.
  for (std::uint8_t first = 0; (first = input.read_byte()) != kTerminator;) {
    add(std::string(input.read_bytes(complete_length(first))));
    const std::size_t value_bytes = complete_length(input.read_byte());
    const std::size_t padding_bytes = input.read_byte();
    add(std::string(input.read_bytes(value_bytes)));
    input.read_bytes(padding_bytes);
  }
}

}  // namespace

std::vector<std::string> read_packed_elements(Decoder& decoder, PackedEncoding encoding) {
  const std::string bytes = decoder.read_string();
  Decoder input(bytes);
  std::vector<std::string> elements;
  constexpr std::size_t kTypicalElementBytes = 6;
  constexpr std::size_t kMaxReservedCount = 256;
  elements.reserve(std::min(bytes.size() / kTypicalElementBytes, kMaxReservedCount));
  const auto add = [&](std::string element) {
    decoder.charge_bytes(sizeof(std::string));
    elements.push_back(std::move(element));
  };
  if (encoding == PackedEncoding::kIntset) {
    decode_intset(input, add);
  } else if (encoding == PackedEncoding::kZipmap) {
    decode_zipmap(input, add);
  } else {
    decode_listpack_or_ziplist(input, encoding == PackedEncoding::kZiplist, add);
  }
  if (!input.is_at_end()) {
    throw_format_error("{} bytes follow a packed collection", input.get_remaining().size());
  }
  return elements;
}

void ListpackBuilder::finish_element(std::size_t start_offset) {
  const std::size_t size = elements_.size() - start_offset;
  const std::size_t trailer_bytes = get_trailer_bytes(size);
  for (std::size_t index = 0; index < trailer_bytes; ++index) {
    const std::size_t group = (size >> (7 * (trailer_bytes - 1 - index))) & 0x7F;
    elements_.push_back(static_cast<char>(index > 0 ? group | 0x80 : group));
  }
  has_ambiguous_size_ |= is_ambiguous_size(size);
  ++count_;
}

void ListpackBuilder::add_integer(std::int64_t value) {
  const std::size_t start_offset = elements_.size();
  ByteWriter writer(elements_);
  if (value >= 0 && value < 0x80) {
    writer.write_byte(value);
  } else if (value == static_cast<std::int16_t>(value)) {
    writer.write_byte(0xF1);
    writer.write_fixed<std::int16_t>(value);
  } else {
    writer.write_byte(0xF4);
    writer.write_fixed(value);
  }
  finish_element(start_offset);
}

void ListpackBuilder::add_string(std::string_view bytes) {
  const std::size_t start_offset = elements_.size();
  ByteWriter writer(elements_);
  if (bytes.size() < 64) {
    writer.write_byte(0x80 | bytes.size());
  } else {
    writer.write_byte(0xF0);
    writer.write_fixed<std::uint32_t>(bytes.size());
  }
  writer.write_bytes(bytes);
  finish_element(start_offset);
}

void ListpackBuilder::add_elements(const ListpackBuilder& other) {
  elements_ += other.elements_;
  count_ += other.count_;
  has_ambiguous_size_ |= other.has_ambiguous_size_;
}

std::string ListpackBuilder::finish() const {
  std::string bytes;
  ByteWriter writer(bytes);
  writer.write_fixed<std::uint32_t>(sizeof(std::uint32_t) + sizeof(std::uint16_t) +
                                    elements_.size() + sizeof(kTerminator));
  writer.write_fixed<std::uint16_t>(std::min<std::size_t>(count_, kUnknownCount));
  writer.write_bytes(elements_);
  writer.write_byte(kTerminator);
  return bytes;
}

}  // namespace keelkv::rdb
