#include <algorithm>
#include <cmath>
#include <vector>

#include "base/overloaded.h"
#include "rdb/packed_encodings.h"
#include "rdb/stream_codec.h"
#include "rdb/value.h"
#include "resp/numbers.h"

namespace keelkv::rdb {
namespace {

using enum PackedEncoding;

// Reads a packed collection whose elements form groups of `group_size`.
std::vector<std::string> read_groups(Decoder& decoder, PackedEncoding encoding,
                                     std::size_t group_size) {
  std::vector<std::string> elements = read_packed_elements(decoder, encoding);
  if (elements.size() % group_size != 0) {
    throw_format_error("{} packed elements do not form groups of {}", elements.size(), group_size);
  }
  return elements;
}

store::List read_list(Decoder& decoder, Type type) {
  constexpr std::uint64_t kPlainNode = 1;
  constexpr std::uint64_t kPackedNode = 2;
  store::List list;
  for (std::size_t count = type == Type::kListZiplist ? 1 : decoder.read_count(); count > 0;
       --count) {
    std::uint64_t node_kind = type == Type::kList ? kPlainNode : kPackedNode;
    if (type == Type::kListOfListpacks) node_kind = decoder.read_length();
    if (node_kind == kPlainNode) {
      list.push_back(decoder.read_string());
      continue;
    }
    if (node_kind != kPackedNode) throw_format_error("list node kind is {}", node_kind);
    for (const std::string& element :
         read_packed_elements(decoder, type == Type::kListOfListpacks ? kListpack : kZiplist)) {
      list.push_back(element);
    }
  }
  return list;
}

// Reads the size of a table that is about to be reserved.
std::size_t read_table_size(Decoder& decoder) {
  constexpr std::size_t kBytesPerSlot = 12;
  const std::size_t count = decoder.read_count();
  decoder.charge_bytes(count * kBytesPerSlot);
  return count;
}

store::Set read_set(Decoder& decoder, Type type) {
  store::Set set;
  const auto add = [&](std::string_view member) {
    if (!set.insert(member)) throw_format_error("a set repeats a member");
  };
  if (type == Type::kSet) {
    const std::size_t count = read_table_size(decoder);
    set.reserve(count);
    for (std::size_t index = 0; index < count; ++index) add(decoder.read_string());
  } else {
    std::ranges::for_each(
        read_packed_elements(decoder, type == Type::kSetIntset ? kIntset : kListpack), add);
  }
  return set;
}

double parse_score(std::string_view text) { return resp::parse_double(text).value_or(NAN); }

double read_text_score(Decoder& decoder) {
  const std::uint8_t size = decoder.read_byte();
  if (size == 253) return NAN;
  if (size > 253) return size == 254 ? INFINITY : -INFINITY;
  return parse_score(decoder.read_bytes(size));
}

// Collects members in any order, so that the set is built from sorted input.
class SortedSetBuilder {
 public:
  void add_member(std::string_view member, double score) {
    if (std::isnan(score)) throw_format_error("a score is not a number");
    bytes_.append(member);
    scores_and_sizes_.emplace_back(score + 0.0, member.size());
  }

  store::SortedSet build_set() const {
    std::vector<store::ScoredMember> members;
    members.reserve(scores_and_sizes_.size());
    ByteReader reader(bytes_);
    for (const auto& [score, size] : scores_and_sizes_) {
      members.push_back({score, reader.read_bytes(size)});
    }
    // Redis writes a large set in descending order.
    if (!std::ranges::is_sorted(members)) std::ranges::reverse(members);
    if (!std::ranges::is_sorted(members)) std::ranges::sort(members);
    store::SortedSet sorted_set;
    sorted_set.reserve(members.size());
    if (sorted_set.insert_missing(members) != members.size()) {
      throw_format_error("a sorted set repeats a member");
    }
    return sorted_set;
  }

