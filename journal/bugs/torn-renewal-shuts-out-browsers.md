# A relay that was killed during a renewal took no browsers

A model found it, testing other systems' bugs on this one (`field`).

**How it showed.** The relay died between saving a new key and saving its certificate. Every TLS handshake at `--web` then failed, through any number of restarts.

**Cause.** CertMagic orders a certificate only if a file is missing. If the files are there and don't load, it logs that and stops.

**Fix.** The relay loads the stored certificate as it starts. If that fails, it deletes it, and so orders another.

**Cost.** One more order after such a crash.

**Test.** `TestARelayGetsItsCertificateByACMEAndKeepsIt`.
