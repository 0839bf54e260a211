#include "store/compression/compressed_value.h"

#include <cmath>
#include <vector>

#include "base/overloaded.h"
#include "store/types/relocator.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

// With this bit in the trailer, a deadline follows each field name.
constexpr std::uint32_t kFieldDeadlinesFlag = 1U << 31;

// A container is serialized in two columns, so that equal field names form one long match.
class ColumnWriter {
 public:
  ColumnWriter(std::string& output, bool has_deadlines)
      : output_(output), has_deadlines_(has_deadlines) {
    names_.clear();
  }

  void write_value(std::string_view value) { ByteWriter(output_).write_string(value); }

  void write_field(const effect::SetField& field) {
    ByteWriter(names_).write_string(field.field);
    if (has_deadlines_) ByteWriter(names_).write_varint(field.deadline);
    write_value(field.value);
  }

  // Scores ascend, so an integer is stored as its distance from the previous one.
  void write_score(double score) {
    ByteWriter writer(names_);
    if (std::abs(score) < 0x1p53 && static_cast<std::int64_t>(score) == score) {
      const auto integer = static_cast<std::int64_t>(score);
      return writer.write_varint(encode_zigzag(integer - std::exchange(previous_score_, integer))
                                 << 1);
    }
    writer.write_varint(1);
    writer.write_fixed(score);
  }

  void finish_columns() {
    output_.append(names_);
    ByteWriter(output_).write_fixed<std::uint32_t>(names_.size() |
                                                   (has_deadlines_ ? kFieldDeadlinesFlag : 0));
  }

 private:
  static inline thread_local std::string names_;
  std::string& output_;
  const bool has_deadlines_;
  std::int64_t previous_score_ = 0;
};

class ColumnReader {
 public:
  explicit ColumnReader(std::string_view bytes) {
    constexpr std::size_t kTrailerBytes = sizeof(std::uint32_t);
    const std::size_t column_bytes = bytes.size() - std::min(bytes.size(), kTrailerBytes);
    const auto trailer = ByteReader(bytes.substr(column_bytes)).read_fixed<std::uint32_t>();
    has_deadlines_ = (trailer & kFieldDeadlinesFlag) != 0;
    const std::size_t name_bytes = trailer & ~kFieldDeadlinesFlag;
    if (name_bytes > column_bytes) {
      values_.mark_failed();
      return;
    }
    values_ = ByteReader(bytes.substr(0, column_bytes - name_bytes));
    names_ = ByteReader(bytes.substr(column_bytes - name_bytes, name_bytes));
  }

  bool has_deadlines() const { return has_deadlines_; }
  bool has_failed() const { return values_.has_failed() || names_.has_failed(); }
  bool has_next() const { return !values_.is_at_end() && !has_failed(); }
  std::size_t count_elements() const {
    std::size_t count = 0;
    for (ColumnReader reader = *this; reader.has_next(); ++count) reader.read_value();
    return count;
  }

  std::string_view read_value() { return values_.read_string(); }

  HashField read_field() {
    HashField field{names_.read_string(), read_value()};
    if (has_deadlines_)
      field.deadline_ms = static_cast<std::int64_t>(names_.read_varint() & INT64_MAX);
    return field;
  }

  ScoredMember read_scored_member() {
    const std::uint64_t head = names_.read_varint();
    if (head != 1) previous_score_ += decode_zigzag(head >> 1);
    double score = head == 1 ? names_.read_fixed<double>() + 0.0
                             : static_cast<double>(static_cast<std::int64_t>(previous_score_));
    if (std::isnan(score)) {
      names_.mark_failed();
      score = 0;
    }
    return {score, read_value()};
  }

 private:
  ByteReader values_{{}};
  ByteReader names_{{}};
  bool has_deadlines_ = false;
  std::uint64_t previous_score_ = 0;
};

