# `doctor` counts a storage device that doesn't vote

A model found it, testing the network (`late-net`).

**How it showed.** An admin granted storage to a member that keeps no copy. It never voted. The admin's `doctor` spoke of four storage devices, and found nothing wrong with any.

**Cause.** `doctor` looked for absentees among the voters only.

**Fix.** It warns of each other device that has storage and no vote, by name. As for a voter that is away, that is a warning, so the exit status stays 0. The grant is still accepted: only the device knows that it keeps no copy, and it votes once it has fetched one. Its own status warns only once it has heard of the grant.

**Test.** `TestTheDoctorNamesAStorageDeviceThatHasNoVote` fails without it.
