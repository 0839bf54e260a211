#pragma once

#include "io/prometheus.h"
#include "router/router.h"

namespace keelkv::router {

// docs/operators/monitoring.md lists these metrics.
io::MetricSet collect_metrics(const Router& router);

}  // namespace keelkv::router
