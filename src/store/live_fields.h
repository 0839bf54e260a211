#pragma once

#include <optional>
#include <string_view>

#include "base/clock.h"
#include "store/types/hash.h"

namespace keelkv::store {

// Represents the fields of a hash, without those that have expired and still wait for their
// deletion. No method's cost grows with the number of such hidden fields.
class LiveFields {
 public:
  LiveFields() = default;
  // Hides the fields with a deadline before `hidden_before_ms`. A null `hash` has no fields.
  LiveFields(const Hash* hash, UnixMilliseconds hidden_before_ms)
      : hash_(hash), hidden_before_ms_(hash == nullptr ? 0 : hidden_before_ms) {}

  std::size_t count_hidden_fields() const {
    return hidden_before_ms_ == 0 ? 0 : hash_->count_deadlines_before(hidden_before_ms_);
  }
  std::size_t get_size() const {
    return hash_ == nullptr ? 0 : hash_->size() - count_hidden_fields();
  }

  bool is_hidden(const HashField& field) const { return field.expires_before(hidden_before_ms_); }

  std::optional<HashField> find_field(std::string_view name) const {
    std::optional<HashField> field = hash_ == nullptr ? std::nullopt : hash_->find(name);
    if (field && is_hidden(*field)) field.reset();
    return field;
  }

  void visit_fields(Hash::Visitor visit) const {
    if (hidden_before_ms_ != 0) {
      visit_fields_up_to(SIZE_MAX, visit);
    } else if (hash_ != nullptr) {
      hash_->for_each(visit);
    }
  }

  // Preconditions: the hash exists, and `max_count` > 0.
  void visit_fields_up_to(std::size_t max_count, Hash::Visitor visit) const {
    hash_->for_each_unexpired(hidden_before_ms_, [&](const HashField& field) {
      visit(field);
      return --max_count > 0;
    });
  }

  // Works like Hash::scan(). Hidden fields count toward `count`. Precondition: the hash exists.
  std::uint64_t scan_fields(std::uint64_t cursor, std::size_t count, Hash::Visitor visit) const {
    return hash_->scan(cursor, count, [&](const HashField& field) {
      if (!is_hidden(field)) visit(field);
    });
  }

 private:
  const Hash* hash_ = nullptr;
  UnixMilliseconds hidden_before_ms_ = 0;
};

}  // namespace keelkv::store
