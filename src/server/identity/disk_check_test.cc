// Checks the invariants of DiskCheck on a model of one machine.
#include "server/identity/disk_check.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "common/disk_generation.h"
#include "common/random.h"

namespace nyala {
namespace {

struct Disk {
  pb::ServerIdentity identity;
  /// Each record is unique.
  std::vector<uint64_t> wal;
};

/// A crash can follow each step.
class MachineModel {
 public:
  explicit MachineModel(uint64_t seed) : random_(seed) {}

  void run_event() {
    const uint64_t choice = random_.draw_below(20);
    if (choice < 12) return run_process_step();
    if (choice < 15) return images_.push_back(disk_);
    next_step_ = Step::kOpen;
    if (choice < 17) return;
    must_be_current_ = false;
    if (choice == 17) {
      boot_record_.emplace();
    } else {
      disk_ = images_.rbegin()[static_cast<ptrdiff_t>(
          random_.draw_below(std::min<size_t>(images_.size(), 3)))];
      must_have_lost_writes_ = false;
    }
  }

  size_t get_current_count() const { return current_count_; }

 private:
  enum class Step : uint8_t { kOpen, kBegin, kSaveIdentity, kReportIdentity, kWrite, kAcknowledge };

  void run_process_step() {
    const Step step =
        std::exchange(next_step_, static_cast<Step>(std::to_underlying(next_step_) + 1));
    switch (step) {
      case Step::kOpen:
        return open_disk();
      case Step::kBegin:
        return check_->begin_start(random_.draw_uint64());
      case Step::kSaveIdentity:
        return save_identity();
      case Step::kReportIdentity:
        return check_->handle_saved_identity();
      case Step::kWrite:
        return disk_.wal.push_back(random_.draw_uint64());
      case Step::kAcknowledge:
        return acknowledge_write();
    }
  }

  void open_disk() {
    check_.emplace(*boot_record_, disk_.identity, false, disk_.wal.size());
    are_marks_pending_ = !check_->is_current();
    if (check_->is_current()) {
      ++current_count_;
      EXPECT_EQ(std::ranges::mismatch(acknowledged_wal_, disk_.wal).in1, acknowledged_wal_.end())
          << "invariant 1";
      EXPECT_FALSE(must_have_lost_writes_) << "invariant 4";
    } else {
      EXPECT_FALSE(must_be_current_) << "invariant 2";
    }
    if (!check_->is_behind_boot_record()) return;
    disk_.identity.set_has_lost_writes(true);
    must_have_lost_writes_ = true;
  }

  void save_identity() {
    const uint64_t found_generation = disk_.identity.disk_generation();
    check_->update_identity(disk_.identity);
    EXPECT_NE(is_disk_generation_stale(disk_.identity.disk_generation(), found_generation),
              check_->is_current())
        << "invariant 3";
    EXPECT_TRUE(!must_have_lost_writes_ || disk_.identity.lost_write_horizon() == UINT64_MAX)
        << "invariant 4";
  }

  /// On a disk that is not current, the first write marks the replicas.
  void acknowledge_write() {
    next_step_ = Step::kWrite;
    boot_record_->wal_position = disk_.wal.size();
    acknowledged_wal_ = disk_.wal;
    if (!std::exchange(are_marks_pending_, false)) return;
    check_->handle_marked_replicas();
    disk_.identity.clear_has_lost_writes();
    must_have_lost_writes_ = false;
    must_be_current_ = true;
  }

  Random random_;
  Disk disk_;
  std::vector<Disk> images_{disk_};
  std::optional<BootRecord> boot_record_{std::in_place};
  std::optional<DiskCheck> check_;
  Step next_step_ = Step::kOpen;
  bool are_marks_pending_ = false;
  std::vector<uint64_t> acknowledged_wal_;
  bool must_be_current_ = false;
  bool must_have_lost_writes_ = false;
  size_t current_count_ = 0;
};

TEST(DiskCheck, keeps_its_invariants_through_crashes_reboots_and_restored_images) {
  size_t current_count = 0;
  for (uint64_t seed = 1; seed <= 5000; ++seed) {
    MachineModel model(seed);
    for (int event_count = 0; event_count < 200; ++event_count) model.run_event();
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
    current_count += model.get_current_count();
  }
  EXPECT_GT(current_count, 5000);
}

TEST(DiskCheck, a_new_identity_is_current) {
  BootRecord boot_record;
  EXPECT_TRUE(DiskCheck(boot_record, {}, true, 0).is_current());
}

TEST(DiskCheck, a_disk_that_has_recorded_lost_writes_is_not_current) {
  BootRecord boot_record;
  boot_record.token = 3;
  pb::ServerIdentity identity;
  identity.set_boot_token(3);
  EXPECT_TRUE(DiskCheck(boot_record, identity, false, 0).is_current());
  identity.set_has_lost_writes(true);
  EXPECT_FALSE(DiskCheck(boot_record, identity, false, 0).is_current());
}

TEST(DiskCheck, only_a_process_of_this_boot_contradicts_a_disk) {
  BootRecord boot_record;
  pb::ServerIdentity identity;
  identity.set_boot_token(3);
  const DiskCheck after_reboot(boot_record, identity, false, 10);
  EXPECT_FALSE(after_reboot.is_current());
  EXPECT_FALSE(after_reboot.is_contradicted());
  boot_record.token = 5;
  EXPECT_TRUE(DiskCheck(boot_record, identity, false, 10).is_contradicted());
}

}  // namespace
}  // namespace nyala
