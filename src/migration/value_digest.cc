#include "migration/value_digest.h"

#include "commands/command_error.h"
#include "commands/hyperloglog.h"
#include "rdb/dump_payload.h"
#include "store/digest.h"

namespace keelkv::migration {
namespace {

namespace hyperloglog = commands::hyperloglog;

std::optional<hyperloglog::Registers> parse_registers(std::string_view string) try {
  if (!string.starts_with("HYLL")) return std::nullopt;
  hyperloglog::validate_header(string);
  hyperloglog::Registers registers{};
  hyperloglog::merge_sketch(string, registers);
  return registers;
} catch (const commands::CommandError&) {
  return std::nullopt;
}

// Ordered elements are chained, and unordered ones are summed.
struct DigestBuilder {
  void add_number(std::uint64_t number) { digest = store::combine_digest(digest, number); }
  void add_string(std::string_view string) { add_number(compute_checksum(string)); }
  void add_id(store::StreamId id) { add_string(id.encode()); }

  void add_value(std::string_view string) {
    const std::optional<hyperloglog::Registers> registers = parse_registers(string);
    if (registers) string = {reinterpret_cast<const char*>(registers->data()), registers->size()};
    add_string(string);
  }

  void add_value(const store::List* list) {
    list->visit_forward(0, [&](std::string_view element) {
      add_string(element);
      return true;
    });
  }

  void add_value(const store::Set* set) {
    set->for_each([&](std::string_view member) { digest += store::compute_member_digest(member); });
  }

  void add_value(const store::SortedSet* sorted_set) {
    sorted_set->visit_forward(0, [&](const store::ScoredMember& entry) {
      digest += store::compute_score_digest(entry.member, entry.score);
      return true;
    });
  }

  void add_value(const store::Hash* hash) {
    has_expired = true;
    hash->for_each([&](const store::HashField& field) {
      if (field.deadline_ms != 0 && field.deadline_ms < now_ms) return;
      has_expired = false;
      digest += store::compute_field_digest(field.name, field.value, field.deadline_ms);
    });
  }

  void add_value(const store::StreamReader& stream) {
    add_id(stream.get_last_id());
    add_number(stream.get_metadata().added_count);
    stream.visit_entries({}, false, [&](const store::StreamEntry& entry) {
      add_id(entry.id);
      add_string(entry.encoded_strings);
      return true;
    });
    for (const store::StreamGroup& group : stream.list_groups()) {
      add_string(group.name);
      add_id(group.last_delivered_id);
      stream.visit_pending({group.name}, {}, [&](const store::PendingEntry& pending) {
        add_id(pending.id);
        add_string(pending.consumer);
        delivery_counts.push_back(pending.delivery_count);
        return true;
      });
    }
  }

  UnixMilliseconds now_ms = 0;
  bool has_expired = false;
  std::uint64_t digest = 0;
  std::vector<std::uint64_t> delivery_counts = {};
};

}  // namespace

Result<std::optional<ValueDigest>> compute_payload_digest(std::string_view payload,
                                                          UnixMilliseconds now_ms) {
  KEELKV_ASSIGN_OR_RETURN(const rdb::PayloadContents contents, rdb::open_payload(payload));
  KEELKV_ASSIGN_OR_RETURN(const rdb::Value value, rdb::restore_value(contents, SIZE_MAX));
  DigestBuilder builder{.now_ms = now_ms};
  builder.add_number(value.index());
  std::visit([&](const auto& contents) { builder.add_value(contents); }, rdb::make_view(value));
  if (builder.has_expired) return std::nullopt;
  return ValueDigest{builder.digest, std::move(builder.delivery_counts)};
}

}  // namespace keelkv::migration
