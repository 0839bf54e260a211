#include "base/overloaded.h"
#include "rdb/stream_codec.h"
#include "rdb/value.h"
#include "store/transaction.h"

namespace keelkv::rdb {
namespace {

constexpr std::int64_t kMaxRedisFieldDeadline = (std::int64_t{1} << 48) - 1;

void write_contents(Encoder& encoder, std::string_view string) {
  encoder.write_type(Type::kString);
  encoder.write_string(string);
}

void write_contents(Encoder& encoder, const store::List* list) {
  encoder.write_type(Type::kList);
  encoder.write_length(list->size());
  list->visit_forward(0, [&](std::string_view element) {
    encoder.write_string(element);
    return true;
  });
}

void write_contents(Encoder& encoder, const store::Set* set) {
  encoder.write_type(Type::kSet);
  encoder.write_length(set->size());
  set->for_each([&](std::string_view member) { encoder.write_string(member); });
}

// Redis loads its skip list fastest in descending order.
void write_contents(Encoder& encoder, const store::SortedSet* sorted_set) {
  encoder.write_type(Type::kSortedSet);
  encoder.write_length(sorted_set->size());
  sorted_set->visit_backward(sorted_set->size() - 1, [&](const store::ScoredMember& entry) {
    encoder.write_string(entry.member);
    encoder.write_fixed(entry.score);
    return true;
  });
}

// A server that reads an element of ambiguous size in the other form would crash, so the returned
// version makes it refuse the value instead.
int write_typed_stream(Encoder& encoder, const store::StreamReader& stream, Dialect dialect) {
  encoder.write_type(Type::kStream3);
  if (!write_stream(encoder, stream)) return kCommonVersion;
  return dialect == Dialect::kValkey ? kValkeyVersion : kRedisShortTrailerVersion;
}

int write_hash(Encoder& encoder, const store::Hash& hash, Dialect dialect) {
  const std::optional<store::HashField> earliest = hash.find_earliest_deadline();
  const bool is_valkey = earliest && dialect == Dialect::kValkey;
  const bool is_redis = earliest && dialect == Dialect::kRedis;
  if (is_redis) {
    encoder.write_type(Type::kRedisHashWithDeadlines);
    encoder.write_fixed(earliest->deadline_ms);
  } else {
    encoder.write_type(is_valkey ? Type::kValkeyHashWithDeadlines : Type::kHash);
  }
  encoder.write_length(hash.size());
  hash.for_each([&](const store::HashField& field) {
    const bool has_deadline = field.deadline_ms != 0;
    if (is_redis && field.deadline_ms > kMaxRedisFieldDeadline) {
      throw_format_error("field {:?} has the deadline {}, and Redis allows at most {}",
                         field.name.substr(0, 200), field.deadline_ms, kMaxRedisFieldDeadline);
    }
    if (is_redis)
      encoder.write_length(has_deadline ? field.deadline_ms - earliest->deadline_ms + 1 : 0);
    encoder.write_string(field.name);
    encoder.write_string(field.value);
    if (is_valkey) encoder.write_fixed<std::int64_t>(has_deadline ? field.deadline_ms : -1);
  });
  if (!earliest) return kCommonVersion;
  return is_valkey ? kValkeyVersion : kRedisFieldExpiryVersion;
}

}  // namespace

ValueView make_view(const Value& value) {
  return std::visit(
      Overloaded{[](const std::string& string) -> ValueView { return std::string_view(string); },
                 [](const StreamRecords& stream) -> ValueView {
                   return store::StreamReader(stream.records);
                 },
                 [](const auto& collection) -> ValueView { return &collection; }},
      value);
}

void put_value(store::Transaction& transaction, store::Key& key, Value& value,
               UnixMilliseconds deadline) {
  std::visit(
      Overloaded{
          [&](const std::string& string) { transaction.set_string(key, string, deadline); },
          [&](store::List& list) { transaction.put_list(key, std::move(list), deadline); },
          [&](store::Set& set) { transaction.put_set(key, std::move(set), deadline); },
          [&](store::SortedSet& set) { transaction.put_sorted_set(key, std::move(set), deadline); },
          [&](store::Hash& hash) { transaction.put_hash(key, std::move(hash), deadline); },
          [&](StreamRecords& stream) {
            transaction.put_stream(key, std::move(stream.records), deadline);
          }},
      value);
}

ValueView make_view(const store::Key& key) {
  if (key.get_list() != nullptr) return key.get_list();
  if (key.get_set() != nullptr) return key.get_set();
  if (key.get_sorted_set() != nullptr) return key.get_sorted_set();
  if (key.get_hash() != nullptr) return key.get_hash();
  if (key.get_stream() != nullptr) return store::StreamReader(*key.get_stream());
  return key.get_string();
}

int write_value(Encoder& encoder, const ValueView& value, Dialect dialect) {
  return std::visit(
      Overloaded{[&](const store::Hash* hash) { return write_hash(encoder, *hash, dialect); },
                 [&](const store::StreamReader& stream) {
                   return write_typed_stream(encoder, stream, dialect);
                 },
                 [&](const auto& contents) {
                   write_contents(encoder, contents);
                   return kCommonVersion;
                 }},
      value);
}

}  // namespace keelkv::rdb
