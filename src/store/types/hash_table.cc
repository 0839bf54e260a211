#include "store/types/hash_table.h"

#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "base/threshold.h"
#include "store/types/memory.h"

namespace keelkv::store {
namespace {

// The average size of one element of the deadline B-tree, whose nodes are partly full.
constexpr std::size_t kBytesPerDeadline = 24;
constexpr Threshold kMinIndexedDeadlineCount{"indexed_field_deadlines", 1024, 1, 8};
// The nodes of a B-tree move only when it is copied, which has to fit in one step.
constexpr std::size_t kMaxRelocatedDeadlineCount = 2048;
constexpr std::size_t kIndexUpdateCost = 16;  // The cost is in the units of a Relocator.

}  // namespace

// The name, the value and any deadline follow an entry in the same allocation.
class Hash::Table::Entry {
 public:
  static std::size_t get_allocation_bytes(const HashField& field) {
    return get_size_class(sizeof(Entry) + field.name.size() + field.value.size() +
                          (field.deadline_ms != 0 ? sizeof(field.deadline_ms) : 0));
  }

  explicit Entry(const HashField& field)
      : name_bytes_(field.name.size()),
        has_deadline_(field.deadline_ms != 0),
        value_bytes_(field.value.size()) {
    char* output = store_bytes(reinterpret_cast<char*>(this + 1), field.name);
    output = store_bytes(output, field.value);
    if (has_deadline_) store_unaligned(output, field.deadline_ms);
  }

  std::string_view get_key() const {
    return {reinterpret_cast<const char*>(this + 1), name_bytes_};
  }

  HashField get_field() const {
    const char* const value = get_key().data() + name_bytes_;
    return {.name = get_key(),
            .value = {value, value_bytes_},
            .deadline_ms = has_deadline_ ? load_unaligned<std::int64_t>(value + value_bytes_) : 0};
  }

