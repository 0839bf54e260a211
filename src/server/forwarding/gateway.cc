#include "server/forwarding/gateway.h"

#include "base/codec.h"
#include "base/injection.h"
#include "base/threshold.h"
#include "server/connection/client_tracker.h"
#include "server/executor/port_executor.h"
#include "server/forwarding/gateway_client.h"
#include "server/local_reads/local_reads.h"
#include "server/local_reads/relay_reader.h"

namespace keelkv::server {
namespace {

// While no link leads to the primary, the gateway looks for one at these intervals.
constexpr Duration kUrgentRetryInterval = 2ms;
constexpr Duration kIdleRetryInterval = 50ms;
// The buffers of a connection can hold requests for seconds, during which nobody can refuse them.
// So a stream has at most this much on its way, and leaves a part of that to small requests.
constexpr Threshold kWindowBytes{"stream_window_bytes", 2 * kMiB, 256, 16 * kKiB};

std::int64_t get_probe_interval_bytes() {
  return static_cast<std::int64_t>(kWindowBytes.get() / 8);
}

// A copy that cannot reach the primary's site sees its lease on only one member, so it tries the
// last elected node too. A node that does not lead logs no fence.
std::string_view get_probable_primary(shard::Shard& shard, std::string_view own_name) {
  if (!shard.get_primary_node().empty()) return shard.get_primary_node();
  const std::string_view leader_name = shard.get_log_session().get_status().leader_name;
  return leader_name == own_name ? std::string_view() : leader_name;
}

}  // namespace

Gateway::~Gateway() {
  detach_local_stream();
  if (link_ != nullptr) link_->close_stream(stream_number_);
}

template <typename Visit>
void Gateway::visit_clients(Visit visit) const {
  for (const SessionEntry& session : sessions_) {
    if (session.client != nullptr) std::invoke(visit, *session.client);
  }
}

std::pair<SessionIndex, SequenceNumber> Gateway::add_client(GatewayClient& client) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(sessions_.size());
    sessions_.emplace_back();
  }
  const SessionIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  sessions_[index].client = &client;
  if (state_ == State::kClosed) port_.schedule_deferred_work();
  return {index, sessions_[index].next_sequence};
}

void Gateway::remove_client(SessionIndex index, SequenceNumber next_sequence) {
  // The primary's last item about the session may name `next_sequence`.
  sessions_[index] = {.next_sequence = next_sequence + 1};
  free_indexes_.push_back(index);
  if (get_client_count() > 0) return;
  if (!relays_.has_held_items()) waiting_since_.reset();
  is_interrupted_ = false;
}

std::unique_ptr<RelayReader> Gateway::make_relay_reader(
    SessionIndex index, Link& link, StreamNumber number,
    std::function<void(const Item&)> forward_item) const {
  if (!port_.find_shard()->get_log_session().has_local_reads()) return nullptr;
  return std::make_unique<RelayReader>(port_, index, link, number, std::move(forward_item));
}

void Gateway::accept_endpoint_stream(Link& link, StreamNumber number) {
  relay_arrival_time_ = port_.read_clock();
  relays_.accept_stream(link, number);
  if (state_ == State::kClosed) port_.schedule_deferred_work();
}

bool Gateway::has_unanswered_request() const {
  return std::ranges::any_of(sessions_, [](const SessionEntry& session) {
    return session.client != nullptr && session.client->has_unanswered_request();
  });
}

void Gateway::wake_blocked_clients() const {
  visit_clients([](GatewayClient& client) {
    if (client.is_blocked()) client.wake();
  });
}

void Gateway::update_stream() {
  next_update_time_ = MonotonicTime::max();
  if (state_ != State::kClosed && is_stream_outdated()) end_lost_stream();
  if (!has_clients() || (is_active() && !awaits_durability())) return;
  const MonotonicTime now = port_.read_clock();
  if (state_ == State::kClosed && now >= next_open_time_) open_stream();
  try_activate_stream();
  apply_timeout(now);
  const bool is_urgent =
      state_ == State::kClosed &&
      now < std::max(waiting_since_.value_or(MonotonicTime::min()), relay_arrival_time_) +
                get_timeout();
  next_update_time_ = now + (is_urgent ? kUrgentRetryInterval : kIdleRetryInterval);
}

