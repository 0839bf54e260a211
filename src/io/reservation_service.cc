#include "io/reservation_service.h"

#include <map>

namespace keelkv::io {
namespace {

constexpr std::size_t kMaxQueuedBytes = kMiB;

struct ReservationService {
  // The node's previous channel may be half open, so the new one replaces it.
  void accept_channel(const std::string& node, std::unique_ptr<PeerChannel> channel) {
    channel->set_callbacks(
        {.handle_frame = [this, node](std::string_view frame) { answer_request(node, frame); },
         .handle_close = [this, node](const Error&) { channels.erase(node); }});
    channels[node] = std::move(channel);
  }

  void answer_request(const std::string& node, std::string_view frame) {
    PeerChannel& channel = *channels.at(node);
    const Result<ReservationRequest> request = decode<ReservationRequest>(frame);
    if (!request || channel.get_queued_bytes() > kMaxQueuedBytes) {
      channels.erase(node);
      return;
    }
    const auto decide = [&] {
      return ledger.handle_request(*request, get_capacity(), MonotonicClock::now());
    };
    ReservationDecision decision = decide();
    if (reclaim_pages && decision == ReservationDecision::kRefused) {
      reclaim_pages();
      decision = decide();
    }
    channel.send_message(ReservationReply{request->id, request->total_bytes, decision});
    if (free_memory && decision == ReservationDecision::kContended)
      free_memory(request->total_bytes);
  }

  std::function<ReservationLedger::Capacity()> get_capacity;
  std::function<void(std::uint64_t)> free_memory;
  std::function<void()> reclaim_pages;
  ReservationLedger ledger;
  std::map<std::string, std::unique_ptr<PeerChannel>> channels;
};

}  // namespace

PeerListener::Service make_reservation_service(
    std::function<ReservationLedger::Capacity()> get_capacity,
    std::function<void(std::uint64_t)> free_memory, std::function<void()> reclaim_pages) {
  auto service = std::make_shared<ReservationService>();
  service->get_capacity = std::move(get_capacity);
  service->free_memory = std::move(free_memory);
  service->reclaim_pages = std::move(reclaim_pages);
  return [service](const PeerHello& hello, std::unique_ptr<PeerChannel> channel) {
    service->accept_channel(hello.source_node, std::move(channel));
  };
}

}  // namespace keelkv::io