 private:
  std::uint32_t name_bytes_ : 31;
  std::uint32_t has_deadline_ : 1;
  std::uint32_t value_bytes_;
};

bool Hash::Table::Deadline::operator<(const Deadline& other) const {
  if (deadline_ms != other.deadline_ms) return deadline_ms < other.deadline_ms;
  return entry->get_key() < other.entry->get_key();
}

std::strong_ordering Hash::Table::Deadline::operator<=>(const HashField& field) const {
  return std::pair(deadline_ms, entry->get_key()) <=> std::pair(field.deadline_ms, field.name);
}

Hash::Table::~Table() {
  std::size_t budget = SIZE_MAX;
  release_memory(budget);
}

std::size_t Hash::Table::get_memory_bytes() const {
  return get_size_class(sizeof(*this)) + entries_.get_memory_bytes() + entry_bytes_ +
         deadlines_.size() * kBytesPerDeadline +
         (expiry_index_ ? expiry_index_->get_memory_bytes() : 0);
}

auto Hash::Table::create_entry(const HashField& field) -> Entry* {
  const std::size_t bytes = Entry::get_allocation_bytes(field);
  auto* entry = new (allocate_bytes(bytes)) Entry(field);
  entry_bytes_ += bytes;
  add_to_indexes(entry, field.deadline_ms);
  return entry;
}

void Hash::Table::destroy_entry(Entry* entry) {
  const HashField field = entry->get_field();
  remove_from_indexes(entry, field.deadline_ms);
  entry_bytes_ -= Entry::get_allocation_bytes(field);
  free_bytes(entry);
}

void Hash::Table::add_to_indexes(const Entry* entry, std::int64_t deadline_ms) {
  if (deadline_ms != 0) deadlines_.insert({deadline_ms, entry});
  if (expiry_index_) expiry_index_->add_entry(entry, deadline_ms);
}

void Hash::Table::remove_from_indexes(const Entry* entry, std::int64_t deadline_ms) {
  if (deadline_ms != 0) deadlines_.erase({deadline_ms, entry});
  if (expiry_index_) expiry_index_->remove_entry(entry, deadline_ms);
}

// Takes one step, after a change.
void Hash::Table::build_expiry_index() {
  if (!expiry_index_) {
    if (deadlines_.size() < kMinIndexedDeadlineCount.get()) return;
    expiry_index_ = std::make_unique<FieldExpiryIndex<Entry>>();
    for (const auto& [deadline_ms, entry] : deadlines_)
      expiry_index_->add_entry(entry, deadline_ms);
  }
  expiry_index_->continue_build(entries_);
}

std::optional<HashField> Hash::Table::find(std::string_view name) const {
  const Entry* entry = entries_.find(name, compute_key_hash(name));
  if (entry == nullptr) return std::nullopt;
  return entry->get_field();
}

bool Hash::Table::set(const HashField& field, Visitor visit_previous) {
  const std::uint64_t hash = compute_key_hash(field.name);
  const auto position = entries_.locate(field.name, hash);
  if (!position) {
    entries_.insert(create_entry(field), hash);
    build_expiry_index();
    return true;
  }
  Entry* const entry = position.get_entry();
  const HashField previous = entry->get_field();
  visit_previous(previous);
  if (previous.deadline_ms == field.deadline_ms &&
      Entry::get_allocation_bytes(previous) == Entry::get_allocation_bytes(field)) {
    new (entry) Entry(field);
  } else {
    destroy_entry(entry);
    position.replace_entry(create_entry(field));
    build_expiry_index();
  }
  return false;
}

bool Hash::Table::erase(std::string_view name, Visitor visit_previous) {
  const std::uint64_t hash = compute_key_hash(name);
  const auto position = entries_.locate(name, hash);
  if (!position) return false;
  Entry* const entry = position.get_entry();
  visit_previous(entry->get_field());
  entries_.erase(position, hash);
  destroy_entry(entry);
  build_expiry_index();
  return true;
}

void Hash::Table::for_each_by_deadline(absl::FunctionRef<bool(const HashField&)> visit,
                                       std::int64_t first_ms, std::string_view first_name) const {
  auto deadline = first_ms == 0 ? deadlines_.begin()
                                : deadlines_.lower_bound(HashField{first_name, {}, first_ms});
  while (deadline != deadlines_.end() && visit(deadline->entry->get_field())) ++deadline;
}

std::int64_t Hash::Table::find_latest_deadline(
    absl::FunctionRef<bool(const HashField&)> matches) const {
  const auto latest =
      std::find_if(deadlines_.rbegin(), deadlines_.rend(),
                   [&](const Deadline& deadline) { return matches(deadline.entry->get_field()); });
  return latest == deadlines_.rend() ? 0 : latest->deadline_ms;
}

std::size_t Hash::Table::count_deadlines_before(std::int64_t time_ms) const {
  if (expiry_index_) return expiry_index_->get_deadline_counts().count_before(time_ms);
  return std::distance(deadlines_.begin(),
                       deadlines_.lower_bound(HashField{.deadline_ms = time_ms}));
}

bool Hash::Table::try_visit_indexed_fields(std::int64_t time_ms,
                                           absl::FunctionRef<bool(const HashField&)> visit) const {
  if (!expiry_index_ || !expiry_index_->is_complete()) return false;
  for (const Entry* entry : expiry_index_->get_persistent_entries()) {
    if (!visit(entry->get_field())) return true;
  }
  for_each_by_deadline(visit, time_ms, {});
  return true;
}

std::uint64_t Hash::Table::scan(std::uint64_t cursor, std::size_t count, Visitor visit) const {
  return entries_.scan(cursor, count, [&](const Entry* entry) { visit(entry->get_field()); });
}

HashField Hash::Table::select_field(std::uint64_t random) const {
  return entries_.select_entry(random)->get_field();
}

bool Hash::Table::release_memory(std::size_t& budget) {
  const std::size_t deadline_count = std::min(budget, deadlines_.size());
  deadlines_.erase(deadlines_.begin(), std::next(deadlines_.begin(), deadline_count));
  budget -= deadline_count;
  return entries_.release_entries(budget, [this](Entry* entry) { destroy_entry(entry); });
}

bool Hash::Table::relocate(RelocationCursor& cursor, Relocator& relocator) {
  if (cursor.hash == 0 && !deadlines_.empty() && deadlines_.size() <= kMaxRelocatedDeadlineCount) {
    relocator.rebuild_object(&*deadlines_.begin(), deadlines_.size() * kBytesPerDeadline, [&] {
      Deadlines(deadlines_).swap(deadlines_);
      relocator.add_cost(deadlines_.size() / 8);
    });
  }
  return entries_.relocate(cursor, relocator, [&](Entry* entry) {
    if (!relocator.should_move(entry)) return entry;
    const std::int64_t deadline_ms = entry->get_field().deadline_ms;
    if (deadline_ms != 0 || expiry_index_) relocator.add_cost(kIndexUpdateCost);
    remove_from_indexes(entry, deadline_ms);
    entry = relocator.move_allocation(entry);
    add_to_indexes(entry, deadline_ms);
    return entry;
  });
}

}  // namespace keelkv::store
