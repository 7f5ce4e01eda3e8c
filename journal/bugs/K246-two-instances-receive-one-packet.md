# K246: over TLS, a replaced instance and its successor receive some of the same packets

Open, and neither traced nor tried; it has no test yet. Found by a model-run check of a record. Five replacements of a TLS caller by a second process gave 5 to 37 packets
to both, against 158 to 223 on 0.2.0 and none over UDP. No instance got a packet twice. It is what remains of [K21](K21-one-ticket-two-processes.md).
