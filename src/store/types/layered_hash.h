// This file defines the layered form of Hash. sharing.h describes the functions that Hash lacks.
#pragma once

#include <string>

#include "store/types/hash.h"
#include "store/types/shared_base.h"

namespace keelkv::store {

// The contents are base - removed + added.
class LayeredHash {
 public:
  explicit LayeredHash(const SharedBase<Hash>& base) : base_(base) {}
  LayeredHash(const LayeredHash& other)
      : base_(other.base_),
        removed_(other.removed_.clone()),
        added_(other.added_.clone()),
        first_kept_(other.first_kept_) {}

  SharedBase<Hash>& get_base() { return base_; }
  bool has_changes() const { return !removed_.empty() || !added_.empty(); }
  std::size_t get_change_bytes() const {
    return removed_.get_memory_bytes() + added_.get_memory_bytes();
  }
  void merge_change(Hash& base);

  std::size_t size() const { return base_->size() - removed_.size() + added_.size(); }
  std::size_t get_memory_bytes() const { return base_->get_memory_bytes() + get_change_bytes(); }

  std::optional<HashField> find(std::string_view name) const;
  bool set(const HashField& field, Hash::Visitor visit_previous);
  bool erase(std::string_view name, Hash::Visitor visit_previous);

  std::size_t get_deadline_count() const {
    return base_->get_deadline_count() - removed_.get_deadline_count() +
           added_.get_deadline_count();
  }
  std::size_t count_deadlines_before(std::int64_t time_ms) const {
    return base_->count_deadlines_before(time_ms) - removed_.count_deadlines_before(time_ms) +
           added_.count_deadlines_before(time_ms);
  }
  std::int64_t find_latest_deadline(absl::FunctionRef<bool(const HashField&)> matches) const;
  void for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit, std::int64_t first_ms,
                            std::string_view first_name) const;
  void for_each_unexpired(std::int64_t time_ms,
                          absl::FunctionRef<bool(const HashField&)> visit) const;

  std::uint64_t scan(std::uint64_t cursor, std::size_t count, Hash::Visitor visit) const;
  HashField select_field(std::uint64_t random) const;
  bool release_memory(std::size_t& budget);

 private:
  // Represents a position in the order of Hash::for_each_by_deadline().
  struct DeadlinePosition {
    std::int64_t deadline_ms = 0;
    std::string name;
  };

  bool is_removed(std::string_view name) const {
    return !removed_.empty() && removed_.find(name).has_value();
  }
  bool remove_from_base(std::string_view name, Hash::Visitor visit_previous);

  SharedBase<Hash> base_;
  // The fields of the base that were erased or replaced, without their values.
  Hash removed_;
  Hash added_;
  // All fields of the base before this position are removed. Fields expire in this order, so the
  // search for the next one would otherwise pass over all earlier ones.
  DeadlinePosition first_kept_;
};

}  // namespace keelkv::store
