#include "store/types/hash.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/threshold.h"
#include "store/types/hash_table.h"
#include "store/types/key_hash.h"
#include "store/types/layered_hash.h"
#include "store/types/shared_names.h"
#include "store/types/sharing.h"

namespace keelkv::store {
namespace {

constexpr Threshold kMaxPackedFieldCount{"packed_hash_fields", 2048, 1, 8};
constexpr std::size_t kMaxPackedNameBytes = 255;
constexpr std::size_t kMaxPackedValueBytes = 1024;
constexpr std::size_t kMaxPackedBytes = 48 * 1024;

// A packed field has one of two forms:
//   tag = SharedNameId,                   record = value
//   tag = kInlineNameFlag | fingerprint,  record = name size (1 byte), name, value
constexpr std::uint16_t kInlineNameFlag = 0x8000;
static_assert(kMaxSharedNameCount <= kInlineNameFlag);

std::uint16_t make_inline_tag(std::uint64_t name_hash) {
  return kInlineNameFlag | (name_hash >> 49);
}

inline HashField decode_field(std::uint16_t tag, std::string_view record) {
  if (tag < kInlineNameFlag) return {get_shared_name(tag), record};
  const std::size_t name_bytes = static_cast<std::uint8_t>(record[0]);
  return {{record.data() + 1, name_bytes},
          {record.data() + 1 + name_bytes, record.size() - 1 - name_bytes}};
}

std::size_t get_record_bytes(std::uint16_t tag, const HashField& field) {
  return (tag < kInlineNameFlag ? 0 : 1 + field.name.size()) + field.value.size();
}

// Returns the end of the record.
char* write_record(char* record, std::uint16_t tag, const HashField& field) {
  if (tag >= kInlineNameFlag) {
    record[0] = static_cast<char>(field.name.size());
    record = store_bytes(record + 1, field.name);
  }
  return store_bytes(record, field.value);
}

HashField get_packed_field(const PackedArray& fields, std::size_t index) {
  return decode_field(fields.get_tag(index), fields.get_record(index));
}

// A field name with the tags that it may have. A hash written before the name was shared has it
// inline.
class PackedName {
 public:
  explicit PackedName(std::string_view name)
      : name_(name),
        hash_(compute_key_hash(name)),
        inline_tag_(make_inline_tag(hash_)),
        tag_(find_shared_name(name, hash_).value_or(inline_tag_)) {}

  std::uint64_t get_hash() const { return hash_; }

  // Returns fields.size() if the name is absent.
  std::size_t find_in(const PackedArray& fields) const {
    std::size_t index = fields.find_tag(0, tag_, inline_tag_);
    while (index < fields.size() && fields.get_tag(index) == inline_tag_ &&
           get_packed_field(fields, index).name != name_) {
      index = fields.find_tag(index + 1, tag_, inline_tag_);
    }
    return index;
  }

  void append_to(PackedArray& fields, std::string_view value) const {
    const std::uint16_t tag = choose_tag();
    const HashField field{name_, value};
    write_record(fields.insert_record(fields.size(), tag, get_record_bytes(tag, field)), tag,
                 field);
  }

  // Returns the tag for a new field.
  std::uint16_t choose_tag() const {
    return tag_ == inline_tag_ ? share_name_if_common(name_, hash_).value_or(inline_tag_) : tag_;
  }

 private:
  std::string_view name_;
  std::uint64_t hash_;
  std::uint16_t inline_tag_;
  std::uint16_t tag_;
};

class NameHashSet {
 public:
  explicit NameHashSet(std::size_t max_count) : cells_(std::bit_ceil(4 * max_count)) {}

  // Returns false if the set has `hash`, or one that differs only in the lowest bit.
  bool try_insert(std::uint64_t hash) {
    const std::uint64_t nonzero_hash = hash | 1;
    for (std::size_t index = hash >> 1;; ++index) {
      std::uint64_t& cell = cells_[index & (cells_.size() - 1)];
      if (cell == 0 || cell == nonzero_hash) return std::exchange(cell, nonzero_hash) == 0;
    }
  }

