#include "store/snapshot/value_capture.h"

#include <algorithm>

#include "store/digest.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kStepElementCount = 1024;
constexpr std::size_t kStepBytes = 256 * kKiB;

class CaptureBase : public ValueCapture {
 public:
  CaptureBase(const KeyLocation& location, Value& value, Allocator& allocator,
              SectionBuilder& output)
      : name_(location.name),
        table_(location.table),
        value_(value),
        allocator_(allocator),
        output_(output) {
    value_.add_reference();
    value_.add_capture();
  }

  CaptureBase(const CaptureBase&) = delete;
  CaptureBase& operator=(const CaptureBase&) = delete;

  ~CaptureBase() override {
    value_.remove_capture();
    allocator_.release(value_);
    if (changed_members_ != nullptr) allocator_.release(*changed_members_);
  }

  const Value& get_value() const final { return value_; }

 protected:
  template <typename AnyEffect>
  void write(const AnyEffect& effect) {
    output_.write(table_, name_, effect);
  }

  // Returns whether this is the member's first change since the capture began.
  bool mark_changed(std::string_view member) {
    if (changed_members_ == nullptr) {
      // Reserving selects the hash table, because every scanned member is looked up.
      changed_members_ = &allocator_.adopt(std::make_unique<Value>(ValueType::kSet, 1024));
      changed_members_->add_reference();
    }
    const std::size_t old_bytes = changed_members_->get_memory_bytes();
    const bool is_first = changed_members_->apply(effect::AddMember{member}, nullptr).is_changed;
    allocator_.count_resize(old_bytes, changed_members_->get_memory_bytes());
    return is_first;
  }

  bool is_changed(std::string_view member) const {
    return changed_members_ != nullptr && changed_members_->get_if<Set>()->contains(member);
  }

  // Returns how many elements of the average size fit in one step.
  std::size_t get_step_count() const {
    const std::size_t element_bytes = value_.get_memory_bytes() / (value_.get_size() + 1) + 1;
    return std::clamp<std::size_t>(kStepBytes / element_bytes, 1, kStepElementCount);
  }

 private:
  const std::string name_;
  const TableId table_;
  Value& value_;
  Allocator& allocator_;
  SectionBuilder& output_;
  // A Value, so that it is counted and freed in steps like any other.
  Value* changed_members_ = nullptr;
};

class StringCapture final : public CaptureBase {
 public:
  using CaptureBase::CaptureBase;

  bool run_step() override {
    copy_range(next_offset_, next_offset_ + kStepBytes);
    next_offset_ += kStepBytes;
    return next_offset_ >= size_;
  }

  // A truncation undoes a later extension, so it never reaches the original bytes.
  void before_change(const Effect& change) override {
    if (const auto* range = std::get_if<effect::WriteRange>(&change)) {
      copy_range(range->offset, range->offset + range->bytes.size());
    }
  }

 private:
  static constexpr std::size_t kChunkBytes = 64 * kDigestBlockBytes;

  void copy_range(std::size_t first_offset, std::size_t end_offset) {
    const std::string_view original = get_value().get_string().substr(0, size_);
    for (std::size_t chunk = first_offset / kChunkBytes;
         chunk * kChunkBytes < std::min(end_offset, size_); ++chunk) {
      if (is_copied_[chunk]) continue;
      is_copied_[chunk] = true;
      const std::size_t offset = chunk * kChunkBytes;
      write(effect::WriteRange{offset, original.substr(offset, kChunkBytes)});
    }
  }

  const std::size_t size_ = get_value().get_size();
  std::vector<bool> is_copied_ = std::vector<bool>(size_ / kChunkBytes + 1);
  std::size_t next_offset_ = 0;
};

// Scans a hash or a set in the order of compute_key_hash().
class TableCapture final : public CaptureBase {
 public:
  using CaptureBase::CaptureBase;

  bool run_step() override {
    if (const auto* hash = get_value().get_if<Hash>()) {
      cursor_ = hash->scan(cursor_, get_step_count(), [&](const HashField& field) {
        if (is_pending(field.name)) write_field(field);
      });
    } else {
      cursor_ = get_value().get_if<Set>()->scan(cursor_, get_step_count(), [&](auto member) {
        if (is_pending(member)) write(effect::AddMember{member});
      });
    }
    return cursor_ == 0;
  }

  void before_change(const Effect& change) override {
    const std::string_view member = std::visit(
        [](const auto& effect) -> std::string_view {
          if constexpr (requires { effect.field; }) return effect.field;
          if constexpr (requires { effect.member; }) return effect.member;
          return {};
        },
        change);
    if (compute_key_hash(member) < cursor_ || !mark_changed(member)) return;
    if (const auto* hash = get_value().get_if<Hash>()) {
      if (const std::optional<HashField> field = hash->find(member)) write_field(*field);
    } else if (get_value().get_if<Set>()->contains(member)) {
      write(effect::AddMember{member});
    }
  }

 private:
  // A container that has become packed ignores the cursor.
  bool is_pending(std::string_view member) const {
    return compute_key_hash(member) >= cursor_ && !is_changed(member);
  }

  void write_field(const HashField& field) {
    write(effect::SetField{field.name, field.value, field.deadline_ms});
  }

