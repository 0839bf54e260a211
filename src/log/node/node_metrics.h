#pragma once

#include <string>

#include "base/histogram.h"
#include "log/node/node_resources.h"
#include "log/node/node_status.h"

namespace keelkv::log {

struct MetricSources {
  DiskStorage& storage;
  const LogService& service;
  const Histogram& sync_latency;
  const BackgroundCounters& counters;
  const LogNodeStatus& status;
  std::string node_name;
  std::string site;
};

// Returns the node's metrics in the Prometheus text format. Runs on the event loop.
std::string render_metrics(const MetricSources& sources);

}  // namespace keelkv::log
