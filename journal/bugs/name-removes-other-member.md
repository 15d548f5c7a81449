# Removing a member by its name removed another

A model found this, in the part `ops`.

**How it showed.** A joiner took Bob's member id for its name. `remove` with the name that `members` showed removed Bob.

**Cause.** Whole ids are looked up first, so that no name can hide one. Nothing kept a name from being one.

**Fix.** A name can't be a member's id or have the form of a device's. A link whose member's id is already somebody's name is refused. Refusing the form of a member id would have refused any name of 16 small letters.

**Cost.** A name that was taken before stays. `TestNames` had expected such a name to be accepted, and now expects the refusal.

**Test.** `TestANameIsNobodysID`.
