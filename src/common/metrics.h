// Registration of Prometheus metrics. Look a metric up once and keep the reference.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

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

}  // namespace nyala
