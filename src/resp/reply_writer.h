#pragma once

#include <charconv>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <exception>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/type_traits.h"

namespace keelkv::resp {

enum class Protocol : std::uint8_t { kResp2 = 2, kResp3 = 3 };

// It is thrown by a ReplyWriter instead of growing its buffer past set_position_limit().
struct ReplyLimitError : std::exception {};

// Appends RESP values to a buffer that the caller owns. With Protocol::kResp2, each RESP3 type is
// written as its RESP2 equivalent. An aggregate is a header followed by its elements.
class ReplyWriter {
 public:
  explicit ReplyWriter(std::string& buffer, Protocol protocol = Protocol::kResp2)
      : buffer_(&buffer), protocol_(protocol) {}

  Protocol get_protocol() const { return protocol_; }
  void set_protocol(Protocol protocol) { protocol_ = protocol; }
  bool is_resp3() const { return protocol_ == Protocol::kResp3; }

  void write_ok() { write_raw("+OK\r\n"); }
  // Replaces CR and LF in `text` with spaces.
  void write_simple_string(std::string_view text) { write_line('+', text); }
  // `message` starts with the error code, as in "ERR syntax error". Replaces CR and LF with spaces.
  void write_error(std::string_view message) { write_line('-', message); }

  template <AnyInteger Integer>
  void write_integer(Integer value) {
    write_header(':', static_cast<std::int64_t>(value));
  }

  void write_bulk_string(std::string_view value) {
    append_with(kMaxHeaderBytes + value.size() + 2, [value](char* output) {
      output = encode_header(output, '$', static_cast<std::int64_t>(value.size()));
      return encode_line_end(copy_bytes(output, value));
    });
  }
  void write_bulk_string_or_null(std::optional<std::string_view> value) {
    value ? write_bulk_string(*value) : write_null();
  }
  // Writes the decimal text of `value` as a bulk string.
  void write_bulk_integer(std::int64_t value);

  void write_null() { write_raw(is_resp3() ? "_\r\n" : std::string_view("$-1\r\n")); }
  void write_null_array() { write_raw(is_resp3() ? "_\r\n" : std::string_view("*-1\r\n")); }
  void write_boolean(bool value);
  void write_double(double value);
  void write_big_number(std::string_view digits);
  // `format` has three characters.
  void write_verbatim_string(std::string_view text, std::string_view format = "txt");

  void write_array_header(std::size_t element_count) { write_count('*', element_count); }
  void write_set_header(std::size_t element_count) {
    write_count(is_resp3() ? '~' : '*', element_count);
  }
  void write_push_header(std::size_t element_count) {
    write_count(is_resp3() ? '>' : '*', element_count);
  }
  void write_map_header(std::size_t pair_count) {
    is_resp3() ? write_count('%', pair_count) : write_count('*', 2 * pair_count);
  }

  // Writes an array with one bulk string for each element of `values`.
  template <typename Range>
  void write_bulk_string_array(const Range& values) {
    write_array_header(std::size(values));
    for (const auto& value : values) write_bulk_string(value);
  }

  // For aggregates whose size is known only after their elements: save get_position(), write the
  // elements, then insert the header. Takes time linear in the bytes after `position`.
  void insert_array_header(std::size_t position, std::size_t element_count);
  void insert_set_header(std::size_t position, std::size_t element_count);
  void insert_map_header(std::size_t position, std::size_t pair_count);
  void insert_raw(std::size_t position, std::string_view bytes) {
    buffer_->insert(position, bytes);
  }

  // `bytes` must be valid RESP.
  void write_raw(std::string_view bytes) {
    append_with(bytes.size(), [bytes](char* output) { return copy_bytes(output, bytes); });
  }

  std::size_t get_position() const { return buffer_->size(); }
  // Returns the previous limit. Initially there is none.
  std::size_t set_position_limit(std::size_t limit) {
    return std::exchange(position_limit_, limit);
  }
  // Discards the bytes after `position`.
  void truncate(std::size_t position) { buffer_->resize(position); }
  // Returns the bytes after `position`. It is valid until the next write.
  std::string_view get_bytes_since(std::size_t position) const {
    return std::string_view(*buffer_).substr(position);
  }
  // Returns whether a reply of the type error starts at `position`.
  bool has_error_at(std::size_t position) const {
    return get_bytes_since(position).starts_with('-');
  }

 private:
  static constexpr std::size_t kMaxDigitBytes = 20;
  static constexpr std::size_t kMaxHeaderBytes = 1 + kMaxDigitBytes + 2;

  // Most fields and members are short enough for two overlapping moves instead of a call.
  static char* copy_bytes(char* output, std::string_view bytes) {
    const std::size_t size = bytes.size();
    const auto copy_both_ends = [&](std::size_t width) {
      std::memcpy(output, bytes.data(), width);
      std::memcpy(output + size - width, bytes.data() + size - width, width);
    };
    if (size > 16) {
      std::memcpy(output, bytes.data(), size);
    } else if (size >= 8) {
      copy_both_ends(8);
    } else if (size >= 4) {
      copy_both_ends(4);
    } else if (size > 0) {
      copy_both_ends(1);
      output[size / 2] = bytes[size / 2];
    }
    return output + size;
  }
  static char* encode_line_end(char* output) {
    output[0] = '\r';
    output[1] = '\n';
    return output + 2;
  }
  static char* encode_header(char* output, char type, std::int64_t value) {
    *output++ = type;
    if (value >= 0 && value < 10) {
      *output++ = static_cast<char>('0' + value);
    } else if (value >= 10 && value < 100) {
      *output++ = static_cast<char>('0' + (value / 10));
      *output++ = static_cast<char>('0' + (value % 10));
    } else {
      output = std::to_chars(output, output + kMaxDigitBytes, value).ptr;
    }
    return encode_line_end(output);
  }

  // Calls `encode(output)`, which writes at most `max_bytes` and returns the end of its output.
  template <typename Encoder>
  void append_with(std::size_t max_bytes, Encoder encode) {
    const std::size_t old_size = buffer_->size();
    if (old_size + max_bytes > position_limit_) [[unlikely]]
      throw_limit_error();
    if (old_size + max_bytes > buffer_->capacity()) [[unlikely]]
      grow_buffer(old_size + max_bytes);
    // Lets the compiler drop the reallocation code of resize_and_overwrite().
    if (old_size + max_bytes > buffer_->capacity()) std::unreachable();
    buffer_->resize_and_overwrite(old_size + max_bytes, [&](char* data, std::size_t /*size*/) {
      return static_cast<std::size_t>(encode(data + old_size) - data);
    });
  }

  void write_header(char type, std::int64_t value) {
    append_with(kMaxHeaderBytes, [=](char* output) { return encode_header(output, type, value); });
  }
  void write_count(char type, std::size_t count) {
    write_header(type, static_cast<std::int64_t>(count));
  }
  [[noreturn, gnu::cold]] static void throw_limit_error();
  void grow_buffer(std::size_t capacity);
  void write_line(char type, std::string_view text);
  void insert_header(std::size_t position, char type, std::size_t count);

  std::string* buffer_;
  Protocol protocol_;
  std::size_t position_limit_ = SIZE_MAX;
};

}  // namespace keelkv::resp
