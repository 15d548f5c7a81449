# `doctor` said nothing of a voter that was online without the strand

A model found it, in the operator's tools (`ops`).

**How it showed.** A host evicted a strand while the other voters were off. The strand then ran on two of three voters, and `doctor` passed.

**Cause.** It asked only whether the network had a path to each voter.

**Fix.** It polls until each voter has answered as one, and names those that haven't within 3 s. A host doesn't do that for its guests.

**Cost.** `doctor` takes up to 3 s more while a voter is away.

**Test.** `TestDoctorNamesAVoterThatIsOnlineWithoutTheStrand`.
