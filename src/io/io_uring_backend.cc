// Moves socket bytes through io_uring: one multishot receive per socket into a shared buffer ring,
// and one system call for all the sends of a flush. Other descriptors stay on epoll, which the ring
// polls.
#include <liburing.h>
#include <poll.h>

#include <span>
#include <thread>

#include "base/check.h"
#include "base/types.h"
#include "io/backend.h"
#include "io/socket.h"

namespace keelkv::io {
namespace {

constexpr unsigned kSubmissionEntries = 512;
constexpr unsigned kCompletionEntries = 8192;
// The ring bounds the input of one iteration. A receive that finds it empty is submitted again.
constexpr unsigned kBufferCount = 256;
constexpr std::size_t kBufferBytes = 16 * kKiB;
constexpr int kBufferGroup = 0;
constexpr Duration kAllocationRetryDelay = 1ms;

// Stored in the low bits of a request's user data, beside the address of its socket.
enum Operation : std::uint64_t { kIgnore, kReceive, kSend, kPollWatchers };
constexpr std::uint64_t kOperationMask = 3;

// After EAGAIN the kernel could not allocate a request, which stays queued. After EBUSY it holds
// completions that did not fit into the ring. Any other error of io_uring_enter(2) means that the
// ring is misused or has dropped a completion.
void check_enter_result(int result) {
  KEELKV_CHECK(
      result >= 0 || result == -EINTR || result == -ETIME || result == -EAGAIN || result == -EBUSY,
      "io_uring_enter failed with errno {}", -result);
}

class IoUringBackend final : public Backend {
 public:
  ~IoUringBackend() override;

  Status initialize();

  std::unique_ptr<Socket> make_socket() override;
  bool wait_for_events(Duration timeout) override;
  void dispatch_events() override;
  void submit_sends() override;

  io_uring_sqe& get_submission_entry();
  // Returns once the kernel has consumed every queued request.
  void submit();

 private:
  struct Completion {
    std::uint64_t user_data = 0;
    int result = 0;
    std::uint32_t flags = 0;
  };

  struct Buffers {
    alignas(4096) std::array<io_uring_buf, kBufferCount> ring;
    std::array<std::array<char, kBufferBytes>, kBufferCount> data;
  };

  void collect_completions();
  void dispatch_completion(const Completion& completion);
  void provide_buffer(std::uint16_t id);

  io_uring ring_{};
  bool is_initialized_ = false;
  bool is_enabled_ = false;
  bool is_polling_watchers_ = false;
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  std::uint16_t buffer_ring_tail_ = 0;
  std::vector<Completion> completions_;
};

class IoUringSocket final : public Socket {
 public:
  explicit IoUringSocket(IoUringBackend& backend) : Socket(backend), ring_(backend) {}

  void complete_receive(int result, bool has_more, const char* buffer) {
    if (!has_more) {
      is_receive_pending_ = false;
      if (std::exchange(is_cancel_pending_, false)) schedule_notification();
    }
    if (!is_open()) return;
    if (result > 0) {
      handle_received(std::string_view(buffer, result));
    } else if (result == 0) {
      handle_end_of_input();
    } else if (result != -ENOBUFS && result != -ECANCELED) {
      fail(-result, "receive");
    }
    if (is_open()) update_receiving();
  }

  void complete_send(int result) {
    is_send_pending_ = false;
    if (!is_open()) return;
    if (result < 0) {
      fail(-result, "send");
      return;
    }
    handle_sent(result);
    if (!get_unsent().empty()) start_sending();
  }

 private:
  std::uint64_t make_user_data(Operation operation) const {
    return reinterpret_cast<std::uint64_t>(this) | operation;
  }

  bool has_pending_operation() const override { return is_receive_pending_ || is_send_pending_; }

  void update_receiving() override {
    if (should_receive() && !is_receive_pending_) {
      io_uring_sqe& entry = ring_.get_submission_entry();
      io_uring_prep_recv_multishot(&entry, get_descriptor(), nullptr, 0, 0);
      entry.flags |= IOSQE_BUFFER_SELECT;
      entry.buf_group = kBufferGroup;
      entry.user_data = make_user_data(kReceive);
      is_receive_pending_ = true;
    } else if (!should_receive() && is_receive_pending_ && !is_cancel_pending_) {
      cancel(kReceive);
      is_cancel_pending_ = true;
    }
  }

