#include "store/types/set.h"

#include <algorithm>
#include <memory>

#include "base/bytes.h"
#include "base/threshold.h"
#include "store/types/incremental_table.h"
#include "store/types/key_hash.h"
#include "store/types/layered_set.h"
#include "store/types/sharing.h"

namespace keelkv::store {
namespace {

constexpr Threshold kMaxPackedMemberCount{"packed_set_members", 512, 1, 8};
constexpr std::size_t kMaxPackedMemberBytes = 255;
constexpr std::size_t kMaxPackedBytes = 16 * 1024;

std::uint16_t compute_fingerprint(std::string_view member) {
  return compute_key_hash(member) >> 48;
}

// Returns members.size() if `member` is absent.
std::size_t find_packed_member(const PackedArray& members, std::string_view member,
                               std::uint16_t fingerprint) {
  std::size_t index = members.find_tag(0, fingerprint);
  while (index < members.size() && members.get_record(index) != member) {
    index = members.find_tag(index + 1, fingerprint);
  }
  return index;
}

// The member follows its entry in the same allocation.
struct MemberEntry {
  std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), size}; }

  std::uint32_t size;
};

}  // namespace

class Set::Table : public DataAllocated {
 public:
  Table() = default;
  Table(Table&&) = default;
  Table& operator=(const Table&) = delete;
  ~Table() {
    std::size_t budget = SIZE_MAX;
    release_memory(budget);
  }

  const IncrementalTable<MemberEntry>& get_entries() const { return entries_; }
  std::size_t size() const { return entries_.size(); }
  std::size_t get_memory_bytes() const {
    return get_size_class(sizeof(*this)) + entries_.get_memory_bytes() + entry_bytes_;
  }

  bool insert(std::string_view member) {
    const std::uint64_t hash = compute_key_hash(member);
    if (entries_.find(member, hash) != nullptr) return false;
    const std::size_t bytes = sizeof(MemberEntry) + member.size();
    auto* entry =
        new (allocate_bytes(bytes)) MemberEntry{static_cast<std::uint32_t>(member.size())};
    store_bytes(reinterpret_cast<char*>(entry + 1), member);
    entry_bytes_ += get_size_class(bytes);
    entries_.insert(entry, hash);
    return true;
  }

  bool erase(std::string_view member) {
    const std::uint64_t hash = compute_key_hash(member);
    const auto position = entries_.locate(member, hash);
    if (!position) return false;
    destroy_entry(position.get_entry());
    entries_.erase(position, hash);
    return true;
  }

  void reserve(std::size_t member_count) { entries_.reserve(member_count); }

  bool release_memory(std::size_t& budget) {
    return entries_.release_entries(budget, [this](MemberEntry* entry) { destroy_entry(entry); });
  }

  bool relocate(RelocationCursor& cursor, Relocator& relocator) {
    return entries_.relocate(cursor, relocator,
                             [&](MemberEntry* entry) { return relocator.relocate(entry); });
  }

 private:
  void destroy_entry(MemberEntry* entry) {
    entry_bytes_ -= get_size_class(sizeof(MemberEntry) + entry->size);
    free_bytes(entry);
  }

  IncrementalTable<MemberEntry> entries_;
  std::size_t entry_bytes_ = 0;
};

Set::Set() = default;
Set::Set(Set&& other) noexcept = default;
Set& Set::operator=(Set&& other) noexcept = default;
Set::~Set() = default;

std::size_t Set::size() const { return storage_.size(); }

std::size_t Set::get_memory_bytes() const { return storage_.get_memory_bytes(); }

bool Set::contains(std::string_view member) const {
  if (const auto* layers = storage_.find_layered()) return layers->contains(member);
  if (is_packed()) {
    return find_packed_member(storage_.get_packed(), member, compute_fingerprint(member)) < size();
  }
  return storage_.get_large().get_entries().find(member, compute_key_hash(member)) != nullptr;
}

bool Set::insert(std::string_view member) {
  if (auto* layers = storage_.find_layered()) return layers->insert(member);
  if (is_packed()) {
    PackedArray& members = storage_.get_packed();
    const std::uint16_t fingerprint = compute_fingerprint(member);
    if (find_packed_member(members, member, fingerprint) < members.size()) return false;
    if (members.size() < kMaxPackedMemberCount.get() && member.size() <= kMaxPackedMemberBytes &&
        members.get_used_bytes() < kMaxPackedBytes) {
      store_bytes(members.insert_record(members.size(), fingerprint, member.size()), member);
      return true;
    }
    convert_to_table();
  }
  return storage_.get_large().insert(member);
}

bool Set::erase(std::string_view member) {
  if (auto* layers = storage_.find_layered()) return layers->erase(member);
  if (!is_packed()) {
    const bool existed = storage_.get_large().erase(member);
    if (empty()) storage_.reset();
    return existed;
  }
  PackedArray& members = storage_.get_packed();
  const std::size_t index = find_packed_member(members, member, compute_fingerprint(member));
  if (index == members.size()) return false;
  members.erase_records(index, 1);
  return true;
}

void Set::convert_to_table() {
  auto table = std::make_unique<Table>();
  table->reserve(size());
  for_each([&](std::string_view member) { table->insert(member); });
  storage_.set_large(std::move(table));
}

std::uint64_t Set::scan(std::uint64_t cursor, std::size_t count, Visitor visit) const {
  if (const auto* layers = storage_.find_layered()) return layers->scan(cursor, count, visit);
  if (!is_packed()) {
    return storage_.get_large().get_entries().scan(
        cursor, count, [&](const MemberEntry* entry) { visit(entry->get_key()); });
  }
  storage_.get_packed().for_each(
      [visit](std::uint16_t, std::string_view member) { visit(member); });
  return 0;
}

std::string_view Set::select_member(std::uint64_t random) const {
  if (const auto* layers = storage_.find_layered()) return layers->select_member(random);
  return is_packed() ? storage_.get_packed().get_record(random % size())
                     : storage_.get_large().get_entries().select_entry(random)->get_key();
}

void Set::reserve(std::size_t member_count) {
  if (!empty() || member_count <= kMaxPackedMemberCount.get()) return;
  convert_to_table();
  storage_.get_large().reserve(member_count);
}

Set Set::clone() const {
  if (const auto* layers = storage_.find_layered()) return Sharing<Set>::clone(*layers);
  Set copy;
  if (is_packed()) {
    copy.storage_.get_packed() = storage_.get_packed().clone();
  } else {
    copy.reserve(size());
    for_each([&](std::string_view member) { copy.insert(member); });
  }
  return copy;
}

bool Set::relocate(RelocationCursor& cursor, Relocator& relocator) {
  return storage_.relocate(cursor, relocator);
}

bool Set::release_memory(std::size_t& budget) { return storage_.release_memory(budget); }

}  // namespace keelkv::store
