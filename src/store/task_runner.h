#pragma once

#include <functional>

namespace keelkv::store {

using BackgroundTask = std::move_only_function<void()>;

// Runs a task, and then destroys it, on another thread.
using TaskRunner = std::function<void(BackgroundTask task)>;

}  // namespace keelkv::store