// This copy does not apply the records that it commits as the primary, so only the stream reports
// their outcome. Once active, it therefore lasts until the primary's side closes it.
bool Gateway::is_stream_outdated() const {
  shard::Shard& shard = *port_.find_shard();
  const std::string_view node = state_ == State::kOpening
                                    ? get_probable_primary(shard, port_.get_context().node_name)
                                    : shard.get_primary_node();
  return !node.empty() && node != primary_node_ &&
         (primary_node_ != port_.get_context().node_name ||
          (!is_active() && !reach_injection_point("bug_keep_unopened_local_stream")));
}

void Gateway::open_stream() {
  shard::Shard* const shard = port_.find_shard();
  if (shard == nullptr) return;
  primary_node_ = get_probable_primary(*shard, port_.get_context().node_name);
  is_interrupted_ |= shard->get_primary_node().empty();
  if (primary_node_.empty()) return;
  link_ = port_.find_link(primary_node_);
  if (link_ == nullptr) return;
  const ExecutorContext& context = port_.get_context();
  stream_number_ = link_->open_stream(
      shard->get_id(), {std::string(context.node_name), std::string(context.site)}, *this);
  bytes_until_probe_ = get_probe_interval_bytes();
  probed_bytes_ = reply_limit_bytes_ = 0;
  state_ = State::kOpening;
  ++open_count_;
  shard->get_log_session().set_gateway(primary_node_ != context.node_name);
  shard->get_log_session().set_needs_acknowledgements(context.offers_early_replies &&
                                                      primary_node_ != context.node_name);
}

void Gateway::try_activate_stream() {
  if (state_ != State::kFenced) return;
  const shard::Shard& shard = *port_.find_shard();
  bool needs_fence = false;
  visit_clients([&](GatewayClient& client) {
    needs_fence |= client.has_sent_request() || client.has_interrupted_read();
  });
  if (needs_fence && shard.get_committed_state_lsn() < opened_fence_lsn_ &&
      !reach_injection_point("bug_resend_before_fence")) {
    return;
  }
  state_ = State::kActive;
  if (link_->is_local()) local_stream_ = port_.get_primary_streams().find_stream(opened_fence_lsn_);
  if (local_stream_ != nullptr) local_stream_->set_local_gateway(this);
  active_fence_lsn_ = durable_lsn_ = commit_lsn_ = opened_fence_lsn_;
  waiting_since_.reset();
  ++statistics_.stream_count;
  // Such a read is sent first, so that it sees the entries whose XADD has waited here too.
  visit_clients([](GatewayClient& client) {
    if (client.has_unresolved_read()) client.wake();
  });
  report_reply_limit();
  visit_clients(&GatewayClient::handle_stream_start);
  is_interrupted_ = false;
  relays_.handle_stream_start();
}

void Gateway::end_stream() {
  detach_local_stream();
  if (link_ != nullptr) std::exchange(link_, nullptr)->close_stream(stream_number_);
  state_ = State::kClosed;
  relays_.handle_stream_end();
  is_interrupted_ = get_client_count() > 0;
  offer_ = {};
  has_conditional_offer_ = false;
  // The outcomes of the requests in flight now come from the log alone.
  if (get_client_count() == 0 || reach_injection_point("bug_end_trim_delay_with_stream"))
    port_.find_shard()->get_log_session().set_gateway(false);
  port_.find_shard()->get_log_session().set_needs_acknowledgements(false);
  wake_room_waiters();
  durability_waiters_.clear();
  bool has_request = false;
  visit_clients([&](GatewayClient& client) {
    client.handle_stream_end();
    has_request |= client.has_unanswered_request();
  });
  if (has_request && !waiting_since_) waiting_since_ = port_.read_clock();
  port_.schedule_deferred_work();
}

void Gateway::end_lost_stream() {
  if (is_active()) {
    visit_clients([this](GatewayClient& client) { client.handle_primary_loss(primary_node_); });
    relays_.handle_primary_loss(primary_node_);
  }
  end_stream();
}

void Gateway::handle_copy_change() {
  handle_log_gap();
  if (state_ != State::kClosed) end_stream();
  visit_clients(&GatewayClient::fail_requests);
  relays_.close_relays();
  active_fence_lsn_ = 0;
  waiting_since_.reset();
}

Duration Gateway::get_timeout() const {
  const shard::Shard* const shard = port_.find_shard();
  return shard == nullptr ? Duration::zero() : shard->get_options().reply_timeout;
}

// The timeout counts from the first request that had to wait, so that later ones are refused at
// once instead of waiting one after another.
bool Gateway::try_wait_for_stream() {
  const MonotonicTime now = port_.read_clock();
  if (!waiting_since_) {
    waiting_since_ = now;
    port_.schedule_deferred_work();
  }
  return now < *waiting_since_ + get_timeout();
}

