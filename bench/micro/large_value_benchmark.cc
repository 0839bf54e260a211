// Measures what a frozen view costs the worker, and each stage of a large write, on one sorted set.
// The argument is the number of members in thousands.
#include <benchmark/benchmark.h>

#include <random>

#include "base/check.h"
#include "shard/record_group.h"
#include "store/snapshot/snapshot_writer.h"
#include "store/types/sorted_set.h"

namespace keelkv::shard {
namespace {

const std::array<store::KeyName, 1> kKeys{store::KeyName{get_key_slot("board"), "board"}};

class Board {
 public:
  explicit Board(std::size_t member_count) : member_count_(member_count) {
    for (std::size_t index = 0; index < member_count; ++index) set_score(index);
  }

  store::Database& get_database() { return database_; }
  std::size_t draw_index() { return random_() % member_count_; }

  void set_score(std::size_t index) {
    store::Transaction& transaction = database_.begin({.lsn = ++lsn_});
    store::Key key = transaction.open("board");
    transaction.set_score(key, format_member(index), static_cast<double>(random_() % 1'000'000));
    std::ignore = transaction.finish();
    database_.mark_committed(lsn_);
  }

  void read_rank(std::size_t index) {
    benchmark::DoNotOptimize(
        database_.begin({}).open_sorted_set("board").find_rank(format_member(index)));
  }

  void read_page(std::size_t rank) {
    constexpr std::size_t kPageSize = 20;
    database_.begin({}).open_sorted_set("board").visit_ranks(
        std::min(rank, member_count_ - kPageSize), kPageSize, true,
        [](std::string_view member, double) { benchmark::DoNotOptimize(member); });
  }

 private:
  static std::string format_member(std::size_t index) { return fmt::format("user{:08x}", index); }

  const std::size_t member_count_;
  store::Database database_;
  std::mt19937_64 random_;
  Lsn lsn_ = 0;
};

enum class View : std::uint8_t { kNone, kFork, kCursor };

// `valgrind --tool=callgrind --toggle-collect='*run_measured*'` counts only these instructions.
[[gnu::noinline]] void run_measured(benchmark::State& state, absl::FunctionRef<void()> body) {
  for ([[maybe_unused]] auto iteration : state) body();
}

// One operation of another client, while a view exists that 2% of the members have changed under.
template <View kView, void (Board::*kOperation)(std::size_t)>
void operate_beside_view(benchmark::State& state) {
  const std::size_t member_count = state.range(0) * 1000;
  Board board(member_count);
  std::optional<store::Fork> fork;
  std::optional<store::SnapshotWriter> cursor;
  if (kView == View::kFork) fork.emplace(board.get_database(), kKeys);
  if (kView == View::kCursor) cursor.emplace(board.get_database(), store::SnapshotOptions());
  const auto plain_bytes = static_cast<double>(board.get_database().get_memory_bytes());
  const std::size_t change_count = member_count / 50;
  for (std::size_t count = 0; count < change_count; ++count) board.set_score(board.draw_index());
  state.counters["bytes_per_change"] =
      (static_cast<double>(board.get_database().get_memory_bytes()) - plain_bytes) /
      static_cast<double>(change_count);
  run_measured(state, [&] { (board.*kOperation)(board.draw_index()); });
}

// The worker's part of giving all members to another thread.
template <View kView>
void provide_view(benchmark::State& state) {
  Board board(state.range(0) * 1000);
  run_measured(state, [&] {
    if (kView == View::kFork)
      return benchmark::DoNotOptimize(store::Fork(board.get_database(), kKeys).get_built_bytes());
    for (store::SnapshotWriter cursor(board.get_database(), {}); !cursor.is_complete();
         cursor.take_section())
      cursor.run_step();
  });
}

void write_large_result(benchmark::State& state) {
  Board board(state.range(0) * 1000);
  const auto measure_stage = [&](const std::string& name, absl::FunctionRef<void()> stage) {
    const std::clock_t start = std::clock();
    stage();
    state.counters[name + "_cpu_s"] = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  };
  run_measured(state, [&] {
    store::Fork fork(board.get_database(), kKeys);
    store::Transaction& transaction = fork.begin_transaction();
    const store::SortedSet& source = *transaction.open("board").get_sorted_set();
    measure_stage("clone", [&] { benchmark::DoNotOptimize(source.clone()); });
    measure_stage("build", [&] {
      store::Key result = transaction.open("result");
      transaction.put_sorted_set(result, source.copy_without_ranks(0, 1));
      fork.finish_transaction();
    });
    std::vector<std::string> records;
    measure_stage("encode", [&] {
      while (const auto fragment = fork.take_fragment())
        records.push_back(encode_fragment_record(*fragment));
    });
    store::Fork replica(board.get_database(), {});
    measure_stage("assemble", [&] {
      store::Fragment fragment;
      for (const std::string& record : records) {
        KEELKV_CHECK(decode_fragment_record(record, fragment) && replica.apply_fragment(fragment));
        state.counters["log_bytes"] += static_cast<double>(record.size());
      }
    });
  });
}

void configure_operations(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(1000)->Iterations(10'000);
}

BENCHMARK(operate_beside_view<View::kNone, &Board::set_score>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kFork, &Board::set_score>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kCursor, &Board::set_score>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kNone, &Board::read_rank>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kFork, &Board::read_rank>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kNone, &Board::read_page>)->Apply(configure_operations);
BENCHMARK(operate_beside_view<View::kFork, &Board::read_page>)->Apply(configure_operations);
BENCHMARK(provide_view<View::kFork>)->Arg(1000)->Iterations(1);
BENCHMARK(provide_view<View::kCursor>)->Arg(1000)->Iterations(1);
BENCHMARK(write_large_result)->Arg(10'000)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace keelkv::shard
