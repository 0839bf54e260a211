// This file implements cmsgpack: MessagePack for nil, booleans, numbers, strings and tables.
#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <string>

#include "commands/scripting/libraries.h"

namespace keelkv::commands::scripting {
namespace {

constexpr std::size_t kStepsPerValue = 8;
// Deeper tables are packed as nil, as in Valkey, which also ends cycles.
constexpr int kMaxPackedDepth = 16;

// Represents the first byte of a value. Those with a size in their name are followed by the next
// sizes up.
enum Tag : std::uint8_t {
  kFixedMap = 0x80,
  kFixedArray = 0x90,
  kFixedString = 0xA0,
  kNil = 0xC0,
  kFalse = 0xC2,
  kTrue = 0xC3,
  kBinary8 = 0xC4,
  kFloat32 = 0xCA,
  kFloat64 = 0xCB,
  kUnsigned8 = 0xCC,
  kSigned8 = 0xD0,
  kString8 = 0xD9,
  kArray16 = 0xDC,
  kMap16 = 0xDE,
  kFixedNegative = 0xE0,
};

class Packer {
 public:
  explicit Packer(lua_State* lua) : lua_(lua) {}

  const std::string& get_output() const { return output_; }

  // `index` is positive.
  void pack_value(int index, int depth) {
    const std::size_t string_bytes =
        lua_type(lua_, index) == LUA_TSTRING ? lua_objlen(lua_, index) : 0;
    Sandbox::get_instance(lua_).count_steps(lua_, kStepsPerValue + (string_bytes / 16));
    check_encoded_size(lua_, output_.size());
    const int type = lua_type(lua_, index);
    if (type == LUA_TBOOLEAN) {
      write_tagged(lua_toboolean(lua_, index) != 0 ? kTrue : kFalse);
    } else if (type == LUA_TNUMBER) {
      pack_number(lua_tonumber(lua_, index));
    } else if (type == LUA_TSTRING) {
      const std::string_view text = get_string(lua_, index);
      check_encoded_size(lua_, output_.size() + text.size());
      text.size() < 32 ? write_tagged(kFixedString | text.size())
                       : write_sized(kString8, 1, text.size(), std::bit_width(text.size()));
      output_ += text;
    } else if (type == LUA_TTABLE && depth < kMaxPackedDepth) {
      pack_table(index, depth);
    } else {
      write_tagged(kNil);
    }
  }

 private:
  void write_tagged(std::size_t tag, std::uint64_t value = 0, int byte_count = 0) {
    output_ += static_cast<char>(tag);
    while (byte_count-- > 0) output_ += static_cast<char>(value >> (8 * byte_count));
  }

  // Uses the smallest size, from `byte_count` up, that holds `bit_count` bits.
  void write_sized(std::size_t tag, int byte_count, std::uint64_t value, std::size_t bit_count) {
    for (; std::cmp_greater(bit_count, 8 * byte_count); byte_count *= 2) ++tag;
    write_tagged(tag, value, byte_count);
  }

  void pack_number(double number) {
    const std::int64_t integer = truncate_to_integer(number);
    const auto bits = static_cast<std::uint64_t>(integer);
    if (static_cast<double>(integer) != number) {
      const bool fits_float =
          std::isinf(number) || (std::abs(number) <= std::numeric_limits<float>::max() &&
                                 static_cast<float>(number) == number);
      fits_float
          ? write_tagged(kFloat32, std::bit_cast<std::uint32_t>(static_cast<float>(number)), 4)
          : write_tagged(kFloat64, std::bit_cast<std::uint64_t>(number), 8);
    } else if (integer >= -32 && integer < 128) {
      write_tagged(bits);
    } else if (integer > 0) {
      write_sized(kUnsigned8, 1, bits, std::bit_width(bits));
    } else {
      write_sized(kSigned8, 1, bits, std::bit_width(~bits) + 1);
    }
  }

  // A table whose keys are exactly 1 to n is an array. Any other is a map.
  void pack_table(int index, int depth) {
    luaL_checkstack(lua_, 3, "too many nested tables");
    std::size_t count = 0;
    double largest_key = 0;
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0; lua_pop(lua_, 1), ++count) {
      const double key = lua_type(lua_, -2) == LUA_TNUMBER ? lua_tonumber(lua_, -2) : 0;
      largest_key = std::max(largest_key, key >= 1 && key == std::floor(key) ? key : HUGE_VAL);
    }
    const bool is_array = largest_key == static_cast<double>(count);
    count < 16 ? write_tagged((is_array ? kFixedArray : kFixedMap) | count)
               : write_sized(is_array ? kArray16 : kMap16, 2, count, std::bit_width(count));
    if (is_array) {
      for (std::size_t key = 1; key <= count; ++key, lua_pop(lua_, 1)) {
        lua_rawgeti(lua_, index, static_cast<int>(key));
        pack_value(lua_gettop(lua_), depth + 1);
      }
      return;
    }
    for (lua_pushnil(lua_); lua_next(lua_, index) != 0; lua_pop(lua_, 1)) {
      pack_value(lua_gettop(lua_) - 1, depth + 1);
      pack_value(lua_gettop(lua_), depth + 1);
    }
  }

  lua_State* lua_;
  std::string output_;
};

class Unpacker {
 public:
  Unpacker(lua_State* lua, std::string_view input) : lua_(lua), input_(input) {}

  std::size_t get_remaining_bytes() const { return input_.size(); }

