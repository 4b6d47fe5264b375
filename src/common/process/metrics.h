// Registration of Prometheus metrics. Look a metric up once and keep the reference.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <string>

namespace nyala {

using MetricRegistry = prometheus::Registry;

/// Each returns the metric `name`, creating it if necessary. Thread-safe.
prometheus::Counter& get_counter(MetricRegistry& registry, const std::string& name,
                                 const std::string& help);
prometheus::Gauge& get_gauge(MetricRegistry& registry, const std::string& name,
                             const std::string& help);
/// A histogram of seconds, with buckets from 50 microseconds to about a minute.
prometheus::Histogram& get_latency_histogram(MetricRegistry& registry, const std::string& name,
                                             const std::string& help);

/// Interpolates within the bucket that holds `quantile`. `cumulative_counts` maps each upper bound
/// of a histogram, infinity included, to the number of observations up to it. Returns 0 without
/// observations.
double estimate_quantile(const std::map<double, double>& cumulative_counts, double quantile);

}  // namespace nyala