std::uint64_t compute_serialized_digest(ValueType type, std::string_view serialized) {
  if (type == ValueType::kString) return compute_string_digest(serialized);
  std::uint64_t digest = 0;
  for (ColumnReader reader(serialized); reader.has_next();) {
    if (type == ValueType::kHash) {
      const HashField field = reader.read_field();
      digest += compute_field_digest(field.name, field.value, field.deadline_ms);
    } else if (type == ValueType::kList || type == ValueType::kSet) {
      digest += compute_member_digest(reader.read_value());
    } else {
      const ScoredMember scored = reader.read_scored_member();
      digest += compute_score_digest(scored.member, scored.score);
    }
  }
  return digest;
}

std::uint32_t compute_serialized_order_digest(std::string_view serialized_list) {
  OrderHash hash;
  for (ColumnReader reader(serialized_list); reader.has_next();)
    hash.append(OrderHash::from_element(reader.read_value()));
  return hash.value;
}

void find_field_deadlines(std::string_view serialized, BlockHeader& header) {
  bool has_persistent_field = false;
  for (ColumnReader reader(serialized); reader.has_deadlines() && reader.has_next();) {
    const UnixMilliseconds deadline = reader.read_field().deadline_ms;
    if (deadline == kNoDeadline) {
      has_persistent_field = true;
    } else if (header.earliest_field_deadline == kNoDeadline ||
               deadline < header.earliest_field_deadline) {
      header.earliest_field_deadline = deadline;
    }
    header.final_field_deadline = std::max(header.final_field_deadline, deadline);
  }
  if (has_persistent_field) header.final_field_deadline = kNoDeadline;
}

void write_header(const BlockHeader& header, std::string& output) {
  const bool has_field_deadlines = header.earliest_field_deadline != kNoDeadline;
  ByteWriter writer(output);
  writer.write_fixed(header.masked_digest);
  writer.write_varint((2 * header.logical_bytes) + (has_field_deadlines ? 1 : 0));
  writer.write_varint((2 * header.uncompressed_bytes) + (header.order_digest != 0 ? 1 : 0));
  if (header.order_digest != 0) writer.write_fixed(header.order_digest);
  if (!has_field_deadlines) return;
  writer.write_varint(header.earliest_field_deadline);
  writer.write_varint(header.final_field_deadline);
}

// Fills the first field of the block at `offset`, which ends at the end of `output`.
void write_masked_digest(std::uint64_t digest, std::size_t offset, std::string& output) {
  const std::uint64_t checksum =
      compute_checksum(std::string_view(output).substr(offset + sizeof(std::uint64_t)));
  store_unaligned(output.data() + offset, digest ^ checksum);
}

}  // namespace

BlockHeader BlockHeader::read_from(ByteReader& reader) {
  BlockHeader header{.masked_digest = reader.read_fixed<std::uint64_t>()};
  const std::uint64_t size_and_flag = reader.read_varint();
  header.logical_bytes = size_and_flag / 2;
  const std::uint64_t memory_and_flag = reader.read_varint();
  header.uncompressed_bytes = memory_and_flag / 2;
  if (memory_and_flag % 2 != 0) header.order_digest = reader.read_fixed<std::uint32_t>();
  if (size_and_flag % 2 != 0) {
    header.earliest_field_deadline = static_cast<UnixMilliseconds>(reader.read_varint());
    header.final_field_deadline = static_cast<UnixMilliseconds>(reader.read_varint());
  }
  return header;
}

BlockHeader BlockHeader::from_entry(const Entry& entry) {
  ByteReader reader(CompressedPayload::parse(entry).head);
  return read_from(reader);
}

CompressedValue CompressedValue::from_entry(const Entry& entry) {
  const auto [dictionary, head, tail] = CompressedPayload::parse(entry);
  if (tail.empty()) return {entry.get_type(), dictionary, head};
  thread_local std::string block;
  return {entry.get_type(), dictionary, block.assign(head).append(tail)};
}

