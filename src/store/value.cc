#include "store/value.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/check.h"
#include "base/overloaded.h"
#include "store/compression/compressed_value.h"
#include "store/digest.h"
#include "store/key_table.h"
#include "store/types/memory.h"
#include "store/types/relocator.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kScoreBatchSize = 256;

template <typename AnyChange>
void write_inverse(EffectWriter* inverse, const AnyChange& change) {
  if (inverse != nullptr) inverse->write_without_key(change);
}

}  // namespace

UnixMilliseconds get_earliest_field_deadline(const Entry& entry) {
  if (entry.is_compressed()) [[unlikely]] {
    const UnixMilliseconds deadline = BlockHeader::from_entry(entry).earliest_field_deadline;
    return deadline == kNoDeadline ? kNeverMs : deadline;
  }
  const Hash& hash = *entry.get_value()->get_if<Hash>();
  if (hash.is_packed()) return kNeverMs;
  const std::optional<HashField> field = hash.find_earliest_deadline();
  return field ? field->deadline_ms : kNeverMs;
}

std::uint32_t get_list_order_digest(const Entry& entry) {
  return entry.is_compressed() ? BlockHeader::from_entry(entry).order_digest
                               : entry.get_value()->get_order_digest();
}

static_assert(sizeof(Value) == 32);

Value::Value(ValueType type, std::size_t expected_size) : type_(type) {
  switch (type) {
    case ValueType::kString:
      container_.emplace<0>(new Buffer)->reserve(expected_size);
      break;
    case ValueType::kList:
      container_.emplace<List>();
      break;
    case ValueType::kSet:
      container_.emplace<Set>().reserve(expected_size);
      break;
    case ValueType::kSortedSet:
    case ValueType::kStream:
      container_.emplace<SortedSet>().reserve(expected_size);
      break;
    case ValueType::kHash:
      container_.emplace<Hash>().reserve(expected_size);
      break;
    case ValueType::kNone:
      KEELKV_CHECK(false, "a value needs a type");
  }
}

Value::Value(std::string_view bytes)
    : container_(BufferPointer(new Buffer(bytes.begin(), bytes.end()))),
      digest_(compute_string_digest(bytes)),
      type_(ValueType::kString) {}

std::unique_ptr<Value> Value::create_without_digest(Hash hash) {
  auto value = std::make_unique<Value>(ValueType::kHash, std::size_t{0});
  value->container_ = std::move(hash);
  value->has_incomplete_digest_ = true;
  return value;
}

void Value::complete_digest() {
  if (has_incomplete_digest_) digest_ = compute_digest();
  has_incomplete_digest_ = false;
}

std::size_t Value::get_size() const {
  return std::visit(Overloaded{[](const BufferPointer& buffer) { return buffer->size(); },
                               [](const auto& container) { return container.size(); }},
                    container_);
}

std::size_t Value::get_memory_bytes() const {
  const auto get_buffer_bytes = [](const BufferPointer& buffer) {
    return get_size_class(sizeof(Buffer)) + get_size_class(buffer->capacity());
  };
  const auto get_container_bytes = [](const auto& container) {
    return container.get_memory_bytes();
  };
  return get_size_class(sizeof(Value)) +
         std::visit(Overloaded{get_buffer_bytes, get_container_bytes}, container_);
}

std::uint64_t Value::compute_digest() const {
  std::uint64_t digest = 0;
  visit_as_changes(Overloaded{
      [&](const effect::WriteRange& change) { digest += compute_string_digest(change.bytes); },
      [&](const effect::SetField& change) {
        digest += compute_field_digest(change.field, change.value, change.deadline);
      },
      [&](const effect::AddMember& change) { digest += compute_member_digest(change.member); },
      [&](const effect::SetScore& change) {
        digest += compute_score_digest(change.member, change.score);
      },
      [&](const effect::InsertElement& change) {
        digest += compute_member_digest(change.element);
      }});
  return digest;
}

