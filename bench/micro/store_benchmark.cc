// The cost of the store's operations on a large keyspace, without parsing, replies or the log. Keys
// have 16 bytes and values 100.
#include <benchmark/benchmark.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "base/histogram.h"
#include "store/database.h"
#include "store/key_expirer.h"

namespace keelkv::store {
namespace {

constexpr std::size_t kKeyCount = 5'000'000;
constexpr std::size_t kNameBytes = 16;
// Writes commit in groups of this size, as from pipelining clients.
constexpr Lsn kCommitGroupSize = 4096;
constexpr UnixMilliseconds kNowMs = 1'800'000'000'000;
constexpr UnixMilliseconds kDeadline = kNowMs + 1'800'000;
constexpr std::array<char, 100> kValueBytes{};
constexpr std::string_view kValue(kValueBytes.data(), kValueBytes.size());

// Excludes the free pages that the allocator would return to the kernel within ten seconds.
std::size_t get_resident_bytes() {
#if KEELKV_USE_JEMALLOC
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
#endif
  std::size_t total_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * getpagesize();
}

class Primary {
 public:
  template <typename Body>
  TransactionResult execute(Body body, TransactionMode mode = TransactionMode::kLatest) {
    Transaction& transaction = database.begin({.mode = mode, .now_ms = now_ms, .lsn = lsn_ + 1});
    body(transaction);
    const TransactionResult result = transaction.finish();
    if (!result.effects.empty()) ++lsn_;
    return result;
  }

  TransactionResult set_string(std::string_view name, UnixMilliseconds deadline) {
    return execute([&](Transaction& transaction) {
      Key key = transaction.open(name);
      transaction.set_string(key, kValue, deadline);
    });
  }

  void commit() { database.mark_committed(lsn_); }
  void commit_full_groups() { database.mark_committed(lsn_ / kCommitGroupSize * kCommitGroupSize); }

  Database database;
  UnixMilliseconds now_ms = kNowMs;

 private:
  Lsn lsn_ = 0;
};

// Random names, generated beforehand and read in sequence.
class NameStream {
 public:
  NameStream() {
    std::mt19937_64 random(1);
    for (std::size_t index = 0; index < kKeyCount; ++index)
      bytes_ += make_name(random() % kKeyCount);
  }

  static std::string make_name(std::size_t index) { return fmt::format("key:{:012}", index); }

  std::span<const std::string_view> take_batch(std::size_t count) {
    batch_.clear();
    for (; count > 0; --count, offset_ = (offset_ + kNameBytes) % (kKeyCount * kNameBytes)) {
      batch_.emplace_back(bytes_.data() + offset_, kNameBytes);
    }
    return batch_;
  }