  std::uint64_t cursor_ = 0;
};

// Scans in rank order, which loads fastest.
class SortedSetCapture final : public CaptureBase {
 public:
  using CaptureBase::CaptureBase;

  bool run_step() override {
    const std::size_t first_rank =
        last_score_ ? get_set().count_before({*last_score_, last_member_}, true) : 0;
    std::size_t remaining_count = get_step_count();
    get_set().visit_forward(first_rank, [&](const ScoredMember& scored) {
      if (!is_changed(scored.member)) write(effect::SetScore{scored.member, scored.score});
      if (--remaining_count > 0) return true;
      last_score_ = scored.score;
      last_member_ = scored.member;
      return false;
    });
    return remaining_count > 0;
  }

  void before_change(const Effect& change) override {
    if (const auto* update = std::get_if<effect::SetScore>(&change)) {
      preserve_member(update->member);
    } else if (const auto* removal = std::get_if<effect::RemoveScore>(&change)) {
      preserve_member(removal->member);
    } else {
      const auto& ranks = std::get<effect::RemoveRanks>(change);
      std::size_t remaining_count = ranks.count;
      get_set().visit_forward(ranks.first_rank, [&](const ScoredMember& scored) {
        if (mark_changed(scored.member)) write_if_ahead(scored);
        return --remaining_count > 0;
      });
    }
  }

 private:
  const SortedSet& get_set() const { return *get_value().get_if<SortedSet>(); }

  void preserve_member(std::string_view member) {
    if (!mark_changed(member)) return;
    if (const std::optional<double> score = get_set().find_score(member)) {
      write_if_ahead({*score, member});
    }
  }

  void write_if_ahead(const ScoredMember& scored) {
    if (!last_score_ || scored > ScoredMember{*last_score_, last_member_}) {
      write(effect::SetScore{scored.member, scored.score});
    }
  }

  // The last member that the scan has passed.
  std::optional<double> last_score_;
  std::string last_member_;
};

// Tracks where the original elements that have not been copied are now. A change splits and shifts
// those runs. An element is written at its index among the elements written so far.
class ListCapture final : public CaptureBase {
 public:
  using CaptureBase::CaptureBase;

  bool run_step() override {
    if (!runs_.empty()) {
      split_at(runs_.front().index + get_step_count());
      copy_run(0);
    }
    return runs_.empty();
  }

  void before_change(const Effect& change) override {
    if (runs_.size() > kMaxRunCount) {
      copy_run(std::ranges::min_element(runs_, {}, &Run::count) - runs_.begin());
    }
    if (const auto* insertion = std::get_if<effect::InsertElement>(&change)) {
      splice(insertion->index, 0, 1);
    } else if (const auto* update = std::get_if<effect::SetElement>(&change)) {
      splice(update->index, 1, 1);
    } else {
      const auto& removal = std::get<effect::RemoveElements>(change);
      splice(removal.first_index, removal.count, 0);
    }
  }

 private:
  // Bounds the work of a change.
  static constexpr std::size_t kMaxRunCount = 1024;

  struct Run {
    std::size_t index = 0;
    std::size_t original_index = 0;
    std::size_t count = 0;
  };

  void split_at(std::size_t index) {
    const auto run = std::ranges::find_if(runs_, [&](const Run& other) {
      return other.index < index && index < other.index + other.count;
    });
    if (run == runs_.end()) return;
    const std::size_t count = index - run->index;
    const Run rest{index, run->original_index + count, run->count - count};
    run->count = count;
    runs_.insert(run + 1, rest);
  }

  void copy_run(std::size_t run_index) {
    const Run run = runs_[run_index];
    runs_.erase(runs_.begin() + run_index);
    std::size_t index = run.original_index;
    for (std::size_t earlier = 0; earlier < run_index; ++earlier) index -= runs_[earlier].count;
    const std::size_t end_index = index + run.count;
    get_value().get_if<List>()->visit_forward(run.index, [&](std::string_view element) {
      write(effect::InsertElement{index, element});
      return ++index < end_index;
    });
  }

  void splice(std::size_t index, std::size_t removed_count, std::size_t inserted_count) {
    split_at(index);
    split_at(index + removed_count);
    for (std::size_t run_index = 0; run_index < runs_.size();) {
      Run& run = runs_[run_index];
      if (run.index >= index && run.index < index + removed_count) {
        copy_run(run_index);
        continue;
      }
      if (run.index >= index) run.index += inserted_count - removed_count;
      ++run_index;
    }
  }

  std::vector<Run> runs_{Run{.count = get_value().get_size()}};
};

}  // namespace

std::unique_ptr<ValueCapture> ValueCapture::create(const KeyLocation& location, Value& value,
                                                   Allocator& allocator, SectionBuilder& output) {
  switch (value.get_type()) {
    case ValueType::kString:
      return std::make_unique<StringCapture>(location, value, allocator, output);
    case ValueType::kList:
      return std::make_unique<ListCapture>(location, value, allocator, output);
    case ValueType::kSet:
    case ValueType::kHash:
      return std::make_unique<TableCapture>(location, value, allocator, output);
    default:
      return std::make_unique<SortedSetCapture>(location, value, allocator, output);
  }
}

}  // namespace keelkv::store
