#include "server/snapshot/snapshot_transfers.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/injection.h"
#include "base/thread_start.h"
#include "io/thread_pool.h"
#include "server/snapshot/log_replay.h"
#include "shard/snapshot_format.h"
#include "store/snapshot/snapshot_verifier.h"

namespace keelkv::server {
namespace {

// Threads that `body` starts inherit its priority.
template <typename Body>
Status start_background_thread(const char* name, Body body) {
  KEELKV_ASSIGN_OR_RETURN(std::jthread thread, try_start_thread([name, body = std::move(body)] {
                            io::configure_new_thread(name, io::ThreadPriority::kBackground);
                            body();
                          }));
  thread.detach();
  return {};
}

template <typename Value>
struct BackgroundResult {
  std::stop_source stop_source;
  // Belongs to the worker once `is_finished` is set.
  std::optional<Result<Value>> result;
  std::atomic<bool> is_finished = false;
};

// Stores the result of `task(*state)` in `state`, which is a BackgroundResult.
template <typename State, typename Task>
void start_task(const char* name, const std::shared_ptr<State>& state, Task task) {
  const Status status = start_background_thread(name, [state, task = std::move(task)] {
    state->result = task(*state);
    state->is_finished = true;
  });
  if (status) return;
  state->result = std::unexpected(status.error());
  state->is_finished = true;
}

Result<LoadedSnapshot> download_and_load(const TransferOptions& options, Lsn min_lsn,
                                         std::size_t thread_count,
                                         std::atomic<std::uint32_t>& percent,
                                         const std::stop_token& stop_token) {
  KEELKV_ASSIGN_OR_RETURN(const auto download,
                          log::SnapshotDownload::open(options.peer_context, options.members,
                                                      options.shard_id, min_lsn));
  KEELKV_ASSIGN_OR_RETURN(auto database,
                          shard::load_database(*download, thread_count, percent, stop_token));
  KEELKV_ASSIGN_OR_RETURN(auto outcomes, shard::load_outcomes(*download));
  return LoadedSnapshot{std::move(database), download->get_index().description,
                        std::move(outcomes)};
}

}  // namespace

TransferLimiter::Permit TransferLimiter::try_acquire(std::size_t max_count) {
  for (std::size_t count = *count_; count < max_count;) {
    if (count_->compare_exchange_weak(count, count + 1)) {
      return {count_.get(), [running_count = count_](void*) { --*running_count; }};
    }
  }
  return nullptr;
}

class SnapshotUploader::SharedState {
 public:
  template <typename Update>
  void update(Update change) {
    const std::lock_guard lock(mutex);
    change();
    changed_.notify_one();
  }

  void run(const TransferOptions& options) {
    Result<std::uint64_t> uploaded_bytes = upload(options);
    update([&] { result = std::move(uploaded_bytes); });
  }

  std::mutex mutex;
  std::deque<store::SnapshotSection> sections;
  std::optional<log::SnapshotDescription> description;
  bool is_cancelled = false;
  std::optional<Result<std::uint64_t>> result;
  std::atomic<std::size_t> queued_bytes = 0;

 private:
  // Returns nothing after the last section. `description` is then set and no longer changes.
  Result<std::optional<store::SnapshotSection>> wait_for_section() {
    std::unique_lock lock(mutex);
    changed_.wait(lock, [this] { return is_cancelled || !sections.empty() || description; });
    if (is_cancelled) return make_error(ErrorCode::kCancelled, "cancelled");
    if (sections.empty()) return std::nullopt;
    store::SnapshotSection section = std::move(sections.front());
    sections.pop_front();
    return section;
  }