 private:
  std::string bytes_;
  std::size_t offset_ = 0;
  std::vector<std::string_view> batch_;
};

void fill(Primary& primary, UnixMilliseconds deadline, Histogram* durations = nullptr) {
  for (std::size_t index = 0; index < kKeyCount; ++index) {
    const std::string name = NameStream::make_name(index);
    const MonotonicTime start = MonotonicClock::now();
    primary.set_string(name, deadline);
    primary.commit();
    if (durations != nullptr) durations->record((MonotonicClock::now() - start).count());
  }
}

Primary& get_filled_primary() {
  static Primary* const primary = [] {
    auto* filled = new Primary;
    fill(*filled, kDeadline);
    return filled;
  }();
  primary->commit();
  return *primary;
}

// The argument is the prefetch batch size, or 1 for no prefetch.
template <typename Operation>
void run_batches(benchmark::State& state, Operation operation) {
  Primary& primary = get_filled_primary();
  static NameStream names;
  const std::size_t batch_size = state.range(0);
  std::vector<KeyLookup> lookups;
  while (state.KeepRunningBatch(batch_size)) {
    const auto batch = names.take_batch(batch_size);
    if (batch_size > 1) {
      lookups.clear();
      for (const std::string_view name : batch) lookups.push_back({locate_key(name)});
      primary.database.prefetch(lookups);
    }
    for (const std::string_view name : batch) operation(primary, name);
    primary.commit_full_groups();
  }
}

void report_durations(benchmark::State& state, const Histogram& durations) {
  state.counters["p99.99_us"] = durations.get_quantile(0.9999) / 1e3;
  state.counters["max_us"] = durations.get_quantile(1) / 1e3;
}

// The argument selects keys with a deadline. Run it alone for the resident size.
void fill_empty_database(benchmark::State& state) {
  for (auto _ : state) {
    const std::size_t resident_bytes = get_resident_bytes();
    Primary primary;
    Histogram durations;
    fill(primary, state.range(0) == 0 ? kNoDeadline : kDeadline, &durations);
    state.counters["counted_bytes_per_key"] = 1.0 * primary.database.get_memory_bytes() / kKeyCount;
    state.counters["resident_bytes_per_key"] =
        (1.0 * get_resident_bytes() - resident_bytes) / kKeyCount;
    report_durations(state, durations);
  }
}

void get_string(benchmark::State& state) {
  std::array<char, kValue.size()> reply{};
  run_batches(state, [&](Primary& primary, std::string_view name) {
    const auto read = [&](Transaction& transaction) {
      transaction.open_string(name).get_string().copy(reply.data(), reply.size());
    };
    primary.execute(read, TransactionMode::kCommitted);
    benchmark::DoNotOptimize(reply);
  });
}

void set_string(benchmark::State& state) {
  run_batches(
      state, [&](Primary& primary, std::string_view name) { primary.set_string(name, kDeadline); });
}

void refresh_deadline(benchmark::State& state) {
  run_batches(state, [&](Primary& primary, std::string_view name) {
    primary.execute([&](Transaction& transaction) {
      Key key = transaction.open(name);
      transaction.set_deadline(key, key.get_deadline() + 1);
    });
  });
}

// The argument is the number of records in one call.
void replay_set_string(benchmark::State& state) {
  Primary& primary = get_filled_primary();
  static const std::string bytes = [&] {
    std::string effects;
    NameStream names;
    for (const std::string_view name : names.take_batch(kKeyCount)) {
      effects += primary.set_string(name, kDeadline).effects;
      primary.commit();
    }
    return effects;
  }();
  const std::size_t record_bytes = bytes.size() / kKeyCount;
  std::vector<std::string_view> records(state.range(0));
  for (std::size_t index = 0; state.KeepRunningBatch(records.size());) {
    for (std::string_view& record : records) {
      record = std::string_view(bytes).substr(index++ % kKeyCount * record_bytes, record_bytes);
    }
    benchmark::DoNotOptimize(primary.database.apply_records(records));
  }
  state.counters["record_bytes"] = record_bytes;
}

void expire_all_keys(benchmark::State& state) {
  for (auto _ : state) {
    state.PauseTiming();
    Primary primary;
    fill(primary, kDeadline);
    primary.now_ms = kDeadline + 1;
    Histogram durations;
    state.ResumeTiming();
    while (primary.database.may_have_expired_keys(primary.now_ms)) {
      const MonotonicTime start = MonotonicClock::now();
      primary.execute([](Transaction& transaction) { KeyExpirer(transaction).expire_keys(); });
      primary.commit();
      durations.record((MonotonicClock::now() - start).count());
    }
    state.counters["p50_us"] = durations.get_quantile(0.5) / 1e3;
    report_durations(state, durations);
  }
}

// Reads a leaderboard of a million members. The argument is its number of uncommitted updates.
template <typename Read>
void read_leaderboard(benchmark::State& state, Read read) {
  constexpr std::size_t kMemberCount = 1'000'000;
  static Primary& primary = *new Primary;
  static std::mt19937_64 random(1);
  const auto update = [&](std::size_t index) {
    primary.execute([&](Transaction& transaction) {
      Key key = transaction.open("board");
      transaction.set_score(key, NameStream::make_name(index),
                            static_cast<double>(random() % 100'000));
    });
  };
  for (static std::size_t index = 0; index < kMemberCount; ++index, primary.commit()) update(index);
  primary.commit();
  for (std::int64_t count = 0; count < state.range(0); ++count) update(random() % kMemberCount);
  for (auto _ : state) {
    const auto execute_read = [&](Transaction& transaction) {
      read(transaction.open_sorted_set("board"), random() % (kMemberCount - 20));
    };
    primary.execute(execute_read, TransactionMode::kCommitted);
  }
}

void get_committed_rank(benchmark::State& state) {
  read_leaderboard(state, [](const SortedSetView& view, std::size_t index) {
    benchmark::DoNotOptimize(view.find_rank(NameStream::make_name(index)));
  });
}

void get_committed_page(benchmark::State& state) {
  read_leaderboard(state, [](const SortedSetView& view, std::size_t rank) {
    view.visit_ranks(rank, 20, true,
                     [](std::string_view member, double) { benchmark::DoNotOptimize(member); });
  });
}

BENCHMARK(fill_empty_database)->Arg(0)->Arg(1)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(get_string)->Arg(1)->Arg(4)->Arg(16)->Arg(32);
BENCHMARK(set_string)->Arg(1)->Arg(4)->Arg(16)->Arg(32);
BENCHMARK(refresh_deadline)->Arg(1)->Arg(32);
BENCHMARK(replay_set_string)->Arg(1)->Arg(32);
BENCHMARK(expire_all_keys)->Iterations(1)->Unit(benchmark::kMillisecond);
BENCHMARK(get_committed_rank)->Arg(0)->Arg(15)->Arg(150)->Arg(1000);
BENCHMARK(get_committed_page)->Arg(0)->Arg(15)->Arg(150)->Arg(1000);

}  // namespace
}  // namespace keelkv::store
