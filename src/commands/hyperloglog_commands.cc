#include <array>

#include "commands/families.h"
#include "commands/hyperloglog.h"
#include "commands/key_access.h"

namespace keelkv::commands {
namespace {

Key open_sketch(CommandContext& context, std::string_view name) {
  const Key key = open_key(context, name, ValueType::kString);
  if (key.exists()) hyperloglog::validate_header(key.get_string());
  return key;
}

bool apply_patch(CommandContext& context, Key& key,
                 const std::optional<hyperloglog::Patch>& patch) {
  if (patch) context.transaction.write_string_range(key, patch->offset, patch->bytes);
  return patch.has_value();
}

// Logs only the changed registers. Returns whether any changed.
bool add_to_dense_sketch(CommandContext& context, Key& key, Arguments elements) {
  bool has_changed = false;
  for (const std::string_view element : elements) {
    has_changed |= apply_patch(
        context, key,
        hyperloglog::update_dense_sketch(key.get_string(), hyperloglog::observe_element(element)));
  }
  if (has_changed)
    apply_patch(context, key, hyperloglog::invalidate_cached_count(key.get_string()));
  return has_changed;
}

bool add_to_sparse_sketch(CommandContext& context, Key& key, Arguments elements) {
  std::string sketch =
      key.exists() ? std::string(key.get_string()) : hyperloglog::make_empty_sketch();
  bool has_changed = !key.exists();
  for (const std::string_view element : elements) {
    has_changed |= hyperloglog::update_sketch(sketch, hyperloglog::observe_element(element));
  }
  if (has_changed) context.transaction.set_string(key, sketch, key.get_deadline());
  return has_changed;
}

void execute_pfadd(CommandContext& context) {
  Key key = open_sketch(context, context.arguments[1]);
  const Arguments elements = context.arguments.subspan(2);
  const bool has_changed = key.exists() && hyperloglog::is_dense(key.get_string())
                               ? add_to_dense_sketch(context, key, elements)
                               : add_to_sparse_sketch(context, key, elements);
  if (has_changed) context.notify_event(kStringEvent, "pfadd", key.get_name());
  context.reply.write_integer(has_changed);
}

hyperloglog::Registers merge_keys(CommandContext& context, Arguments names) {
  hyperloglog::Registers registers{};
  for (const std::string_view name : names) {
    const Key key = open_sketch(context, name);
    if (key.exists()) hyperloglog::merge_sketch(key.get_string(), registers);
  }
  return registers;
}

// Valkey caches the count inside the value, which would make PFCOUNT a write that waits for a
// commit. This cache is keyed by a checksum of the sketch instead.
std::uint64_t estimate_count_with_cache(const Key& key) {
  struct CacheEntry {
    std::uint64_t checksum = 0;
    std::uint64_t count = 0;
  };
  thread_local std::array<CacheEntry, 256> cache;
  const std::uint64_t checksum = key.get_value_digest();
  CacheEntry& entry = cache[checksum % cache.size()];
  if (entry.checksum != checksum) entry = {checksum, hyperloglog::estimate_count(key.get_string())};
  return entry.count;
}

void execute_pfcount(CommandContext& context) {
  if (context.arguments.size() > 2) {
    context.reply.write_integer(
        hyperloglog::estimate_count(merge_keys(context, context.arguments.subspan(1))));
    return;
  }
  const Key key = open_sketch(context, context.arguments[1]);
  context.reply.write_integer(key.exists() ? estimate_count_with_cache(key) : 0);
}

void execute_pfmerge(CommandContext& context) {
  const hyperloglog::Registers registers = merge_keys(context, context.arguments.subspan(1));
  Key destination = context.transaction.open(context.arguments[1]);
  context.transaction.set_string(destination, hyperloglog::encode_sketch(registers),
                                 destination.get_deadline());
  context.notify_event(kStringEvent, "pfadd", destination.get_name());
  context.reply.write_ok();
}

constexpr RowFactory make_row{kHyperLogLogCategory};

constexpr CommandSpec kCommands[] = {
    make_row("pfadd", -2, kWrite | kDenyOom | kFast, kOneKey, execute_pfadd, "key [element ...]"),
    make_row("pfcount", -2, kReadOnly, kAllKeys, execute_pfcount, "key ..."),
    make_row("pfmerge", -2, kWrite | kDenyOom, kAllKeys, execute_pfmerge, "destination [key ...]"),
};

}  // namespace

std::span<const CommandSpec> get_hyperloglog_commands() { return kCommands; }

}  // namespace keelkv::commands
