#include "simulation/simulated_links.h"

namespace keelkv::simulation {

class SimulatedLinks::Link final : public server::Link, public std::enable_shared_from_this<Link> {
 public:
  using FrameSender = std::function<void(std::string_view)>;

  Link(Thread& thread, const Acceptor& acceptor, FrameSender send_frame)
      : server::Link(acceptor), thread_(thread), send_frame_(std::move(send_frame)) {}

  void set_frame_sender(FrameSender send_frame) { send_frame_ = std::move(send_frame); }

  void mark_as_local() { is_local_ = true; }
  bool is_local() const override { return is_local_; }

  void receive_frame(std::string_view frame) {
    if (const Status status = handle_frame(frame); !status) {
      thread_.get_scheduler().report_violation("{}", status.error().message);
    }
  }

 private:
  void schedule_flush() override {
    Scheduler& scheduler = thread_.get_scheduler();
    const Duration delay = scheduler.draw_stall(0.05) ? scheduler.draw_duration({}, 5ms) : 5us;
    thread_.schedule(delay, [self = weak_from_this()] {
      if (const auto link = self.lock()) link->flush();
    });
  }

  void flush() {
    flush_items(send_frame_);
    const bool is_congested = thread_.get_scheduler().draw_stall(0.05);
    set_queued_bytes(is_congested ? kGiB : 0);
    if (is_congested) schedule_flush();
  }

  Thread& thread_;
  FrameSender send_frame_;
  bool is_local_ = false;
};

SimulatedLinks::SimulatedLinks(Cluster& cluster, SimulatedDataNode& node,
                               server::Link::Acceptor acceptor)
    : cluster_(cluster),
      node_(node),
      acceptor_(std::move(acceptor)),
      environment_(cluster.get_network(), node.get_worker(), {node.get_name(), node.get_site()}),
      local_gateway_end_(std::make_shared<Link>(
          node.get_worker(), nullptr,
          [this](std::string_view frame) { local_primary_end_->receive_frame(frame); })),
      local_primary_end_(std::make_shared<Link>(
          node.get_worker(), acceptor_,
          [this](std::string_view frame) { local_gateway_end_->receive_frame(frame); })) {
  local_gateway_end_->mark_as_local();
  environment_.disable_message_faults();
  environment_.set_handler(*this);
  environment_.start_listening();
  for (const auto& peer : cluster.get_data_nodes()) {
    if (peer.get() != &node) find_link(peer->get_name());
  }
}

SimulatedLinks::~SimulatedLinks() = default;

server::Link* SimulatedLinks::find_link(const std::string& node_name) {
  if (node_name == node_.get_name()) return local_gateway_end_.get();
  const auto peer =
      std::ranges::find(cluster_.get_data_nodes(), node_name, &SimulatedDataNode::get_name);
  const log::ConnectionId connection = environment_.connect({node_name, (*peer)->get_site()});
  outgoing_connections_[node_name] = connection;
  const auto entry = links_.find(connection);
  return entry == links_.end() ? nullptr : entry->second.get();
}

// The last frames before the close are delayed beyond the start of the next stream.
void SimulatedLinks::abandon_random_connection() {
  Scheduler& scheduler = cluster_.get_scheduler();
  const log::ConnectionId connection =
      std::next(outgoing_connections_.begin(), scheduler.draw_index(outgoing_connections_.size()))
          ->second;
  if (!links_.contains(connection) || !abandoned_connections_.insert(connection).second) return;
  const auto frames = std::make_shared<std::vector<std::string>>();
  links_[connection]->set_frame_sender(
      [frames](std::string_view frame) { frames->emplace_back(frame); });
  node_.get_worker().schedule(30ms, [=, this, link = std::weak_ptr(links_[connection])] {
    abandoned_connections_.erase(connection);
    if (link.expired()) return;
    links_.erase(connection);
    environment_.abandon_connection(connection, std::move(*frames), 100ms);
  });
}

SimulatedLinks::Link& SimulatedLinks::add_link(log::ConnectionId connection,
                                               const server::Link::Acceptor& acceptor) {
  const auto send_frame = [=, this](std::string_view frame) {
    environment_.send(connection, frame, {});
  };
  return *(links_[connection] = std::make_shared<Link>(node_.get_worker(), acceptor, send_frame));
}

void SimulatedLinks::handle_connected(log::ConnectionId connection) { add_link(connection, {}); }

void SimulatedLinks::handle_message(log::ConnectionId connection, std::string_view bytes) {
  const auto entry = links_.find(connection);
  (entry == links_.end() ? add_link(connection, acceptor_) : *entry->second).receive_frame(bytes);
}

}  // namespace keelkv::simulation
