# Trial as a new user

A model followed the docs at bce2f53, before reading the source, on real processes on a busy shared VM. The packages were
unpacked with `dpkg -x`, so their maintainer scripts and the systemd units did not run.

## What worked

| Step | Result |
|---|---|
| `make package` and `cmake --install`, from a clone of a local git URL | Both built. |
| With each: `init`, 3 relays and 3 control nodes on loopback with TLS, `curl`, two gateways | 280 of 280 datagrams arrived. |
| `status`, `links`, `routes`, `call`, the dashboard, `promtool check metrics` | All agreed with the mesh; no warning. |
| A C++ app against the installed library, shared and static, on `up` with 15% loss and a kill of one caller's relay | 750 of 750 and 746 of 750 audio packets; longest gaps 103 and 147 ms; one failover. |
| Its events and records | Status, target and key-frame events came as documented. The backend's quality records equalled the app's. |
| About 25 operator's mistakes | Most errors named the file and the cause; the rest are below. |
| 145 rewritten copies (BOM, CRLF, spacing, other scripts) of configs, members, keys, tokens, hosts and a ticket | No crash. Each was accepted, or refused with its cause. |

## What was fixed

| Finding | Fix |
|---|---|
| A second control process, started from a copy of a running follower's directory, had the leader remove the running etcd member before it failed with "Address already in use". The cluster lost a voter for about 1.3 s. | The supervisor joins only after the ports are bound. |
| `control --check` accepted another node's certificate. | It checks the host and the expiry. |
| `init` accepted `frankfurt` and `Frankfurt` as two regions. | It refuses them. |
| With a wrong token, `status` described an HTTP header. With no `--config`, it gave no hint. | The errors name the token's file and the options. |
| `libwovenline-dev` did not depend on the ISA-L and ipsec-mb development packages that its static library links with. | Added. |
| The documented static pkg-config command linked the shared library. | The docs give a command that links the archive. |
| Links to the control API led to another page, no page named a metric, and the deployment guide stopped before any media. | Corrected and added. |
| No test covered callers between equidistant relays, or the count of metric series. | Added; see [tests/README.md](../tests/README.md). |

## What remains

- The 4 missing audio packets above were absent from the receiver's expected count too, so its record showed 100%. The
  receiver counts from the first sequence number that it hears, which leaves out packets sent while it attaches.
- The lab configures no `[[links]]` on control nodes, so it cannot admit callers of a region with `relays = 0`:
  `simulate` counts them as refused, and `run` stops with `unknown_region`.
- No test freezes the load reports during a burst of reroutes, or measures that unauthenticated datagrams leave no state.

## Second trial, before release 0.3.0

A model followed the docs from a fresh clone of 6994c992 on a shared VM, once each. The packages were again unpacked with `dpkg -x`, and signals replaced `systemctl`.

| Step | Result |
|---|---|
| `make build`, `make package` | Both built, with a warm compiler cache. |
| `make demo`; `run scenarios/first_call.toml` (real); `simulate scenarios/region_loss.toml` | All passed with 100% of audio on time. The longest gaps were 183, 166 and 208 ms. |
| `up scenarios/extra/demo.toml`, `status`, `call` | Ten calls and no problem. |
| `examples/turn/backend.py` with two headless Chromium processes, 20 s | About 650 kbit/s each way on the trunk with 15% loss. `call` showed longest gaps of 62 and 85 ms. The picture was not inspected. |
| The packaged program: `init`, three control nodes and two relays on loopback with TLS, and `examples/cpp` on the packaged SDK. Under one call of 75 s: add a relay, drain one by policy, restart all six nodes in turn, rotate the mesh key, remove a relay | 3,749 of 3,749 and 3,748 of 3,748 expected audio packets were on time, of 3,750 offered each. The longest gap was 20 ms, with five failovers. The restarts kept the same version. |
| A scenario, `hosts.toml`, `relay.toml` and `control.toml`, each with BOM and CRLF, and with six mistakes: misspelt keys, missing and typographic quotes, wrong table syntax or types, UTF-16 | BOM and CRLF were accepted. All 24 mistakes gave status 2 with the file and a line. |

| Finding | State |
|---|---|
| `status` directly after `bootstrap` names problems on the followers. | The deployment guide now says so. |
| `links --relays` showed a removed relay's trunks as down, under `#1`, 3 s after its removal. | The runbook now says so. |
| An unquoted string got only the parser's message, such as "expected 'false', saw 'fr'", and `[calls]` only "must be a list of tables". | Both messages now name the fix. |
| A misspelt required key gets only "is required", with the line of its table. | Open. |
| `up` prints the dashboard's URL with the placeholder `API_TOKEN`, without saying that `cluster.json` has the value. | Open. |
