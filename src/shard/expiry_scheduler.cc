#include "shard/expiry_scheduler.h"

#include <limits>

#include "base/injection.h"
#include "shard/time_wait.h"
#include "store/key_expirer.h"
#include "store/provisional_deadlines.h"

namespace keelkv::shard {
namespace {

// Background expiry pauses above this backlog, because clients' writes commit behind it.
constexpr std::uint64_t kMaxExpiryBacklogBytes = 128 * kKiB;
// A watermark this far ahead of the shard's time comes from several clocks that were wrong at once.
constexpr std::int64_t kMaxWatermarkLeadMs = 1000;

}  // namespace

void ExpiryScheduler::schedule_expiry() {
  std::vector<store::DeadlineExtension> extensions;
  const auto find_short_deadlines = [&](store::Transaction& transaction) {
    // Reading the elapsed time last keeps a preemption from looking like a suspension.
    const std::int64_t offset_ms =
        compute_clock_offset(context_.time.now_ms, context_.host.read_monotonic_clock());
    extensions = store::KeyExpirer(transaction)
                     .get_provisional_deadlines()
                     .take_extensions({context_.now, context_.time.sample_request_time, offset_ms,
                                       context_.time.max_primary_lag_ms});
  };
  context_.execute_internal(find_short_deadlines, nullptr);
  for (const store::DeadlineExtension& extension : extensions) {
    context_.execute_internal(
        [&](store::Transaction& transaction) {
          store::KeyExpirer(transaction).extend_deadline(extension);
        },
        nullptr);
  }

  // These samples confirm the next tick's expiry, and reveal a suspension of this machine soon.
  if (context_.database->may_have_expired_keys(std::numeric_limits<UnixMilliseconds>::max())) {
    context_.session->request_clock_samples();
  }
  const UnixMilliseconds watermark = context_.database->get_expiry_watermark();
  if (context_.database->may_have_expired_keys(std::max(context_.time.confirmed_ms, watermark))) {
    // One step runs whatever the backlog, so that constant writes cannot stop the expiry.
    if (delete_expired_keys()) context_.host.schedule_background_work();
  } else if (context_.time.is_known && watermark > context_.time.now_ms + kMaxWatermarkLeadMs &&
             context_.slots.is_served(std::nullopt)) {
    reach_injection_point("shard_watermark_lowered");
    context_.execute_internal(
        [this](store::Transaction& transaction) {
          store::KeyExpirer(transaction).set_expiry_watermark(context_.time.confirmed_ms);
        },
        nullptr);
  }
}

bool ExpiryScheduler::run_step() {
  is_due_ &= context_.is_accepting_commands;
  if (is_due_ && context_.host.read_monotonic_clock() == context_.now &&
      !context_.session->is_backlog_full()) {
    context_.refresh_time();
    if (context_.time.is_local_clock_stopped) schedule_expiry();
  }
  return is_due_ && !context_.session->is_backlog_full() &&
         context_.session->get_backlog_bytes() < kMaxExpiryBacklogBytes && delete_expired_keys();
}

// Returns whether more keys are likely to have expired.
bool ExpiryScheduler::delete_expired_keys() {
  const SpaceLevel level = context_.get_log_space_level();
  // The last space is kept for a flush. Reads still hide or delete the expired keys that they find.
  if (level == SpaceLevel::kExhausted) return is_due_ = false;
  const Dependency dependency = context_.execute_internal(
      [this, level](store::Transaction& transaction) {
        is_due_ = store::KeyExpirer(transaction).expire_keys(level == SpaceLevel::kCritical);
      },
      nullptr);
  if (dependency.wrote_record) context_.host.handle_expiry(dependency);
  return is_due_;
}

}  // namespace keelkv::shard
