// Exports what `keelkv cluster status` shows as metrics. The number of series depends only on the
// number of sites.
#pragma once

#include "control/diagnosis.h"
#include "io/prometheus.h"

namespace keelkv::control {

// Returns the reporting node's round trips to the sites. An observer adds the cluster's state,
// because only its view is current without further messages; see StatusExchange.
io::MetricSet collect_cluster_metrics(const ClusterState& state, const std::string& reporting_site);

}  // namespace keelkv::control
