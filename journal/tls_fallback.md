# TLS over TCP as a second transport

## Problem

Some networks block UDP. The access link must then run over something that firewalls pass, with every promise but
repair intact.

## Decision

The link's own datagrams travel unchanged in a TLS stream, each behind a two-byte length. The protocol code sees only
`NetworkPath::transport`, so handshake, authentication, shedding and the deadline are the same code as over UDP. The
alternatives below were weighed, not built. [Congestion](tls-congestion.md) later required up to three streams.

| Question | Chosen | Rejected |
|---|---|---|
| Certificates | Self-signed at first use, not verified | Real certificates. Relays are dialled by IP address, and the ticket already authenticates both ends, so they would add an expiry that can break calls and no security. |
| Where streams live on a relay | One thread of their own, with queues to the workers | On the workers. A stream's owner is known only after its first datagram, and TLS handshakes would delay media. The cost is a lock and a copy per datagram, and one core for all TLS callers. |
| Backlog | 64 KiB in the process and 16 KiB unsent in the kernel, then whole datagrams are dropped | The kernel's default buffer, which would hold seconds of media that can only arrive late. |
| OpenSSL's I/O | Memory BIOs and `send(MSG_NOSIGNAL)` | Its socket BIO, which raises SIGPIPE in the application. |
| A stalled stream | Closed after 3 s of silence and redialled | Waiting for TCP, whose backoff outlasts any deadline. |

## A test that tested nothing

The first test blocked UDP at a proxy in front of one relay of two. Audio kept flowing and no TLS was used: the caller
had learned the other relay's address from the first and moved there. Only the assertion on `uses_tls` showed it. The
test now has one relay, which advertises the proxy's address.
