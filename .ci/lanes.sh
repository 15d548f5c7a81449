# shellcheck shell=bash disable=SC2154 # .ci/run sets plan and root
# Runs the steps of .ci/run's plan side by side. Each is pinned to cores of its own, because load breaks tests on the real clock.

readonly logs=bin/ci
# With fewer cores than this, steps run in turn, and each gets them all.
readonly least_for_lanes=${CI_LEAST_FOR_LANES:-16}

# The chosen rows of the plan, and what becomes of each. A label tells the rows of one step apart.
step=() label=() width=() follows=() cores=() began=() verdict=() summary=()
declare -A wanted=() row_of_pid=() verdict_of_step=()

want() {
	local after name
	after=$(awk -v name="$1" '$1 == name { print $3; exit }' <<<"$plan")
	: "${after:?there is no step called $1}"
	wanted[$1]=1
	for name in ${after//[,-]/ }; do want "$name"; done
}

# choose STEP... takes those steps' rows and the rows that they follow, or all if none is named.
choose() {
	local -A rows=()
	local name count after commands
	for name in "$@"; do want "$name"; done
	export needs=
	while read -r name count after commands; do
		[[ $name && ($# -eq 0 || -v wanted[$name]) ]] || continue
		rows[$name]=$((${rows[$name]:-0} + 1))
		step+=("$name") width+=("$count") follows+=("${after//[,-]/ }") needs+=" $commands"
		if [[ ${rows[$name]} -eq 1 ]]; then label+=("$name"); else label+=("$name.${rows[$name]}"); fi
	done <<<"$plan"
}

start() {
	local row=$1 count=$2
	cores[row]=${free[*]:0:count} free=("${free[@]:count}") began[row]=$SECONDS
	echo "--- ${label[row]} starts at $SECONDS s, on cores ${cores[row]}"
	# timeout gives the step a process group. env undoes the shell's ignoring of interrupts in the background.
	timeout --verbose --kill-after 30s "$limit" env --default-signal=INT,QUIT taskset --cpu-list "${cores[row]// /,}" \
		bash .ci/run --step "${step[row]}" "$scratch/${label[row]}.time" </dev/null >"$logs/${label[row]}.log" 2>&1 &
	row_of_pid[$!]=$row
}

# start_next starts steps until one must wait for cores. None overtakes that one, or a wide step might never start.
start_next() {
	local row count name
	for row in "${!step[@]}"; do
		[[ ! -v began[row] ]] || continue
		for name in ${follows[row]}; do
			[[ -v verdict_of_step[$name] ]] || continue 2
			[[ ${verdict_of_step[$name]} != ok ]] || continue
			began[row]=$SECONDS cores[row]=
			echo "$name did not pass" >"$logs/${label[row]}.log"
			finish "$row" NOT-RUN
			continue 2
		done
		count=$((total < least_for_lanes || total < width[row] ? total : width[row]))
		[[ ${#free[@]} -ge $count ]] || return 0
		start "$row" "$count"
	done
}

finish() {
	local row=$1 wall=$((SECONDS - began[$1])) user=0 system=0 own
	verdict[row]=$2 verdict_of_step[${step[row]}]=$2
	read -ra own <<<"${cores[row]}"
	free+=("${own[@]}")
	[[ ! -s $scratch/${label[row]}.time ]] || read -r user system <"$scratch/${label[row]}.time"
	summary[row]=$(printf '%-13s %-8s %5d %6d %6d %6d %9d %4d%%' "${label[row]}" "$2" ${#own[@]} "${began[row]}" $SECONDS $wall \
		$((user + system)) $((wall * ${#own[@]} ? 100 * (user + system) / (wall * ${#own[@]}) : 0)))
	echo "=== ${label[row]}: $2 after $wall s"
	cat "$logs/${label[row]}.log"
}

# reap finishes the steps that have ended. It doesn't use wait -n, which can miss a process that a signal killed.
reap() {
	local pid result
	for pid in "${!row_of_pid[@]}"; do
		! kill -0 "$pid" 2>/dev/null || continue
		wait "$pid"
		case $? in
		0) result=ok ;;
		124) result=HUNG ;;
		*) result=FAILED ;;
		esac
		kill -KILL -- "-$pid" 2>/dev/null # what it left behind would load the next step's cores
		finish "${row_of_pid[$pid]}" $result
		unset "row_of_pid[$pid]"
	done
}

# The lines with which the steps' tools begin to tell of a failure.
readonly failing='--- FAIL|^FAIL|^panic:|^fatal error:|DATA RACE|VIOLATION|strandlab: |✖ failing|^(FAILED|ERROR|Traceback|COULD NOT RUN|NO LONGER FAILS)|^jq: error'

# why LOG LINES prints so many lines of a log at the most: those that tell of failures, with what follows them, or else its end.
why() {
	if grep -aqE -e "$failing" "$1"; then
		grep -avE '^(ok|\?) ' "$1" | grep -aE -A 20 -e "$failing" | head -n "$2"
	else
		tail -n "$2" "$1"
	fi
}

# The reasons come last, since often only the end of a run's output is kept.
report() {
	local row failed=() names=()
	echo "=== summary, in seconds"
	printf '%-13s %-8s %5s %6s %6s %6s %9s %5s\n' step result cores start end wall processor busy
	printf '%s\n' "${summary[@]}"
	for row in "${!step[@]}"; do
		[[ ${verdict[row]:-} == ok ]] || names+=("${label[row]}")
		[[ ${verdict[row]:-} == @(ok|NOT-RUN) ]] || failed+=("${label[row]}")
	done
	for row in "${failed[@]}"; do
		why "$logs/$row.log" $((20 + 40 / ${#failed[@]})) | cut -c -300 | sed "s/^/FAIL $row: /"
	done
	echo "$SECONDS s on $total cores. Failed: ${names[*]:-none}"
	[[ ${#names[@]} -eq 0 ]]
}

clean_up() {
	[[ ${#row_of_pid[@]} -eq 0 ]] || kill "${!row_of_pid[@]}"
	wait
	rm -rf "$scratch"
}

# run_step STEP FILE runs a step in this process, and writes its processor time to the file.
run_step() {
	local TIMEFORMAT='%0U %0S'
	# Not under `if` or `||`, which would switch off set -e inside.
	{ time { (set -e; "step_$1") 2>&1; }; } 2>"$2"
}

main() {
	if [[ ${1:-} == --step ]]; then
		run_step "$2" "$3"
		return
	fi
	choose "$@"
	local range ranges free=()
	ranges=$(sed -n 's/^Cpus_allowed_list://p' /proc/self/status)
	for range in ${ranges//,/ }; do
		mapfile -t -O ${#free[@]} free < <(seq "${range%-*}" "${range#*-}")
	done
	total=${#free[@]}
	limit=${CI_STEP_LIMIT:-$((total < least_for_lanes ? 240 : 30))m}
	scratch=$(mktemp -d) || return
	export scratch
	trap clean_up EXIT
	rm -rf $logs && mkdir -p $logs || return
	while start_next && [[ ${#row_of_pid[@]} -gt 0 ]]; do
		sleep 0.2
		reap
	done
	report
}
