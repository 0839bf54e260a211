// This file implements SORT and SORT_RO.
#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>
#include <vector>

#include "commands/argument_parsing.h"
#include "commands/command_table.h"
#include "commands/families.h"
#include "commands/key_access.h"
#include "commands/scan.h"
#include "commands/source_time.h"
#include "store/types/list.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"

namespace keelkv::commands {
namespace {

struct SortOptions {
  bool is_descending = false;
  bool is_alphabetic = false;
  // This is BY with a pattern that has no '*'.
  bool keeps_order = false;
  std::int64_t offset = 0;
  std::int64_t count = -1;
  std::optional<std::string_view> weight_pattern;
  std::vector<std::string_view> result_patterns;
  std::optional<std::string_view> destination;
  SourceTime source_time;
};

struct SortItem {
  std::string_view element;
  double score = 0;
  // This is what an alphabetic sort compares. A missing weight key sorts first.
  std::optional<std::string_view> text;
};

std::string_view check_pattern_slot(const CommandContext& context, std::string_view pattern,
                                    std::string_view option) {
  if (find_pattern_slot(pattern) != get_key_slot(context.arguments[1])) {
    throw_error(
        "ERR {} option of SORT denied in Cluster mode when keys formed by the pattern may be in "
        "different slots.",
        option);
  }
  return pattern;
}

SortOptions parse_sort_options(const CommandContext& context, bool allows_store) {
  SortOptions options;
  for (ArgumentReader reader(context.arguments, 2); reader.has_next();) {
    if (reader.accept_keyword("asc")) {
      options.is_descending = false;
    } else if (reader.accept_keyword("desc")) {
      options.is_descending = true;
    } else if (reader.accept_keyword("alpha")) {
      options.is_alphabetic = true;
    } else if (reader.accept_keyword("limit", 2)) {
      options.offset = reader.read_integer();
      options.count = reader.read_integer();
    } else if (allows_store && reader.accept_keyword("store", 1)) {
      options.destination = reader.read_next();
    } else if (reader.accept_keyword("by", 1)) {
      const std::string_view pattern = reader.read_next();
      options.keeps_order |= !pattern.contains('*');
      if (pattern.contains('*'))
        options.weight_pattern = check_pattern_slot(context, pattern, "BY");
    } else if (reader.accept_keyword("get", 1)) {
      const std::string_view pattern = reader.read_next();
      if (pattern != "#") check_pattern_slot(context, pattern, "GET");
      options.result_patterns.push_back(pattern);
    } else if (!options.source_time.accept_option(context, reader)) {
      throw_syntax_error();
    }
  }
  return options;
}

// Replaces the first '*' of `pattern` with `element` and reads that string, or after "->" a field
// of that hash. "#" is the element itself.
std::optional<std::string_view> read_by_pattern(CommandContext& context, const SortOptions& options,
                                                std::string_view pattern,
                                                std::string_view element) {
  if (pattern == "#") return element;
  const std::size_t star_index = pattern.find('*');
  if (star_index == std::string_view::npos) return std::nullopt;
  std::string_view suffix = pattern.substr(star_index + 1);
  std::string_view field_name;
  if (const std::size_t arrow_index = suffix.find("->");
      arrow_index != std::string_view::npos && arrow_index + 2 < suffix.size()) {
    field_name = suffix.substr(arrow_index + 2);
    suffix = suffix.substr(0, arrow_index);
  }
  const std::string name =
      std::string(pattern.substr(0, star_index)).append(element).append(suffix);
  context.add_work(2 * kLookupWork);
  context.add_byte_work(pattern.size() + element.size());
  const CommandSpec& spec =
      *context.environment.get_command_table().find_command(context.arguments[0]);
  const std::array<std::string_view, 2> request{context.arguments[0], name};
  if (context.environment.check_permissions(spec, request)) {
    throw_error("ERR BY or GET option of SORT denied due to insufficient ACL permissions.");
  }
  context.environment.use_pattern_key(name);
  const Key key = context.transaction.open(name);
  if (field_name.empty()) {
    return key.get_type() == ValueType::kString ? std::optional(key.get_string()) : std::nullopt;
  }
  const auto field =
      key.get_type() == ValueType::kHash ? find_field(key, field_name) : std::nullopt;
  if (!field) return std::nullopt;
  options.source_time.refuse_expired_field(context, field->deadline_ms);
  return field->value;
}

std::vector<SortItem> read_items(const CommandContext& context, const Key& key) {
  std::vector<SortItem> items;
  const auto add_item = [&](std::string_view element) {
    items.push_back({.element = element});
    return true;
  };
  const auto prepare_items = [&](const auto& container) {
    add_element_work(context, container, container.size(), kSortingWork);
    reserve_announced(items, container.size());
  };
  if (const store::List* list = key.get_list()) {
    prepare_items(*list);
    list->visit_forward(0, add_item);
  } else if (const store::Set* set = key.get_set()) {
    prepare_items(*set);
    set->for_each(add_item);
  } else if (const store::SortedSet* sorted_set = key.get_sorted_set()) {
    prepare_items(*sorted_set);
    sorted_set->visit_forward(0, [&](const auto& scored) { return add_item(scored.member); });
  } else if (key.exists()) {
    throw_wrong_type_error();
  }
  return items;
}

// As in Valkey, a weight ends at a zero byte.
double parse_weight(const CommandContext& context, std::string_view text) {
  // The source has accepted the weight. Redis 7.0 accepts whatever strtod() does, such as "".
  if (context.is_replicated) return std::strtod(std::string(text).c_str(), nullptr);
  return parse_float(text.substr(0, text.find('\0')),
                     "ERR One or more scores can't be converted into double");
}

// Redis and Valkey leave the order of equal alphabetic weights to their hash tables and C library.
void refuse_ties(std::span<const SortItem> sorted_items) {
  const auto is_tie = [](const SortItem& left, const SortItem& right) {
    return left.text == right.text && left.element != right.element;
  };
  if (std::ranges::adjacent_find(sorted_items, is_tie) == sorted_items.end()) return;
  throw_error("AMBIGUOUS only the source knows the order of equal weights");
}

// Sorts at least the first `sorted_count` items.
void sort_items(CommandContext& context, const SortOptions& options, std::vector<SortItem>& items,
                std::size_t sorted_count) {
  for (SortItem& item : items) {
    const auto weight =
        read_by_pattern(context, options, options.weight_pattern.value_or("#"), item.element);
    if (options.is_alphabetic) {
      item.text = weight;
    } else if (weight) {
      item.score = parse_weight(context, *weight);
    }
  }
  const auto is_ordered = [&](const SortItem& left, const SortItem& right) {
    poll_work_monitor();
    const auto order = std::tie(left.score, left.text, left.element) <=>
                       std::tie(right.score, right.text, right.element);
    return options.is_descending ? order > 0 : order < 0;
  };
  if (context.is_replicated && options.is_alphabetic && options.weight_pattern) {
    std::ranges::sort(items, is_ordered);
    return refuse_ties(items);
  }
  const auto sorted_end = items.begin() + static_cast<std::ptrdiff_t>(sorted_count);
  std::nth_element(items.begin(), sorted_end, items.end(), is_ordered);
  std::sort(items.begin(), sorted_end, is_ordered);
}

std::vector<SortItem> select_items(CommandContext& context, SortOptions options) {
  const Key key = context.transaction.open(context.arguments[1]);
  std::vector<SortItem> items = read_items(context, key);
  const std::int64_t size = std::ssize(items);
  const std::int64_t begin = std::clamp<std::int64_t>(options.offset, 0, size);
  const std::int64_t end = options.count < 0 ? size : begin + std::min(options.count, size - begin);
  const bool is_set = key.get_type() == ValueType::kSet;
  // A set has no order of its own, and a stored or scripted result must be reproducible.
  if (options.keeps_order && is_set && (options.destination || context.is_script_call)) {
    options = {.is_descending = options.is_descending, .is_alphabetic = true};
  }
  if (!options.keeps_order) {
    sort_items(context, options, items, end);
  } else if (options.is_descending && !is_set) {
    std::ranges::reverse(items);
  }
  items.resize(end);
  items.erase(items.begin(), items.begin() + begin);
  return items;
}

template <bool kAllowsStore>
void execute_sort(CommandContext& context) {
  SortOptions options = parse_sort_options(context, kAllowsStore);
  if (options.result_patterns.empty()) options.result_patterns.emplace_back("#");
  const std::vector<SortItem> items = select_items(context, options);
  const std::size_t result_count = items.size() * options.result_patterns.size();
  const auto visit_results = [&](auto visit) {
    for (const SortItem& item : items) {
      for (const std::string_view pattern : options.result_patterns) {
        visit(read_by_pattern(context, options, pattern, item.element));
      }
    }
  };
  if (!options.destination) {
    context.reply.write_array_header(result_count);
    visit_results([&](auto result) { context.reply.write_bulk_string_or_null(result); });
    return;
  }
  store::List list;
  // A result with patterns is logged as one record.
  const std::size_t max_bytes = options.result_patterns == std::vector<std::string_view>{"#"}
                                    ? SIZE_MAX
                                    : context.environment.get_settings().max_effects_bytes;
  std::size_t byte_count = 0;
  std::size_t reserved_bytes = 0;
  visit_results([&](std::optional<std::string_view> result) {
    byte_count += 1 + result.value_or("").size();
    if (byte_count > max_bytes)
      throw_error("ERR the result exceeds the limit of {} bytes", max_bytes);
    context.add_work(1 + result.value_or("").size() / kBytesPerWorkUnit);
    if (byte_count - reserved_bytes >= 64 * kKiB) {
      reserve_result_memory(context, byte_count - std::exchange(reserved_bytes, byte_count));
    }
    list.push_back(result.value_or(""));
  });
  Key destination = context.transaction.open(*options.destination);
  if (list.empty()) {
    delete_key_and_notify(context, destination);
  } else {
    context.transaction.put_list(destination, std::move(list));
    context.notify_event(kListEvent, "sortstore", destination.get_name());
  }
  context.reply.write_integer(result_count);
}

void find_destination_key(Arguments arguments, KeyIndexes& indexes) {
  std::optional<std::uint32_t> destination_index;
  for (std::uint32_t index = 2; index + 1 < arguments.size(); ++index) {
    if (is_keyword(arguments[index], "store")) {
      destination_index = ++index;
    } else if (is_keyword(arguments[index], "limit")) {
      index += 2;
    } else if (is_keyword(arguments[index], "by") || is_keyword(arguments[index], "get")) {
      ++index;
    }
  }
  if (destination_index) indexes.push_back(*destination_index);
}

constexpr RowFactory make_row{kListCategory | kSetCategory | kSortedSetCategory |
                              kDangerousCategory};

constexpr CommandSpec kCommands[] = {
    make_row("sort", -2, kWrite | kWritesSecondKey | kReadsByPattern | kDenyOom,
             {.first = 1, .last = 1, .step = 1, .find_keys = find_destination_key},
             execute_sort<true>,
             "key [BY pattern] [LIMIT offset count] [GET pattern] ... [ASC | DESC] [ALPHA] "
             "[STORE destination]"),
    make_row("sort_ro", -2, kReadOnly | kReadsByPattern, kOneKey, execute_sort<false>,
             "key [BY pattern] [LIMIT offset count] [GET pattern] ... [ASC | DESC] [ALPHA]"),
};

}  // namespace

std::span<const CommandSpec> get_sort_commands() { return kCommands; }

}  // namespace keelkv::commands
