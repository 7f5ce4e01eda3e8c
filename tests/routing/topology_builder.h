// Builds topologies from link states that a test sets directly.
#pragma once

#include <map>

#include "routing/link_state_database.h"

namespace wovenline {

class TopologyBuilder {
 public:
  explicit TopologyBuilder(std::vector<RelayContact> contacts) : contacts_(std::move(contacts)) {}

  // Adds both directions.
  void add_link(RelayId first, RelayId second, Duration delay) {
    get_link(first, second) = {.neighbour = second, .usable = true, .delay_code = encode_delay(delay)};
    get_link(second, first) = {.neighbour = first, .usable = true, .delay_code = encode_delay(delay)};
  }
  LinkAdvert& get_link(RelayId from, RelayId to) { return links_[{from, to}]; }
  void set_draining(RelayId relay) { draining_ = relay; }

  std::shared_ptr<const Topology> build_topology(RelayId owner) const {
    LinkStateDatabase database(contacts_[owner - 1]);
    std::shared_ptr<const Advert> own_advert;
    for (const RelayContact& contact : contacts_) {
      auto advert =
          std::make_shared<Advert>(Advert{{.origin = contact.id, .version = 1, .draining = contact.id == draining_},
                                          std::make_shared<const RelayContact>(contact)});
      for (const auto& [ends, link] : links_) {
        if (ends.first == contact.id) advert->set_link(link, 1);
      }
      if (contact.id == owner) own_advert = advert;
      database.store_advert({}, advert);
    }
    return database.build_topology({}, own_advert);
  }

 private:
  std::vector<RelayContact> contacts_;
  std::map<std::pair<RelayId, RelayId>, LinkAdvert> links_;
  RelayId draining_ = kNoRelay;
};

}  // namespace wovenline