void Gateway::apply_timeout(MonotonicTime now) {
  if (awaits_durability() && !waiting_since_) waiting_since_ = now;
  if (!waiting_since_ || now < *waiting_since_ + get_timeout()) return;
  if (is_active()) end_stream();
  visit_clients(&GatewayClient::fail_requests);
}

bool Gateway::has_space(SessionIndex index, std::size_t byte_count) {
  const std::size_t headroom_bytes = std::min(8 * byte_count, kWindowBytes.get() / 4);
  if (probed_bytes_ + headroom_bytes < kWindowBytes.get() && link_->has_space(byte_count))
      [[likely]] {
    return true;
  }
  if (space_waiters_.empty() || space_waiters_.back() != index) space_waiters_.push_back(index);
  return false;
}

void Gateway::set_overloaded(bool is_overloaded) {
  max_request_count_ = is_overloaded ? kMaxOverloadedRequestCount : kMaxForwardedRequestCount;
  if (is_overloaded) visit_clients(&GatewayClient::wake);
}

// A primary on this node checks the same budget itself.
void Gateway::report_reply_limit() {
  const MemoryBudget* const budget = port_.get_context().memory_budget;
  if (budget == nullptr || !is_active() || get_client_count() == 0 ||
      primary_node_ == port_.get_context().node_name) {
    return;
  }
  const auto limit_bytes = static_cast<std::uint64_t>(
      std::max<std::int64_t>(budget->get_available_bytes(MemoryUse::kOutput), 2 * kKiB));
  if (std::max(limit_bytes, reply_limit_bytes_) / 9 * 8 <=
      std::min(limit_bytes, reply_limit_bytes_))
    return;
  reply_limit_bytes_ = limit_bytes;
  link_->send_item(stream_number_, {ItemType::kProbe, 0, static_cast<SequenceNumber>(limit_bytes)});
}

void Gateway::send_probe() {
  const std::int64_t interval_bytes = get_probe_interval_bytes();
  const auto byte_count = static_cast<std::uint64_t>(
      interval_bytes - std::exchange(bytes_until_probe_, interval_bytes));
  probed_bytes_ += byte_count;
  link_->send_item(stream_number_, {.type = ItemType::kProbe, .value = byte_count});
}

bool Gateway::handle_probe(std::uint64_t byte_count) {
  if (byte_count > probed_bytes_) return false;
  probed_bytes_ -= byte_count;
  wake_room_waiters();
  return true;
}

void Gateway::handle_link_space() {
  for (const SessionIndex index : std::exchange(space_waiters_, {})) {
    if (GatewayClient* client = find_client(index)) client->wake();
  }
}

void Gateway::handle_link_close() {
  link_ = nullptr;
  end_lost_stream();
}

bool Gateway::handle_item(const Item& item) {
  if (is_endpoint_item(item.type)) {
    if (is_active()) relays_.handle_item(item);
    return is_active();
  }
  switch (item.type) {
    case ItemType::kStreamOpened:
      if (state_ != State::kOpening) return false;
      state_ = State::kFenced;
      opened_fence_lsn_ = item.value;
      has_version_4_primary_ = item.sequence >= std::to_underlying(ClusterVersion::k4);
      try_activate_stream();
      return true;
    case ItemType::kCloseStream:
      if (state_ == State::kOpening) next_open_time_ = port_.read_clock() + kUrgentRetryInterval;
      end_stream();
      return true;
    case ItemType::kCommit:
      if (has_conditional_offer_) report_late_holder(item.value);
      commit_lsn_ = std::max<Lsn>(commit_lsn_, item.value);
      advance_durable_lsn(item.value);
      return true;
    case ItemType::kOffer:
      return handle_offer(item.payload);
    case ItemType::kConditionalOffer:
      return handle_conditional_offer(item.payload);
    case ItemType::kOrderingLsn:
      port_.get_local_reads().get_offer_guard().set_ordering_lsn(item.value);
      return true;
    case ItemType::kProbe:
      return handle_probe(item.value);
    case ItemType::kEvent:
      return handle_event(item.payload);
    default:
      GatewayClient* const client = find_client(item.session_index);
      return is_active() && (client == nullptr || client->handle_item(item));
  }
}

bool Gateway::handle_event(std::string_view payload) {
  Result<Message> event = decode<Message>(payload);
  if (!event) return false;
  event->scope = MessageScope::kSitePorts;
  port_.get_outbox().add_message(*std::move(event));
  port_.publish_messages({});
  return true;
}

