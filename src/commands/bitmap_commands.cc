// Commands on ranges of bits. Bit 0 is the highest bit of the first byte.
#include <algorithm>
#include <bit>
#include <functional>
#include <string>
#include <vector>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "base/bytes.h"
#include "commands/argument_parsing.h"
#include "commands/families.h"
#include "commands/key_access.h"

namespace keelkv::commands {
namespace {

using Word = std::uint64_t;
constexpr std::size_t kWordBits = 64;

// Represents the arguments [start [end [BYTE | BIT]]].
struct RangeArguments {
  std::int64_t start = 0;
  std::int64_t stop = -1;
  bool has_stop = false;
  std::size_t unit_bits = 8;

  IndexRange resolve_bits(std::string_view bytes) const {
    const IndexRange range = resolve_string_range(start, stop, 8 * bytes.size() / unit_bits);
    return {.begin = range.begin * unit_bits, .end = range.end * unit_bits};
  }
};

RangeArguments parse_range_arguments(Arguments arguments) {
  if (arguments.size() > 3) throw_syntax_error();
  RangeArguments range{.has_stop = arguments.size() >= 2};
  if (!arguments.empty()) range.start = parse_integer(arguments[0]);
  if (arguments.size() == 3 && !is_keyword(arguments[2], "byte")) {
    if (!is_keyword(arguments[2], "bit")) throw_syntax_error();
    range.unit_bits = 1;
  }
  if (range.has_stop) range.stop = parse_integer(arguments[1]);
  return range;
}

bool get_bit(std::string_view bytes, std::size_t index) {
  return ((bytes[index / 8] >> (7 - (index % 8))) & 1) != 0;
}

Word load_word(std::string_view bytes, std::size_t bit_index) {
  return load_unaligned<Word>(bytes.data() + (bit_index / 8));
}

#ifdef __x86_64__
// Counts the whole blocks of 512 bits in [index, end), and advances `index`, a multiple of 8.
[[gnu::target("avx512f,avx512vpopcntdq")]] std::size_t count_blocks_with_avx512(
    std::string_view bytes, std::size_t& index, std::size_t end) {
  constexpr std::size_t kBlockBits = 512;
  const std::size_t block_count = (end - index) / kBlockBits;
  __m512i sums{};
  for (std::size_t block = 0; block < block_count; ++block) {
    sums += _mm512_popcnt_epi64(_mm512_loadu_si512(&bytes[(index + block * kBlockBits) / 8]));
  }
  index += block_count * kBlockBits;
  std::size_t count = 0;
  for (std::size_t lane = 0; lane < kBlockBits / kWordBits; ++lane) count += sums[lane];
  return count;
}
#endif

std::size_t count_set_bits(std::string_view bytes, IndexRange range) {
  std::size_t count = 0;
  std::size_t index = range.begin;
  for (; index < range.end && index % 8 != 0; ++index) count += get_bit(bytes, index) ? 1 : 0;
#ifdef __x86_64__
  if (index < range.end && __builtin_cpu_supports("avx512vpopcntdq")) {
    count += count_blocks_with_avx512(bytes, index, range.end);
  }
#endif
#pragma GCC unroll 8
  for (; index + kWordBits <= range.end; index += kWordBits) {
    count += std::popcount(load_word(bytes, index));
  }
  for (; index < range.end; ++index) count += get_bit(bytes, index) ? 1 : 0;
  return count;
}

// Returns range.end if no bit has the value `bit`.
std::size_t find_bit(std::string_view bytes, IndexRange range, bool bit) {
  const Word skipped_word = bit ? 0 : ~Word{0};
  std::size_t index = range.begin;
  while (index < range.end && index % 8 != 0 && get_bit(bytes, index) != bit) ++index;
  if (index % 8 == 0) {
    while (index + kWordBits <= range.end && load_word(bytes, index) == skipped_word) {
      index += kWordBits;
    }
  }
  while (index < range.end && get_bit(bytes, index) != bit) ++index;
  return index;
}

void execute_bitcount(CommandContext& context) {
  const RangeArguments range = parse_range_arguments(context.arguments.subspan(2));
  const std::string_view bytes = open_first_key(context, ValueType::kString).get_string();
  const IndexRange bits = range.resolve_bits(bytes);
  context.add_byte_work(bits.size() / 8);
  context.reply.write_integer(count_set_bits(bytes, bits));
}

void execute_bitpos(CommandContext& context) {
  const std::int64_t bit = parse_integer(context.arguments[2]);
  if (bit != 0 && bit != 1) throw_error("ERR The bit argument must be 1 or 0.");
  RangeArguments arguments = parse_range_arguments(context.arguments.subspan(3));
  const Key key = open_first_key(context, ValueType::kString);
  if (!key.exists()) {
    context.reply.write_integer(bit == 1 ? -1 : 0);
    return;
  }
  const std::string_view bytes = key.get_string();
  // Unlike BITCOUNT, BITPOS clamps both ends before it compares them.
  const auto unit_count = static_cast<std::int64_t>(8 * bytes.size() / arguments.unit_bits);
  if (arguments.start <= -unit_count) arguments.start = 0;
  const IndexRange range = arguments.resolve_bits(bytes);
  context.add_byte_work(range.size() / 8);
  const std::size_t index = find_bit(bytes, range, bit == 1);
  // Without an explicit end, the string counts as padded with zeros.
  const bool is_found = index < range.end || (bit == 0 && !arguments.has_stop && !range.empty());
  context.reply.write_integer(is_found ? static_cast<std::int64_t>(index) : -1);
}

// Combines `operand`, padded with zeros, into `result`, which is at least as long.
template <typename Operator>
void combine_bytes(std::string& result, std::string_view operand) {
  using Block [[gnu::vector_size(16)]] = Word;
  char* const output = result.data();
  std::size_t index = 0;
  for (; index + sizeof(Block) <= operand.size(); index += sizeof(Block)) {
    store_unaligned<Block>(output + index, Operator()(load_unaligned<Block>(output + index),
                                                      load_unaligned<Block>(&operand[index])));
  }
  for (; index < operand.size(); ++index) {
    output[index] = static_cast<char>(Operator()(output[index], operand[index]));
  }
  if (std::is_same_v<Operator, std::bit_and<>>)
    std::fill(output + index, output + result.size(), 0);
}

struct BitOperation {
  std::string_view name;
  char identity = 0;
  void (*combine)(std::string& result, std::string_view operand) = nullptr;
};

constexpr BitOperation kBitOperations[] = {{"and", '\xFF', combine_bytes<std::bit_and<>>},
                                           {"or", 0, combine_bytes<std::bit_or<>>},
                                           {"xor", 0, combine_bytes<std::bit_xor<>>},
                                           {"not", '\xFF', combine_bytes<std::bit_xor<>>}};

void execute_bitop(CommandContext& context) {
  const auto* operation = std::ranges::find_if(kBitOperations, [&](const BitOperation& candidate) {
    return is_keyword(context.arguments[1], candidate.name);
  });
  if (operation == std::end(kBitOperations)) throw_syntax_error();
  if (operation->name == "not" && context.arguments.size() != 4) {
    throw_error("ERR BITOP NOT must be called with a single source key.");
  }
  std::vector<std::string_view> operands;
  for (const std::string_view name : context.arguments.subspan(3)) {
    operands.push_back(open_key(context, name, ValueType::kString).get_string());
    context.add_byte_work(2 * operands.back().size());
  }
  const std::size_t result_bytes = std::ranges::max(operands, {}, &std::string_view::size).size();
  reserve_result_memory(context, result_bytes);
  announce_allocation(2 * result_bytes);
  std::string result(result_bytes, operation->identity);
  for (const std::string_view operand : operands) operation->combine(result, operand);

  Key destination = context.transaction.open(context.arguments[2]);
  if (result.empty()) {
    delete_key_and_notify(context, destination);
  } else {
    context.transaction.set_string(destination, result);
    context.notify_event(kStringEvent, "set", destination.get_name());
  }
  context.reply.write_integer(result.size());
}

constexpr RowFactory make_row{kBitmapCategory};

constexpr CommandSpec kCommands[] = {
    make_row("bitcount", -2, kReadOnly, kOneKey, execute_bitcount,
             "key [start [end [BYTE | BIT]]]"),
    make_row("bitop", -4, kWrite | kWritesFirstKey | kDenyOom, {.first = 2, .last = -1, .step = 1},
             execute_bitop, "(AND | OR | XOR | NOT) destination key ..."),
    make_row("bitpos", -3, kReadOnly, kOneKey, execute_bitpos,
             "key bit [start [end [BYTE | BIT]]]"),
};

}  // namespace

std::span<const CommandSpec> get_bitmap_commands() { return kCommands; }

}  // namespace keelkv::commands
