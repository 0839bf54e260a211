#include "server/request_scheduler.h"

#include "resp/numbers.h"
#include "server/connection/client_connection.h"
#include "store/key_prefetcher.h"

namespace keelkv::server {
namespace {

constexpr std::size_t kMaxRetainedArgumentCount = 64 * 1024;
constexpr std::size_t kMaxHandshakeBytes = 2 * kKiB;
constexpr std::size_t kMaxShedRequestCount = 2048;
// Requests with many arguments are slow, so a turn would time out and parse most of them again.
constexpr std::size_t kMaxTurnArgumentCount = 384;

// Sets the member that a sorted-set command most likely looks up, and the score that ZADD gives it.
void guess_member(const commands::CommandSpec& spec, commands::Arguments arguments,
                  store::KeyLookup& lookup) {
  constexpr std::uint32_t kCategories = commands::kSortedSetCategory | commands::kFastCategory;
  if ((spec.categories & kCategories) != kCategories || arguments.size() < 3) return;
  lookup.member = spec.has_flag(commands::kWrite) ? arguments.back() : arguments[2];
  lookup.new_score = spec.has_flag(commands::kSetsScore)
                         ? resp::parse_double(arguments[arguments.size() - 2])
                         : std::nullopt;
}

// Returns the first keys that a call of a script or function declares.
commands::Arguments get_script_keys(const commands::CommandSpec& spec,
                                    commands::Arguments arguments) {
  constexpr std::size_t kFirstKeyIndex = 3;
  constexpr std::size_t kMaxKeyCount = 4;
  if ((spec.categories & commands::kScriptingCategory) == 0 || arguments.size() <= kFirstKeyIndex) {
    return {};
  }
  const auto key_count = static_cast<std::size_t>(resp::parse_int64(arguments[2]).value_or(0));
  return arguments.subspan(kFirstKeyIndex,
                           std::min({key_count, kMaxKeyCount, arguments.size() - kFirstKeyIndex}));
}

// With a thousand connections, a session has left the cache since its last turn. Its successor is
// therefore loaded while it runs.
Session& take_first_session(auto& sessions) {
  Session& session = sessions.front();
  sessions.pop_front();
  if (!sessions.empty()) store::prefetch_bytes(&sessions.front(), sizeof(ClientConnection));
  return session;
}

}  // namespace

RequestScheduler::RequestScheduler(Host& host, const commands::CommandTable& table,
                                   Duration write_timeout, io::SocketWaitSampler* sampler)
    : host_(host), table_(table), tracer_(sampler), shedder_(write_timeout) {}

void RequestScheduler::age_queued_requests() {
  shedder_.start_tick(host_.read_clock());
  // An overloaded worker gives new connections few turns. Those with much input are no handshakes.
  keyless_sessions_.remove_and_dispose_if(
      [](const Session& session) { return session.get_input().get_size() > kMaxHandshakeBytes; },
      [this](Session* session) { ready_sessions_.push_back(*session); });
  for (Session& session : overdue_sessions_) shedder_.age_requests(session);
  for (ReadyList* sessions : {&ready_sessions_, &forwarding_sessions_}) {
    for (Session& session : *sessions) shedder_.age_requests(session);
    for (auto next = sessions->begin(); next != sessions->end();) {
      const auto position = next++;
      if (has_overdue_request(*position))
        overdue_sessions_.splice(overdue_sessions_.end(), *sessions, position);
    }
  }
  for (Session& session : woken_sessions_) {
    if (!session.ready_hook.is_linked() && session.is_waiting()) shedder_.age_requests(session);
  }
  shedder_.finish_tick();
}

void RequestScheduler::run_slice(MonotonicTime busy_since) {
  const MonotonicTime waiting_since = std::min(backlog_time_, busy_since);
  const Duration fair_share = (host_.read_clock() - waiting_since) / 2;
  run_wakeups();
  run_sessions(overdue_sessions_, kMaxExtendedSliceDuration);
  // Long slices would leave the input in the kernel, where it can be neither aged nor refused.
  const Duration max_duration =
      shedder_.is_shedding() ? kMaxOverloadedSliceDuration : kMaxExtendedSliceDuration;
  run_sessions(forwarding_sessions_, is_overloaded() ? max_duration : kMaxSliceDuration);
  host_.flush_links();
  run_ready_sessions(std::clamp(std::max(fair_share, compute_overloaded_duration()),
                                kMaxSliceDuration, max_duration));
  run_keyless_sessions();
  run_wakeups();
  backlog_time_ = ready_sessions_.empty() ? MonotonicTime::max() : host_.read_clock();
  ++slice_index_;
  tracer_.finish_slice();
}

Duration RequestScheduler::compute_overloaded_duration() const {
  if (ready_sessions_.empty()) return Duration::zero();
  const std::int64_t slice_count = slice_index_ - ready_sessions_.front().ready_slice_index;
  return std::min(kMaxSliceDuration * slice_count / kSlicesPerExtension,
                  kMaxOverloadedSliceDuration);
}

void RequestScheduler::run_wakeups() {
  while (!woken_sessions_.empty()) {
    Session& session = take_first_session(woken_sessions_);
    session.handle_wakeup();
  }
}

void RequestScheduler::run_sessions(ReadyList& sessions, Duration max_duration) {
  if (sessions.empty()) return;
  MonotonicTime now = host_.read_clock();
  for (const MonotonicTime deadline = now + max_duration; !sessions.empty() && now < deadline;) {
    parse_batch(sessions);
    execute_batch(sessions, deadline, now);
  }
}

void RequestScheduler::parse_batch(ReadyList& sessions) {
  while (!sessions.empty() && requests_.size() < kPrefetchRequestCount) parse_next_turn(sessions);
}

void RequestScheduler::run_ready_sessions(Duration max_duration) {
  if (ready_sessions_.empty()) return;
  MonotonicTime now = host_.read_clock();
  for (const MonotonicTime deadline = now + max_duration;
       !ready_sessions_.empty() && now < deadline;) {
    parse_batch(ready_sessions_);
    execute_batch(ready_sessions_, deadline, now);
  }
}

void RequestScheduler::run_keyless_sessions() {
  if (keyless_sessions_.empty()) return;
  MonotonicTime now = host_.read_clock();
  const MonotonicTime deadline = now + kMaxKeylessSliceDuration;
  for (std::size_t turn_count = 0;
       turn_count < kMaxKeylessTurnCount && !keyless_sessions_.empty() && now < deadline;
       ++turn_count) {
    parse_next_turn(keyless_sessions_);
    execute_batch(keyless_sessions_, deadline, now);
  }
}

void RequestScheduler::execute_batch(ReadyList& sessions, MonotonicTime deadline,
                                     MonotonicTime& now) {
  prefetched_request_count_ = 0;
  refreshed_port_ = nullptr;
  now = host_.read_clock();
  // Short requests finish their batch, which is cheaper than parsing them again.
  deadline = std::max(deadline, now + kMaxTurnDuration);
  auto turn = turns_.begin();
  for (; turn != turns_.end() && now < deadline; ++turn) execute_turn(*turn, now);
  if (turn != turns_.end()) [[unlikely]] {
    postpone_turns({turn, turns_.end()}, sessions);
  }
  turns_.clear();
  requests_.clear();
  arguments_.clear();
  if (arguments_.capacity() > kMaxRetainedArgumentCount) arguments_.shrink_to_fit();
}

// The sessions keep their order, at the front of the queue.
void RequestScheduler::postpone_turns(std::span<const Turn> turns, ReadyList& sessions) {
  for (auto turn = turns.rbegin(); turn != turns.rend(); ++turn) {
    turn->session->get_input().rewind();
    turn->session->ready_hook.unlink();
    sessions.push_front(*turn->session);
  }
}

void RequestScheduler::parse_next_turn(ReadyList& sessions) {
  Session& session = take_first_session(sessions);
  Turn turn{.session = &session, .first_request_index = requests_.size()};
  RequestBuffer& input = session.get_input();
  input.prefetch();
  PortExecutor& port = session.get_port_executor();
  shard::Shard* const shard = session.only_forwards() ? nullptr : port.find_shard();
  // AUTH raises the size limits of the requests that follow it. A request that has been waiting
  // often has to wait again, and shed_requests() parses for itself.
  const bool is_single =
      session.get_user() == nullptr || session.is_waiting() || &sessions == &overdue_sessions_;
  std::size_t remaining_count = is_single ? 1 : kMaxTurnRequestCount;
  if (!session.can_execute()) remaining_count = 0;
  const std::size_t argument_limit = arguments_.size() + kMaxTurnArgumentCount;
  for (; remaining_count > 0 && arguments_.size() < argument_limit && input.has_unparsed_bytes();
       --remaining_count) {
    const std::size_t first_index = arguments_.size();
    const resp::ParseResult result = input.parse_next(arguments_);
    turn.next_status = result.status;
    if (result.status != resp::ParseStatus::kComplete) {
      if (!input.has_large_request()) break;
      if (requests_.size() == turn.first_request_index) session.start_large_request();
      turn.next_status = resp::ParseStatus::kComplete;
      break;
    }
    const commands::Arguments arguments = std::span(arguments_).subspan(first_index);
    const commands::CommandSpec* spec =
        arguments.empty() ? nullptr : table_.resolve_command(arguments);
    ParsedRequest& request = requests_.emplace_back();
    request.spec = spec;
    request.first_argument_index = first_index;
    request.argument_count = arguments.size();
    request.byte_count = result.byte_count;
    if (shard == nullptr || spec == nullptr || spec->handler == nullptr) continue;
    store::prefetch_line(&port.get_statistics().commands[spec->index]);
    request.shard = shard;
    if (spec->keys.first == 1) request.location = store::locate_key(arguments[1]);
  }
  if (!input.has_unparsed_bytes()) turn.next_status = resp::ParseStatus::kIncomplete;
  turn.end_request_index = requests_.size();
  session.prefetch_buffers(requests_.size() - turn.first_request_index);
  turns_.push_back(turn);
}

void RequestScheduler::execute_turn(const Turn& turn, MonotonicTime& now) {
  Session& session = *turn.session;
  // A READONLY in this turn enables local reads, which refresh the time themselves.
  PortExecutor& port = session.get_port_executor();
  if (!session.only_forwards() && std::exchange(refreshed_port_, &port) != &port)
    port.refresh_shard_time();
  const MonotonicTime deadline = now + kMaxTurnDuration;
  if (session.trace) [[unlikely]] {
    RequestTracer::begin_turn(session, now);
  }
  if (session.is_blocked()) [[unlikely]] {
    session.get_executor().continue_blocked_command();
    now = host_.read_clock();
  }
  std::size_t index = turn.first_request_index;
  for (; index < turn.end_request_index && now < deadline && session.can_execute(); ++index) {
    if (index >= prefetched_request_count_) prefetch_keys(index);
    const ParsedRequest& request = requests_[index];
    const commands::Arguments arguments(arguments_.data() + request.first_argument_index,
                                        request.argument_count);
    const bool is_marked = session.get_input().is_marked(request.byte_count);
    if (!is_marked) {
      session.forget_earlier_waits();
    } else if (session.get_wait_limit().is_overdue() &&
               session.try_shed_request(request.spec, arguments)) {
      session.get_input().consume(request.byte_count);
      return shed_requests(session, now);
    }
    ClientRequest client_request{request.spec, arguments,
                                 request.location ? &*request.location : nullptr,
                                 session.get_input().peek(request.byte_count)};
    const bool is_consumed = arguments.empty() ? session.execute_large_request(now)
                                               : session.execute_request(client_request, now);
    if (!is_consumed) {
      // Clock samples that are requested from now on also serve the requests behind this one.
      if (!is_marked) session.get_input().mark_bytes();
      break;
    }
    session.get_input().consume(request.byte_count);
  }
  if (now >= deadline) refreshed_port_ = nullptr;
  const bool is_complete = index == turn.end_request_index;
  if (is_complete && turn.next_status == resp::ParseStatus::kError && session.can_execute()) {
    session.reject_input();
  }
  const bool is_input_exhausted = is_complete && turn.next_status == resp::ParseStatus::kIncomplete;
  if (session.trace) [[unlikely]] {
    tracer_.finish_turn(session, is_input_exhausted);
  }
  session.finish_turn(is_input_exhausted);
}

// Replaces the rest of a turn. A refusal needs no key, and the session keeps its position in the
// queue until it has caught up.
void RequestScheduler::shed_requests(Session& session, MonotonicTime& now) {
  RequestBuffer& input = session.get_input();
  input.rewind();
  std::vector<std::string_view> arguments;
  for (std::size_t count = 0; count < kMaxShedRequestCount && session.can_execute(); ++count) {
    arguments.clear();
    const resp::ParseResult result = input.parse_next(arguments);
    if (arguments.empty() || !input.is_marked(result.byte_count) ||
        !session.try_shed_request(table_.resolve_command(arguments), arguments)) {
      break;
    }
    input.consume(result.byte_count);
  }
  if (input.is_marked(1)) {
    session.ready_hook.unlink();
    select_queue(session).push_front(session);
  }
  now = host_.read_clock();
  if (session.trace) tracer_.finish_turn(session, /*is_input_exhausted=*/false);
  session.finish_turn(/*is_input_exhausted=*/false);
}

void RequestScheduler::prefetch_keys(std::size_t first_request_index) {
  // A window includes a remainder that would be too short to overlap its cache misses.
  const std::size_t remaining_count = requests_.size() - first_request_index;
  const std::size_t window_size =
      remaining_count < kPrefetchRequestCount * 3 / 2 ? remaining_count : kPrefetchRequestCount;
  prefetched_request_count_ = first_request_index + window_size;
  store::KeyPrefetcher& prefetcher = store::get_key_prefetcher();
  for (const ParsedRequest& request :
       std::span(requests_).subspan(first_request_index, window_size)) {
    store::Database* const database =
        request.shard == nullptr ? nullptr : request.shard->find_database();
    if (database == nullptr) continue;
    const store::DatabaseState& state = database->get_state();
    const commands::Arguments arguments(arguments_.data() + request.first_argument_index,
                                        request.argument_count);
    if (request.location) [[likely]] {
      guess_member(*request.spec, arguments, prefetcher.add_lookup(state, *request.location));
      continue;
    }
    for (const std::string_view key : get_script_keys(*request.spec, arguments)) {
      prefetcher.add_lookup(state, store::locate_key(key));
    }
  }
  prefetcher.prefetch_all();
}

}  // namespace keelkv::server