 private:
  std::string bytes_;
  std::vector<std::pair<double, std::size_t>> scores_and_sizes_;
};

store::SortedSet read_sorted_set(Decoder& decoder, Type type) {
  SortedSetBuilder builder;
  if (type == Type::kSortedSet || type == Type::kSortedSetWithTextScores) {
    for (std::size_t count = read_table_size(decoder); count > 0; --count) {
      const std::string member = decoder.read_string();
      builder.add_member(member, type == Type::kSortedSet ? decoder.read_fixed<double>()
                                                          : read_text_score(decoder));
    }
  } else {
    const auto elements =
        read_groups(decoder, type == Type::kSortedSetZiplist ? kZiplist : kListpack, 2);
    for (std::size_t index = 0; index < elements.size(); index += 2) {
      builder.add_member(elements[index], parse_score(elements[index + 1]));
    }
  }
  return builder.build_set();
}

void add_field(store::Hash& hash, const store::HashField& field) {
  if (field.deadline_ms < 0) throw_format_error("a field deadline is {}", field.deadline_ms);
  if (!hash.set(field)) throw_format_error("a hash repeats a field");
}

store::Hash read_hash(Decoder& decoder, Type type) {
  const bool has_base = type == Type::kRedisHashWithDeadlines;
  const std::uint64_t base_ms = has_base ? decoder.read_fixed<std::uint64_t>() : 0;
  const std::size_t count = read_table_size(decoder);
  store::Hash hash;
  hash.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    // Redis stores 0 for none, or else 1 plus the time after `base_ms`.
    const std::uint64_t offset_ms = has_base ? decoder.read_length() : 0;
    auto deadline_ms = static_cast<std::int64_t>(offset_ms == 0 ? 0 : base_ms + offset_ms - 1);
    const std::string name = decoder.read_string();
    const std::string value = decoder.read_string();
    if (type == Type::kValkeyHashWithDeadlines) {
      // Valkey stores -1 for none, so its 0 is a time in the past.
      const auto stored_ms = decoder.read_fixed<std::int64_t>();
      deadline_ms = stored_ms == -1 ? 0 : stored_ms + (stored_ms == 0);
    }
    add_field(hash, {name, value, deadline_ms});
  }
  return hash;
}

store::Hash read_packed_hash(Decoder& decoder, PackedEncoding encoding, bool has_deadlines) {
  if (has_deadlines) decoder.read_fixed<std::uint64_t>();  // This is the earliest deadline.
  const std::size_t group_size = has_deadlines ? 3 : 2;
  const std::vector<std::string> elements = read_groups(decoder, encoding, group_size);
  std::vector<store::HashField> fields;
  fields.reserve(elements.size() / group_size);
  for (std::size_t index = 0; index < elements.size(); index += group_size) {
    fields.push_back({elements[index], elements[index + 1],
                      has_deadlines ? resp::parse_int64(elements[index + 2]).value_or(-1) : 0});
  }
  if (std::optional<store::Hash> packed = store::Hash::try_pack_fields(fields))
    return *std::move(packed);
  store::Hash hash;
  for (const store::HashField& field : fields) add_field(hash, field);
  return hash;
}

std::vector<std::string> read_strings(Decoder& decoder, std::size_t count) {
  decoder.charge_bytes(count * sizeof(std::string));
  std::vector<std::string> strings;
  for (; count > 0; --count) strings.push_back(decoder.read_string());
  return strings;
}

store::Hash make_hash(Decoder& decoder, std::span<const std::string> names,
                      std::span<const std::string> values) {
  if (names.size() != values.size()) {
    throw_format_error("a hash has {} field names and {} values", names.size(), values.size());
  }
  store::Hash hash;
  for (std::size_t index = 0; index < names.size(); ++index) {
    decoder.charge_bytes(names[index].size());
    add_field(hash, {names[index], values[index]});
  }
  return hash;
}

// Returns the identifier of a template, followed by the values of a hash.
std::vector<std::string> read_template_elements(Decoder& decoder) {
  std::vector<std::string> elements = read_packed_elements(decoder, kListpack);
  if (elements.empty() || !resp::parse_int64(elements.front())) {
    throw_format_error("a hash does not begin with the identifier of its template");
  }
  return elements;
}

// Reads a hash that has its own template, as in a DUMP payload.
store::Hash read_template_hash(Decoder& decoder, bool has_packed_values) {
  constexpr std::uint64_t kPackedNames = 0;
  constexpr std::uint64_t kPlainNames = 1;
  const std::uint64_t name_format = decoder.read_length();
  if (name_format > kPlainNames) throw_format_error("hash template format is {}", name_format);
  const std::vector<std::string> names = name_format == kPackedNames
                                             ? read_packed_elements(decoder, kListpack)
                                             : read_strings(decoder, decoder.read_count());
  if (!has_packed_values) return make_hash(decoder, names, read_strings(decoder, names.size()));
  const std::vector<std::string> elements = read_template_elements(decoder);
  return make_hash(decoder, names, std::span(elements).subspan(1));
}

const std::vector<std::string>& get_template(const HashTemplates& templates, std::uint64_t id) {
  const auto found = templates.find(id);
  if (found == templates.end()) throw_format_error("hash template {} is not defined", id);
  return found->second;
}

store::Hash read_template_reference(Decoder& decoder, bool has_packed_values,
                                    const HashTemplates& templates) {
  if (!has_packed_values) {
    const std::vector<std::string>& names = get_template(templates, decoder.read_length());
    return make_hash(decoder, names, read_strings(decoder, names.size()));
  }
  const std::vector<std::string> elements = read_template_elements(decoder);
  return make_hash(decoder, get_template(templates, *resp::parse_int64(elements.front())),
                   std::span(elements).subspan(1));
}

// A module type's identifier holds its name in nine groups of six bits.
[[noreturn]] void throw_module_error(Decoder& decoder) {
  constexpr std::string_view kAlphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
  const std::uint64_t identifier = decoder.read_length();
  std::string name;
  for (int shift = 58; shift >= 10; shift -= 6)
    name.push_back(kAlphabet[(identifier >> shift) & 63]);
  throw_format_error("module type {} is not supported", name);
}

bool is_type_of_version(Type type, int version) {
  if (type <= Type::kStream3) return true;
  if (type == Type::kValkeyHashWithDeadlines) return is_valkey_version(version);
  return version > kCommonVersion && version <= kMaxRedisVersion;
}

}  // namespace

