# A burst of requests followed an overload

A model traced it from `TestANarrowLinkKeepsItsGoodputUnderOverload`, which now and then counted too many messages beside 40 phones' payments.

**How it showed.** At twice the capacity most of those messages came in the test's last three seconds, and queued for up to 100 ms on the link.

**Cause.** They were neither probes nor checks, as we had thought. Each phone had dozed through the overload, and 10 to 20 s later fetched about 270 kB of log in 28 requests. How many woke before the test ended was chance, and 13 of them were too many.

**Fix.** A log of up to 1 MiB comes in pieces of twice the size, which takes 13 to 15 requests. The worst of 80 runs drew 0.12 messages for each transaction, against a limit of 0.2. The test is unchanged.

**What failed.** Asking for nothing past the log's offered end saved only four requests. Larger pieces for every log made a crowd ask too far ahead, in `TestACrowdOnTheLogTakesTurnsAndAsksLittleAhead`.

**Cost.** The first reply is 16 kB, not 8, so a link of under about 16 kB/s may need a second attempt, which asks for less.

**Test.** `TestAShortLogTakesFewRequests`.
