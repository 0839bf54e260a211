// Appends commands to a connection's output. A command has the same wire format as an array of bulk
// strings in a reply.
#pragma once

#include <string>
#include <string_view>

#include "bench/operation.h"
#include "commands/scripting/script_header.h"
#include "resp/numbers.h"
#include "resp/reply_writer.h"

namespace keelkv::bench {

// Represents an argument that Dataset::write_value() generates directly into the output.
struct GeneratedValue {
  const Dataset& dataset;
  const LoadRequest& request;
  std::size_t size;
};

class Script {
 public:
  explicit Script(std::string_view source)
      : source_(source), sha1_(commands::scripting::compute_sha1_hex(source)) {}

  static std::string_view get_command(const LoadRequest& request) {
    return request.sends_script_body ? "EVAL" : "EVALSHA";
  }
  std::string_view get_argument(const LoadRequest& request) const {
    return request.sends_script_body ? source_ : sha1_;
  }

 private:
  std::string_view source_;
  std::string sha1_;
};

inline void append_argument(std::string& output, std::string_view argument) {
  resp::ReplyWriter(output).write_bulk_string(argument);
}

inline void append_argument(std::string& output, std::int64_t argument) {
  resp::ReplyWriter(output).write_bulk_integer(argument);
}

inline void append_argument(std::string& output, const GeneratedValue& value) {
  resp::NumberBuffer buffer;
  output.append("$").append(resp::format_int64(value.size, buffer)).append("\r\n");
  output.resize(output.size() + value.size);
  value.dataset.write_value(value.request.value.item, value.request.version, value.size,
                            output.data() + output.size() - value.size);
  output.append("\r\n");
}

// `later_count` more arguments follow through append_argument().
template <typename... Arguments>
void begin_command(std::string& output, std::size_t later_count, const Arguments&... arguments) {
  resp::ReplyWriter(output).write_array_header(sizeof...(arguments) + later_count);
  (append_argument(output, arguments), ...);
}

template <typename... Arguments>
void append_command(std::string& output, const Arguments&... arguments) {
  begin_command(output, 0, arguments...);
}

}  // namespace keelkv::bench
