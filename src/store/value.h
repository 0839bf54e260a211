#pragma once

#include <boost/container/vector.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "store/digest.h"
#include "store/effects.h"
#include "store/entry.h"
#include "store/types/hash.h"
#include "store/types/list.h"
#include "store/types/set.h"
#include "store/types/sorted_set.h"

namespace keelkv::store {

struct SnapshotRun {
  EffectReader& reader;
};

// Represents a container or a long string, with its digest. It is reference-counted, because after
// a rename, a deletion or a new deadline, the undo log and snapshots may still hold it.
class Value : public DataAllocated {
 public:
  struct Outcome {
    bool is_changed = true;
    // This says whether the field or member existed.
    bool existed = false;
    double old_score = 0;
  };

  enum class SharingPurpose : std::uint8_t {
    kFrozenView,  // The result is destroyed when a background task ends.
    kCopy,        // The result becomes the value of another key.
  };

  enum class MergeState : std::uint8_t {
    kComplete,    // No change is left.
    kIncomplete,  // Merging can continue.
    kBaseFrozen,  // Merging has to wait for the end of a frozen view.
    kBaseCopied,  // Merging needs replace_base(), because another key may keep the base for good.
  };

  // Creates an empty value with room for `expected_size` elements or bytes.
  Value(ValueType type, std::size_t expected_size);
  explicit Value(std::string_view bytes);
  template <typename Container>
  Value(ValueType type, Container container)
    requires std::is_class_v<Container>
      : container_(std::move(container)), type_(type) {
    digest_ = compute_digest();
    if (const List* list = get_if<List>())
      order_digest_ = list->compute_hash(0, list->size()).value;
  }

  // The digest of the result counts only later changes, until complete_digest().
  static std::unique_ptr<Value> create_without_digest(Hash hash);
  void complete_digest();

  ValueType get_type() const { return type_; }
  std::uint64_t get_digest() const { return digest_; }
  // Returns 0 unless the value is a list.
  std::uint32_t get_order_digest() const { return order_digest_; }
  // Returns the number of elements, or of bytes for a string.
  std::size_t get_size() const;
  std::size_t get_memory_bytes() const;

  bool has_field_deadlines() const {
    const Hash* hash = get_if<Hash>();
    return hash != nullptr && !hash->is_packed() && hash->get_deadline_count() > 0;
  }

  std::string_view get_string() const { return {get_buffer().data(), get_buffer().size()}; }

  // Returns null if the value has another container.
  template <typename Container>
  const Container* get_if() const {
    return std::get_if<Container>(&container_);
  }

  // Each applies a change that is valid for this value and does not point into it. If `inverse` is
  // not null, it receives the changes that restore the value.
  Outcome apply(const effect::WriteRange& change, EffectWriter* inverse);
  Outcome apply(const effect::TruncateString& change, EffectWriter* inverse);
  Outcome apply(const effect::SetField& change, EffectWriter* inverse);
  Outcome apply(const effect::DeleteField& change, EffectWriter* inverse);
  Outcome apply(const effect::AddMember& change, EffectWriter* inverse);
  Outcome apply(const effect::RemoveMember& change, EffectWriter* inverse);
  Outcome apply(const effect::SetScore& change, EffectWriter* inverse);
  Outcome apply(const effect::RemoveScore& change, EffectWriter* inverse);
  Outcome apply(const effect::RemoveRanks& change, EffectWriter* inverse);
  Outcome apply(const effect::InsertElement& change, EffectWriter* inverse);
  Outcome apply(const effect::SetElement& change, EffectWriter* inverse);
  Outcome apply(const effect::RemoveElements& change, EffectWriter* inverse);
  // Adds the elements of the same key that follow in a snapshot section. It is much faster than
  // applying them one by one. Reports `existed` if one was already present, which is an error.
  Outcome apply(const SnapshotRun& run, EffectWriter* inverse);
  // Adds `members` to a sorted set. Returns false if one was already present, which is an error.
  bool add_new_members(std::span<const ScoredMember> members);

  // Calls `visit` with the changes that build this value from an empty one.
  template <typename Visitor>
  void visit_as_changes(Visitor visit) const;

  std::unique_ptr<Value> clone() const;
  void prefetch_container() const;

  // Works like clone(), but a large container becomes layered (types/README.md). The result may be
  // used on another thread. Each of the two that is the value of a key belongs in the LayerMerger.
  std::unique_ptr<Value> share(SharingPurpose purpose);
  // Returns 0 if share() is cheap. Otherwise the value has too many layers to get another one, and
  // this returns the size of the changes in its top layer.
  std::size_t get_excess_change_bytes() const;
  // Returns the memory of the base or buffer that both values count, or 0 if they share none.
  std::size_t get_common_bytes(const Value& other) const;
  // Returns false if a write of this string up to `end_offset` has to copy it first.
  bool can_write_in_place(std::size_t end_offset) const {
    return get_buffer().use_count() == 1 && end_offset <= get_buffer().capacity();
  }
  // Moves the contents to a new value, and leaves this one fit only for destruction.
  std::unique_ptr<Value> take_contents();

