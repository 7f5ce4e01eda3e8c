# Operator tools

## `call ID` needs the relays

Only a caller's relay knows its route and which layers are shed. The first version read the relay's admin port, which
worked in the lab and nowhere else, because that port is on loopback. Control nodes cannot dial relays either.

| Option | Cost |
|---|---|
| Open the admin ports | One more authenticated port on every relay. |
| Put every caller's details in every load report | About 400 bytes for each of 3 million callers, twice a second. |
| **The leader names up to 16 calls in its replies; relays answer in the next report** | About one second for the first answer, and nothing while nobody looks. |

## The dashboard at 320 relays

There are 14,720 trunk directions and 1,560 between regions, too many for a graph. The ring draws at most 160 links that
carry calls, the matrix has a cell for every pair, and each table has the worst ten rows. Looking at a real cluster of
320 relays found three faults that the tests with made-up data had not:

- A cut link vanished, because relays stop reporting a trunk that stays down. The mesh view now lists every pair.
- Calls inside one region filled the table of paths. They now come last.
- Long names were clipped.

## `init`

It can be run again on its own output, because adding a relay must not change any secret or ID. TLS is on even for
loopback addresses, so that the trial and the tests take the path of a real deployment. etcd compares a peer's source
address with its certificate, so a certificate names the listen address as well as the advertised one.

The steps of `docs/deployment.md` were followed once with `dpkg -i`, the user `wovenline`, and four hosts as network
namespaces, including adding and removing a relay. The units pass `systemd-analyze verify`, but have not run under systemd.