void Value::change_list(std::size_t index, std::size_t removed_count,
                        absl::FunctionRef<void(List&)> change) {
  // The prefix before this thread's last change keeps a series of nearby changes, as in LREM,
  // linear. The two digests identify the contents to which it belongs.
  thread_local std::pair<std::uint64_t, std::uint32_t> cached_digests;
  thread_local OrderHash cached_prefix;

  auto& list = std::get<List>(container_);
  OrderHash hash{order_digest_, list.size()};
  const auto get_distance = [index](OrderHash known) {
    return std::max(known.count, index) - std::min(known.count, index);
  };
  OrderHash prefix = index < get_distance(hash) ? OrderHash() : hash;
  if (cached_digests == std::pair(digest_, order_digest_) &&
      get_distance(cached_prefix) < get_distance(prefix)) {
    prefix = cached_prefix;
  }
  if (prefix.count > index) {
    prefix.remove_suffix(list.compute_hash(index, prefix.count - index));
  } else {
    prefix.append(list.compute_hash(prefix.count, index - prefix.count));
  }
  const OrderHash removed = list.compute_hash(index, removed_count);
  change(list);
  const OrderHash inserted = list.compute_hash(index, list.size() + removed_count - hash.count);
  order_digest_ = hash.replace_range(prefix, removed, inserted).value;
  cached_digests = {digest_, order_digest_};
  cached_prefix = prefix;
}

Value::Buffer& Value::get_exclusive_buffer() {
  auto& buffer = std::get<BufferPointer>(container_);
  if (buffer->use_count() > 1) buffer = new Buffer(*buffer);
  return *buffer;
}

std::unique_ptr<Value> Value::copy_header() const {
  auto copy = std::make_unique<Value>(type_, 0);
  copy->digest_ = digest_;
  copy->order_digest_ = order_digest_;
  return copy;
}

std::unique_ptr<Value> Value::clone() const {
  std::unique_ptr<Value> copy = copy_header();
  std::visit(Overloaded{[&](const BufferPointer& buffer) {
                          copy->container_ = BufferPointer(new Buffer(*buffer));
                        },
                        [&](const auto& container) { copy->container_ = container.clone(); }},
             container_);
  return copy;
}

void Value::prefetch_container() const {
  if (const auto* hash = get_if<Hash>()) {
    hash->prefetch();
  } else if (const auto* set = get_if<Set>()) {
    set->prefetch();
  } else if (const auto* sorted_set = get_if<SortedSet>()) {
    sorted_set->prefetch();
  }
}

bool Value::release_memory(std::size_t& budget) {
  return std::visit(Overloaded{[](BufferPointer&) { return true; },
                               [&](auto& container) { return container.release_memory(budget); }},
                    container_);
}

bool Value::relocate_contents(RelocationCursor& cursor, Relocator& relocator) {
  const auto relocate_buffer = [&](BufferPointer& buffer) {
    // Another thread may be reading a shared buffer.
    if (buffer->use_count() > 1) return true;
    buffer.reset(relocator.relocate(buffer.detach()), /*add_ref=*/false);
    relocator.rebuild_object(buffer->data(), buffer->size(), [&] {
      Bytes bytes;
      bytes.reserve(buffer->capacity());
      bytes.assign(buffer->begin(), buffer->end());
      buffer->swap(bytes);
    });
    return true;
  };
  const auto relocate_container = [&](auto& container) {
    return container.relocate(cursor, relocator);
  };
  return std::visit(Overloaded{relocate_buffer, relocate_container}, container_);
}

// A large string moves in steps, so that it is never resident twice.
void Value::grow_buffer(Bytes& buffer, std::size_t capacity_bytes) {
  constexpr std::size_t kStepBytes = kMiB;
  if (buffer.size() < kStepBytes) return buffer.reserve(capacity_bytes);
  Bytes grown;
  grown.reserve(capacity_bytes);
  for (std::size_t offset = 0; offset < buffer.size(); offset += kStepBytes) {
    const std::size_t size = std::min(kStepBytes, buffer.size() - offset);
    grown.insert(grown.end(), buffer.data() + offset, buffer.data() + offset + size);
    discard_pages(buffer.data() + offset, size);
  }
  buffer.swap(grown);
}

