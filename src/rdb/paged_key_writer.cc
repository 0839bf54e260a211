#include "rdb/paged_key_writer.h"

namespace keelkv::rdb {
namespace {

namespace effect = store::effect;

std::optional<Type> find_convertible_type(store::ValueType type) {
  if (type == store::ValueType::kList) return Type::kList;
  if (type == store::ValueType::kSet) return Type::kSet;
  if (type == store::ValueType::kSortedSet) return Type::kSortedSet;
  return std::nullopt;
}

}  // namespace

Status PagedKeyWriter::add_page(std::string_view effects) {
  store::EffectReader reader(effects);
  store::KeyedEffect next;
  if (std::exchange(is_first_page_, false) && reader.read_next(next)) {
    if (const auto* creation = std::get_if<effect::CreateValue>(&next.effect)) {
      type_ = find_convertible_type(creation->type);
      expected_count_ = creation->expected_size;
    }
  }
  if (!type_) return loaded_.load_snapshot_section(effects);
  converted_.clear();
  while (reader.read_next(next)) KEELKV_RETURN_IF_ERROR(convert_effect(next.effect));
  return file_.add_elements(converted_);
}

Status PagedKeyWriter::convert_effect(const store::Effect& effect) {
  Encoder encoder(converted_);
  if (const auto* scored = std::get_if<effect::SetScore>(&effect)) {
    encoder.write_string(scored->member);
    encoder.write_fixed(scored->score);
  } else if (const auto* addition = std::get_if<effect::AddMember>(&effect)) {
    encoder.write_string(addition->member);
  } else if (const auto* insertion = std::get_if<effect::InsertElement>(&effect);
             insertion != nullptr && insertion->index == converted_count_) {
    encoder.write_string(insertion->element);
  } else if (const auto* expiry = std::get_if<effect::SetDeadline>(&effect);
             expiry != nullptr && converted_count_ == 0) {
    deadline_ = expiry->deadline;
    return {};
  } else {
    return make_error(ErrorCode::kCorruption, "a page of key {:?} has the unexpected opcode {}",
                      name_.substr(0, 200), effect.index());
  }
  if (converted_count_++ == 0) file_.begin_collection(name_, *type_, expected_count_, deadline_);
  return {};
}

Status PagedKeyWriter::finish() {
  if (converted_count_ != expected_count_ && type_) {
    return make_error(ErrorCode::kCorruption,
                      "the pages of key {:?} have {} elements instead of {}", name_.substr(0, 200),
                      converted_count_, expected_count_);
  }
  if (type_) return {};
  const store::Key key = loaded_.begin({.mode = store::TransactionMode::kReplica}).open(name_);
  if (key.get_deadline() != store::kNoDeadline) deadline_ = key.get_deadline();
  return file_.add_key(name_, dump_value(make_view(key)), deadline_);
}

}  // namespace keelkv::rdb
