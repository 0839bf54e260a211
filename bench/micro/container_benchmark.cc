// This file measures the cost of container operations alone. Sorted-set members have 12 bytes, hash
// field names 8 and hash values 10. Keys are chosen uniformly, which is the worst case for the
// caches.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <array>
#include <ctime>
#include <map>
#include <random>
#include <vector>

#include "base/histogram.h"
#include "store/types/hash.h"
#include "store/types/sorted_set.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kBatchSize = 32;
constexpr std::uint64_t kScoreCount = 1'000'000;
constexpr std::size_t kTotalFieldCount = 20'000'000;

template <std::size_t kSize>
class Name {
 public:
  explicit Name(std::size_t number = 0) {
    for (std::size_t index = kSize; index-- > 0; number /= 10) {
      bytes_[index] = static_cast<char>('0' + number % 10);
    }
  }

  std::string_view get_view() const { return {bytes_.data(), kSize}; }

 private:
  std::array<char, kSize> bytes_;
};

using Member = Name<12>;
using FieldName = Name<8>;

// Built in random score order, and kept for the following benchmarks.
SortedSet& get_leaderboard(std::size_t size) {
  static std::map<std::size_t, SortedSet> leaderboards;
  SortedSet& set = leaderboards[size];
  std::mt19937_64 random(1);
  while (set.size() < size) set.set(Member(set.size()).get_view(), random() % kScoreCount);
  return set;
}

// Calls `operate(set, member, random value)`. Argument 1 enables batched prefetching.
void run_on_members(benchmark::State& state, auto operate) {
  SortedSet& set = get_leaderboard(state.range(0));
  std::mt19937_64 random(std::random_device{}());
  std::array<Member, kBatchSize> members;
  while (state.KeepRunningBatch(kBatchSize)) {
    for (Member& member : members) member = Member(random() % set.size());
    if (state.range(1) != 0) {
      MemberPrefetcher prefetcher;
      for (const Member& member : members) prefetcher.add_lookup(set, member.get_view());
      prefetcher.prefetch_all();
    }
    for (const Member& member : members) {
      benchmark::DoNotOptimize(operate(set, member.get_view(), random()));
    }
  }
  state.counters["bytes_per_member"] = static_cast<double>(set.get_memory_bytes()) / set.size();
}

void find_rank(benchmark::State& state) {
  run_on_members(state, [](const SortedSet& set, std::string_view member, std::uint64_t) {
    return set.find_rank(member);
  });
}

void update_score(benchmark::State& state) {
  run_on_members(state, [](SortedSet& set, std::string_view member, std::uint64_t random) {
    return set.set(member, random % kScoreCount);
  });
}

void read_page_of_100(benchmark::State& state) {
  run_on_members(state, [](const SortedSet& set, std::string_view, std::uint64_t random) {
    std::size_t count = 0;
    set.visit_backward(random % set.size(), [&](const ScoredMember& entry) {
      benchmark::DoNotOptimize(entry.member.front() + entry.score);
      return ++count < 100;
    });
    return count;
  });
}

BENCHMARK(find_rank)->ArgsProduct({{100, 5'000'000, 40'000'000}, {0, 1}});
BENCHMARK(update_score)->ArgsProduct({{100, 5'000'000, 40'000'000}, {0, 1}});
BENCHMARK(read_page_of_100)->ArgsProduct({{100, 5'000'000, 40'000'000}, {0}});

std::int64_t get_thread_cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Reports the slowest insertions while a set grows, and the slowest step of freeing it. CPU time
// includes page faults, but not the time in which another process runs.
void grow_and_free(benchmark::State& state) {
  Histogram insertion_ns;
  Histogram release_ns;
  const auto measure = [](Histogram& histogram, auto operation) {
    const std::int64_t start_ns = get_thread_cpu_ns();
    const auto result = operation();
    histogram.record(get_thread_cpu_ns() - start_ns);
    return result;
  };
  while (state.KeepRunningBatch(state.range(0))) {
    SortedSet set;
    std::mt19937_64 random(1);
    while (std::ssize(set) < state.range(0)) {
      measure(insertion_ns,
              [&] { return set.set(Member(set.size()).get_view(), random() % kScoreCount); });
    }
    state.counters["bytes_per_member"] = static_cast<double>(set.get_memory_bytes()) / set.size();
    for (std::size_t budget = 1000;
         !measure(release_ns, [&] { return set.release_memory(budget); });) {
      budget = 1000;
    }
  }
  state.counters["insert_p9999_ns"] = insertion_ns.get_quantile(0.9999);
  state.counters["insert_max_ns"] = insertion_ns.get_max();
  state.counters["release_max_ns"] = release_ns.get_max();
}
BENCHMARK(grow_and_free)->Arg(5'000'000)->Arg(40'000'000)->Iterations(1);

void load_ascending(benchmark::State& state) {
  std::array<Member, 1000> members;
  std::array<ScoredMember, members.size()> batch;
  while (state.KeepRunningBatch(state.range(0))) {
    SortedSet set;
    set.reserve(state.range(0));
    while (std::ssize(set) < state.range(0)) {
      for (std::size_t index = 0; index < batch.size(); ++index) {
        members[index] = Member(set.size() + index);
        batch[index] = {static_cast<double>(set.size()), members[index].get_view()};
      }
      set.insert_missing(batch);
    }
    state.counters["bytes_per_member"] = static_cast<double>(set.get_memory_bytes()) / set.size();
  }
}
BENCHMARK(load_ascending)->Arg(5'000'000)->Arg(40'000'000)->Iterations(1);

// Calls `operate(hash, field name)` on hashes of `state.range(0)` fields.
void run_on_inventories(benchmark::State& state, auto operate) {
  static std::map<std::size_t, std::vector<Hash>> inventories;
  const std::size_t field_count = state.range(0);
  std::vector<Hash>& hashes = inventories[field_count];
  while (hashes.size() < kTotalFieldCount / field_count) {
    Hash& hash = hashes.emplace_back();
    while (hash.size() < field_count) hash.set({FieldName(hash.size()).get_view(), "0123456789"});
  }
  std::mt19937_64 random(std::random_device{}());
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(
        operate(hashes[random() % hashes.size()], FieldName(random() % field_count).get_view()));
  }
  state.counters["bytes_per_hash"] = hashes.back().get_memory_bytes();
}

void find_field(benchmark::State& state) {
  run_on_inventories(state, [](const Hash& hash, std::string_view name) {
    return hash.find(name)->value.front();
  });
}

// Half of the updates change the size of the value.
void set_field(benchmark::State& state) {
  std::size_t count = 0;
  run_on_inventories(state, [&](Hash& hash, std::string_view name) {
    return hash.set({name, std::string_view("0123456789", 10 - ++count % 2)});
  });
}

void read_all_fields(benchmark::State& state) {
  run_on_inventories(state, [](const Hash& hash, std::string_view) {
    std::size_t sum = 0;
    hash.for_each([&](const HashField& field) { sum += field.name.front() + field.value.front(); });
    return sum;
  });
}

BENCHMARK(find_field)->Arg(20)->Arg(200)->Arg(1000)->Arg(2000);
BENCHMARK(read_all_fields)->Arg(20)->Arg(200)->Arg(1000)->Arg(2000);
BENCHMARK(set_field)->Arg(20)->Arg(200)->Arg(1000)->Arg(2000);

}  // namespace
}  // namespace keelkv::store
