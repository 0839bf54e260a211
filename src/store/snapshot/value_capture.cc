#include "store/snapshot/value_capture.h"

#include <algorithm>

#include "base/threshold.h"
#include "store/digest.h"

namespace keelkv::store {
namespace {

constexpr Threshold kStepElementCount{"captured_elements_per_step", 1024, 1, 64};
constexpr std::size_t kStepBytes = 256 * kKiB;

// Represents a container for a capture's own use. As a Value it is counted, and freed in steps,
// like any other.
class ScratchValue {
 public:
  ScratchValue(Allocator& allocator, ValueType type, std::size_t expected_size)
      : allocator_(allocator),
        value_(allocator.adopt(std::make_unique<Value>(type, expected_size))) {
    value_.add_reference();
  }
  ScratchValue(const ScratchValue&) = delete;
  ScratchValue& operator=(const ScratchValue&) = delete;
  ~ScratchValue() { allocator_.release(value_); }

  template <typename Container>
  const Container& get() const {
    return *value_.get_if<Container>();
  }

  template <typename AnyChange>
  Value::Outcome apply(const AnyChange& change) {
    const std::size_t old_bytes = value_.get_memory_bytes();
    const Value::Outcome outcome = value_.apply(change, nullptr);
    allocator_.count_resize(old_bytes, value_.get_memory_bytes());
    return outcome;
  }

 private:
  Allocator& allocator_;
  Value& value_;
};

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
  }

  const Value& get_value() const final { return value_; }

 protected:
  template <typename AnyEffect>
  void write(const AnyEffect& effect) {
    output_.write(table_, name_, effect);
  }

  void begin_list_run(std::size_t final_index) { output_.begin_list_run(final_index); }

  Allocator& get_allocator() const { return allocator_; }

  // Returns whether this is the member's first change since the capture began.
  bool mark_changed(std::string_view member) {
    // Reserving selects the hash table, because every scanned member is looked up.
    if (!changed_members_) changed_members_.emplace(allocator_, ValueType::kSet, 1024);
    return changed_members_->apply(effect::AddMember{member}).is_changed;
  }

  bool is_changed(std::string_view member) const {
    return changed_members_ && changed_members_->get<Set>().contains(member);
  }

  // Returns how many elements of the average size fit in one step.
  std::size_t get_step_count() const {
    const std::size_t element_bytes = value_.get_memory_bytes() / (value_.get_size() + 1) + 1;
    return std::clamp<std::size_t>(kStepBytes / element_bytes, 1, kStepElementCount.get());
  }

 private:
  const std::string name_;
  const TableId table_;
  Value& value_;
  Allocator& allocator_;
  SectionBuilder& output_;
  std::optional<ScratchValue> changed_members_;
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

// Writes in rank order, which loads several times faster. The original score of a changed member
// therefore waits in `preserved_` until the scan reaches it.
class SortedSetCapture final : public CaptureBase {
 public:
  using CaptureBase::CaptureBase;

  bool run_step() override {
    const std::size_t step_count = get_step_count();
    const std::size_t first_rank =
        last_score_ ? get_set().count_before({*last_score_, last_member_}, true) : 0;
    const std::vector<ScoredMember> current = read_members(get_set(), first_rank, step_count);
    const std::vector<ScoredMember> preserved =
        read_members(preserved_.get<SortedSet>(), 0, step_count);
    std::size_t current_count = 0;
    std::size_t preserved_count = 0;
    const ScoredMember* last = nullptr;
    while (current_count < step_count && preserved_count < step_count) {
      const bool has_current = current_count < current.size();
      if (preserved_count < preserved.size() &&
          (!has_current || preserved[preserved_count] <= current[current_count])) {
        last = &preserved[preserved_count++];
      } else if (has_current) {
        last = &current[current_count++];
        if (is_changed(last->member)) continue;
      } else {
        return true;
      }
      write(effect::SetScore{last->member, last->score});
    }
    last_score_ = last->score;
    last_member_ = last->member;
    if (preserved_count > 0) preserved_.apply(effect::RemoveRanks{0, preserved_count});
    return false;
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
        if (mark_changed(scored.member)) preserve_if_ahead(scored);
        return --remaining_count > 0;
      });
    }
  }

 private:
  const SortedSet& get_set() const { return *get_value().get_if<SortedSet>(); }

  void preserve_member(std::string_view member) {
    if (!mark_changed(member)) return;
    if (const std::optional<double> score = get_set().find_score(member)) {
      preserve_if_ahead({*score, member});
    }
  }

  void preserve_if_ahead(const ScoredMember& scored) {
    if (!last_score_ || scored > ScoredMember{*last_score_, last_member_}) {
      preserved_.apply(effect::SetScore{scored.member, scored.score});
    }
  }

  static std::vector<ScoredMember> read_members(const SortedSet& sorted_set, std::size_t first_rank,
                                                std::size_t count) {
    std::vector<ScoredMember> members;
    members.reserve(count);
    sorted_set.visit_forward(first_rank, [&](const ScoredMember& scored) {
      members.push_back(scored);
      return members.size() < count;
    });
    return members;
  }

  ScratchValue preserved_{get_allocator(), ValueType::kSortedSet, 0};

  // This is the last member that the scan has passed.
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
    begin_list_run(run.original_index);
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
