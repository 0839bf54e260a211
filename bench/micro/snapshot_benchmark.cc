// Takes, verifies, compresses and loads a snapshot in one process, without sockets or disks.
// Arguments: the number of items in thousands, and the writes between two steps of the scan.
#include <benchmark/benchmark.h>

#include <random>

#include "base/check.h"
#include "base/histogram.h"
#include "shard/snapshot_format.h"
#include "store/snapshot/snapshot_verifier.h"
#include "store/snapshot/snapshot_writer.h"

namespace keelkv::shard {
namespace {

using WriteItem = void (*)(store::Transaction&, std::size_t index, std::mt19937_64& random);

// Writes a JSON value of 100 bytes, half of them random hexadecimal digits.
void write_session(store::Transaction& transaction, std::size_t index, std::mt19937_64& random) {
  const std::string name = fmt::format("key:{:012}", index);
  store::Key key = transaction.open(name);
  const std::string value =
      fmt::format(R"({{"token":"{:016x}{:016x}","region":"eu1","state":"active","id":"{:016x}"}})",
                  random(), random(), random());
  transaction.set_string(key, value,
                         1'800'000'000'000 + static_cast<std::int64_t>(random() % 1'800'000));
}

template <std::size_t kFieldCount>
void write_inventory_field(store::Transaction& transaction, std::size_t index,
                           std::mt19937_64& random) {
  const std::string name = fmt::format("inv:{:012}", index / kFieldCount);
  store::Key key = transaction.open(name);
  transaction.set_field(key, fmt::format("item:{:03}", index % kFieldCount),
                        fmt::format("{:010}", random() % 100'000));
}

void write_score(store::Transaction& transaction, std::size_t index, std::mt19937_64& random) {
  store::Key key = transaction.open("board");
  transaction.set_score(key, fmt::format("p:{:010}", index),
                        static_cast<double>(random() % 1'000'000));
}

class StoredSnapshot final : public log::SnapshotDownload {
 public:
  const log::SnapshotIndex& get_index() const override { return index; }
  Result<std::string> read_section(std::size_t section_index) override {
    return sections[section_index];
  }

  log::SnapshotIndex index;
  std::vector<std::string> sections;
};

template <typename Body>
Duration measure(Body body) {
  const MonotonicTime start = MonotonicClock::now();
  body();
  return MonotonicClock::now() - start;
}

class SnapshotRun {
 public:
  SnapshotRun(benchmark::State& state, WriteItem write_item)
      : state_(state), write_item_(write_item), item_count_(state.range(0) * 1000) {
    for (std::size_t index = 0; index < item_count_; ++index) write(index);
  }

  void take_snapshot() {
    state_.counters["memory_MB"] = database_.get_memory_bytes() / 1e6;
    store::SnapshotWriter writer(database_, {.partition_count = kSnapshotPartitionCount});
    Histogram step_durations;
    std::size_t write_count = 0;
    while (!writer.is_complete()) {
      const Duration duration = measure([&] { writer.run_step(); });
      step_durations.record(duration.count());
      state_.counters["scan_s"] += to_seconds(duration);
      write_count += write_at_random("write_during_ns", state_.range(1));
      while (const auto section = writer.take_section()) store_section(*section);
    }
    KEELKV_CHECK(verifier_.finish(writer.get_digests()));
    snapshot_.index.description.metadata = encode_snapshot_metadata(writer.get_digests());
    state_.counters["step_p99_us"] = step_durations.get_quantile(0.99) / 1e3;
    state_.counters["step_max_us"] = step_durations.get_quantile(1) / 1e3;
    write_at_random("write_after_ns", write_count);
    for (const char* name : {"write_during_ns", "write_after_ns"}) {
      state_.counters[name].value /= std::max<std::size_t>(write_count, 1);
    }
  }

  void load_snapshot(std::size_t thread_count) {
    std::atomic<std::uint32_t> percent;
    Result<std::unique_ptr<store::Database>> loaded;
    state_.counters[fmt::format("load_{}_threads_s", thread_count)] =
        to_seconds(measure([&] { loaded = load_database(snapshot_, thread_count, percent, {}); }));
    KEELKV_CHECK(loaded, "{}", loaded.error().message);
    state_.counters["loaded_MB"] = (*loaded)->get_memory_bytes() / 1e6;
  }

 private:
  void write(std::size_t index) {
    store::Transaction& transaction = database_.begin({.lsn = ++lsn_});
    write_item_(transaction, index, random_);
    std::ignore = transaction.finish();
    database_.mark_committed(lsn_);
  }

  std::size_t write_at_random(const char* counter_name, std::size_t count) {
    const Duration duration = measure([&] {
      for (std::size_t index = 0; index < count; ++index) write(random_() % item_count_);
    });
    state_.counters[counter_name] += duration.count();
    return count;
  }

  void store_section(const store::SnapshotSection& section) {
    std::string compressed;
    state_.counters["verify_s"] +=
        to_seconds(measure([&] { KEELKV_CHECK(verifier_.add_section(section)); }));
    state_.counters["compress_s"] +=
        to_seconds(measure([&] { compress_section(section.effects, compressed); }));
    state_.counters["effects_MB"] += section.effects.size() / 1e6;
    state_.counters["stored_MB"] += compressed.size() / 1e6;
    snapshot_.index.sections.push_back({.tag = section.partition, .size_bytes = compressed.size()});
    snapshot_.sections.push_back(compressed);
  }

  benchmark::State& state_;
  const WriteItem write_item_;
  const std::size_t item_count_;
  std::mt19937_64 random_{1};
  Lsn lsn_ = 0;
  store::Database database_;
  store::SnapshotVerifier verifier_;
  StoredSnapshot snapshot_;
};

void take_and_load(benchmark::State& state, WriteItem write_item) {
  for (auto _ : state) {
    SnapshotRun run(state, write_item);
    run.take_snapshot();
    run.load_snapshot(1);
    run.load_snapshot(16);
  }
}

// SESSION_THOUSANDS=222000 makes a shard of 31 GB, and needs 72 GB of memory.
std::int64_t get_session_thousands() {
  const char* text = std::getenv("SESSION_THOUSANDS");
  return text == nullptr ? 5'000 : std::stoll(text);
}

void run_once(benchmark::internal::Benchmark* benchmark) {
  benchmark->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK_CAPTURE(take_and_load, sessions, write_session)
    ->Args({get_session_thousands(), 10})
    ->Apply(run_once);
BENCHMARK_CAPTURE(take_and_load, small_hashes, write_inventory_field<20>)
    ->Args({10'000, 10})
    ->Apply(run_once);
BENCHMARK_CAPTURE(take_and_load, large_hashes, write_inventory_field<1000>)
    ->Args({5'000, 10})
    ->Apply(run_once);
BENCHMARK_CAPTURE(take_and_load, leaderboard, write_score)
    ->Args({5'000, 10})
    ->Args({40'000, 10})
    ->Apply(run_once);

}  // namespace
}  // namespace keelkv::shard
