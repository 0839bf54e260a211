// This file implements read access to one key that, in TransactionMode::kCommitted, shows the last
// committed version and so lets the reply leave without waiting for writes in flight. In other
// modes a view shows the current value. A view is valid until the next primitive or the end of the
// transaction.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "store/key.h"
#include "store/live_fields.h"

namespace keelkv::store {

// Views of a missing key, or of a key of another type, are empty.
class ViewBase {
 public:
  bool exists() const { return type_ != ValueType::kNone; }
  // This is the WRONGTYPE condition.
  bool has_wrong_type() const { return has_wrong_type_; }

 protected:
  friend class Transaction;

  ValueType type_ = ValueType::kNone;
  bool has_wrong_type_ = false;
  bool has_changes_ = false;
  UnixMilliseconds hidden_before_ms_ = 0;  // This is the Key's.
};

class StringView : public ViewBase {
 public:
  std::string_view get_string() const { return bytes_; }

 private:
  friend class Transaction;

  std::string_view bytes_;
};

// Represents one uncommitted change of a hash field. An absent value is an absent field.
struct FieldChange {
  std::string_view field;
  std::optional<std::string_view> old_value;
};

class HashView : public ViewBase {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view field, std::string_view value)>;

  std::size_t get_size() const;
  std::optional<std::string_view> find_value(std::string_view field) const;
  void visit_fields(Visitor visit) const;

 private:
  friend class Transaction;

  LiveFields fields_;
  // This is the oldest uncommitted change of each field, sorted by field.
  std::span<const FieldChange> changes_;
};

// Represents one uncommitted change of a sorted-set member. NaN stands for an absent member.
struct ScoreChange {
  std::string_view member;
  double old_score = 0;
  double new_score = 0;
};

class SortedSetView : public ViewBase {
 public:
  using Visitor = absl::FunctionRef<void(std::string_view member, double score)>;

  struct RankedScore {
    // 0 is the lowest score.
    std::size_t rank = 0;
    double score = 0;
  };

  std::size_t get_size() const;
  std::optional<double> find_score(std::string_view member) const;
  std::optional<RankedScore> find_rank(std::string_view member) const;

  // Returns the number of members whose score is below `score`, or also equal if `is_inclusive`.
  std::size_t count_below_score(double score, bool is_inclusive) const;

  // Visits the members with ranks in [first_rank, first_rank + count), from the highest rank down
  // if `is_reversed`. Precondition: first_rank + count <= get_size().
  void visit_ranks(std::size_t first_rank, std::size_t count, bool is_reversed,
                   Visitor visit) const;

 private:
  friend class Transaction;

  const SortedSet* sorted_set_ = nullptr;
  // Every uncommitted change, newest first.
  std::span<const ScoreChange> changes_;
};

}  // namespace keelkv::store
