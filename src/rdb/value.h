// This file defines the value of one key, and its RDB encoding.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "rdb/primitives.h"
#include "store/key.h"
#include "store/types/hash.h"
#include "store/types/list.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"
#include "store/types/stream.h"

namespace keelkv::store {
class Transaction;
}  // namespace keelkv::store

namespace keelkv::rdb {

struct StreamRecords {
  store::SortedSet records;
  // `records` lacks the encoding's IDs of idempotent producers. They expire at this time, which is
  // 0 if there were none.
  UnixMilliseconds producer_deadline = 0;
};

using Value = std::variant<std::string, store::List, store::Set, store::SortedSet, store::Hash,
                           StreamRecords>;

inline UnixMilliseconds get_producer_deadline(const Value& value) {
  const auto* stream = std::get_if<StreamRecords>(&value);
  return stream != nullptr ? stream->producer_deadline : 0;
}
using ValueView = std::variant<std::string_view, const store::List*, const store::Set*,
                               const store::SortedSet*, const store::Hash*, store::StreamReader>;

ValueView make_view(const Value& value);
// Precondition: key.exists().
ValueView make_view(const store::Key& key);
// Moves the contents of `value` to `key`.
void put_value(store::Transaction& transaction, store::Key& key, Value& value,
               UnixMilliseconds deadline);

// Returns whether `value` is a list, set, sorted set or hash without elements, which no key holds.
bool is_empty_collection(const Value& value);

// The lists of field names that the hashes of a Redis file share, by their identifiers.
using HashTemplates = std::map<std::uint64_t, std::vector<std::string>>;

// Reads what follows Opcode::kRedisHashTemplate into `templates`. Throws FormatError.
void read_hash_template(Decoder& decoder, HashTemplates& templates);

// Reads a value of any encoding that RDB `version` has. Throws FormatError.
Value read_value(Decoder& decoder, Type type, int version, const HashTemplates& templates = {});

// Chooses the encoding of hash field deadlines, which Redis and Valkey do not share.
enum class Dialect : std::uint8_t { kValkey, kRedis };

// Writes the type and the value. Returns the lowest RDB version that can hold them. Throws
// FormatError if Dialect::kRedis cannot represent the value.
int write_value(Encoder& encoder, const ValueView& value, Dialect dialect = Dialect::kValkey);

}  // namespace keelkv::rdb