CompressedPayload CompressedPayload::parse(const Entry& entry) {
  ByteReader reader(entry.get_inline_bytes());
  Dictionary* const dictionary = Dictionary::get_by_index(reader.read_fixed<Dictionary::Index>());
  const std::size_t tail_bytes = reader.read_varint();
  const auto* tail = tail_bytes == 0
                         ? nullptr
                         : load_unaligned<const char*>(reader.read_bytes(sizeof(char*)).data());
  return {dictionary, reader.get_remaining(), {tail, tail_bytes}};
}

CompressedPayload CompressedPayload::plan(const CompressedValue& value, std::string_view name,
                                          UnixMilliseconds deadline) {
  // A tail needs its address, and a longer varint for its size.
  constexpr std::size_t kTailOverheadBytes = sizeof(char*) + 2;
  const CompressedPayload whole{value.dictionary, value.block};
  const std::size_t entry_bytes = Entry::compute_size(name, whole.encode(), deadline);
  const std::size_t class_step = std::max<std::size_t>(std::bit_floor(entry_bytes) / 4, 16);
  const std::size_t tail_bytes = (entry_bytes % class_step) + kTailOverheadBytes;
  if (value.block.size() < BlockHeader::kMaxBytes + tail_bytes) return whole;
  const std::size_t head_bytes = value.block.size() - tail_bytes;
  const CompressedPayload divided{value.dictionary, value.block.substr(0, head_bytes),
                                  value.block.substr(head_bytes)};
  return divided.compute_memory_bytes(name, deadline) < get_size_class(entry_bytes) ? divided
                                                                                    : whole;
}

std::string_view CompressedPayload::encode() const {
  thread_local std::string bytes;
  bytes.clear();
  ByteWriter writer(bytes);
  writer.write_fixed<Dictionary::Index>(dictionary == nullptr ? 0 : dictionary->get_index());
  writer.write_varint(tail.size());
  if (!tail.empty()) writer.write_fixed(reinterpret_cast<std::uintptr_t>(tail.data()));
  writer.write_bytes(head);
  return bytes;
}

std::size_t CompressedPayload::compute_memory_bytes(std::string_view name,
                                                    UnixMilliseconds deadline) const {
  return get_size_class(Entry::compute_size(name, encode(), deadline)) + get_tail_memory_bytes();
}

std::size_t CompressedPayload::get_tail_memory_bytes() const {
  return tail.empty() ? 0 : get_size_class(tail.size());
}

void relocate_compressed_tail(Entry& entry, Relocator& relocator) {
  const auto payload = CompressedPayload::parse(entry);
  if (payload.tail.empty()) return;
  char* const address_field = const_cast<char*>(payload.head.data()) - sizeof(char*);
  store_unaligned(address_field, relocator.relocate(load_unaligned<char*>(address_field)));
}

std::uint64_t compute_compressed_digest(const Entry& entry) {
  return CompressedValue::from_entry(entry).compute_digest();
}

std::uint64_t CompressedValue::compute_digest() const {
  ByteReader reader(block);
  const auto masked_digest = reader.read_fixed<std::uint64_t>();
  return masked_digest ^ compute_checksum(reader.get_remaining());
}

std::optional<std::string_view> CompressedValue::decompress_block() const {
  thread_local std::string buffer;
  ByteReader reader(block);
  const std::uint64_t size = BlockHeader::read_from(reader).logical_bytes;
  if (reader.has_failed() || size > kMaxLogicalBytes) return std::nullopt;
  if (buffer.size() < size) buffer.resize(size);
  if (!decode_frame(reader.get_remaining(), dictionary, buffer.data(), size)) return std::nullopt;
  return std::string_view(buffer.data(), size);
}

std::size_t get_entry_memory_bytes(const Entry& entry) {
  if (entry.is_compressed()) {
    return get_size_class(entry.get_size_bytes()) +
           CompressedPayload::parse(entry).get_tail_memory_bytes();
  }
  return get_size_class(entry.get_size_bytes()) +
         (entry.is_inline() ? 0 : entry.get_value()->get_memory_bytes());
}

