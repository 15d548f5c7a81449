# A restored count made `migrate` skip changes of roles for good

A model found this, in the part `apps`.

**How it showed.** An admin recovered on a device that had missed a migration, and restored a backup that had it. Members had back the right that it revoked, and `migrate` found nothing to do.

**Cause.** The count comes with a file's tables, and the roles don't. `create --from` had the same gap.

**Fix.** The roster keeps the span of versions that the tables have had and the roles have not. `migrate` sends those files first, and the leader runs only their directives. It takes no later file until then, so the order holds. A directive in the span needs an admin even if it is signed, and a folder with the whole span: otherwise a member could send a grant and withhold its revocation. Each version is taken once, so what an admin revokes afterwards stays revoked.

Going by the last migration's version alone was passed over. It is also below the count in strands that were imported long ago, whose roles have since been set by hand.

**Cost.** One commit for each file of the span, between which the roles pass through the states that they had the first time. Members' `migrate` fails until an admin's has run, if the span has a directive. A gap that an earlier release left is not found.

**Test.** `TestOnlyAnAdminMakesTheChangesOfRolesThatARestoredCountSkipped` and `TestAStrandThatIsCreatedFromAFileGetsTheChangesOfRolesThatItsCountSkipped`.