 private:
  std::vector<std::uint64_t> cells_;
};

bool is_packable(const HashField& field) {
  return field.deadline_ms == 0 && field.name.size() <= kMaxPackedNameBytes &&
         field.value.size() <= kMaxPackedValueBytes;
}

bool can_stay_packed(const PackedArray& fields, const HashField& field) {
  return is_packable(field) && fields.size() < kMaxPackedFieldCount.get() &&
         fields.get_used_bytes() < kMaxPackedBytes;
}

bool set_packed_field(PackedArray& fields, const HashField& field, Hash::Visitor visit_previous) {
  const PackedName name(field.name);
  const std::size_t index = name.find_in(fields);
  if (index == fields.size()) {
    name.append_to(fields, field.value);
    return true;
  }
  const HashField previous = get_packed_field(fields, index);
  visit_previous(previous);
  const std::size_t prefix_bytes = fields.get_record(index).size() - previous.value.size();
  char* const record = fields.resize_record(index, prefix_bytes + field.value.size());
  store_bytes(record + prefix_bytes, field.value);
  return false;
}

}  // namespace

Hash Hash::from_distinct_fields(std::span<const HashField> fields) {
  if (std::optional<Hash> packed = try_pack_fields(fields, /*are_distinct=*/true))
    return *std::move(packed);
  Hash hash;
  hash.convert_to_table();
  hash.storage_.get_large().reserve(fields.size());
  for (const HashField& field : fields) hash.set(field);
  return hash;
}

std::optional<Hash> Hash::try_pack_fields(std::span<const HashField> fields, bool are_distinct) {
  if (fields.empty()) return Hash();
  if (fields.size() > kMaxPackedFieldCount.get()) return std::nullopt;
  std::vector<std::uint16_t> tags(fields.size());
  std::vector<std::uint16_t> record_sizes(fields.size());
  std::optional<NameHashSet> name_hashes;
  if (!are_distinct) name_hashes.emplace(fields.size());
  for (std::size_t index = 0, used_bytes = 0; index < fields.size(); ++index) {
    if (!is_packable(fields[index]) || used_bytes >= kMaxPackedBytes) return std::nullopt;
    const PackedName name(fields[index].name);
    if (name_hashes && !name_hashes->try_insert(name.get_hash())) return std::nullopt;
    tags[index] = name.choose_tag();
    record_sizes[index] = get_record_bytes(tags[index], fields[index]);
    used_bytes += record_sizes[index] + PackedArray::kOverheadBytesPerRecord;
  }
  Hash hash;
  char* record = hash.storage_.get_packed().insert_records(0, tags, record_sizes);
  for (std::size_t index = 0; index < fields.size(); ++index)
    record = write_record(record, tags[index], fields[index]);
  return hash;
}

std::string Hash::encode_packed_fields() const {
  if (!is_packed() || empty()) return {};
  const PackedArray& fields = storage_.get_packed();
  std::size_t record_bytes = 0;
  fields.for_each([&](std::uint16_t tag, std::string_view record) {
    record_bytes += get_record_bytes(kInlineNameFlag, decode_field(tag, record));
  });
  if (record_bytes + (fields.size() * PackedArray::kOverheadBytesPerRecord) > kMaxPackedBytes)
    return {};
  const std::size_t header_bytes = (1 + fields.size()) * sizeof(std::uint16_t);
  std::string bytes(header_bytes + record_bytes, '\0');
  char* header = bytes.data();
  char* output = header + header_bytes;
  store_unaligned(header, static_cast<std::uint16_t>(fields.size()));
  fields.for_each([&](std::uint16_t tag, std::string_view record) {
    char* const end = write_record(output, kInlineNameFlag, decode_field(tag, record));
    header += sizeof(std::uint16_t);
    store_unaligned(header, static_cast<std::uint16_t>(end - output));
    output = end;
  });
  return bytes;
}

// The names stay inline, because looking each up among the shared ones would take most of the time.
std::optional<Hash> Hash::decode_packed_fields(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::size_t field_count = reader.read_fixed<std::uint16_t>();
  const std::string_view encoded_sizes = reader.read_bytes(field_count * sizeof(std::uint16_t));
  const std::string_view records = reader.get_remaining();
  if (reader.has_failed() || field_count == 0 ||
      records.size() + (field_count * PackedArray::kOverheadBytesPerRecord) > kMaxPackedBytes) {
    return std::nullopt;
  }
  std::vector<std::uint16_t> numbers(2 * field_count);
  const std::span tags = std::span(numbers).first(field_count);
  const std::span record_sizes = std::span(numbers).last(field_count);
  std::memcpy(record_sizes.data(), encoded_sizes.data(), encoded_sizes.size());
  NameHashSet name_hashes(field_count);
  bool can_copy_records = field_count <= kMaxPackedFieldCount.get();
  std::size_t offset = 0;
  for (std::size_t index = 0; index < field_count; offset += record_sizes[index++]) {
    const std::string_view record = records.substr(offset, record_sizes[index]);
    if (record.size() != record_sizes[index] || record.empty() ||
        static_cast<std::uint8_t>(record[0]) >= record.size()) {
      return std::nullopt;
    }
    const HashField field = decode_field(kInlineNameFlag, record);
    const std::uint64_t name_hash = compute_key_hash(field.name);
    can_copy_records &= is_packable(field) && name_hashes.try_insert(name_hash);
    tags[index] = make_inline_tag(name_hash);
  }
  if (offset != records.size()) return std::nullopt;
  Hash hash;
  if (can_copy_records) {
    store_bytes(hash.storage_.get_packed().insert_records(0, tags, record_sizes), records);
    return hash;
  }
  ByteReader record_reader(records);
  for (const std::uint16_t size : record_sizes) {
    if (!hash.set(decode_field(kInlineNameFlag, record_reader.read_bytes(size))))
      return std::nullopt;
  }
  return hash;
}

Hash::Hash() = default;
Hash::Hash(Hash&& other) noexcept = default;
Hash& Hash::operator=(Hash&& other) noexcept = default;
Hash::~Hash() = default;

std::size_t Hash::size() const { return storage_.size(); }

std::size_t Hash::get_memory_bytes() const { return storage_.get_memory_bytes(); }

std::optional<HashField> Hash::find(std::string_view name) const {
  if (const auto* layers = storage_.find_layered()) return layers->find(name);
  if (!is_packed()) return storage_.get_large().find(name);
  const PackedArray& fields = storage_.get_packed();
  const std::size_t index = PackedName(name).find_in(fields);
  if (index == fields.size()) return std::nullopt;
  return get_packed_field(fields, index);
}

bool Hash::set(const HashField& field, Visitor visit_previous) {
  if (auto* layers = storage_.find_layered()) return layers->set(field, visit_previous);
  if (is_packed()) {
    if (can_stay_packed(storage_.get_packed(), field)) {
      return set_packed_field(storage_.get_packed(), field, visit_previous);
    }
    convert_to_table();
  }
  return storage_.get_large().set(field, visit_previous);
}

bool Hash::erase(std::string_view name, Visitor visit_previous) {
  if (auto* layers = storage_.find_layered()) return layers->erase(name, visit_previous);
  if (!is_packed()) {
    const bool existed = storage_.get_large().erase(name, visit_previous);
    if (empty()) storage_.reset();
    return existed;
  }
  PackedArray& fields = storage_.get_packed();
  const std::size_t index = PackedName(name).find_in(fields);
  if (index == fields.size()) return false;
  visit_previous(get_packed_field(fields, index));
  fields.erase_records(index, 1);
  return true;
}

void Hash::convert_to_table() {
  auto table = std::make_unique<Table>();
  table->reserve(size());
  for_each([&](const HashField& field) { table->set(field, [](const HashField&) {}); });
  storage_.set_large(std::move(table));
}

std::size_t Hash::get_deadline_count() const {
  if (const auto* layers = storage_.find_layered()) return layers->get_deadline_count();
  return is_packed() ? 0 : storage_.get_large().get_deadline_count();
}

std::optional<HashField> Hash::find_earliest_deadline(std::int64_t first_ms) const {
  std::optional<HashField> earliest;
  for_each_by_deadline(
      [&](const HashField& field) {
        earliest = field;
        return false;
      },
      first_ms);
  return earliest;
}

void Hash::for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit,
                                std::int64_t first_ms, std::string_view first_name) const {
  if (const auto* layers = storage_.find_layered())
    return layers->for_each_by_deadline(visit, first_ms, first_name);
  if (!is_packed()) storage_.get_large().for_each_by_deadline(visit, first_ms, first_name);
}