Value::Outcome Value::apply(const effect::WriteRange& change, EffectWriter* inverse) {
  Buffer& buffer = get_exclusive_buffer();
  const std::size_t old_size = buffer.size();
  const std::size_t first = std::min<std::size_t>(change.offset, old_size);
  const std::size_t end = change.offset + change.bytes.size();
  if (first < old_size) {
    write_inverse(inverse, effect::WriteRange{first, get_string().substr(first, end - first)});
  }
  if (end > old_size) write_inverse(inverse, effect::TruncateString{old_size});

  digest_ -= compute_range_digest(get_string(), first, end);
  if (end > buffer.capacity()) grow_buffer(buffer, get_size_class(std::max(end, old_size * 3 / 2)));
  if (end > old_size) buffer.resize(end);
  store_bytes(buffer.data() + change.offset, change.bytes);
  digest_ += compute_range_digest(get_string(), first, end);
  return {};
}

Value::Outcome Value::apply(const effect::TruncateString& change, EffectWriter* /*inverse*/) {
  digest_ -= compute_range_digest(get_string(), change.size, get_size());
  get_exclusive_buffer().resize(change.size);
  digest_ += compute_range_digest(get_string(), change.size, get_size());
  return {};
}

void Value::forget_field(const HashField& field, EffectWriter* inverse) {
  digest_ -= compute_field_digest(field.name, field.value, field.deadline_ms);
  write_inverse(inverse, effect::SetField{field.name, field.value, field.deadline_ms});
}

Value::Outcome Value::apply(const effect::SetField& change, EffectWriter* inverse) {
  const bool is_new = std::get<Hash>(container_)
                          .set({change.field, change.value, change.deadline},
                               [&](const HashField& field) { forget_field(field, inverse); });
  if (is_new) write_inverse(inverse, effect::DeleteField{change.field});
  digest_ += compute_field_digest(change.field, change.value, change.deadline);
  return {.existed = !is_new};
}

Value::Outcome Value::apply(const effect::DeleteField& change, EffectWriter* inverse) {
  const bool existed = std::get<Hash>(container_).erase(change.field, [&](const HashField& field) {
    forget_field(field, inverse);
  });
  return {.is_changed = existed, .existed = existed};
}

Value::Outcome Value::apply(const effect::AddMember& change, EffectWriter* inverse) {
  if (!std::get<Set>(container_).insert(change.member)) {
    return {.is_changed = false, .existed = true};
  }
  digest_ += compute_member_digest(change.member);
  write_inverse(inverse, effect::RemoveMember{change.member});
  return {};
}

Value::Outcome Value::apply(const effect::RemoveMember& change, EffectWriter* inverse) {
  if (!std::get<Set>(container_).erase(change.member)) return {.is_changed = false};
  digest_ -= compute_member_digest(change.member);
  write_inverse(inverse, effect::AddMember{change.member});
  return {.existed = true};
}

void Value::forget_score(const ScoredMember& scored, EffectWriter* inverse) {
  digest_ -= compute_score_digest(scored.member, scored.score);
  write_inverse(inverse, effect::SetScore{scored.member, scored.score});
}

Value::Outcome Value::apply(const effect::SetScore& change, EffectWriter* inverse) {
  const std::optional<double> old =
      std::get<SortedSet>(container_).set(change.member, change.score);
  if (old == change.score) return {.is_changed = false, .existed = true, .old_score = *old};
  if (old) {
    forget_score({*old, change.member}, inverse);
  } else {
    write_inverse(inverse, effect::RemoveScore{change.member});
  }
  digest_ += compute_score_digest(change.member, change.score);
  return {.existed = old.has_value(), .old_score = old.value_or(0)};
}

