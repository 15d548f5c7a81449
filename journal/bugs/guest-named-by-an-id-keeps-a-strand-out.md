# A guest whose name was another strand's id kept that strand off the host

A model found this, in the part `pools`.

**How it showed.** `hosts add` said that it had added the host, which stored nothing. A pool never replaced a dead host with it.

**Cause.** The node looked up ids as text, by the function that takes a user's name or id. With no strand of that id it found the guest, of which it was a member already.

**Fix.** Code that has an id uses `StrandByID`, which knows no names. Forbidding such names was dropped, since an app may well name its strands by random ids.

**Cost.** None.

**Test.** `TestAGuestThatIsNamedByAStrandsIDDoesNotKeepThatOut`.