  void start_sending() override {
    const std::string_view bytes = get_unsent().substr(0, get_max_send_bytes());
    io_uring_sqe& entry = ring_.get_submission_entry();
    io_uring_prep_send(&entry, get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    entry.user_data = make_user_data(kSend);
    is_send_pending_ = true;
  }

  void stop_io() override {
    if (is_receive_pending_) cancel(kReceive);
    if (is_send_pending_) cancel(kSend);
    // Queued requests name the descriptor by its number, which is about to be reused.
    ring_.submit();
  }

  void cancel(Operation operation) {
    io_uring_sqe& entry = ring_.get_submission_entry();
    io_uring_prep_cancel64(&entry, make_user_data(operation), 0);
    entry.user_data = kIgnore;
  }

  IoUringBackend& ring_;
  bool is_receive_pending_ = false;
  bool is_cancel_pending_ = false;
  bool is_send_pending_ = false;
};

IoUringSocket& get_socket(std::uint64_t user_data) {
  return *reinterpret_cast<IoUringSocket*>(user_data & ~kOperationMask);
}

IoUringBackend::~IoUringBackend() {
  if (is_initialized_) io_uring_queue_exit(&ring_);
}

Status IoUringBackend::initialize() {
  // Completions are processed only inside this thread's own io_uring_enter calls. The ring starts
  // disabled, because the thread that enables it becomes the only one that may submit.
  io_uring_params parameters{.cq_entries = kCompletionEntries,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_R_DISABLED};
  if (const int result = io_uring_queue_init_params(kSubmissionEntries, &ring_, &parameters);
      result < 0) {
    return make_system_error(-result, "io_uring_setup");
  }
  is_initialized_ = true;
  buffers_->ring = {};
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uint64_t>(&buffers_->ring),
                                .ring_entries = kBufferCount,
                                .bgid = kBufferGroup};
  if (const int result = io_uring_register_buf_ring(&ring_, &registration, 0); result < 0) {
    return make_system_error(-result, "io_uring_register_buf_ring");
  }
  for (unsigned id = 0; id < kBufferCount; ++id) provide_buffer(static_cast<std::uint16_t>(id));
  return {};
}

std::unique_ptr<Socket> IoUringBackend::make_socket() {
  return std::make_unique<IoUringSocket>(*this);
}

io_uring_sqe& IoUringBackend::get_submission_entry() {
  if (!std::exchange(is_enabled_, true)) {
    KEELKV_CHECK(io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0) == 0);
  }
  if (io_uring_sq_space_left(&ring_) == 0) submit();
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  KEELKV_CHECK(entry != nullptr, "the kernel accepts no io_uring submission");
  return *entry;
}

void IoUringBackend::submit() {
  while (io_uring_sq_ready(&ring_) > 0) {
    const int result = io_uring_submit(&ring_);
    check_enter_result(result);
    if (result == -EAGAIN) std::this_thread::sleep_for(kAllocationRetryDelay);
  }
}

bool IoUringBackend::wait_for_events(Duration timeout) {
  // A single-shot poll, submitted again after each dispatch, keeps epoll's level triggering.
  if (!std::exchange(is_polling_watchers_, true)) {
    io_uring_sqe& entry = get_submission_entry();
    io_uring_prep_poll_add(&entry, get_epoll_descriptor(), POLLIN);
    entry.user_data = kPollWatchers;
  }
  int result = -EINTR;
  if (timeout > Duration::zero() && completions_.empty()) {
    __kernel_timespec limit{timeout / 1s, (timeout % 1s).count()};
    io_uring_cqe* first = nullptr;
    result = io_uring_submit_and_wait_timeout(&ring_, &first, 1, &limit, nullptr);
  }
  if (result == -EINTR) result = io_uring_submit_and_get_events(&ring_);
  check_enter_result(result);
  collect_completions();
  return !completions_.empty();
}

// Completes sends, which runs no callback, and keeps the rest for dispatch_events().
void IoUringBackend::collect_completions() {
  std::array<io_uring_cqe*, 64> entries{};
  while (io_uring_cq_ready(&ring_) > 0) {
    const unsigned count = io_uring_peek_batch_cqe(&ring_, entries.data(), entries.size());
    for (const io_uring_cqe* entry : std::span(entries.data(), count)) {
      const std::uint64_t operation = entry->user_data & kOperationMask;
      if (operation == kSend) {
        get_socket(entry->user_data).complete_send(entry->res);
      } else if (operation != kIgnore) {
        completions_.push_back({entry->user_data, entry->res, entry->flags});
      }
    }
    io_uring_cq_advance(&ring_, count);
  }
}

void IoUringBackend::dispatch_events() {
  // A callback that flushes may append completions.
  for (std::size_t index = 0; index < completions_.size(); ++index) {
    dispatch_completion(Completion(completions_[index]));
  }
  completions_.clear();
}

void IoUringBackend::dispatch_completion(const Completion& completion) {
  if (completion.user_data == kPollWatchers) {
    is_polling_watchers_ = false;
    wait_for_watchers({});
    dispatch_watcher_events();
    return;
  }
  const auto buffer_id = static_cast<std::uint16_t>(completion.flags >> IORING_CQE_BUFFER_SHIFT);
  get_socket(completion.user_data)
      .complete_receive(completion.result, (completion.flags & IORING_CQE_F_MORE) != 0,
                        buffers_->data[buffer_id].data());
  if ((completion.flags & IORING_CQE_F_BUFFER) != 0) provide_buffer(buffer_id);
}

void IoUringBackend::submit_sends() {
  if (io_uring_sq_ready(&ring_) == 0) return;
  submit();
  collect_completions();
}

// The ring's tail overlays the last field of its first entry. liburing's helpers are not used,
// because the flexible array of io_uring_buf_ring has another offset in C++ in some kernel headers.
void IoUringBackend::provide_buffer(std::uint16_t id) {
  io_uring_buf& entry = buffers_->ring[buffer_ring_tail_++ % kBufferCount];
  entry.addr = reinterpret_cast<std::uint64_t>(buffers_->data[id].data());
  entry.len = kBufferBytes;
  entry.bid = id;
  std::atomic_ref(buffers_->ring[0].resv).store(buffer_ring_tail_, std::memory_order_release);
}

}  // namespace

Result<std::unique_ptr<Backend>> make_io_uring_backend() {
  auto backend = std::make_unique<IoUringBackend>();
  KEELKV_RETURN_IF_ERROR(backend->initialize());
  return backend;
}

}  // namespace keelkv::io
