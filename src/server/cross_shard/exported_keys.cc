#include "server/cross_shard/exported_keys.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "resp/numbers.h"
#include "server/executor/idempotency_token.h"
#include "store/effects.h"
#include "store/key_expirer.h"
#include "store/live_fields.h"
#include "store/types/list.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"

namespace keelkv::server::cross_shard {
namespace {

using commands::Arguments;
using commands::CommandSpec;
using store::ValueType;
namespace effect = store::effect;

// These test, delete or replace each of their keys, and read no value.
constexpr std::array<std::string_view, 8> kValueFreeCommands{"del",    "exists", "mset", "msetex",
                                                             "msetnx", "touch",  "type", "unlink"};
constexpr std::array<std::string_view, 8> kPopCommands{"blmpop",   "blpop",    "brpop", "bzmpop",
                                                       "bzpopmax", "bzpopmin", "lmpop", "zmpop"};
constexpr std::array<std::string_view, 4> kListMoveCommands{"blmove", "brpoplpush", "lmove",
                                                            "rpoplpush"};
// A higher count would exceed kMaxExportedBytes anyway.
constexpr std::int64_t kMaxEndElementCount = kMaxExportedBytes;

bool has_name_in(const CommandSpec& spec, std::span<const std::string_view> names) {
  return std::ranges::find(names, spec.name) != names.end();
}

// An invalid count makes the command fail before it pops.
std::uint64_t get_pop_count(const CommandSpec& spec, Arguments arguments) {
  if (spec.keys.count_index == 0 || !commands::is_keyword(arguments[arguments.size() - 2], "count"))
    return 1;
  return std::clamp<std::int64_t>(resp::parse_int64(arguments.back()).value_or(1), 1,
                                  kMaxEndElementCount);
}

bool replaces_key(const CommandSpec& spec, std::size_t position) {
  return spec.has_flag(commands::kWritesFirstKey | commands::kWritesSecondKey)
             ? commands::may_write_key(spec, position)
             : spec.name.starts_with("rename") && position == 1;
}

// Writes the effects that create a key with the type and deadline of `key`.
class ValueWriter {
 public:
  ValueWriter(const store::Key& key, store::TableId table, store::EffectWriter& writer,
              std::size_t max_bytes)
      : key_(key), table_(table), writer_(writer), max_bytes_(max_bytes) {}

  bool has_room() const { return !is_too_large_; }

  void write_whole_value(bool has_expired_fields = false) {
    if (key_.get_type() == ValueType::kString) return write_string(key_.get_string());
    const std::size_t element_count = count_elements();
    // Each effect has at least two bytes.
    if (!reserve_bytes(2 * element_count)) return;
    write_container(element_count, [&] {
      if (key_.get_hash() != nullptr) {
        const store::LiveFields fields =
            has_expired_fields ? store::LiveFields(key_.get_hash(), 0) : key_.get_live_fields();
        fields.visit_fields([&](const store::HashField& field) {
          if (reserve_bytes(field.name.size() + field.value.size()))
            write_effect(effect::SetField{field.name, field.value, field.deadline_ms});
        });
      } else if (const store::Set* set = key_.get_set()) {
        set->for_each([&](std::string_view member) { write_member(member); });
      } else {
        write_elements(0, element_count);
      }
    });
  }

  // Returns false unless the value is a packed hash, which the home imports much faster than
  // effects.
  bool try_write_packed_hash(ExportedKey& exported) {
    if (key_.get_hash() == nullptr) return false;
    exported.packed_fields = key_.get_hash()->encode_packed_fields();
    if (exported.packed_fields.empty()) return false;
    write_deadline();
    reserve_bytes(exported.packed_fields.size());
    return true;
  }

  // Writes what `request` needs. One more element keeps the value from becoming empty, and every
  // index at its back above 0.
  void write_partial_value(const ExportRequest& request, ExportedKey& exported) {
    const ValueType type = key_.get_type();
    const std::size_t end_count = request.end_element_count;
    const bool is_ordered = type == ValueType::kList || type == ValueType::kSortedSet;
    if (is_ordered && count_elements() <= 2 * end_count) return write_whole_value();
    exported.is_partial = true;
    if (type == ValueType::kString) return write_string({});
    write_container(0, [&] {
      if (type == ValueType::kHash) write_effect(effect::SetField{});
      if (type == ValueType::kSet) write_members(request.members);
      if (!is_ordered) return;
      exported.omitted_element_count = count_elements() - (2 * end_count) - 1;
      write_elements(0, end_count);
      if (type == ValueType::kList) {
        write_effect(effect::InsertElement{list_size_++, {}});
      } else {
        end_count == 0 ? write_effect(effect::SetScore{}) : write_elements(end_count, 1);
      }
      write_elements(count_elements() - end_count, end_count);
    });
  }

 private:
  const store::SortedSet* find_scores() const {
    return key_.get_stream() != nullptr ? key_.get_stream() : key_.get_sorted_set();
  }

  std::size_t count_elements() const {
    if (key_.get_hash() != nullptr) return key_.get_live_fields().get_size();
    if (const store::Set* set = key_.get_set()) return set->size();
    return key_.get_list() != nullptr ? key_.get_list()->size() : find_scores()->size();
  }

