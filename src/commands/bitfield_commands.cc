// Integers of any width at bit offsets of a string. Bit 0 is the highest bit of the first byte.
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <optional>

#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"

namespace keelkv::commands {
namespace {

// Holds any field, at any bit offset within a byte, and the sum of any two values.
using WideInteger = __int128;

enum class Action : std::uint8_t { kGet, kSet, kIncrement };
enum class Overflow : std::uint8_t { kWrap, kSaturate, kFail };

struct Field {
  std::size_t bit_offset = 0;
  int bit_count = 1;
  bool is_signed = false;

  std::size_t get_first_byte() const { return bit_offset / 8; }
  std::size_t get_end_byte() const { return (bit_offset + bit_count + 7) / 8; }
  // Returns the number of bits between the field and the end of its last byte.
  std::size_t get_shift() const { return (8 * get_end_byte()) - bit_offset - bit_count; }
  WideInteger get_mask() const { return (WideInteger{1} << bit_count) - 1; }
  WideInteger get_minimum() const { return is_signed ? -(WideInteger{1} << (bit_count - 1)) : 0; }
  WideInteger get_maximum() const { return get_minimum() + get_mask(); }
  WideInteger wrap_value(WideInteger value) const {
    return ((value - get_minimum()) & get_mask()) + get_minimum();
  }
};

struct Operation {
  Action action = Action::kGet;
  Overflow overflow = Overflow::kWrap;
  Field field;
  std::int64_t operand = 0;
};

using Operations = absl::InlinedVector<Operation, 4>;

// Returns the bytes that overlap `field` as a big-endian integer. Bytes past the end are zero.
WideInteger load_field_bytes(std::string_view bytes, const Field& field) {
  WideInteger value = 0;
  for (std::size_t index = field.get_first_byte(); index < field.get_end_byte(); ++index) {
    value = (value << 8) | (index < bytes.size() ? static_cast<std::uint8_t>(bytes[index]) : 0);
  }
  return value;
}

WideInteger read_field(std::string_view bytes, const Field& field) {
  return field.wrap_value(load_field_bytes(bytes, field) >> field.get_shift());
}

// Returns whether the string changed.
bool write_field(CommandContext& context, Key& key, const Field& field, WideInteger value) {
  const WideInteger old_bytes = load_field_bytes(key.get_string(), field);
  WideInteger new_bytes = (old_bytes & ~(field.get_mask() << field.get_shift())) |
                          ((value & field.get_mask()) << field.get_shift());
  if (new_bytes == old_bytes && field.get_end_byte() <= key.get_string().size()) return false;
  std::array<char, sizeof(WideInteger)> buffer{};
  const std::size_t byte_count = field.get_end_byte() - field.get_first_byte();
  for (std::size_t index = byte_count; index-- > 0; new_bytes >>= 8) {
    buffer[index] = static_cast<char>(new_bytes);
  }
  write_padded_range(context, key, field.get_first_byte(), {buffer.data(), byte_count});
  return true;
}

// With a nonzero `unit_bits`, accepts "#n" for n times that many bits.
std::size_t parse_bit_offset(const CommandContext& context, std::string_view argument,
                             int unit_bits = 0) {
  const bool is_multiple = unit_bits != 0 && argument.starts_with('#');
  const auto bit_limit =
      static_cast<std::int64_t>(8 * context.environment.get_settings().max_string_bytes);
  const int factor = is_multiple ? unit_bits : 1;
  return factor * parse_integer_in_range(argument.substr(is_multiple ? 1 : 0), 0,
                                         (bit_limit - 1) / factor,
                                         "ERR bit offset is not an integer or out of range");
}

Field parse_field(const CommandContext& context, ArgumentReader& reader) {
  constexpr std::string_view kTypeError =
      "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but "
      "i64 is.";
  const std::string_view type = reader.read_next();
  const bool is_signed = type.starts_with('i');
  if (!is_signed && !type.starts_with('u')) throw_error("{}", kTypeError);
  const auto bit_count =
      static_cast<int>(parse_integer_in_range(type.substr(1), 1, is_signed ? 64 : 63, kTypeError));
  return {.bit_offset = parse_bit_offset(context, reader.read_next(), bit_count),
          .bit_count = bit_count,
          .is_signed = is_signed};
}

Overflow parse_overflow(std::string_view argument) {
  if (is_keyword(argument, "wrap")) return Overflow::kWrap;
  if (is_keyword(argument, "sat")) return Overflow::kSaturate;
  if (is_keyword(argument, "fail")) return Overflow::kFail;
  throw_error("ERR Invalid OVERFLOW type specified");
}

Operations parse_operations(const CommandContext& context) {
  Operations operations;
  Overflow overflow = Overflow::kWrap;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (reader.accept_keyword("overflow", 1)) {
      overflow = parse_overflow(reader.read_next());
    } else if (reader.accept_keyword("get", 2)) {
      operations.push_back({Action::kGet, overflow, parse_field(context, reader)});
    } else if (reader.accept_keyword("set", 3)) {
      operations.push_back(
          {Action::kSet, overflow, parse_field(context, reader), reader.read_integer()});
    } else if (reader.accept_keyword("incrby", 3)) {
      operations.push_back(
          {Action::kIncrement, overflow, parse_field(context, reader), reader.read_integer()});
    } else {
      throw_syntax_error();
    }
  }
  return operations;
}

// Returns nullopt if the result overflows under Overflow::kFail.
std::optional<WideInteger> compute_new_value(const Operation& operation, WideInteger old_value) {
  const Field& field = operation.field;
  WideInteger value = operation.operand;
  if (operation.action == Action::kIncrement) {
    value += old_value;
  } else if (!field.is_signed) {
    value = static_cast<std::uint64_t>(operation.operand);
  }
  const WideInteger saturated = std::clamp(value, field.get_minimum(), field.get_maximum());
  if (saturated == value || operation.overflow == Overflow::kSaturate) return saturated;
  if (operation.overflow == Overflow::kFail) return std::nullopt;
  return field.wrap_value(value);
}

// Writes the operation's reply. Returns whether the string changed.
bool apply_operation(CommandContext& context, Key& key, const Operation& operation) {
  const WideInteger old_value = read_field(key.get_string(), operation.field);
  if (operation.action == Action::kGet) {
    context.reply.write_integer(static_cast<std::int64_t>(old_value));
    return false;
  }
  const std::optional<WideInteger> new_value = compute_new_value(operation, old_value);
  if (new_value) {
    const WideInteger result = operation.action == Action::kSet ? old_value : *new_value;
    context.reply.write_integer(static_cast<std::int64_t>(result));
  } else {
    context.reply.write_null();
  }
  // A failed operation still extends the string.
  return write_field(context, key, operation.field, new_value.value_or(old_value));
}

void apply_operations(CommandContext& context, Key& key, std::span<const Operation> operations) {
  bool has_changed = false;
  for (const Operation& operation : operations) {
    has_changed |= apply_operation(context, key, operation);
  }
  if (has_changed) context.notify_event(kStringEvent, "setbit", key.get_name());
}

template <bool kIsReadOnly>
void execute_bitfield(CommandContext& context) {
  const Operations operations = parse_operations(context);
  const auto is_write = [](const Operation& operation) { return operation.action != Action::kGet; };
  if (kIsReadOnly && std::ranges::any_of(operations, is_write)) {
    throw_error("ERR BITFIELD_RO only supports the GET subcommand");
  }
  Key key = open_first_key(context, ValueType::kString);
  context.reply.write_array_header(operations.size());
  apply_operations(context, key, operations);
}

void execute_setbit(CommandContext& context) {
  const Operation operation{
      .action = Action::kSet,
      .field = {.bit_offset = parse_bit_offset(context, context.arguments[2])},
      .operand = parse_integer_in_range(context.arguments[3], 0, 1,
                                        "ERR bit is not an integer or out of range")};
  Key key = open_first_key(context, ValueType::kString);
  apply_operations(context, key, {&operation, 1});
}

void execute_getbit(CommandContext& context) {
  const Operation operation{
      .field = {.bit_offset = parse_bit_offset(context, context.arguments[2])}};
  Key key = open_first_key(context, ValueType::kString);
  apply_operation(context, key, operation);
}

constexpr RowFactory make_row{kBitmapCategory};

constexpr CommandSpec kCommands[] = {
    make_row("bitfield", -2, kWrite | kDenyOom, kOneKey, execute_bitfield<false>,
             "key [GET type offset | (SET | INCRBY) type offset value | "
             "OVERFLOW (WRAP | SAT | FAIL)] ..."),
    make_row("bitfield_ro", -2, kReadOnly | kFast, kOneKey, execute_bitfield<true>,
             "key [GET type offset] ..."),
    make_row("getbit", 3, kReadOnly | kFast, kOneKey, execute_getbit, "key offset"),
    make_row("setbit", 4, kWrite | kDenyOom, kOneKey, execute_setbit, "key offset value"),
};

}  // namespace

std::span<const CommandSpec> get_bitfield_commands() { return kCommands; }

}  // namespace keelkv::commands
