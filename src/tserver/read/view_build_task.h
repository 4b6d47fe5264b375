// Runs the workers of a view's build in the short-scan pool.
#pragma once

#include "exec/view/view_build.h"
#include "tserver/read/read_job.h"

namespace nyala {

/// The worker runs in the order of a scan that starts now, so that an overloaded server, which
/// needs the view most, finishes it first. It resumes the build's waiters at short intervals.
void start_build_worker(ReadResources& resources, std::unique_ptr<exec::ViewBuild::Worker> worker);

}  // namespace nyala
