// Keeps a caller's grant current: its rates, its key and its expiry time.
#include "relay/callers/caller_session.h"
#include "relay/worker_context.h"

namespace wovenline {
namespace {

// A grant is extended to twice this time when less remains, so a live call outlasts any outage of the control nodes.
constexpr Duration kRenewalMargin = 30min;

}  // namespace

void CallerSession::handle_request(CallerLink& /*link*/, const GrantUpdate& update) {
  const std::optional<Grant> grant = open_grant(update.sealed_grant, worker_.keys);
  if (grant && grant->call_id == grant_.call_id && grant->participant == grant_.participant)
    adopt_grant(*grant, GrantSeal(update.sealed_grant));
}

void CallerSession::adopt_grant(const Grant& grant, GrantSeal seal) {
  if (grant.revision >= grant_.revision) {
    grant_ = grant;
    grant_seal_ = seal;
  }
  synchronize_rates();
}

void CallerSession::apply_rate_update(const RateUpdate& update) {
  apply_rates(update.revision, update.rates_kbit_s[grant_.participant]);
  synchronize_rates();
}

void CallerSession::synchronize_rates() {
  apply_rates(participant_->revision, participant_->rates_kbit_s);
  participant_->revision = grant_.revision;
  participant_->rates_kbit_s = grant_.rates_kbit_s;
}

void CallerSession::apply_rates(uint16_t revision, const LayerRates& rates_kbit_s) {
  if (revision <= grant_.revision) return;
  rate_change_time_ = worker_.now;
  grant_.revision = revision;
  grant_.rates_kbit_s = rates_kbit_s;
  send_grant();
}

// Within a revision, only the primary decides the key and the expiry time, so relays with different keys do not
// compete.
void CallerSession::compare_grant(const GrantVersion& caller_version) {
  if (caller_version.revision != grant_.revision || (is_primary() && caller_version.hash != grant_seal_.hash))
    send_grant();
}

void CallerSession::send_grant() {
  const ByteVector sealed_grant = seal_grant(grant_, worker_.keys.get_active_key());
  grant_seal_ = GrantSeal(sealed_grant);
  send_message(GrantUpdate{grant_.revision, grant_.rates_kbit_s, sealed_grant});
}

void CallerSession::renew_grant() {
  if (is_primary() && worker_.clock) {
    const MeshTime mesh_time = worker_.clock->estimate_time(worker_.now);
    if (grant_.expiry_time < mesh_time + kRenewalMargin || grant_seal_.key_id != worker_.keys.get_active_key().id) {
      grant_.expiry_time = std::max(grant_.expiry_time, mesh_time + 2 * kRenewalMargin);
      send_grant();
    }
  }
}

}  // namespace wovenline