  void push_value(int depth) {
    if (depth > kMaxNestingDepth) raise_error(lua_, "Too many nested tables in input.");
    luaL_checkstack(lua_, 2,
                    "too many return values at once; use unpack_one or unpack_limit instead.");
    Sandbox::get_instance(lua_).count_steps(lua_, kStepsPerValue);
    const auto tag = static_cast<std::uint8_t>(read_unsigned(1));
    if (tag < kFixedMap || tag >= kFixedNegative) {
      lua_pushnumber(lua_, static_cast<std::int8_t>(tag));
    } else if (tag < kFixedString) {
      push_table(tag < kFixedArray, tag & 0x0F, depth);
    } else if (tag < kNil) {
      push_string(lua_, read_bytes(tag & 0x1F));
    } else if (tag >= kArray16) {
      push_table(tag >= kMap16, read_unsigned(2 << (tag & 1)), depth);
    } else {
      push_scalar(tag);
    }
  }

 private:
  std::string_view read_bytes(std::size_t count) {
    if (count > input_.size()) raise_error(lua_, "Missing bytes in input.");
    return std::exchange(input_, input_.substr(count)).substr(0, count);
  }

  std::uint64_t read_unsigned(std::size_t byte_count) {
    std::uint64_t value = 0;
    for (const char byte : read_bytes(byte_count))
      value = (value << 8) | static_cast<std::uint8_t>(byte);
    return value;
  }

  void push_scalar(std::uint8_t tag) {
    // Returns the byte count if `tag` is one of the `size_count` tags from `first_tag`, or else 0.
    const auto match_tag = [tag](Tag first_tag, int size_count) {
      return tag >= first_tag && tag < first_tag + size_count ? 1 << (tag - first_tag) : 0;
    };
    if (tag == kNil) {
      lua_pushnil(lua_);
    } else if (tag == kFalse || tag == kTrue) {
      lua_pushboolean(lua_, tag - kFalse);
    } else if (tag == kFloat32) {
      lua_pushnumber(lua_, std::bit_cast<float>(static_cast<std::uint32_t>(read_unsigned(4))));
    } else if (tag == kFloat64) {
      lua_pushnumber(lua_, std::bit_cast<double>(read_unsigned(8)));
    } else if (const int unsigned_bytes = match_tag(kUnsigned8, 4)) {
      lua_pushnumber(lua_, static_cast<double>(read_unsigned(unsigned_bytes)));
    } else if (const int signed_bytes = match_tag(kSigned8, 4)) {
      const int shift = 64 - (8 * signed_bytes);
      const auto value = static_cast<std::int64_t>(read_unsigned(signed_bytes) << shift) >> shift;
      lua_pushnumber(lua_, static_cast<double>(value));
    } else if (const int length_bytes = match_tag(kString8, 3) + match_tag(kBinary8, 3)) {
      push_string(lua_, read_bytes(read_unsigned(length_bytes)));
    } else {
      raise_error(lua_, "Bad data format in input.");
    }
  }

  void push_table(bool is_map, std::size_t count, int depth) {
    if (count > input_.size()) raise_error(lua_, "Missing bytes in input.");
    const int capacity = static_cast<int>(std::min<std::size_t>(count, 1024));
    lua_createtable(lua_, is_map ? 0 : capacity, is_map ? capacity : 0);
    for (std::size_t key = 1; key <= count; ++key) {
      is_map ? push_value(depth + 1) : lua_pushnumber(lua_, static_cast<double>(key));
      push_value(depth + 1);
      lua_rawset(lua_, -3);
    }
  }

  lua_State* lua_;
  std::string_view input_;
};

int pack_values(lua_State* lua) {
  if (lua_gettop(lua) == 0) luaL_argerror(lua, 0, "MessagePack pack needs input.");
  Packer packer(lua);
  for (int index = 1; index <= lua_gettop(lua); ++index) packer.pack_value(index, 0);
  push_string(lua, packer.get_output());
  return 1;
}

// Returns the offset after the last value, or -1 at the end, and at most `limit` values.
int unpack_from_offset(lua_State* lua, lua_Integer limit, lua_Integer offset) {
  const std::string_view input = check_string(lua, 1);
  if (offset < 0 || limit < 0 || std::cmp_greater(offset, input.size())) {
    luaL_error(lua, "Invalid request to unpack with offset of %f and limit of %f.",
               static_cast<double>(offset), static_cast<double>(limit));
  }
  lua_settop(lua, 2);
  Unpacker unpacker(lua, input.substr(offset));
  for (; limit > 0 && unpacker.get_remaining_bytes() > 0; --limit) unpacker.push_value(0);
  const std::size_t remaining_bytes = unpacker.get_remaining_bytes();
  lua_pushnumber(lua,
                 remaining_bytes == 0 ? -1 : static_cast<double>(input.size() - remaining_bytes));
  lua_replace(lua, 2);
  return lua_gettop(lua) - 1;
}

int unpack_all(lua_State* lua) {
  return unpack_from_offset(lua, std::numeric_limits<lua_Integer>::max(), 0) - 1;
}

int unpack_one(lua_State* lua) { return unpack_from_offset(lua, 1, luaL_optinteger(lua, 2, 0)); }

int unpack_limited(lua_State* lua) {
  return unpack_from_offset(lua, luaL_checkinteger(lua, 2), luaL_optinteger(lua, 3, 0));
}

}  // namespace

void push_message_pack_library(lua_State* lua) {
  lua_newtable(lua);
  add_functions(lua, {{"pack", pack_values},
                      {"unpack", unpack_all},
                      {"unpack_one", unpack_one},
                      {"unpack_limit", unpack_limited}});
}

}  // namespace keelkv::commands::scripting
