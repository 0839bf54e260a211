#include "server/endpoint/endpoint_feeds.h"

#include "base/codec.h"
#include "commands/argument_parsing.h"
#include "server/client_port.h"

namespace keelkv::server {
namespace {

using enum FeedTopic;

// This is below the socket timeouts of stock clients.
constexpr Duration kOpeningTimeout = 1500ms;
constexpr Duration kOpeningPollInterval = 1ms;
// A client that subscribes briefly but often finds the feeds open.
constexpr Duration kIdleTimeout = 2s;

// A subscription can receive keyspace events only if its name has one of these prefixes.
std::span<const std::string_view> list_event_prefixes(SubscriptionKind kind) {
  static constexpr auto kPrefixes =
      std::to_array<std::string_view>({"_", "*", "?", "[", "\\", "__key"});
  return kind == SubscriptionKind::kPattern ? std::span(kPrefixes).first(kPrefixes.size() - 1)
                                            : std::span(kPrefixes).last(1);
}

bool has_event_subscriber(const SubscriptionRegistry& subscriptions, SubscriptionKind kind) {
  const auto& subscribers = subscriptions.get_subscribers(kind);
  return std::ranges::any_of(list_event_prefixes(kind), [&](std::string_view prefix) {
    const auto entry = subscribers.lower_bound(prefix);
    return entry != subscribers.end() && entry->first.starts_with(prefix);
  });
}

std::optional<FeedTopic> find_topic(const commands::CommandSpec& spec,
                                    commands::Arguments arguments) {
  if (spec.name == "ssubscribe") return kShardMessages;
  if (spec.name == "monitor") return kCommands;
  if (spec.name == "client|tracking" && commands::is_keyword(arguments[2], "on"))
    return kChangedKeys;
  if (spec.name != "subscribe" && spec.name != "psubscribe") return std::nullopt;
  const auto kind =
      spec.name == "subscribe" ? SubscriptionKind::kChannel : SubscriptionKind::kPattern;
  for (const std::string_view name : arguments.subspan(1)) {
    for (const std::string_view prefix : list_event_prefixes(kind)) {
      if (name.starts_with(prefix)) return kKeyspaceEvents;
    }
  }
  return std::nullopt;
}

}  // namespace

EndpointFeeds::EndpointFeeds(ClientPort& port)
    : port_(port), opening_timer_(port.get_worker().get_loop(), [this] { update_feeds(); }) {}

bool EndpointFeeds::prepare_request(std::uint64_t session_id, const commands::CommandSpec& spec,
                                    commands::Arguments arguments) {
  const std::optional<FeedTopic> topic = find_topic(spec, arguments);
  if (!topic) return true;
  const MonotonicTime now = MonotonicClock::now();
  if (now >= use_topic(*topic, now).opening_deadline) return true;
  waiting_session_ids_.insert(session_id);
  return false;
}

bool EndpointFeeds::is_used(FeedTopic topic) const {
  const SubscriptionRegistry& subscriptions = port_.get_subscriptions();
  switch (topic) {
    case kKeyspaceEvents:
      return has_event_subscriber(subscriptions, SubscriptionKind::kChannel) ||
             has_event_subscriber(subscriptions, SubscriptionKind::kPattern);
    case kChangedKeys:
      return port_.get_tracking().has_trackers();
    case kCommands:
      return port_.get_recorder().has_monitors();
    case kShardMessages:
      return !subscriptions.get_subscribers(SubscriptionKind::kShardChannel).empty();
  }
  std::unreachable();
}

EndpointFeeds::TopicState& EndpointFeeds::use_topic(FeedTopic topic, MonotonicTime now) {
  TopicState& state = topics_[std::to_underlying(topic)];
  state.last_use_time = now;
  if (state.receiver) return state;
  state.receiver = std::make_unique<FeedReceiver>(
      topic,
      FeedReceiver::Callbacks{
          .find_link = std::bind_front(&WorkerLinks::find_link, &port_.get_worker().get_links()),
          .read_clock = MonotonicClock::now,
          .handle_data = std::bind_front(&EndpointFeeds::deliver_data, this, topic),
          .handle_gap = [this, topic] {
            if (topic == kChangedKeys) port_.get_tracking().handle_discontinuity();
          }});
  state.opening_deadline = now + kOpeningTimeout;
  opening_timer_.start_at(now);
  return state;
}

void EndpointFeeds::update_feeds() {
  const MonotonicTime now = MonotonicClock::now();
  const control::Topology& topology = port_.get_topology();
  bool has_opened = false;
  for (std::size_t index = 0; index < kFeedTopicCount; ++index) {
    TopicState& state = topics_[index];
    if (const auto topic = static_cast<FeedTopic>(index); is_used(topic)) use_topic(topic, now);
    if (!state.receiver) continue;
    if (topology.cluster_version >= ClusterVersion::k4) state.receiver->update_feeds(topology);
    if (state.opening_deadline == MonotonicTime::min()) {
      if (now - state.last_use_time < kIdleTimeout) continue;
      closed_feed_count_ += state.receiver->get_open_count();
      state.receiver.reset();
    } else if (now >= state.opening_deadline || state.receiver->is_complete(topology)) {
      state.opening_deadline = MonotonicTime::min();
      state.last_use_time = now;
      has_opened = true;
    } else {
      opening_timer_.start_after(kOpeningPollInterval);
    }
  }
  if (!has_opened) return;
  for (const std::uint64_t id : std::exchange(waiting_session_ids_, {})) {
    if (Session* session = port_.find_session(id)) session->wake();
  }
}

bool EndpointFeeds::deliver_data(FeedTopic topic, std::string_view payload) {
  if (topic == kKeyspaceEvents) {
    auto event = decode<std::pair<Message, MessageId>>(payload);
    if (!event) return false;
    event->first.id.value = event->second;
    const FeedReceiver& receiver = *topics_[std::to_underlying(topic)].receiver;
    port_.deliver_forwarded_event(std::move(event->first),
                                  closed_feed_count_ + receiver.get_open_count());
  } else if (topic == kChangedKeys) {
    const auto changes = decode<std::vector<std::pair<std::string_view, std::uint64_t>>>(payload);
    if (!changes) return false;
    for (const auto& [key, writer_id] : *changes)
      port_.get_tracking().add_committed_change(key, writer_id);
  } else if (port_.get_context().users.has_lease(MonotonicClock::now())) {
    port_.get_recorder().send_to_monitors(payload);
  }
  return true;
}

}  // namespace keelkv::server
