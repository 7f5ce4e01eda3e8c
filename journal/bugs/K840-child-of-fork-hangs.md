# K840: a child of `fork` could hang, or end its parent's call

**Found by** a model-run test of the SDK: one of 2,246 children hung while another thread of the parent opened and closed calls.

**Causes.** The mutexes of `OpenSslUser`'s registry and of the threads' joins had no fork handler, so a child could inherit them locked. And a child that closed an inherited call, as the destructor of a static `Call` does,
joined a thread that it did not have, and sent a hang-up on its parent's sockets.

**Fix.** A child gets new mutexes. Closing an inherited call does nothing, unless the child has run its `wovenline_process_io`, as a daemon with an application loop does.

**Cost.** Such a close leaks the call's memory and descriptors in the child. OpenSSL's own locks can still be held at a fork.

**Tests.** `ForkTest`.
