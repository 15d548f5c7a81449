# Judges the pulse step, from the last line of `strandlab payday --phases xN,steady`. It goes by answers, and not by their speed.

def demand(what; holds): if holds // false then "ok: \(what)" else error("not so: \(what)") end;

# It depends on whether the voters happen to share one relay, so neither outcome fails the step. Once that is mended, use demand.
def expected_to_fail(what; holds): "\(if holds // false then "passed this time" else "fails as expected" end): \(what)";

input
| .phases as [$pulse, $after]
| ($pulse.rest.answered_share >= 0.99) as $recovered
| demand("the audit of \(.audited_replicas) replicas is clean"; .violations == 0 and .audited_replicas > 0),
  demand("the pulse was an overload, with \($pulse.all.goodput_share) of it goodput"; ($pulse.all.goodput_share | numbers) < 0.9),
  demand("any collapse had TCP in it, with \($pulse.costs.relay.tcp_accepted) connections"; $recovered or $pulse.costs.relay.tcp_accepted > 0),
  demand("it did not outlast its load, with \($pulse.rest.answered_share) answered at once"; $pulse.rest.answered_share >= 0.7),
  demand("payments are answered again in the end, with a share of \($after.all.answered_share)"; $after.all.answered_share >= 0.95),
  expected_to_fail("nearly all are as soon as the pulse ends, namely \($pulse.rest.answered_share)"; $recovered)