void read_hash_template(Decoder& decoder, HashTemplates& templates) {
  const std::uint64_t id = decoder.read_length();
  const std::size_t field_count = decoder.read_count();
  if (field_count == 0) throw_format_error("hash template {} has no fields", id);
  if (!templates.emplace(id, read_strings(decoder, field_count)).second) {
    throw_format_error("hash template {} is defined twice", id);
  }
}

Value read_value(Decoder& decoder, Type type, int version, const HashTemplates& templates) {
  if (is_type_of_version(type, version)) {
    switch (type) {
      case Type::kString:
        return decoder.read_string();
      case Type::kList:
      case Type::kListZiplist:
      case Type::kListOfZiplists:
      case Type::kListOfListpacks:
        return read_list(decoder, type);
      case Type::kSet:
      case Type::kSetIntset:
      case Type::kSetListpack:
        return read_set(decoder, type);
      case Type::kSortedSet:
      case Type::kSortedSetWithTextScores:
      case Type::kSortedSetZiplist:
      case Type::kSortedSetListpack:
        return read_sorted_set(decoder, type);
      case Type::kHash:
      case Type::kValkeyHashWithDeadlines:
      case Type::kRedisHashWithDeadlines:
        return read_hash(decoder, type);
      case Type::kHashZipmap:
        return read_packed_hash(decoder, kZipmap, false);
      case Type::kHashZiplist:
        return read_packed_hash(decoder, kZiplist, false);
      case Type::kHashListpack:
      case Type::kRedisHashListpackWithDeadlines:
        return read_packed_hash(decoder, kListpack, type != Type::kHashListpack);
      case Type::kRedisTemplateHash:
      case Type::kRedisTemplateHashListpack:
        return read_template_hash(decoder, type != Type::kRedisTemplateHash);
      case Type::kRedisTemplateReference:
      case Type::kRedisTemplateReferenceListpack:
        return read_template_reference(decoder, type != Type::kRedisTemplateReference, templates);
      case Type::kStream1:
      case Type::kStream2:
      case Type::kStream3:
      case Type::kRedisStream4:
      case Type::kRedisStream5:
        return read_stream(decoder, type);
      case Type::kEarlyModule:
      case Type::kModule:
        throw_module_error(decoder);
    }
  }
  throw_format_error("type {} of RDB version {} is not supported", static_cast<int>(type), version);
}

bool is_empty_collection(const Value& value) {
  return std::visit(Overloaded{[](const std::string&) { return false; },
                               [](const StreamRecords&) { return false; },
                               [](const auto& collection) { return collection.empty(); }},
                    value);
}

}  // namespace keelkv::rdb
