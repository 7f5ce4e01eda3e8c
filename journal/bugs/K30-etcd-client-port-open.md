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

The data directory contains a socket, which some copying tools reject.

## Rejected

Client certificates would put TLS on every append, and need keys in configurations without `[tls]`.

The first fix kept etcd's JSON gateway for the supervisor's requests. By their source, releases of 3.4 from 3.4.28 on pass
`unix://NAME` to a gRPC version that rejects that form. The supervisor therefore uses gRPC, and the gateway is off.

## Test of the fix

A model-run cold backup with Python's `shutil.copytree` failed on the socket of the last node to stop, whose etcd is
killed for lack of a quorum. A node now removes the socket whenever it stops etcd.

## The peer port without `[tls]`

etcd also serves its client API on the peer port, and authenticates peers only by TLS certificates. Its user accounts would not
protect the Raft messages, which can write any entry.

By the source of 3.4.23, 3.5.16 and 3.6.0, every Raft request carries the cluster's ID, and every release of `bootstrap` makes those
64 bits random. The ID was no secret only because the port gave it out. So etcd now listens for peers on a second Unix socket, and the
node serves `peer_listen` (`PeerPortProxy`). It passes a connection whose first request has the ID or the peer token. Others get 401, or
one `GET` of `/version` or `/raft/probing`. 403 would make the sending etcd shut down as a removed member.

Members of earlier releases already send the ID, so URLs, data and the upgrade are unchanged. Such a node joins with a `GET /members`
that has no credential. That is answered only while a listed node runs such a release, whose own port is open anyway.

The ID follows from the bootstrap token or from the first member IDs. The token therefore moved from etcd's command line to its
environment, the line in which etcd prints it is dropped, and the node logs no member ID.

`NodeFaultTest.PeerPortWithoutTls*` fail without the fix.

On real processes without `[tls]`, one run of an upgrade from 0.2.0 with a rollback, a mixed full restart and a rotation of key and token
lost none of 604 calls. 15 rounds of power cuts each on three and five nodes lost none of 1,794 calls and 410 deletions. The effect on
admission throughput was not measured.

Costs: Raft traffic passes through the node, so a paused node also pauses its peer port. The ID cannot be rotated, and a panic of etcd can print it.

Open in 0.2.1: a user who binds the port of a stopped node receives the credentials that others send to it. No design for the peer port
prevents that, because on `listen` the backend sends its API token, which can read and delete every call. Only `[tls]` authenticates servers.
See the last section.

Rejected, and not built:

- Admitting only connections of the node's own user would break nodes that run as different users, and admit everyone behind a local tunnel.
- Certificates derived from the mesh key need their own rotation, and members with and without them cannot talk, so the upgrade
  would stop all nodes. They would leave the API token exposed as above.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- No client port listens, the socket's directory has mode 0700, and a long data path with spaces works. A socket left by
  a crash breaks K62.
- A backup that failed on etcd's leftover socket now succeeds. The plaintext peer port was not tested.

## Report of its latest tester

- Upgrades, a rollback, joins, restores, partitions and 900 idle connections lost no call without `[tls]` (one run each). Endpoints were not checked for the credential.

## A listener on the port of a stopped node

Four credentials went to such a listener, and each needs its own answer.

| Credential | Sender | Now |
|---|---|---|
| Peer token | Nodes and `wovenline control` commands | Sent only after the listener has answered a challenge (`node_proof.h`). |
| Cluster ID | etcd | Still sent, but accepted only from a socket of root or of a user who runs a node (`socket_owner.h`). |
| Relay token | Relays | Still sent. It only lets the node read a body, which must be sealed with the mesh key. |
| API token | The backend, `wovenline status` | Still sent. No server can prevent that; docs/control.md says to use `[tls]` or a port below 1024. |

The challenge costs one round trip for each new connection, and nothing with `[tls]`. It also stops the listener from answering
forwarded requests and from reporting false disks to a restart. A proof covers the node's name or URL. Without that, the listener
could pass the challenge to a running node, which the test does.

etcd's own connections cannot be given a challenge: Go ignores `HTTP_PROXY` for loopback, and the members' URLs are in the Raft log. The earlier
objection to checking the socket's owner was that nodes may run as different users. Each node now reports its user in its
authenticated status, and the check is in addition to the ID, so a local tunnel admits no more than before. `sock_diag` reports user 0
for a socket that is already closed, so only an established socket with an inode counts.

Wrong guess: binding the proof to the URL alone. A node's own `url` may be unreachable for it, and its commands then dial `listen`.

Rejected, and not built: signing each request. A captured request could be replayed to the node once it runs, and responses would stay forgeable.

Cost: without `[tls]`, nodes of 0.2.1 answer no challenge, so all nodes are upgraded together.

Tests: `NodeFaultTest.ListenerOnThePortsOfAStoppedNodeGetsNoTokenWithoutTls`, `ClusterIdGivesAnotherUserNoAccessWithoutTls`, `NodeOfAnotherUserJoinsWithoutTls`.

## API and relay tokens

"No server can prevent that" was true, but our own clients can. The challenge moved to `http/server_proof.h`, and commands, relays and the lab
use it with their own tokens. The proof became a plain HMAC, so that a backend can check it in a few lines.

A client cannot tell a proxy from a listener that forwards the challenge, so a node behind one needs `alias_urls`. Requiring `[tls]` would
cover `curl` and the dashboard too, but break every released configuration without it. A relay with a wrong key now sends no report over `http`, so
only its own log names the cause, and the node counts no rejected report.

Tests: `ServerProofTest`. Before the change, its listener got both tokens.

## The dashboard and the example backends

Both Python backends now check the proof, through `control_api.py`. A page cannot do the same: a browser silently repeats a request on a new
connection, so a listener that appears after the proof would get the token. Binding the proof to the URL would also break SSH tunnels to `wovenline up`.

So the page sends an HMAC of the node's name and a nonce of its process, which that process accepts for `GET`. It learns the name when it loads,
so a listener cannot obtain the credential of another node. Only that credential is in `sessionStorage`, which the listener's own page could read after a reload.
A user who types the token into such a page still loses it; only TLS prevents that.

`ServerProofTest.ListenerIsExpected*` is the expected failure for a client that checks no proof. It sends the token before any server has answered, so no change of the server can prevent that.
