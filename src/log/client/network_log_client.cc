#include "log/client/network_log_client.h"

#include <pthread.h>

#include "base/random.h"
#include "log/client/lease_keeper.h"

namespace keelkv::log {
namespace {

// Each batch costs the worker three sends, and each log node an entry for each shard.
constexpr Duration kBatchInterval = 300us;

}  // namespace

LeaseThread::LeaseThread(io::PeerContext context, LeaseDurationRange durations)
    : thread_([this, context = std::move(context), durations] {
        pthread_setname_np(pthread_self(), "lease-keeper");
        PeerEnvironment environment(loop_, context);
        LeaseKeeper keeper(durations, environment, lease_table_);
        environment.set_handler(keeper);
        loop_.run();
      }) {}

LeaseThread::~LeaseThread() { loop_.stop(); }

NetworkLogClient::NetworkLogClient(io::EventLoop& loop, io::PeerContext context,
                                   LogClientOptions options, LeaseTable& lease_table)
    : environment_(loop, std::move(context), kBatchInterval),
      client_(LogClient::create(std::move(options), environment_, lease_table,
                                generate_random_integer())),
      feed_deferrer_(loop.get_background_scheduler(), environment_, *client_) {
  environment_.set_handler(feed_deferrer_);
}

}  // namespace keelkv::log
