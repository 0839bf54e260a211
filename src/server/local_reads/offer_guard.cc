#include "server/local_reads/offer_guard.h"

#include "base/injection.h"
#include "server/executor/port_executor.h"

namespace keelkv::server {
namespace {

// A holder whose acknowledgements arrive after the commit this often in a row has no usable route.
constexpr int kMaxLateCount = 16;
// The reply to an earlier request waits for the acknowledgement of its marks.
constexpr std::size_t kMaxAnnouncedRequestCount = 256;

}  // namespace

class OfferGuard::RemoteHolder final : public StreamEnd {
 public:
  explicit RemoteHolder(Gateway& gateway) : gateway_(gateway) {}

  Lsn get_acknowledged_lsn(HolderId holder_id) const {
    return holder_id == id_ ? acknowledged_lsn_ : Lsn();
  }
  bool has_announcement(HolderId holder_id, std::uint64_t number) const {
    return holder_id == announced_id_ && number <= last_announcement_number_ &&
           (number >= first_announcement_number_ ||
            reach_injection_point("bug_count_acknowledgement_of_later_announcement"));
  }
  // Returns true after every kMaxLateCount calls without a timely acknowledgement between them.
  bool record_lateness(Lsn lsn) {
    late_lsn_ = lsn;
    return ++late_count_ % kMaxLateCount == 0;
  }

 private:
  bool handle_stream_item(const Item& item) override {
    if (item.type == ItemType::kAnnouncementAcknowledged) {
      const bool is_same_holder = std::exchange(announced_id_, item.sequence) == item.sequence;
      if (std::exchange(last_announcement_number_, item.value) + 1 != item.value || !is_same_holder)
        first_announcement_number_ = item.value;
      gateway_.handle_member_acknowledgement();
      return true;
    }
    if (item.type != ItemType::kMarksAcknowledged) return false;
    id_ = item.sequence;
    acknowledged_lsn_ = item.value;
    if (acknowledged_lsn_ > std::max(late_lsn_, gateway_.get_commit_lsn())) late_count_ = 0;
    gateway_.handle_member_acknowledgement();
    return true;
  }
  void handle_end(bool /*is_closed_by_peer*/) override {}

  Gateway& gateway_;
  HolderId id_ = 0;
  Lsn acknowledged_lsn_ = 0;
  // The holder with this ID has acknowledged every announcement of this range.
  HolderId announced_id_ = 0;
  std::uint64_t first_announcement_number_ = 0;
  std::uint64_t last_announcement_number_ = 0;
  Lsn late_lsn_ = 0;
  std::uint64_t late_count_ = 0;
};

OfferGuard::OfferGuard(PortExecutor& port, const PromiseHolder& local_holder)
    : port_(port), local_holder_(local_holder) {}

OfferGuard::~OfferGuard() = default;

void OfferGuard::set_conditions(std::vector<OfferCondition> conditions) {
  conditions_ = std::move(conditions);
  for (const OfferCondition& condition : conditions_) {
    if (condition.node_name == port_.get_context().node_name) continue;
    std::unique_ptr<RemoteHolder>& holder = remote_holders_[condition.node_name];
    if (!holder) holder = std::make_unique<RemoteHolder>(port_.get_gateway());
    if (Link* link = holder->is_open() ? nullptr : port_.find_link(condition.node_name))
      holder->open_stream(*link, ItemType::kOpenAcknowledgementStream,
                          port_.find_shard()->get_id());
  }
}

Lsn OfferGuard::get_cleared_lsn() const {
  Lsn lsn = log::kNoCommitLimit;
  if (reach_injection_point("bug_release_uncleared_early_reply")) return lsn;
  for (const OfferCondition& condition : conditions_)
    lsn = std::min(lsn, get_cleared_lsn(condition));
  return lsn;
}

Lsn OfferGuard::get_cleared_lsn(const OfferCondition& condition) const {
  const RemoteHolder* const holder = find_remote_holder(condition);
  return std::max(condition.cleared_lsn,
                  holder == nullptr ? local_holder_.get_acknowledged_lsn(condition.holder_id)
                                    : holder->get_acknowledged_lsn(condition.holder_id));
}

OfferGuard::RemoteHolder* OfferGuard::find_remote_holder(const OfferCondition& condition) const {
  const auto entry = remote_holders_.find(condition.node_name);
  return entry == remote_holders_.end() ? nullptr : entry->second.get();
}

HolderId OfferGuard::record_late_acknowledgement(Lsn commit_lsn) {
  for (const OfferCondition& condition : conditions_) {
    RemoteHolder* const holder = find_remote_holder(condition);
    if (holder != nullptr && get_cleared_lsn(condition) < commit_lsn &&
        holder->record_lateness(commit_lsn)) {
      return condition.holder_id;
    }
  }
  return 0;
}

void OfferGuard::close_streams() {
  conditions_.clear();
  remote_holders_.clear();
}

// --- Announcements ---

void OfferGuard::announce_request(SessionIndex relay_index, RequestTag tag, Slot slot) {
  Gateway& gateway = port_.get_gateway();
  if (announced_requests_.size() == kMaxAnnouncedRequestCount) announced_requests_.pop_front();
  announced_requests_.emplace_back(relay_index, tag);
  gateway.send_item({.type = ItemType::kAnnouncedRequest, .value = ++announcement_count_});
  for (const OfferCondition& condition : conditions_) {
    if (RemoteHolder* holder = find_remote_holder(condition))
      holder->send_item(
          {ItemType::kAnnouncement, slot, announcement_count_, gateway.get_fence_lsn()});
  }
}

bool OfferGuard::is_write_covered(SessionIndex relay_index, RequestTag tag, Lsn lsn) const {
  const auto request = std::find(announced_requests_.rbegin(), announced_requests_.rend(),
                                 std::pair(relay_index, tag));
  if (request == announced_requests_.rend()) return false;
  const std::uint64_t number = announcement_count_ - (request - announced_requests_.rbegin());
  return std::ranges::all_of(conditions_, [&](const OfferCondition& condition) {
    const RemoteHolder* const holder = find_remote_holder(condition);
    const Lsn cleared_lsn = get_cleared_lsn(condition);
    return cleared_lsn >= lsn ||
           (holder != nullptr && cleared_lsn >= ordering_lsn_ &&
            (holder->has_announcement(condition.holder_id, number) ||
             reach_injection_point("bug_cover_write_without_acknowledgement")));
  });
}

}  // namespace keelkv::server