std::int64_t Hash::find_latest_deadline(absl::FunctionRef<bool(const HashField&)> matches) const {
  if (const auto* layers = storage_.find_layered()) return layers->find_latest_deadline(matches);
  return is_packed() ? 0 : storage_.get_large().find_latest_deadline(matches);
}

std::optional<std::int64_t> Hash::find_final_deadline() const {
  if (is_packed() || empty() || get_deadline_count() < size()) return std::nullopt;
  return find_latest_deadline([](const HashField&) { return true; });
}

std::size_t Hash::count_deadlines_before(std::int64_t time_ms) const {
  if (const auto* layers = storage_.find_layered()) return layers->count_deadlines_before(time_ms);
  return is_packed() ? 0 : storage_.get_large().count_deadlines_before(time_ms);
}

void Hash::for_each_unexpired(std::int64_t time_ms,
                              absl::FunctionRef<bool(const HashField&)> visit) const {
  if (const auto* layers = storage_.find_layered())
    return layers->for_each_unexpired(time_ms, visit);
  if (!is_packed() && storage_.get_large().try_visit_indexed_fields(time_ms, visit)) return;
  // Without a complete index, only a small share of the fields has a deadline.
  constexpr std::size_t kBatchSize = 256;
  bool is_visiting = true;
  std::uint64_t cursor = 0;
  do {
    cursor = scan(cursor, kBatchSize, [&](const HashField& field) {
      if (is_visiting && !field.expires_before(time_ms)) is_visiting = visit(field);
    });
  } while (cursor != 0 && is_visiting);
}

