# K264: `bootstrap` behind floating addresses failed without a cause

etcd compares the source address of a peer's connection with the names in its certificate. A host that accepts connections on a
floating address connects from another one, so no member accepted another, and `--log-level=error` hid etcd's warning.

## Fix

A node already probes each peer's etcd once a second. After a failed probe it asks that peer's API for the source address of the
request, without `bind_ip`, because etcd has none either. An address that the node's certificate lacks becomes its `problem`, with
the remedy, which `bootstrap` and `status` print. `source_ips` in `hosts.toml` adds addresses to the certificate. It changes no key of
`control.toml`, so `init` compares it with the certificate itself.

Limits: behind a NAT with a pool, every address must be listed. The last section has the attempt to lift that.
etcd's `checkCertSAN` accepts a certificate without any subject alternative name from every address; `init` issues none.

That function also accepts an address through the DNS names of a certificate, so for a node whose `etcd_peer_url` has a name, the certificate alone would give false reports.
Such a node needs two probes in a row that are sent after a complete handshake and get no response. The first version counted only the failures of peers that serve, and so said nothing in a real `bootstrap`.

Tests: `SourceAddressTest`, `SourceAddressDiagnosisTest`, `NodeFaultTest.PeerPortAcceptsACertificateOnlyFromAnAddressThatItNames`.

## Rejected: skipping the comparison (commit eca69aa6)

With `--experimental-peer-skip-client-san-verification`, `bootstrap` succeeded with no manual step, even behind a pool of addresses.
The wrong guess was that the comparison protects little, because a stolen key lies beside `api.token` and `mesh.keys`. But those two
can be rotated, and a certificate cannot be revoked. The key of a retired control node, or any other client certificate of the
authority, could read and write the ledger from any address until it expired.
