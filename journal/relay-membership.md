# Relay IDs from the ledger, and expiry

## Problem

Each relay needed its own configuration, for its ID, and a `DELETE` at its end. Until that came, one dead relay held back the release of every
call that had been joined and not closed (K274), and 4,096 dead ones filled the directory (K260). The `DELETE` of a region's last relay made
the region unknown.

## IDs

| Question | Chosen | Rejected, and not built |
|---|---|---|
| What identifies a request? | The advertised addresses. Two running relays cannot share them. A lost reply or a lost disk then gives the same ID, and an identity file in a machine image is ignored on each new host. | A random token on the relay's disk: a copied image gives two relays one token. |
| Which ID? | The upper 32,768 in turn, as a function of the generation. | The lowest free one. Tickets, adverts and routes name relays by ID alone, so an ID should rest as long as possible. `init` also counts from 1. |
| Where is the generation checked? | In load reports only. | In trunk handshakes and adverts too. It would matter only for a relay that outlives 32,768 assignments behind a partition. Such a relay shares its ID in the mesh until it has reached the leader and drained. |
| What does a refused relay do? | Drains, deletes its file and exits with 1. | Restarting inside the process: a second start-up path for a very rare event. |
| How does a host know its address? | An environment variable. | Guessing it from a route or from the control node's view gives a private address behind a cloud NAT, with no error. |
| How is the request authenticated? | Sealed with the mesh key. | The relay's bearer token alone, which was the first draft. Without TLS, a listener on a stopped node's port receives that token (K30). |

A relay also saves the member list. It uses that as the control nodes' list and not as seeds, because seeds never expire.

## Expiry

Every node adds up the time in which a relay was out of contact while its region reported, so a new leader that has been a follower does not
start again. A sum is used instead of an unbroken interval, because the restart of a region's only other relay would reset the latter. A drained
relay needs no report from its region, since a group that scales to zero would otherwise hold calls for ever. A region that crashes as a whole
still needs `DELETE`.

Expiry alone does not release calls while relays keep being replaced, for a reason found by reading. A call that was joined needs one time at
which all relays reported it absent, and a new relay moved that time forward by an idle timeout, past the last report of each dead relay.
A relay that reports within 5 s of its assignment has no unreported past, so it now delays nothing.

That was not enough. With one relay returning from a partition every 100 s, the replacement test ended with 9,894 of 10,000 calls unreleased: any
restart within an expiry timeout has the same effect. While releases can be restored, a gap that ends after that common time is therefore ignored.

## Restoration

A call that is released after an expiry may be live behind a partition. Its record stays in the ledger with one more byte, in a second
`CallTable`. Puts, deletions, reverts and checkpoints then work on it unchanged, and every reader of admitted calls ignores it.

- Any relay's report restores it, not only the returning relay's. When a partition ends, a caller may reach another relay first.
- No revocation is sent at the release. Relays remember revocations, and would end the call when its caller attached.
- Rebuilding the record from the relay's grant was rejected: a relay knows neither the call's name nor its secret.

## Format

One new operation stores the generations, a counter of expiries and the former regions as a whole: 6 bytes for each relay, at each assignment.
A log without it has the defaults, so the released ledger loads unchanged (`ReleasedLedgerTest`). 0.2.1 cannot read a log that has it.

## Other tables that grew with each replacement

The leader's outbox, the report router, a relay's list of former neighbours, and the link-state database, which kept a removed relay for an hour and
holds 4,096. The first three now follow the directory, and the last forgets a removed relay after a minute.

## The release and membership rules of 0.3.0

A call that the backend never deletes is released on positive reports only. Silence, a partition or an election frees nothing.

- The relays in its tickets, those that last reported it, and those of its callers' regions have reported it absent
  for `idle_timeout_s`, without a gap.
- Every other relay that reports, or that the mesh can reach, has reported it absent since.
- All known relays have reported it absent at one time, because callers may have moved anywhere. This is waived for a *vacant* call,
  which this leader saw closed or never joined.

So a relay without reports holds back releases until it reports, expires or is removed, and `status` names it. If the mesh reaches
it, it holds all calls. Otherwise it holds those of the first rule, and all that are not vacant.

### Relay membership

| Event | Rule |
|---|---|
| Entry | A relay enters the ledger with its first report. One without `id` first gets the next *generation*, and with it an ID that repeats only after 32,768 assignments. With the addresses of a listed relay, it gets that one's generation. |
| Expiry | A relay leaves once nothing has reached it for ten idle timeouts in which its region reported. After a drain, a report from any region counts. A region that has crashed as a whole needs [removal](../docs/runbook.md#add-or-remove-a-relay). |
| Return | An expired relay enters again with its ID. If another generation has that ID, the relay drains and exits with status 1, and gets a new ID at its next start. |

An expired relay may only be cut off. So for 24 hours after any expiry, the ledger keeps each abandoned call that was not vacant for another
24 hours. Such a call reserves nothing, `GET` gives 404, and its record is written. If a relay reports one of its
callers, it is admitted again with the same keys, and gets a second record. A `DELETE` or a new `PUT` prevents that.
