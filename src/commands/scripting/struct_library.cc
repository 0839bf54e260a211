// This file implements struct.pack, struct.unpack and struct.size: binary records described by a
// format string.
//
//   > <  big or little endian     ![n]  align to at most n bytes    x  a zero byte
//   b h l i[n]  signed integers   B H L T I[n]  unsigned integers   f d  float and double
//   c[n]  n bytes (c0: all of a string, or as many as the previous value says)
//   s  a string that ends with a zero byte
#include <algorithm>
#include <bit>
#include <cctype>
#include <charconv>
#include <optional>
#include <string>

#include "commands/scripting/libraries.h"

namespace keelkv::commands::scripting {
namespace {

constexpr std::size_t kMaxIntegerBytes = 32;
constexpr std::size_t kDefaultMaxAlignment = 8;

struct Item {
  char code = 0;
  // It is 0 for 's' and "c0".
  std::size_t byte_count = 0;
  std::size_t padding_bytes = 0;
  bool is_big_endian = false;
};

class FormatReader {
 public:
  explicit FormatReader(lua_State* lua) : lua_(lua), format_(check_string(lua, 1)) {}

  // Returns the next item that occupies bytes, with its padding if it starts at `offset`.
  std::optional<Item> read_item(std::size_t offset) {
    while (!format_.empty()) {
      Sandbox::get_instance(lua_).count_steps(lua_);
      const char code = format_.front();
      format_.remove_prefix(1);
      if (code == '>' || code == '<') {
        is_big_endian_ = code == '>';
      } else if (code == '!') {
        max_alignment_ = read_number(kDefaultMaxAlignment);
        if (!std::has_single_bit(max_alignment_))
          raise_error(lua_, "alignment is not a power of 2");
      } else if (code != ' ') {
        const std::size_t byte_count = read_byte_count(code);
        const std::size_t alignment =
            code == 'c' ? 1 : std::clamp<std::size_t>(byte_count, 1, max_alignment_);
        return Item{code, byte_count, (alignment - (offset & (alignment - 1))) & (alignment - 1),
                    is_big_endian_};
      }
    }
    return std::nullopt;
  }

 private:
  std::size_t read_number(std::size_t default_value) {
    std::uint32_t value = 0;
    const auto [end, error] = std::from_chars(format_.begin(), format_.end(), value);
    if (error == std::errc::result_out_of_range) raise_error(lua_, "integral size overflow");
    format_ = {end, format_.end()};
    return error == std::errc() ? value : default_value;
  }

  std::size_t read_byte_count(char code) {
    if (std::string_view("bBx").contains(code)) return 1;
    if (std::string_view("hH").contains(code)) return 2;
    if (std::string_view("lLTd").contains(code)) return 8;
    if (code == 'f') return 4;
    if (code == 's') return 0;
    if (code == 'c') return read_number(1);
    if (code != 'i' && code != 'I') {
      luaL_argerror(lua_, 1, lua_pushfstring(lua_, "invalid format option '%c'", code));
    }
    const std::size_t byte_count = read_number(4);
    if (byte_count > kMaxIntegerBytes)
      raise_error(lua_, "integral size is larger than limit of 32");
    return byte_count;
  }