Value::Outcome Value::apply(const effect::RemoveScore& change, EffectWriter* inverse) {
  const std::optional<double> old = std::get<SortedSet>(container_).erase(change.member);
  if (!old) return {.is_changed = false};
  forget_score({*old, change.member}, inverse);
  return {.existed = true, .old_score = *old};
}

Value::Outcome Value::apply(const effect::RemoveRanks& change, EffectWriter* inverse) {
  auto& sorted_set = std::get<SortedSet>(container_);
  std::size_t remaining_count = change.count;
  sorted_set.visit_forward(change.first_rank, [&](const ScoredMember& scored) {
    forget_score(scored, inverse);
    return --remaining_count > 0;
  });
  sorted_set.erase_ranks(change.first_rank, change.count);
  return {};
}

bool Value::add_new_members(std::span<const ScoredMember> members) {
  for (const ScoredMember& entry : members) {
    digest_ += compute_score_digest(entry.member, entry.score);
  }
  return std::get<SortedSet>(container_).insert_missing(members) == members.size();
}

// Returns false on a duplicate.
bool Value::load_scores(EffectReader& reader) {
  std::array<ScoredMember, kScoreBatchSize> batch;
  std::size_t count = 0;
  do {
    effect::SetScore next;
    for (count = 0; count < batch.size() && reader.read_next_if<KeyForm::kPrevious>(next);
         ++count) {
      batch[count] = {next.score + 0.0, next.member};
    }
    if (!add_new_members({batch.data(), count})) return false;
  } while (count == batch.size());
  return true;
}

Value::Outcome Value::apply(const SnapshotRun& run, EffectWriter* /*inverse*/) {
  bool has_duplicate = false;
  if (type_ == ValueType::kHash) {
    for (effect::SetField next; run.reader.read_next_if<KeyForm::kPrevious>(next);) {
      has_duplicate |= apply(next, nullptr).existed;
    }
  } else if (type_ == ValueType::kSet) {
    for (effect::AddMember next; run.reader.read_next_if<KeyForm::kPrevious>(next);) {
      has_duplicate |= apply(next, nullptr).existed;
    }
  } else if (get_if<SortedSet>() != nullptr) {
    has_duplicate = !load_scores(run.reader);
  }
  return {.existed = has_duplicate};
}

Value::Outcome Value::apply(const effect::InsertElement& change, EffectWriter* inverse) {
  change_list(change.index, 0, [&](List& list) {
    list.insert(change.index, change.element);
    digest_ += compute_member_digest(change.element);
  });
  write_inverse(inverse, effect::RemoveElements{change.index, 1});
  return {};
}

Value::Outcome Value::apply(const effect::SetElement& change, EffectWriter* inverse) {
  auto& list = std::get<List>(container_);
  const std::string_view old = list.get_element(change.index);
  digest_ += compute_member_digest(change.element) - compute_member_digest(old);
  write_inverse(inverse, effect::SetElement{change.index, old});
  const OrderHash removed = list.compute_hash(change.index, 1);
  list.replace(change.index, change.element);
  // No element moves, so the value of the prefix does not matter.
  order_digest_ = OrderHash{order_digest_, list.size()}
                      .replace_range({0, change.index}, removed, list.compute_hash(change.index, 1))
                      .value;
  return {};
}

Value::Outcome Value::apply(const effect::RemoveElements& change, EffectWriter* inverse) {
  change_list(change.first_index, change.count, [&](List& list) {
    std::size_t index = change.first_index;
    list.visit_forward(index, [&](std::string_view element) {
      digest_ -= compute_member_digest(element);
      write_inverse(inverse, effect::InsertElement{index, element});
      return ++index < change.first_index + change.count;
    });
    list.erase(change.first_index, change.count);
  });
  return {};
}

}  // namespace keelkv::store