  bool reserve_bytes(std::size_t byte_count) {
    is_too_large_ |= writer_.get_size() + byte_count > max_bytes_;
    return has_room();
  }

  void write_effect(auto change) { writer_.write(table_, key_.get_name(), change); }

  void write_string(std::string_view bytes) {
    if (reserve_bytes(bytes.size())) write_effect(effect::SetString{bytes, key_.get_deadline()});
  }

  void write_container(std::size_t element_count, auto write_contents) {
    write_effect(effect::CreateValue{key_.get_type(), element_count});
    write_contents();
    write_deadline();
  }

  void write_deadline() {
    if (key_.get_deadline() != store::kNoDeadline)
      write_effect(effect::SetDeadline{key_.get_deadline()});
  }

  void write_member(std::string_view member) {
    if (reserve_bytes(member.size())) write_effect(effect::AddMember{member});
  }

  void write_members(std::span<const std::string> members) {
    const store::Set& set = *key_.get_set();
    absl::flat_hash_set<std::string_view> distinct_members;
    std::size_t present_count = 0;
    for (const std::string& member : members) {
      if (!distinct_members.insert(member).second || !set.contains(member)) continue;
      write_member(member);
      ++present_count;
    }
    if (present_count == set.size()) return;
    std::size_t placeholder = 0;
    while (distinct_members.contains(std::to_string(placeholder))) ++placeholder;
    write_member(std::to_string(placeholder));
  }

  // Appends elements of a list, a sorted set or a stream.
  void write_elements(std::size_t first_index, std::size_t count) {
    if (count == 0) return;
    if (const store::List* list = key_.get_list()) {
      return list->visit_forward(first_index, [&](std::string_view element) {
        if (reserve_bytes(element.size()))
          write_effect(effect::InsertElement{list_size_++, element});
        return has_room() && --count > 0;
      });
    }
    find_scores()->visit_forward(first_index, [&](const store::ScoredMember& scored) {
      if (reserve_bytes(scored.member.size()))
        write_effect(effect::SetScore{scored.member, scored.score});
      return has_room() && --count > 0;
    });
  }

  const store::Key& key_;
  const store::TableId table_;
  store::EffectWriter& writer_;
  const std::size_t max_bytes_;
  std::size_t list_size_ = 0;
  bool is_too_large_ = false;
};

}  // namespace

void add_key_use(ExportRequest& request, const CommandSpec& spec, Arguments arguments,
                 std::size_t position) {
  const bool may_write = commands::may_write_key(spec, position);
  bool may_create = may_write;
  if (has_name_in(spec, kPopCommands)) {
    request.end_element_count += get_pop_count(spec, arguments);
    may_create = false;
  } else if (has_name_in(spec, kListMoveCommands)) {
    request.end_element_count += position == 0 ? 1 : 0;
    may_create = position == 1;
  } else if (spec.name == "smove") {
    request.members.emplace_back(arguments[3]);
    may_create = position == 1;
  } else if (!has_name_in(spec, kValueFreeCommands) && !replaces_key(spec, position)) {
    request.needs_value = true;
    request.needs_final_deadlines |= spec.name.starts_with("rename") || spec.name == "copy";
  }
  request.may_write |= may_write;
  request.may_create |= may_create;
}

std::optional<ExportedKey> export_key(store::Transaction& transaction, const ExportRequest& request,
                                      std::size_t max_bytes) {
  const Slot slot = get_key_slot(request.name);
  const store::KeyName token_key =
      request.is_token ? make_token_key(request.name) : store::KeyName();
  const store::Key key = request.is_token ? open_stored_token(transaction, token_key, request.name)
                                          : transaction.open(request.name);
  ExportedKey exported{.name = request.name,
                       .is_token = request.is_token,
                       .is_writable = request.may_write && (request.may_create || key.exists())};
  if (!key.exists()) return exported;
  if (has_deadlines(key)) {
    exported.has_provisional_deadlines = !request.needs_final_deadlines;
    if (request.needs_final_deadlines)
      store::KeyExpirer(transaction).wait_for_final_deadlines(request.name);
  }
  store::EffectWriter writer;
  ValueWriter value_writer(key, request.is_token ? token_key.table : slot, writer, max_bytes);
  if (!request.needs_value) {
    value_writer.write_partial_value(request, exported);
  } else if (!value_writer.try_write_packed_hash(exported)) {
    value_writer.write_whole_value();
  }
  if (!value_writer.has_room()) return std::nullopt;
  exported.effects = writer.take_bytes();
  return exported;
}

bool has_deadlines(const store::Key& key) {
  return key.get_deadline() != store::kNoDeadline ||
         (key.get_hash() != nullptr && key.get_hash()->get_deadline_count() > 0);
}

bool write_whole_value(const store::Key& key, store::EffectWriter& writer, std::size_t max_bytes,
                       bool has_expired_fields) {
  ValueWriter value_writer(key, get_key_slot(key.get_name()), writer, max_bytes);
  value_writer.write_whole_value(has_expired_fields);
  return value_writer.has_room();
}

}  // namespace keelkv::server::cross_shard
