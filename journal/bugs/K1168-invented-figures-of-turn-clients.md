# K1168: `call` showed 0.0% loss and 20 ms for a TURN client that lost 40%

**Found by** a model-run test of the operator's tools, on real processes. 0.3.0 does the same.

**Cause.** A relay describes a TURN client by the link of its proxy inside the relay.

**Fix.** The control node sets both figures of a TURN participant to `null`, which also covers relays of 0.3.0. A relay's own admin page still has the proxy's figures.

**Test.** `MeshViewTest.DiagnosticsHaveNoFiguresForTheLinkOfATurnClient`.