bool Gateway::handle_offer(std::string_view payload) {
  const Result<log::Offer> offer = decode<log::Offer>(payload);
  if (!offer) return false;
  offer_ = *offer;
  has_conditional_offer_ = false;
  handle_member_acknowledgement();
  return true;
}

bool Gateway::handle_conditional_offer(std::string_view payload) {
  auto offer = decode<std::pair<log::Offer, std::vector<OfferCondition>>>(payload);
  if (!offer) return false;
  offer_ = offer->first;
  OfferGuard& guard = port_.get_local_reads().get_offer_guard();
  if (!std::exchange(has_conditional_offer_, true)) guard.forget_announced_requests();
  guard.set_conditions(std::move(offer->second));
  handle_member_acknowledgement();
  return true;
}

void Gateway::report_late_holder(Lsn commit_lsn) {
  const Lsn lsn = std::min(commit_lsn, get_stored_lsn());
  if (lsn <= durable_lsn_ || !is_active()) return;
  if (const HolderId id =
          port_.get_local_reads().get_offer_guard().record_late_acknowledgement(lsn))
    send_item({.type = ItemType::kDismissHolder, .value = id});
}

void Gateway::handle_member_acknowledgement() {
  if (offer_.lsn <= durable_lsn_) return;
  const Lsn lsn = get_stored_lsn();
  if (!has_conditional_offer_) return advance_durable_lsn(lsn);
  advance_durable_lsn(std::min(lsn, port_.get_local_reads().get_offer_guard().get_cleared_lsn()));
  if (relays_.has_held_items()) relays_.release_durable_items();
}

Lsn Gateway::get_stored_lsn() const {
  return port_.find_shard()->get_log_session().get_durable_lsn(offer_);
}

void Gateway::count_delayed_write() {
  ++port_.get_local_reads().get_statistics().delayed_write_count;
}

bool Gateway::is_covered(const Item& reply) const {
  const Lsn lsn = decode_reply_lsn(reply.value);
  const bool is_covered = reply.value == encode_reply_position(lsn, /*has_record=*/true) &&
                          lsn <= get_stored_lsn() &&
                          port_.get_local_reads().get_offer_guard().is_write_covered(
                              reply.session_index, reply.sequence, lsn);
  if (is_covered) reach_injection_point("local_read_write_covered");
  return is_covered;
}

void Gateway::wait_for_durability(SessionIndex index) {
  durability_waiters_.push_back(index);
  start_durability_timeout();
}

void Gateway::start_durability_timeout() {
  if (next_update_time_ != MonotonicTime::max()) return;
  next_update_time_ = port_.read_clock() + kIdleRetryInterval;
  port_.schedule_next_timeout();
}

void Gateway::advance_durable_lsn(Lsn lsn) {
  if (lsn <= durable_lsn_ || !is_active()) return;
  durable_lsn_ = lsn;
  waiting_since_.reset();
  if (relays_.has_held_items()) relays_.release_durable_items();
  released_waiters_.swap(durability_waiters_);
  for (const SessionIndex index : released_waiters_) {
    if (GatewayClient* client = find_client(index)) client->release_durable_replies();
  }
  released_waiters_.clear();
}

void Gateway::handle_receipt(const shard::Receipt& receipt, const Context& context) {
  if (receipt.fence_lsn != active_fence_lsn_) return;
  // All earlier records of the stream's term have committed too.
  commit_lsn_ = std::max(commit_lsn_, context.lsn);
  advance_durable_lsn(context.lsn);
  ByteReader reader(receipt.body);
  const std::uint64_t index = reader.read_varint();
  if (needs_record_ends()) [[unlikely]] {
    attribute_changes(index, auto(reader).read_varint(), /*executor_id=*/0);
  }
  if (GatewayClient* client = find_client(index)) client->handle_receipt(reader, context);
}

bool Gateway::needs_record_ends() const { return port_.get_tracking().has_trackers(); }

void Gateway::handle_record_end() { port_.get_tracking().clear_writer(); }

void Gateway::attribute_changes(std::uint64_t index, SequenceNumber sequence,
                                std::uint64_t executor_id) const {
  const GatewayClient* const client = find_client(index);
  if (ClientTracker* tracker = client == nullptr ? nullptr : client->find_tracker(sequence))
    tracker->attribute_changes(executor_id);
}

void Gateway::handle_fence() {
  if (state_ == State::kFenced) port_.schedule_deferred_work();
}

void Gateway::handle_log_gap() {
  if (!reach_injection_point("bug_ignore_log_gap")) visit_clients(&GatewayClient::handle_log_gap);
  handle_fence();
}

}  // namespace keelkv::server
