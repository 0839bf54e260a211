#include "shard/shard.h"

#include "shard/outcome_keeper.h"
#include "shard/record_type.h"

namespace keelkv::shard {

Shard::Shard(ShardOptions options, log::LogClient& log_client, ShardHost& host)
    : context_(std::move(options), host) {
  context_.session = log_client.open_session(context_.options.session, listener_);
}

Shard::~Shard() {
  context_.tracker->close();
  context_.outcomes->end_term();
  moves_.get_source().end_term();
  end_forked_requests();
  forks_.discard_group();
  context_.database->detach_listeners();
  context_.host.dispose_database(std::move(context_.database));
  context_.session.reset();
}

void Shard::end_forked_requests() {
  forks_.interrupt_requests(context_.applied_lsn);
  forks_.get_scheduler().run_step(context_.now);
}

Dependency Shard::try_log_fence(std::string_view gateway_node) {
  if (!context_.is_accepting_commands || context_.is_offloaded()) return {};
  std::string record(1, static_cast<char>(RecordType::kFence));
  return {context_.session->append(record.append(gateway_node)),
          context_.tracker->get_active_term_id(), true};
}

UnixMilliseconds Shard::read_expiry_horizon() const {
  const MonotonicTime now = context_.host.read_monotonic_clock();
  const log::ShardTime time =
      context_.session->get_clock().compute_time(now, context_.host.read_wall_clock());
  return compute_time_bounds(time, /*is_primary=*/true).future_from_ms;
}

std::size_t Shard::get_memory_bytes() const {
  return context_.database->get_memory_bytes() + context_.outcomes->get_memory_bytes();
}

void Shard::set_key_observer(store::KeyObserver* observer) {
  context_.key_observer = observer;
  if (!context_.is_offloaded()) context_.database->set_observer(observer);
}

}  // namespace keelkv::shard
