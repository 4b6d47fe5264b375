// The execution of a StageRequest whose inputs have been fetched.
#pragma once

#include "exec/exchange/stage_plan.h"
#include "tserver/exchange/output_store.h"
#include "tserver/exchange/run_buffer.h"
#include "tserver/read/read_job.h"

namespace nyala {

struct StageArguments {
  StageRequest request;
  /// Decoded, but not validated.
  StagePlan stage;
  std::vector<exec::StageInput> inputs;
  OutputId output_id;
  std::shared_ptr<ExchangeMemory> memory;
  OutputStore& outputs;
};

/// The job adds its output to arguments->outputs only if it succeeds.
std::shared_ptr<ReadJob> create_stage_job(std::shared_ptr<const StageArguments> arguments,
                                          ReadResources& resources, ReadInput input);

}  // namespace nyala