  Result<std::uint64_t> upload(const TransferOptions& options) {
    log::SnapshotUpload upload(options.peer_context, options.members, options.shard_id,
                               options.max_memory_bytes);
    store::SnapshotVerifier verifier;
    std::string compressed;
    std::uint64_t uploaded_bytes = 0;
    while (true) {
      KEELKV_ASSIGN_OR_RETURN(const auto section, wait_for_section());
      if (!section) break;
      if (section->partition != shard::kOutcomePartition)
        KEELKV_RETURN_IF_ERROR(verifier.add_section(*section));
      shard::compress_section(section->effects, compressed);
      KEELKV_RETURN_IF_ERROR(upload.add_section(section->partition, compressed));
      reach_injection_point("snapshot_section_uploaded");
      uploaded_bytes += compressed.size();
      queued_bytes -= section->effects.size();
    }
    KEELKV_RETURN_IF_ERROR(verifier.finish(*shard::decode_snapshot_digests(description->metadata)));
    reach_injection_point("snapshot_before_publish");
    KEELKV_RETURN_IF_ERROR(upload.publish(*description));
    return uploaded_bytes;
  }

  std::condition_variable changed_;
};

SnapshotUploader::SnapshotUploader(TransferOptions options)
    : state_(std::make_shared<SharedState>()) {
  const Status status = start_background_thread(
      "snapshot-upload", [state = state_, options = std::move(options)] { state->run(options); });
  if (!status) state_->result = std::unexpected(status.error());
}

SnapshotUploader::~SnapshotUploader() {
  state_->update([this] { state_->is_cancelled = true; });
}

void SnapshotUploader::add_section(store::SnapshotSection section) {
  state_->queued_bytes += section.effects.size();
  state_->update([&] { state_->sections.push_back(std::move(section)); });
}

std::size_t SnapshotUploader::get_queued_bytes() const { return state_->queued_bytes; }

void SnapshotUploader::publish(log::Position position, UnixMilliseconds timestamp,
                               const store::SnapshotDigests& digests) {
  state_->update([&] {
    state_->description = {.lsn = position.lsn,
                           .epoch = position.epoch,
                           .timestamp = timestamp,
                           .metadata = shard::encode_snapshot_metadata(digests)};
  });
}

std::optional<Result<std::uint64_t>> SnapshotUploader::poll() const {
  // The other thread has a low priority, so it could be preempted while it holds the mutex.
  const std::unique_lock lock(state_->mutex, std::try_to_lock);
  return lock ? state_->result : std::nullopt;
}

struct LogDigestTask::SharedState : BackgroundResult<std::uint64_t> {};

LogDigestTask::LogDigestTask(TransferOptions options, log::Position position,
                             std::uint64_t expected_bytes, MemoryBudget* budget)
    : state_(std::make_shared<SharedState>()) {
  start_task("log-digest", state_, [=, options = std::move(options)](SharedState& state) {
    return compute_log_digest(options, position, expected_bytes, budget,
                              state.stop_source.get_token());
  });
}

LogDigestTask::~LogDigestTask() { state_->stop_source.request_stop(); }

std::optional<Result<std::uint64_t>> LogDigestTask::poll() const {
  return state_->is_finished ? state_->result : std::nullopt;
}

struct SnapshotLoader::SharedState : BackgroundResult<LoadedSnapshot> {
  std::atomic<std::uint32_t> percent = 0;
};

SnapshotLoader::SnapshotLoader(TransferOptions options, Lsn min_lsn, std::size_t thread_count)
    : state_(std::make_shared<SharedState>()) {
  start_task("snapshot-load", state_, [=, options = std::move(options)](SharedState& state) {
    return download_and_load(options, min_lsn, thread_count, state.percent,
                             state.stop_source.get_token());
  });
}

SnapshotLoader::~SnapshotLoader() { state_->stop_source.request_stop(); }

std::uint32_t SnapshotLoader::get_percent() const { return state_->percent; }

std::optional<Result<LoadedSnapshot>> SnapshotLoader::poll() {
  if (!state_->is_finished) return std::nullopt;
  return std::exchange(state_->result, std::nullopt);
}

}  // namespace keelkv::server
