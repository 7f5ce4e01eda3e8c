# Cipher backend

**Problem.** Every datagram is sealed and opened on every hop, so the cipher is on the forwarding path. OpenSSL 3's EVP
layer has a fixed cost per message that exceeds the AES work on an audio packet.

Real measurements on a shared AMD EPYC VM: one key, 9 bytes of associated data, best of five loops of 200,000 calls.

| ns | OpenSSL 3.0 | intel-ipsec-mb 1.3, direct GCM API |
|---|---|---|
| Seal 160 bytes | 530 | 82 |
| Seal 1,200 bytes | 1,068 | 218 |
| Construct and destroy a key | 509 | 403 |

intel-ipsec-mb is used where it is installed, and `-DWOVENLINE_IPSEC_MB=OFF` selects OpenSSL. Its job manager is needed
only to choose the instructions for the CPU, so three function pointers are copied from it and it is freed. A key takes
1 KiB. Its header aligns the key type only if the macro `LINUX` is defined, so the member is aligned explicitly.

`derive_key` takes 880 ns with one HMAC context per thread. HMAC written over the deprecated `SHA256_*` functions might be
faster; it was not tried, because keys are derived only at handshakes and admissions.
