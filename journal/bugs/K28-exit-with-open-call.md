# K28: a process that exited with an open call crashed

**Found by** a model-run test of the clients (`clients/exit_with_open_call_crashes.py`).

**Symptom.** About half of the processes whose global object owned a call died of SIGSEGV, if the call dialled during the exit.

**Cause.** OpenSSL's exit handler is registered at its first use, so it runs before the destructors of older static objects, while the call's thread
continues. The main thread's `thread_local` HMAC context and the static cipher were destroyed by then too.

**Fix.** Loading the library sets `OPENSSL_INIT_NO_ATEXIT`, so a call works until the process ends, and a destructor can still hang up. The cipher is never freed, and
the HMAC context uses `get_thread_instance`. Only the first initialization of OpenSSL decides about the handler (`crypto/init.c`), so the option has no effect in an interpreter that
loads the library later. There, a handler from `OPENSSL_atexit` waits for each call's lock and stops the calls before anything is freed. `getrandom` alone would not
do, because HMAC and TLS need OpenSSL too.

**Test.** `ProcessExitTest`, with both kinds of loop, and with and without an explicit `OPENSSL_cleanup`. All four crashed before. The original case: 0 of 96 processes crash.

**Cost.** OpenSSL's global state is not freed at exit, and OpenSSL is initialized before `main`, which is too early for `CRYPTO_set_mem_functions`. A call that is closed after a cleanup sends no hang-up.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