bool is_within_compression_limits(const Entry& entry) {
  constexpr std::size_t kMaxValueBytes = 384 * kKiB;
  constexpr std::size_t kMaxElementCount = 2048;
  const Value* value = entry.get_value();
  return value == nullptr ||
         (value->get_memory_bytes() <= kMaxValueBytes &&
          (value->get_type() == ValueType::kString || value->get_size() <= kMaxElementCount));
}

void serialize_value(const Entry& entry, std::string& output) {
  if (entry.get_type() == ValueType::kString) {
    output.append(entry.get_string());
    return;
  }
  ColumnWriter writer(output, entry.get_value()->has_field_deadlines());
  entry.get_value()->visit_as_changes(
      Overloaded{[&](const effect::SetField& change) { writer.write_field(change); },
                 [&](const effect::SetScore& change) {
                   writer.write_score(change.score);
                   writer.write_value(change.member);
                 },
                 [&](const effect::AddMember& change) { writer.write_value(change.member); },
                 [&](const effect::InsertElement& change) { writer.write_value(change.element); },
                 [](const effect::WriteRange&) {}});
  writer.finish_columns();
}

void compress_value(ValueType type, std::string_view serialized, std::size_t uncompressed_bytes,
                    const FrameEncoder& encoder, std::string& output) {
  BlockHeader header{.logical_bytes = serialized.size(), .uncompressed_bytes = uncompressed_bytes};
  if (type == ValueType::kHash) find_field_deadlines(serialized, header);
  if (type == ValueType::kList) header.order_digest = compute_serialized_order_digest(serialized);
  const std::size_t offset = output.size();
  write_header(header, output);
  encoder.append_frame(serialized, output);
  write_masked_digest(compute_serialized_digest(type, serialized), offset, output);
}

std::string_view convert_block_from_version_1(std::string_view block, std::string_view key_name) {
  thread_local std::string output;
  ByteReader reader(block);
  reader.read_fixed<std::uint64_t>();
  const std::uint64_t logical_bytes = reader.read_varint();
  output.clear();
  write_header(
      {.logical_bytes = logical_bytes, .uncompressed_bytes = key_name.size() + logical_bytes},
      output);
  output.append(reader.get_remaining());
  write_masked_digest(CompressedValue{.block = block}.compute_digest(), 0, output);
  return output;
}

std::optional<std::string> add_order_digest(const CompressedValue& list) {
  const std::optional<std::string_view> serialized = list.decompress_block();
  if (!serialized) return std::nullopt;
  ByteReader reader(list.block);
  BlockHeader header = BlockHeader::read_from(reader);
  header.order_digest = compute_serialized_order_digest(*serialized);
  std::string output;
  write_header(header, output);
  output.append(reader.get_remaining());
  write_masked_digest(list.compute_digest(), 0, output);
  return output;
}

std::unique_ptr<Value> deserialize_container(ValueType type, std::string_view serialized) {
  ColumnReader reader(serialized);
  const std::size_t count = reader.count_elements();
  std::unique_ptr<Value> value;
  if (type == ValueType::kHash) {
    std::vector<HashField> fields(count);
    std::ranges::generate(fields, [&] { return reader.read_field(); });
    value = std::make_unique<Value>(type, Hash::from_distinct_fields(fields));
  } else if (type == ValueType::kSortedSet || type == ValueType::kStream) {
    std::vector<ScoredMember> members(count);
    std::ranges::generate(members, [&] { return reader.read_scored_member(); });
    value = std::make_unique<Value>(type, SortedSet::from_ranked_members(members));
  } else {
    value = std::make_unique<Value>(type, count);
    for (std::size_t index = 0; index < count; ++index) {
      const std::string_view element = reader.read_value();
      type == ValueType::kList ? value->apply(effect::InsertElement{index, element}, nullptr)
                               : value->apply(effect::AddMember{element}, nullptr);
    }
  }
  return reader.has_failed() ? nullptr : std::move(value);
}

}  // namespace keelkv::store
