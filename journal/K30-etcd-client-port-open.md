# K30: any local user could read and erase the ledger

Found by a model-run test of inputs and limits. `etcdctl` as `nobody` deleted every key through port 7403.

## Cause

etcd's client port had no authentication.

## Fix

etcd serves clients on a Unix socket inside its directory of mode 0700. etcd 3.4 takes only a relative socket name, so
it runs in that directory. `etcd.client_listen` is accepted and has no effect, and `init` no longer writes it.

## Test

`NodeFaultTest.EtcdServesClientsOnlyInsideItsPrivateDirectory`.

## Cost

The data directory contains a socket, which some copying tools reject. A configuration without `[tls]`, which `init`
never writes, still exposes the ledger on the peer port, where etcd also serves its client API.

## Rejected

Client certificates would put TLS on every append, and need keys in configurations without `[tls]`.

The first fix kept etcd's JSON gateway for the supervisor's requests. By their source, releases of 3.4 from 3.4.28 on pass
`unix://NAME` to a gRPC version that rejects that form. The supervisor therefore uses gRPC, and the gateway is off.

## Test of the fix

A model-run cold backup with Python's `shutil.copytree` failed on the socket of the last node to stop, whose etcd is
killed for lack of a quorum. A node now removes the socket whenever it stops etcd.

## Still open without `[tls]`

etcd authenticates peers only by TLS certificates. Its user accounts would protect the client API, but not the Raft messages on
the same port, which can write any entry. Requiring TLS would reject existing configurations with `http` peer URLs.
`NodeFaultTest.PeerPortWithoutTlsDoesNotServeTheLedger` shows it as an expected failure.

A second review confirmed that in `rafthttp/http.go`: those handlers check only versions and IDs, which the port
itself gives out. Two further designs were considered, and neither was built:

- A proxy before a Unix socket could admit only connections of the node's own user. It would break nodes that run as
  different users or behind a local tunnel. Another user could still bind a stopped node's ports and collect the token
  that its peers send.
- Certificates derived from the mesh key would close the port. They need their own rotation, and members with and without
  them cannot talk, so the upgrade would stop all nodes. Adding `[tls]` has that effect already.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- No client port listens, the socket's directory has mode 0700, and a long data path with spaces works. A socket left by
  a crash breaks K62.
- A backup that failed on etcd's leftover socket now succeeds. The plaintext peer port was not tested.
