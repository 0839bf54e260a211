// This file defines the layered form of Set. sharing.h describes the functions that Set lacks.
#pragma once

#include "store/types/set.h"
#include "store/types/shared_base.h"

namespace keelkv::store {

// The contents are base - removed + added.
class LayeredSet {
 public:
  explicit LayeredSet(const SharedBase<Set>& base) : base_(base) {}
  LayeredSet(const LayeredSet& other)
      : base_(other.base_), removed_(other.removed_.clone()), added_(other.added_.clone()) {}

  SharedBase<Set>& get_base() { return base_; }
  bool has_changes() const { return !removed_.empty() || !added_.empty(); }
  std::size_t get_change_bytes() const {
    return removed_.get_memory_bytes() + added_.get_memory_bytes();
  }
  void merge_change(Set& base);

  std::size_t size() const { return base_->size() - removed_.size() + added_.size(); }
  std::size_t get_memory_bytes() const { return base_->get_memory_bytes() + get_change_bytes(); }

  bool contains(std::string_view member) const {
    return base_->contains(member) ? !is_removed(member) : added_.contains(member);
  }
  bool insert(std::string_view member) {
    return base_->contains(member) ? removed_.erase(member) : added_.insert(member);
  }
  bool erase(std::string_view member) {
    return base_->contains(member) ? removed_.insert(member) : added_.erase(member);
  }

  std::uint64_t scan(std::uint64_t cursor, std::size_t count, Set::Visitor visit) const;
  std::string_view select_member(std::uint64_t random) const;
  bool release_memory(std::size_t& budget);

 private:
  bool is_removed(std::string_view member) const {
    return !removed_.empty() && removed_.contains(member);
  }

  SharedBase<Set> base_;
  // This is a subset of the base.
  Set removed_;
  // It is disjoint from the base.
  Set added_;
};

}  // namespace keelkv::store
