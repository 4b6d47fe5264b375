// A simulated machine with a storage context.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/check.h"
#include "common/version_gate.h"
#include "sim/simulation.h"
#include "storage/tablet_store.h"

namespace nyala::storage::testing {

/// Forwards to another file, and runs `after_read`, which must outlive it, after each read.
class HookedFile final : public File {
 public:
  HookedFile(std::shared_ptr<File> base, std::function<void()>& after_read)
      : base_(std::move(base)), after_read_(after_read) {}

  Result<void> read_bytes(uint64_t offset, std::span<char> output) const override {
    RETURN_IF_ERROR(base_->read_bytes(offset, output));
    // The hook's own reads do not run it.
    if (std::function<void()> hook = std::exchange(after_read_, nullptr)) {
      hook();
      after_read_ = std::move(hook);
    }
    return {};
  }
  Result<void> write_bytes(uint64_t offset, std::string_view bytes) override {
    return base_->write_bytes(offset, bytes);
  }
  Result<void> sync_data() override { return base_->sync_data(); }
  Result<uint64_t> get_size() const override { return base_->get_size(); }
  Result<void> resize_file(uint64_t size_bytes) override { return base_->resize_file(size_bytes); }
  void write_durably(uint64_t offset, SharedBytes bytes,
                     std::move_only_function<void(Result<void>)> on_durable) override {
    base_->write_durably(offset, std::move(bytes), std::move(on_durable));
  }

 private:
  const std::shared_ptr<File> base_;
  std::function<void()>& after_read_;
};

/// By site, for those that do not have the simulator's.
using FaultProbabilities = std::map<std::string, double, std::less<>>;

/// Forwards to another environment, and runs a hook before each creation, rename and directory
/// sync. That lets a single-threaded test write in the middle of a flush or merge.
class HookedEnvironment final : public Environment, private FileSystem {
 public:
  /// `fault_probabilities` must outlive it.
  HookedEnvironment(Environment& base, const FaultProbabilities& fault_probabilities)
      : base_(base), files_(base.get_file_system()), fault_probabilities_(fault_probabilities) {}

  EventLoop& get_loop() override { return base_.get_loop(); }
  Executor& get_executor() override { return base_.get_executor(); }
  FileSystem& get_file_system() override { return *this; }
  Network& get_network() override { return base_.get_network(); }
  Random& get_random() override { return base_.get_random(); }
  MetricRegistry& get_metrics() override { return base_.get_metrics(); }
  VersionGate& get_version_gate() override { return base_.get_version_gate(); }
  HeavyWorkGovernor& get_governor() override { return base_.get_governor(); }
  void abort_process(const Error& reason) override { base_.abort_process(reason); }
  void stop_tasks() override { base_.stop_tasks(); }
  bool should_inject_fault(std::string_view site) override {
    const auto entry = fault_probabilities_.find(site);
    return entry != fault_probabilities_.end() ? get_random().draw_bool(entry->second)
                                               : base_.should_inject_fault(site);
  }

  std::function<void()> before_file_operation = [] {};
  /// May be null. The reader has released the store's mutex.
  std::function<void()> after_read;

 private:
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kCreate) before_file_operation();
    ASSIGN_OR_RETURN(std::shared_ptr<File> file, files_.open_file(path, mode));
    return std::make_shared<HookedFile>(std::move(file), after_read);
  }
  Result<void> rename_file(const std::string& source, const std::string& target) override {
    before_file_operation();
    return files_.rename_file(source, target);
  }
  Result<void> link_file(const std::string& source, const std::string& target) override {
    return files_.link_file(source, target);
  }
  Result<void> sync_directory(const std::string& path) override {
    before_file_operation();
    return files_.sync_directory(path);
  }
  Result<void> remove_path(const std::string& path) override { return files_.remove_path(path); }
  Result<void> create_directories(const std::string& path) override {
    return files_.create_directories(path);
  }
  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    return files_.list_directory(path);
  }
  Result<uint64_t> get_free_bytes(const std::string& path) override {
    return files_.get_free_bytes(path);
  }
  Result<void> lock_directory(const std::string& path) override {
    return files_.lock_directory(path);
  }

  Environment& base_;
  FileSystem& files_;
  const FaultProbabilities& fault_probabilities_;
};

class TestMachine {
 public:
  TestMachine(uint64_t seed, const StorageOptions& options,
              ClusterVersion cluster_version = kSupportedVersions.newest)
      : options(options),
        cluster_version(cluster_version),
        simulation_(Simulation::create_simulation({.seed = seed})),
        machine(simulation_->get_machine("server")) {
    start_process();
  }

  /// Requires that every store, snapshot and job has been destroyed. Verifies that they have
  /// returned all their memory. `image` replaces the disk unless it is null.
  void restart_process(bool cuts_power, std::shared_ptr<const DiskImage> image = nullptr) {
    const StorageMemoryUsage usage = context->get_memory_usage();
    NYALA_CHECK(usage.buffer_bytes + usage.metadata_bytes + usage.block_cache_bytes == 0,
                "buffer_bytes={} metadata_bytes={} block_cache_bytes={}", usage.buffer_bytes,
                usage.metadata_bytes, usage.block_cache_bytes);
    context.reset();
    // Lets a crash that cut_power_after has triggered complete.
    simulation_->run_for(std::chrono::milliseconds(1));
    if (machine.is_running()) cuts_power ? machine.cut_power() : machine.kill_process();
    if (image != nullptr) machine.restore_disk(std::move(image));
    start_process();
  }

  void run_for(Duration duration) { simulation_->run_for(duration); }
  FileSystem& get_file_system() { return environment->get_file_system(); }
  double get_counter_value(const std::string& name) {
    return get_counter(environment->get_metrics(), "nyala_storage_" + name + "_total", "").Value();
  }

  /// Copies the files of `checkpoint` and syncs them.
  Result<void> copy_checkpoint(const StoreCheckpoint& checkpoint, const std::string& source,
                               const std::string& target) {
    FileSystem& files = get_file_system();
    RETURN_IF_ERROR(files.create_directories(target));
    for (const StoreCheckpoint::FileEntry& entry : checkpoint.files) {
      std::string contents(entry.size_bytes, '\0');
      ASSIGN_OR_RETURN(const auto input,
                       files.open_file(source + "/" + entry.name, OpenMode::kRead));
      RETURN_IF_ERROR(input->read_bytes(0, contents));
      ASSIGN_OR_RETURN(const auto output,
                       files.open_file(target + "/" + entry.name, OpenMode::kCreate));
      RETURN_IF_ERROR(output->write_bytes(0, contents));
      RETURN_IF_ERROR(output->sync_data());
    }
    return files.sync_directory(target);
  }

  /// These two take effect at the next restart.
  StorageOptions options;
  ClusterVersion cluster_version;
  FaultProbabilities fault_probabilities;

 private:
  void start_process() {
    environment =
        std::make_unique<HookedEnvironment>(machine.start_process([] {}), fault_probabilities);
    environment->get_version_gate().observe_cluster_version(cluster_version);
    context = StorageContext::create_context(*environment, options);
  }

  std::unique_ptr<Simulation> simulation_;

 public:
  SimulatedMachine& machine;
  std::unique_ptr<HookedEnvironment> environment;
  std::unique_ptr<StorageContext> context;
};

}  // namespace nyala::storage::testing
