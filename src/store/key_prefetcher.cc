#include "store/key_prefetcher.h"

#include "store/types/memory.h"
#include "store/value.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kEntryHeadBytes = 2 * kCacheLineBytes;
// The hardware's sequential prefetcher continues from here.
constexpr std::size_t kMaxEntryBytes = 12 * kCacheLineBytes;

// A read copies the whole string, and a write computes its digest.
void prefetch_entry_tail(const Entry& entry) {
  const std::size_t size = std::min(entry.get_size_bytes(), kMaxEntryBytes);
  const char* const bytes = reinterpret_cast<const char*>(&entry);
  prefetch_line(bytes + size - 1);
  if (size > kEntryHeadBytes) prefetch_bytes(bytes + kEntryHeadBytes, size - kEntryHeadBytes);
}

}  // namespace

// Each loop reads what the one before it has prefetched.
void KeyPrefetcher::prefetch_all() {
  const std::span probes(probes_.data(), std::exchange(probe_count_, 0));
  if (probes.size() < 2) return;
  for (const Probe& probe : probes) probe.keys->prefetch_segment(probe.lookup.location.hash);
  for (const Probe& probe : probes) probe.keys->prefetch_cell(probe.lookup.location.hash);
  for (Probe& probe : probes) {
    probe.entry = probe.keys->find_candidate(probe.lookup.location.hash);
    if (probe.entry != nullptr) prefetch_bytes(probe.entry, kEntryHeadBytes);
  }
  for (const Probe& probe : probes) {
    if (probe.undo_log != nullptr) probe.undo_log->prefetch_chain(probe.lookup.location.hash);
  }
  std::array<const Probe*, kMaxProbeCount> containers;
  std::size_t container_count = 0;
  for (Probe& probe : probes) {
    if (probe.entry == nullptr) continue;
    probe.value = probe.entry->get_value();
    if (probe.value == nullptr) {
      prefetch_entry_tail(*probe.entry);
    } else {
      prefetch_line(probe.value);
      prefetch_line(reinterpret_cast<const char*>(probe.value + 1) - 1);
      containers[container_count++] = &probe;
    }
  }
  MemberPrefetcher member_prefetcher;
  for (const Probe* probe : std::span(containers).first(container_count)) {
    probe->value->prefetch_container();
    const auto* sorted_set = probe->value->get_if<SortedSet>();
    if (sorted_set != nullptr && !probe->lookup.member.empty()) {
      member_prefetcher.add_lookup(*sorted_set, probe->lookup.member, probe->lookup.new_score);
    }
  }
  member_prefetcher.prefetch_all();
}

KeyPrefetcher& get_key_prefetcher() {
  constinit thread_local KeyPrefetcher prefetcher;
  return prefetcher;
}

}  // namespace keelkv::store
