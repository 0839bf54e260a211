#pragma once

#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace keelkv::resp {

// Represents the words of a request. Index 0 is the command name.
using Arguments = std::span<const std::string_view>;

struct RequestLimits {
  std::size_t max_bulk_bytes = std::size_t{512} << 20;
  std::size_t max_request_bytes = std::size_t{1} << 30;
  std::size_t max_argument_count = std::size_t{16} << 20;
  std::size_t max_inline_bytes = std::size_t{64} << 10;
  // A larger request is only validated; see get_deferred_bytes().
  std::size_t max_split_bytes = SIZE_MAX;
};

// These limits apply until a connection has authenticated.
inline constexpr RequestLimits kUnauthenticatedRequestLimits{
    .max_bulk_bytes = 16 << 10, .max_request_bytes = 256 << 10, .max_argument_count = 10};

enum class ParseStatus : std::uint8_t { kComplete, kIncomplete, kError };

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  // kComplete: the size of the request. kIncomplete: a lower bound of its size, which a reader can
  // use to size its buffer.
  std::size_t byte_count = 0;
};

// Splits one connection's input into requests, without copying. Accepts arrays of bulk strings and
// inline commands. Total time is linear in the input, however it is fragmented.
class RequestParser {
 public:
  explicit RequestParser(RequestLimits limits = {}) : limits_(limits) {}

  void set_limits(const RequestLimits& limits) { limits_ = limits; }

  // Parses the request at the start of `input`.
  //
  // kComplete: appends its words to `arguments`, so that one vector can hold a whole pipeline. An
  //   empty request (a blank line, "*0") appends none and gets no reply.
  // kIncomplete: call again with the same bytes, at any address, followed by more.
  // kError: send get_error() as an error reply and close the connection.
  //
  // Words point into `input`, except the quoted words of an inline command, which point into this
  // parser until release_inline_arguments().
  ParseResult parse(std::string_view input, std::vector<std::string_view>& arguments);

  // After kIncomplete, returns the size of the request if it is in fact complete but exceeds
  // `max_split_bytes`, and 0 otherwise. The caller continues behind it with a new parser.
  std::size_t get_deferred_bytes() const { return deferred_bytes_; }

  // Call after the parsed requests have been executed or copied.
  void release_inline_arguments() { unquoted_words_.clear(); }

  // Returns an error such as "ERR Protocol error: invalid bulk length".
  const std::string& get_error() const { return error_; }

 private:
  // Describes how far an incomplete request has been validated.
  struct Progress {
    std::size_t offset = 0;
    std::size_t remaining_argument_count = 0;
  };

  ParseResult parse_array(std::string_view input, std::vector<std::string_view>& arguments);
  // Continues from `start` in an input that exceeds `max_split_bytes`.
  ParseResult parse_or_defer(std::string_view input, Progress start,
                             std::vector<std::string_view>& arguments);
  // Continues from `progress`. With null `arguments`, only validates.
  ParseResult parse_bulk_strings(std::string_view input, Progress progress,
                                 std::vector<std::string_view>* arguments);
  ParseResult parse_inline(std::string_view input, std::vector<std::string_view>& arguments);
  ParseResult report_error(std::string_view cause);

  RequestLimits limits_;
  Progress progress_;
  std::size_t deferred_bytes_ = 0;
  std::forward_list<std::string> unquoted_words_;
  std::string error_;
};

}  // namespace keelkv::resp
