# K855: a TURN certificate was accepted with a key of another type

A model-run test of a renewal from RSA to ECDSA sent `SIGHUP` before the new key was installed. The reload and `--check` succeeded, and every handshake failed. OpenSSL compares a key only with a certificate of its own type.
The relay now calls `SSL_CTX_check_private_key`, so a reload keeps the former certificate and logs the error. Test: `InitTest.the_check_refuses_a_turn_key_of_another_type`.
