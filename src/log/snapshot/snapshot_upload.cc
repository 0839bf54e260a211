#include <algorithm>
#include <list>
#include <set>

#include "base/checksum.h"
#include "base/injection.h"
#include "base/logging.h"
#include "log/snapshot/bulk_messages.h"
#include "log/snapshot/snapshot_client.h"

namespace keelkv::log {
namespace {

constexpr std::size_t kRequiredSiteCount = 2;
// The limit applies to each member. The kernel's socket buffer covers the round trip.
constexpr std::size_t kMaxQueuedBytes = 256 * kKiB;
// The last member may lag by this much, which exceeds the socket buffers. The upload then runs at
// the pace of the other two in between, and so measures how much the last one delays it.
constexpr std::size_t kMaxStragglerQueuedBytes = 16 * kMiB;
// A growing queue takes over twice its size, and is outside the node's memory budget.
constexpr std::uint64_t kNodeBytesPerQueuedByte = 256;
constexpr Duration kQuorumTimeout = 60s;

// This is how long the upload waits for the last member once two sites are ready.
constexpr Duration kStragglerTimeout = 3s;
// This applies to a member whose queue is full before it has connected.
constexpr Duration kConnectTimeout = 1s;

// A member reads the whole snapshot back before it answers StoreUpload.
constexpr std::uint64_t kMinVerifiedBytesPerSecond = 10 * kMiB;

}  // namespace

class SnapshotUpload::Implementation {
 public:
  Implementation(const io::PeerContext& context, const std::vector<io::PeerAddress>& addresses,
                 ShardId shard, std::uint64_t max_memory_bytes)
      : shard_(shard),
        max_straggler_bytes_(std::clamp<std::uint64_t>(max_memory_bytes / kNodeBytesPerQueuedByte,
                                                       kMaxQueuedBytes, kMaxStragglerQueuedBytes)) {
    for (const io::PeerAddress& address : addresses) connect_member(context, address);
    broadcast_request(BeginUpload{shard});
  }

  Status add_section(std::uint64_t tag, std::string_view bytes) {
    broadcast_request(UploadSection{tag, compute_checksum(bytes), bytes});
    uploaded_bytes_ += bytes.size();
    loop_.flush_streams();
    const auto is_drained = [](const Member& member) {
      return member.channel->get_queued_bytes() <= kMaxQueuedBytes;
    };
    // A member that is the last to connect may still be one of the two fastest.
    const auto may_stay_behind = [this](const Member& member) {
      return member.channel->get_queued_bytes() <= max_straggler_bytes_;
    };
    if (!wait_for_quorum(kQuorumTimeout, is_drained)) return remove_members_unless(is_drained);
    if (std::ranges::all_of(members_, [&](const Member& member) {
          return !member.channel || may_stay_behind(member);
        })) {
      return require_continuation();
    }
    const auto is_connecting = [](const Member& member) {
      return member.channel && !member.has_connected;
    };
    loop_.run_until([&] { return std::ranges::none_of(members_, is_connecting); },
                    MonotonicClock::now() + kConnectTimeout);
    // Only a finished snapshot frees disk space, so a straggler may at most double its duration.
    const MonotonicTime now = MonotonicClock::now();
    const Duration productive_duration = now - start_time_ - straggler_duration_;
    wait_for_stragglers(
        std::min(kStragglerTimeout, kStragglerTimeout + productive_duration - straggler_duration_),
        is_drained);
    straggler_duration_ += MonotonicClock::now() - now;
    return remove_members_unless(is_drained);
  }

  Status publish(const SnapshotDescription& description) {
    broadcast_request(StoreUpload{description});
    const Duration verify_timeout = 1s * (uploaded_bytes_ / kMinVerifiedBytesPerSecond);
    KEELKV_RETURN_IF_ERROR(wait_for_responses(1, kQuorumTimeout + verify_timeout));
    reach_injection_point("snapshot_stored_before_trim");
    broadcast_request(TrimLog{shard_, description.lsn});
    return wait_for_responses(2, kQuorumTimeout);
  }

 private:
  struct Member {
    io::PeerAddress address;
    std::unique_ptr<io::PeerChannel> channel;  // It is null once the member is left out.
    bool has_connected = false;
    int response_count = 0;
  };

  using Predicate = std::function<bool(const Member&)>;