std::uint64_t Hash::scan(std::uint64_t cursor, std::size_t count, Visitor visit) const {
  if (const auto* layers = storage_.find_layered()) return layers->scan(cursor, count, visit);
  if (!is_packed()) return storage_.get_large().scan(cursor, count, visit);
  storage_.get_packed().for_each(
      [visit](std::uint16_t tag, std::string_view record) { visit(decode_field(tag, record)); });
  return 0;
}

HashField Hash::select_field(std::uint64_t random) const {
  if (const auto* layers = storage_.find_layered()) return layers->select_field(random);
  return is_packed() ? get_packed_field(storage_.get_packed(), random % size())
                     : storage_.get_large().select_field(random);
}

void Hash::reserve(std::size_t field_count) {
  if (!empty() || field_count <= kMaxPackedFieldCount.get()) return;
  convert_to_table();
  storage_.get_large().reserve(field_count);
}

Hash Hash::clone() const {
  if (const auto* layers = storage_.find_layered()) return Sharing<Hash>::clone(*layers);
  Hash copy;
  if (is_packed()) {
    copy.storage_.get_packed() = storage_.get_packed().clone();
  } else {
    copy.reserve(size());
    for_each([&](const HashField& field) { copy.set(field); });
  }
  return copy;
}

bool Hash::relocate(RelocationCursor& cursor, Relocator& relocator) {
  return storage_.relocate(cursor, relocator);
}

bool Hash::release_memory(std::size_t& budget) { return storage_.release_memory(budget); }

}  // namespace keelkv::store
