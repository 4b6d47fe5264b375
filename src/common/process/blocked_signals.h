// The signal mask of new threads.
#pragma once

#include <csignal>

namespace nyala {

/// Blocks every signal on the calling thread while it exists, so that the threads started meanwhile
/// inherit a full mask. An embedding program, such as PostgreSQL, needs its signals on its own
/// thread.
class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ~BlockedSignals() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }
  BlockedSignals(const BlockedSignals&) = delete;
  BlockedSignals& operator=(const BlockedSignals&) = delete;

 private:
  sigset_t previous_mask_;
};

}  // namespace nyala
