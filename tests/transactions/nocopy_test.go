package transactions_test

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// Beneath this test, a network's members join with no copy. Those left out rely on a replica, or are slow.
func TestWithoutACopy(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestAQueryThatCommitsAsItsContextEndsDoesNotFailForGood, TestOnlyOneOfTwoCommitsIsToldThatItWon,
		TestAKeyedAttemptThatReachesNobodySpeaksOnlyForItself, TestACommittedIDThatNamesNoMemberIsNotRejectedOnceItsDeviceIsAnotherMembers,
		TestUpdateIgnoresWithQueuedAndScansNullableTimes, TestWritesRecordThePositionsThatTheyAreGiven, TestAMemberThatOnlyReadsCommitsNothing,
		TestAFormerMembersKeyIsFreeForTheNextOnItsDevice, TestAnIDKeepsItsCommitOnceItsDeviceIsAnotherMembers,
		TestSlowWritesAreJudgedAfterTheirMembersEarlierOnes, TestOneShotWrites, TestOnlyWhatWasSeenConflicts, TestWatchYieldsOnlyChanges,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}
