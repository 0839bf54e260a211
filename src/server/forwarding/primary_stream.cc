#include "server/forwarding/primary_stream.h"

#include "base/codec.h"
#include "base/injection.h"
#include "server/endpoint/endpoint_executor.h"
#include "server/executor/port_executor.h"
#include "server/forwarding/forwarded_client.h"
#include "server/local_reads/local_reads.h"

namespace keelkv::server {

PrimaryStream::PrimaryStream(PortExecutor& port, Link& link, StreamNumber number,
                             StreamRequest request)
    : port_(port),
      tracker_(port.find_shard()->get_commit_tracker()),
      link_(&link),
      number_(number),
      request_(std::move(request)),
      may_offer_(port.get_context().offers_early_replies &&
                 request_.site != port.get_context().site) {
  link.attach_receiver(number, *this);
}

PrimaryStream::~PrimaryStream() {
  detach_local_gateway();
  if (link_ != nullptr) std::exchange(link_, nullptr)->close_stream(number_);
  endpoint_executor_.reset();
}

void PrimaryStream::detach_local_gateway() {
  if (local_gateway_ != nullptr) local_gateway_->detach_local_stream();
}

void PrimaryStream::send_item(const Item& item) {
  local_gateway_ != nullptr ? link_->deliver_item(*local_gateway_, item)
                            : link_->send_item(number_, item);
}

bool PrimaryStream::is_remote() const {
  return request_.node_name != port_.get_context().node_name;
}

bool PrimaryStream::is_in_term() const {
  return fence_.term_id == tracker_.get_active_term_id() ||
         (is_remote() && reach_injection_point("bug_keep_stream_across_terms"));
}

bool PrimaryStream::update() {
  if (link_ == nullptr) return false;
  if (fence_.term_id != 0 && !is_in_term()) {
    if (reach_injection_point("bug_skip_final_replies")) return false;
    for (const auto& client : clients_) {
      if (client) client->send_final_replies();
    }
    if (endpoint_executor_) endpoint_executor_->send_final_replies();
    return false;
  }
  if (!is_open_) {
    advance_fence();
    return true;
  }
  for (const SessionIndex index : std::exchange(aborted_indexes_, {})) {
    if (find_client(index) == nullptr || !clients_[index]->is_aborted()) continue;
    clients_[index].reset();
  }
  if (endpoint_executor_) endpoint_executor_->update();
  return true;
}

// A worker whose clock has stopped renews no lease, and can decide no deadline. A local stream must
// last for the whole term, because its gateway reads no receipts meanwhile.
bool PrimaryStream::is_failover_pending() const {
  return is_remote() && port_.find_shard()->is_local_clock_stopped();
}

bool PrimaryStream::try_close_for_failover() {
  if (!is_failover_pending()) return false;
  close();
  return true;
}

void PrimaryStream::close() {
  if (link_ == nullptr) return;
  link_->close_stream(number_);
  handle_link_close();
}

void PrimaryStream::advance_fence() {
  if (fence_.term_id == 0 && !is_failover_pending())
    fence_ = port_.find_shard()->try_log_fence(request_.node_name);
  if (fence_.term_id == 0) return tracker_.wait_for_state_change(*this);
  if (!tracker_.is_committed(fence_)) return tracker_.wait_for_commit(*this, fence_.lsn);
  is_open_ = true;
  send_item({.type = ItemType::kStreamOpened,
             .sequence = std::to_underlying(kNewestClusterVersion),
             .value = fence_.lsn});
}

// The gateway's member may be slow or down, so the commit of every offered record is reported too.
void PrimaryStream::wake() {
  if (!is_open_ || link_ == nullptr || tracker_.get_active_term_id() != fence_.term_id)
    return port_.schedule_deferred_work();
  report_commit();
  if (reported_commit_lsn_ < offered_lsn_)
    tracker_.wait_for_commit(*this, reported_commit_lsn_ + 1);
}

void PrimaryStream::report_commit() {
  const Lsn commit_lsn = tracker_.get_commit_lsn(fence_.term_id);
  if (commit_lsn <= reported_commit_lsn_) return;
  reported_commit_lsn_ = commit_lsn;
  const Item item{.type = ItemType::kCommit, .value = commit_lsn};
  local_gateway_ != nullptr ? send_item(item) : link_->send_deferrable_item(number_, item);
}

bool PrimaryStream::try_offer(Lsn lsn) {
  if (lsn <= offered_lsn_) return true;
  const Lsn available_lsn = tracker_.get_offerable_lsn();
  if (lsn > available_lsn) return false;
  const std::optional<log::Offer> offer =
      port_.find_shard()->get_log_session().make_offer(request_.site, available_lsn);
  if (!offer || offer->lsn < lsn) return false;
  offered_lsn_ = offer->lsn;
  offer_buffer_.clear();
  ByteWriter writer(offer_buffer_);
  encode_value(writer, *offer);
  const PromiseGranter& granter = port_.get_local_reads().get_granter();
  const bool has_conditions = granter.has_holders();
  if (has_conditions) encode_value(writer, granter.list_conditions(offer->lsn));
  send_item({.type = has_conditions ? ItemType::kConditionalOffer : ItemType::kOffer,
             .payload = offer_buffer_});
  if (!is_linked()) tracker_.wait_for_commit(*this, lsn);
  return true;
}

bool PrimaryStream::handle_item(const Item& item) {
  if (is_endpoint_item(item.type) && is_open_) {
    if (!endpoint_executor_) endpoint_executor_ = std::make_unique<EndpointExecutor>(*this);
    return endpoint_executor_->handle_item(item);
  }
  if (item.type == ItemType::kCloseStream) {
    close();
    return true;
  }
  if (!is_open_ || item.session_index > kMaxSessionIndex) return false;
  if (item.type == ItemType::kProbe) [[unlikely]] {
    if (item.sequence != 0) reply_limit_bytes_ = item.sequence;
    send_item({.type = ItemType::kProbe, .value = item.value});
    return true;
  }
  if (item.type == ItemType::kAnnouncedRequest && endpoint_executor_) [[unlikely]] {
    announcement_number_ = item.value;
    if (!endpoint_executor_->get_shared_session().has_current_request() ||
        reach_injection_point("bug_finish_announcement_at_arrival")) {
      finish_announcements();
    }
    return true;
  }
  if (item.type == ItemType::kDismissHolder) [[unlikely]] {
    port_.get_local_reads().get_granter().dismiss_holder(item.value);
    return true;
  }
  if (item.type == ItemType::kSessionState && find_client(item.session_index) == nullptr) {
    if (clients_.size() <= item.session_index) clients_.resize(item.session_index + 1);
    clients_[item.session_index] = std::make_unique<ForwardedClient>(*this, item.session_index);
  }
  // The gateway may not know yet that this end has removed the client.
  ForwardedClient* const client = find_client(item.session_index);
  if (client == nullptr) return true;
  if (item.type != ItemType::kCloseSession) return client->handle_item(item);
  clients_[item.session_index].reset();
  return true;
}

void PrimaryStream::report_finished_announcements() {
  port_.get_local_reads().get_granter().finish_announcements(
      request_.node_name, fence_.lsn, std::exchange(announcement_number_, 0));
}

void PrimaryStream::send_ordering_lsn(Lsn lsn) {
  if (link_ != nullptr && may_offer_)
    link_->send_deferrable_item(number_, {.type = ItemType::kOrderingLsn, .value = lsn});
}

bool PrimaryStream::has_space(SessionIndex index, std::size_t byte_count) {
  if (link_->has_space(byte_count)) [[likely]] {
    return true;
  }
  if (space_waiters_.empty() || space_waiters_.back() != index) space_waiters_.push_back(index);
  return false;
}

void PrimaryStream::handle_link_space() {
  for (const SessionIndex index : std::exchange(space_waiters_, {})) {
    if (ForwardedClient* client = find_client(index)) client->wake();
  }
  if (endpoint_executor_) endpoint_executor_->schedule_backlogs();
}

void PrimaryStream::handle_link_close() {
  detach_local_gateway();
  link_ = nullptr;
  port_.schedule_deferred_work();
}

void PrimaryStream::schedule_client_removal(SessionIndex index) {
  aborted_indexes_.push_back(index);
  port_.schedule_deferred_work();
}

void PrimaryStream::apply_users() {
  for (const auto& client : clients_) {
    if (client) client->apply_users();
  }
  if (endpoint_executor_) endpoint_executor_->apply_users();
}

void PrimaryStream::send_event(const Message& event) {
  if (link_ == nullptr || !is_open_ || !is_remote() || !link_->has_space(0)) return;
  // A subscriber that reads the key must not get an earlier state from its gateway's copy.
  if (is_in_term()) report_commit();
  send_item({.type = ItemType::kEvent, .payload = encode(event)});
}

bool PrimaryStreams::accept_stream(Link& link, StreamNumber number, const StreamRequest& request) {
  if (port_.find_shard() == nullptr) return false;
  if (request.local_read_type)
    return port_.get_local_reads().accept_stream(link, number, *request.local_read_type);
  if (request.is_from_endpoint) {
    port_.get_gateway().accept_endpoint_stream(link, number);
    return true;
  }
  // Destroying the predecessor cancels its work, so that no record of it can follow the new fence.
  std::unique_ptr<PrimaryStream>& stream = streams_[request.node_name];
  if (stream && reach_injection_point("bug_keep_replaced_stream")) {
    streams_[request.node_name + " replaced"] = std::move(stream);
  }
  stream.reset();
  stream = std::make_unique<PrimaryStream>(port_, link, number, request);
  handle_streams_change();
  port_.schedule_deferred_work();
  return true;
}

void PrimaryStreams::update_streams() {
  const auto has_ended = [](const auto& entry) { return !entry.second->update(); };
  if (std::erase_if(streams_, has_ended) > 0) handle_streams_change();
}

void PrimaryStreams::close_streams() {
  if (streams_.empty()) return;
  streams_.clear();
  handle_streams_change();
}

PrimaryStream* PrimaryStreams::find_stream(Lsn fence_lsn) const {
  for (const auto& [node_name, stream] : streams_) {
    if (stream->get_fence_lsn() == fence_lsn && stream->is_serving()) return stream.get();
  }
  return nullptr;
}

void PrimaryStreams::handle_streams_change() {
  std::vector<std::string> sites;
  for (const auto& [node_name, stream] : streams_) {
    if (stream->is_remote()) sites.push_back(stream->get_site());
  }
  port_.get_subscriptions().set_has_gateways(!sites.empty());
  port_.update_key_observer();
}

void PrimaryStreams::apply_users() {
  for (const auto& [node_name, stream] : streams_) stream->apply_users();
}

void PrimaryStreams::send_event(const Message& event) {
  for (const auto& [node_name, stream] : streams_) stream->send_event(event);
}

void PrimaryStreams::send_ordering_lsn(Lsn lsn) {
  for (const auto& [node_name, stream] : streams_) stream->send_ordering_lsn(lsn);
}

}  // namespace keelkv::server
