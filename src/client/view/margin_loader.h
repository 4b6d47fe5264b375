// Loads the rows near moving bounds once for all views of a feed.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/view/change_feed.h"
#include "exec/view/margin_rows.h"

namespace nyala::client_internal {

/// Thread ownership: the event loop.
class MarginLoader : public std::enable_shared_from_this<MarginLoader> {
 public:
  class Subscriber {
   public:
    virtual ~Subscriber() = default;

    /// Returns the kColumn expressions that it needs, or none if it cannot use the load.
    virtual std::span<const Expression> accept_margin_load(uint64_t load_id,
                                                           const exec::MarginRequest& request,
                                                           Timestamp snapshot) = 0;
    /// Follows each acceptance. `rows` is null if the load has failed.
    virtual void finish_margin_load(uint64_t load_id,
                                    std::shared_ptr<const exec::MarginRows> rows) = 0;
  };

  MarginLoader(Context& context, std::shared_ptr<ChangeFeed> feed)
      : context_(context), feed_(std::move(feed)) {}

  const std::shared_ptr<ChangeFeed>& get_feed() const { return feed_; }
  void add_subscriber(std::weak_ptr<Subscriber> subscriber);
  /// Offers the load to all subscribers, of which at least one must accept it.
  void start_load(const exec::MarginRequest& request, const IssuedTimestamp& snapshot);

 private:
  struct Load {
    exec::MarginRequest request;
    std::vector<Expression> columns;
    std::vector<SharedBytes> partial_results;
    std::vector<std::weak_ptr<Subscriber>> subscribers;
    std::unique_ptr<PartialResultRead> read;
  };

  /// Merges and sorts the rows on the executor, where no view waits for that.
  void prepare_rows(uint64_t load_id);
  void finish_load(uint64_t load_id, const std::shared_ptr<const exec::MarginRows>& rows);

  Context& context_;
  const std::shared_ptr<ChangeFeed> feed_;
  std::vector<std::weak_ptr<Subscriber>> subscribers_;
  std::map<uint64_t, Load> loads_;
  uint64_t last_load_id_ = 0;
};

}  // namespace nyala::client_internal