  // These are for the LayerMerger.
  bool is_layered() const { return is_layered_; }
  MergeState merge_changes(std::size_t max_change_count);
  // Returns a value that holds the base of this layered one, and is good only for clone().
  std::unique_ptr<Value> share_base();
  // Takes the contents of `clone`, a clone of `base`, as this value's exclusive base. `base` is a
  // result of share_base(). Does nothing if this value has got another layer since.
  void replace_base(const Value& base, Value& clone);
  bool is_queued_for_merge() const { return is_queued_for_merge_; }
  void set_queued_for_merge(bool is_queued) { is_queued_for_merge_ = is_queued; }

  void add_reference() { ++reference_count_; }
  // Returns whether that was the last reference.
  bool remove_reference() { return --reference_count_ == 0; }
  bool is_shared() const { return reference_count_ > 1; }

  // The number of snapshots that are copying this value and must see each change beforehand.
  void add_capture() { ++capture_count_; }
  void remove_capture() { --capture_count_; }
  bool is_captured() const { return capture_count_ > 0; }

  // See types/README.md.
  bool release_memory(std::size_t& budget);
  bool relocate_contents(RelocationCursor& cursor, Relocator& relocator);
  // Does the same for the base of a key's layered value, unless another thread may be reading that.
  bool relocate_base(RelocationCursor& cursor, Relocator& relocator);

 private:
  // With another allocator than its default one, std::vector would copy byte by byte.
  using Bytes = boost::container::vector<char, DataAllocator<char>>;
  // Values share a string's buffer until one of them writes to it.
  struct Buffer : Bytes, boost::intrusive_ref_counter<Buffer>, DataAllocated {
    using Bytes::vector;
  };
  using BufferPointer = boost::intrusive_ptr<Buffer>;

  const Buffer& get_buffer() const { return *std::get<BufferPointer>(container_); }
  Buffer& get_exclusive_buffer();
  static void grow_buffer(Bytes& buffer, std::size_t capacity_bytes);
  // Returns a value with this type and digest, for the caller to assign its container.
  std::unique_ptr<Value> copy_header() const;
  std::uint64_t compute_digest() const;
  // Calls `change`, which replaces `removed_count` elements at `index` and updates `digest_`.
  void change_list(std::size_t index, std::size_t removed_count,
                   absl::FunctionRef<void(List&)> change);
  bool load_scores(EffectReader& reader);
  void forget_field(const HashField& field, EffectWriter* inverse);
  void forget_score(const ScoredMember& scored, EffectWriter* inverse);

  [[no_unique_address]] std::variant<BufferPointer, List, Set, SortedSet, Hash> container_;
  std::uint32_t order_digest_ = 0;  // It occupies the padding of `container_`.
  std::uint64_t digest_ = 0;
  std::uint32_t reference_count_ = 0;
  std::uint16_t capture_count_ = 0;
  ValueType type_;
  bool is_layered_ : 1 = false;
  bool is_queued_for_merge_ : 1 = false;
  bool has_incomplete_digest_ : 1 = false;
};

std::uint64_t compute_compressed_digest(const Entry& entry);

inline std::uint64_t get_value_digest(const Entry& entry) {
  if (entry.is_compressed()) [[unlikely]] {
    return compute_compressed_digest(entry);
  }
  return entry.is_inline() ? compute_string_digest(entry.get_string())
                           : entry.get_value()->get_digest();
}

// Precondition: `entry` is a list.
std::uint32_t get_list_order_digest(const Entry& entry);

template <typename AnyEffect>
concept Change = requires(Value& value, const AnyEffect& effect) { value.apply(effect, nullptr); };

template <typename Visitor>
void Value::visit_as_changes(Visitor visit) const {
  if (const auto* hash = get_if<Hash>()) {
    hash->for_each([&](const HashField& field) {
      visit(effect::SetField{field.name, field.value, field.deadline_ms});
    });
  } else if (const auto* set = get_if<Set>()) {
    set->for_each([&](std::string_view member) { visit(effect::AddMember{member}); });
  } else if (const auto* sorted_set = get_if<SortedSet>()) {
    sorted_set->visit_forward(0, [&](const ScoredMember& scored) {
      visit(effect::SetScore{scored.member, scored.score});
      return true;
    });
  } else if (const auto* list = get_if<List>()) {
    std::size_t index = 0;
    list->visit_forward(0, [&](std::string_view element) {
      visit(effect::InsertElement{index++, element});
      return true;
    });
  } else {
    visit(effect::WriteRange{0, get_string()});
  }
}

}  // namespace keelkv::store
