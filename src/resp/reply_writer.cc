#include "resp/reply_writer.h"

#include <algorithm>
#include <array>

#include "base/work_monitor.h"
#include "resp/numbers.h"

namespace keelkv::resp {

void ReplyWriter::write_bulk_integer(std::int64_t value) {
  NumberBuffer buffer;
  write_bulk_string(format_int64(value, buffer));
}

void ReplyWriter::write_boolean(bool value) {
  if (is_resp3()) {
    write_raw(value ? "#t\r\n" : "#f\r\n");
  } else {
    write_integer(value);
  }
}

void ReplyWriter::write_double(double value) {
  NumberBuffer buffer;
  const std::string_view text = format_double(value, buffer);
  is_resp3() ? write_line(',', text) : write_bulk_string(text);
}

void ReplyWriter::write_big_number(std::string_view digits) {
  is_resp3() ? write_line('(', digits) : write_bulk_string(digits);
}

void ReplyWriter::write_verbatim_string(std::string_view text, std::string_view format) {
  if (!is_resp3()) {
    write_bulk_string(text);
    return;
  }
  write_count('=', format.size() + 1 + text.size());
  buffer_->append(format).append(":").append(text).append("\r\n");
}

void ReplyWriter::insert_array_header(std::size_t position, std::size_t element_count) {
  insert_header(position, '*', element_count);
}

void ReplyWriter::insert_set_header(std::size_t position, std::size_t element_count) {
  insert_header(position, is_resp3() ? '~' : '*', element_count);
}

void ReplyWriter::insert_map_header(std::size_t position, std::size_t pair_count) {
  insert_header(position, is_resp3() ? '%' : '*', is_resp3() ? pair_count : 2 * pair_count);
}

void ReplyWriter::throw_limit_error() { throw ReplyLimitError(); }

void ReplyWriter::grow_buffer(std::size_t capacity) {
  // A small buffer must be able to grow where no exception is expected, as for an error reply.
  constexpr std::size_t kMinAnnouncedBytes = std::size_t{256} << 10;
  if (capacity >= kMinAnnouncedBytes)
    announce_allocation(std::max(capacity, 2 * buffer_->capacity()));
  buffer_->reserve(capacity);
}

void ReplyWriter::write_line(char type, std::string_view text) {
  append_with(1 + text.size() + 2, [=](char* output) {
    *output++ = type;
    const auto is_line_break = [](char byte) { return byte == '\r' || byte == '\n'; };
    return encode_line_end(std::ranges::replace_copy_if(text, output, is_line_break, ' ').out);
  });
}

void ReplyWriter::insert_header(std::size_t position, char type, std::size_t count) {
  std::array<char, kMaxHeaderBytes> header;
  char* const end = encode_header(header.data(), type, static_cast<std::int64_t>(count));
  insert_raw(position, std::string_view(header.data(), end));
}

}  // namespace keelkv::resp