  lua_State* lua_;
  std::string_view format_;
  bool is_big_endian_ = false;
  std::size_t max_alignment_ = 1;
};

void append_number(const Item& item, double number, std::string& output) {
  auto bits = static_cast<std::uint64_t>(truncate_to_integer(number));
  if (number >= 0x1p63 && number < 0x1p64) bits = static_cast<std::uint64_t>(number);
  if (item.code == 'f') bits = std::bit_cast<std::uint32_t>(static_cast<float>(number));
  if (item.code == 'd') bits = std::bit_cast<std::uint64_t>(number);
  for (std::size_t index = 0; index < item.byte_count; ++index) {
    const std::size_t significance = item.is_big_endian ? item.byte_count - 1 - index : index;
    output += static_cast<char>(significance < 8 ? bits >> (8 * significance) : 0);
  }
}

double decode_number(const Item& item, std::string_view bytes) {
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char byte = bytes[item.is_big_endian ? index : bytes.size() - 1 - index];
    bits = (bits << 8) | static_cast<std::uint8_t>(byte);
  }
  if (item.code == 'f') return std::bit_cast<float>(static_cast<std::uint32_t>(bits));
  if (item.code == 'd') return std::bit_cast<double>(bits);
  if (std::isupper(item.code) != 0 || bytes.empty()) return static_cast<double>(bits);
  const std::size_t shift = 64 - (8 * std::min<std::size_t>(bytes.size(), 8));
  return static_cast<double>(static_cast<std::int64_t>(bits << shift) >> shift);
}

int pack_record(lua_State* lua) {
  FormatReader format(lua);
  std::string output;
  int argument_index = 2;
  while (const std::optional<Item> item = format.read_item(output.size())) {
    output.append(item->padding_bytes, '\0');
    if (item->code == 'c' || item->code == 's') {
      const std::string_view text = check_string(lua, argument_index);
      luaL_argcheck(lua, text.size() >= item->byte_count, argument_index, "string too short");
      check_encoded_size(lua, output.size() + text.size());
      output += item->byte_count == 0 ? text : text.substr(0, item->byte_count);
    } else if (item->code != 'x') {
      append_number(*item, luaL_checknumber(lua, argument_index), output);
    }
    if (item->code == 's' || item->code == 'x') output += '\0';
    if (item->code != 'x') ++argument_index;
  }
  push_string(lua, output);
  return 1;
}

// Returns the size of `item` at the start of `data`. For "c0", pops the previous result.
std::size_t measure_item(lua_State* lua, const Item& item, std::string_view data, bool has_result) {
  if (item.code == 's') {
    if (!data.contains('\0')) raise_error(lua, "unfinished string in data");
    return data.find('\0') + 1;
  }
  if (item.code != 'c' || item.byte_count != 0) return item.byte_count;
  if (!has_result || lua_isnumber(lua, -1) == 0)
    raise_error(lua, "format 'c0' needs a previous size");
  const auto byte_count = static_cast<std::size_t>(truncate_to_integer(lua_tonumber(lua, -1)));
  lua_pop(lua, 1);
  return byte_count;
}

int unpack_record(lua_State* lua) {
  constexpr int kArgumentCount = 3;
  FormatReader format(lua);
  const std::string_view data = check_string(lua, 2);
  const lua_Integer position = luaL_optinteger(lua, 3, 1);
  luaL_argcheck(lua, position >= 1, 3, "offset must be 1 or greater");
  lua_settop(lua, kArgumentCount);
  std::size_t offset = position - 1;
  while (const std::optional<Item> item = format.read_item(offset)) {
    luaL_checkstack(lua, 2, "too many results");
    offset += item->padding_bytes;
    luaL_argcheck(lua, offset <= data.size(), 2, "data string too short");
    const std::size_t byte_count =
        measure_item(lua, *item, data.substr(offset), lua_gettop(lua) > kArgumentCount);
    luaL_argcheck(lua, byte_count <= data.size() - offset, 2, "data string too short");
    if (item->code == 'c' || item->code == 's') {
      push_string(lua, data.substr(offset, byte_count - (item->code == 's' ? 1 : 0)));
    } else if (item->code != 'x') {
      lua_pushnumber(lua, decode_number(*item, data.substr(offset, byte_count)));
    }
    offset += byte_count;
  }
  lua_pushnumber(lua, static_cast<double>(offset + 1));
  return lua_gettop(lua) - kArgumentCount;
}

int measure_record(lua_State* lua) {
  FormatReader format(lua);
  std::size_t byte_count = 0;
  while (const std::optional<Item> item = format.read_item(byte_count)) {
    luaL_argcheck(lua, item->byte_count != 0, 1, "options 'c0' and 's' have no fixed size");
    byte_count += item->padding_bytes + item->byte_count;
  }
  lua_pushnumber(lua, static_cast<double>(byte_count));
  return 1;
}

}  // namespace

void push_struct_library(lua_State* lua) {
  lua_newtable(lua);
  add_functions(lua, {{"pack", pack_record}, {"unpack", unpack_record}, {"size", measure_record}});
}

}  // namespace keelkv::commands::scripting