  void connect_member(const io::PeerContext& context, const io::PeerAddress& address) {
    Member& member = members_.emplace_back(Member{.address = address});
    io::PeerChannel::Callbacks callbacks{
        .handle_frame = [this, &member](std::string_view frame) { handle_response(member, frame); },
        .handle_close = [this, &member](const Error& error) { remove_member(member, error); },
        .handle_open = [&member] { member.has_connected = true; }};
    member.channel = std::make_unique<io::PeerChannel>(loop_, context, get_bulk_address(address),
                                                       kBulkService, std::move(callbacks),
                                                       /*idle_timeout=*/Duration::zero());
  }

  void handle_response(Member& member, std::string_view frame) {
    if (const auto response = decode_response<std::monostate>(frame)) {
      ++member.response_count;
    } else {
      has_competitor_ |= response.error().code == ErrorCode::kAlreadyExists;
      remove_member(member, response.error());
    }
  }

  void remove_member(Member& member, const Error& error) {
    failures_ += fmt::format("; {:?}: {}", member.address.node, error.message);
    log_debug("shard {}: snapshot upload continues without {:?}: {}", shard_, member.address.node,
              error.message);
    member.channel.reset();
  }

  void broadcast_request(const BulkRequest& request) {
    for (Member& member : members_) {
      if (member.channel) member.channel->send_message(request);
    }
  }

  std::size_t count_sites(const Predicate& is_ready = [](const Member&) { return true; }) const {
    std::set<std::string_view> sites;
    for (const Member& member : members_) {
      if (member.channel && is_ready(member)) sites.insert(member.address.site);
    }
    return sites.size();
  }

  Status require_sites(std::size_t site_count) const {
    if (count_sites() >= site_count) return {};
    return make_error(ErrorCode::kUnavailable, "fewer than {} sites accept the snapshot{}",
                      kRequiredSiteCount, failures_);
  }

  // Returns whether two sites have become ready, or the only one that is left.
  bool wait_for_quorum(Duration timeout, const Predicate& is_ready) {
    const auto has_enough_sites = [&] {
      return count_sites(is_ready) >= std::min(count_sites(), kRequiredSiteCount);
    };
    loop_.run_until(has_enough_sites, MonotonicClock::now() + timeout);
    return has_enough_sites();
  }

  void wait_for_stragglers(Duration timeout, const Predicate& is_ready) {
    const auto is_awaited = [&](const Member& member) {
      return member.channel && member.has_connected && !is_ready(member);
    };
    loop_.run_until([&] { return std::ranges::none_of(members_, is_awaited); },
                    MonotonicClock::now() + timeout);
  }

  Status remove_members_unless(const Predicate& is_ready) {
    for (Member& member : members_) {
      if (member.channel && !is_ready(member)) {
        remove_member(member, {ErrorCode::kTimeout, "no progress"});
      }
    }
    return require_continuation();
  }

  // The upload continues with a single site, because a forced recovery can adopt that snapshot.
  // Beside a competitor it does not, because the members would then stay on different snapshots.
  Status require_continuation() const {
    return require_sites(has_competitor_ ? kRequiredSiteCount : 1);
  }

  Status wait_for_responses(int count, Duration timeout) {
    const auto has_responded = [count](const Member& member) {
      return member.response_count >= count;
    };
    if (wait_for_quorum(timeout, has_responded))
      wait_for_stragglers(kStragglerTimeout, has_responded);
    KEELKV_RETURN_IF_ERROR(remove_members_unless(has_responded));
    return require_sites(kRequiredSiteCount);
  }

  ShardId shard_;
  const std::size_t max_straggler_bytes_;
  std::uint64_t uploaded_bytes_ = 0;
  const MonotonicTime start_time_ = MonotonicClock::now();
  Duration straggler_duration_{};  // The sections have waited this long for the last member.
  bool has_competitor_ = false;  // A member has refused, because it is receiving another snapshot.
  std::string failures_;
  io::EventLoop loop_;
  std::list<Member> members_;
};

SnapshotUpload::SnapshotUpload(const io::PeerContext& context,
                               const std::vector<io::PeerAddress>& members, ShardId shard,
                               std::uint64_t max_memory_bytes)
    : implementation_(std::make_unique<Implementation>(context, members, shard, max_memory_bytes)) {
}

SnapshotUpload::~SnapshotUpload() = default;

Status SnapshotUpload::add_section(std::uint64_t tag, std::string_view bytes) {
  if (bytes.size() > kMaxSnapshotSectionBytes) {
    return make_error(ErrorCode::kInvalidArgument, "section size {} exceeds the limit of {} bytes",
                      bytes.size(), kMaxSnapshotSectionBytes);
  }
  return implementation_->add_section(tag, bytes);
}

Status SnapshotUpload::publish(const SnapshotDescription& description) {
  return implementation_->publish(description);
}

}  // namespace keelkv::log
