# K756: the dashboard and Grafana showed false figures, and hid drains

**Found by** model-run tests of the views in Chromium, and of the runbook.

| Symptom | Fix | Test |
|---|---|---|
| Grafana counted drained relays as ready | `wovenline_relay_ready` is 0 during a drain, which also corrects installed dashboards | `RelayGroupTest.a_drained_relay_is_not_ready_in_its_metrics` |
| A link that loses 90% showed 0.0% after each redial | With under five datagrams the loss is unknown (`is_loss_known`). `loss_percent` stays a number, which existing readers need | `IdleTrunkLossTest.NewTrunk...`, `MeshViewTest.LossOfALinkWhose...` |
| A link with 15% loss left the problems once its calls had left | An idle link's 10% counts if routing's estimate agrees | `MeshProblemTest.LossyLink...` |
| Shedding was no problem | It is one | `MeshProblemTest.SheddingLinkIsAProblem` |
| No view named a rule | `/v1/mesh` has `policy_rules`; the dashboard, `status`, `links` and `routes` show drains and denied transit | `DashboardTest.rules_suspect_relays_and_unknown_loss_are_shown` |
| The tiles ignored a black hole | Suspect relays are counted and listed | The same |
| "Route delay 0 ms", "0.0 s", "is joining: -", and a record that was promised within 15 s on the wrong node | The texts are corrected | None |

The independent check required "No problems." at the end of a scenario whose link still loses 15%. It now permits exactly that link's loss.

**Cost.** None measured.

**A link that loses 75 to 90% was no problem** in the second or two after each redial. A link that has been down now stays one until its loss is known, which also follows a true repair.
`MeshViewTest.LinkThatWasDownIsAProblemUntilItsLossIsKnown` failed without that.

**A healthy relay was accused for 2 s** after another's black hole had ended. The recovered relay's own answer cleared it of a silence that it had caused, which left the relay behind it as the only suspect.
An answer that narrows an old finding now withdraws it for one probe, so a true finding can be absent for 1 s. `SilentRouteLogTest.LateAnswerOfOneSuspect*` failed without that. In Chromium, 4 of 4 black holes then ended without an accusation of another relay.

**"Route delay 0 ms" was still there** in Chromium for a caller with `no_route`. Its relay had fallen back to the peer's other relays, here itself, so the route was not empty.
Such a caller now shows a route only if that ends at its peer's primary (`MeshViewTest.CallerWithoutARoute*`).

**Its tester** saw the rules in `status` and `links`, and did not try the dashboard.
