"""Runs every test under the race detector, each in a process of its own. .ci/run calls it.

    race.py build DIR    compiles the tests into DIR, and lists them there, longest first
    race.py run DIR      takes tests from that list until none is left. Several lanes may do so at once

Tests that share a process hold each other up past the product's own timeouts: a virtual clock takes the whole process
down to one core, and large allocations stall every thread.

To renew the order after a run: sort -rn bin/ci/race-times.txt | head -200 >.ci/longest-tests.txt
"""
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
CORES = len(os.sched_getaffinity(0))
# Many tests use several cores, and those on the real clock time out if there is a test for every core.
AT_ONCE = max(1, CORES * 3 // 4)


def output_of(*command, cwd=ROOT):
    return subprocess.run(command, cwd=cwd, env={**os.environ, "CGO_ENABLED": "1"}, check=True, stdout=subprocess.PIPE, text=True).stdout


def build(folder):
    def tests_of(package):
        output_of("go", "test", "-race", "-ldflags=-s", "-c", "-o", folder / package / "test", f"./{package}")
        names = output_of(folder / package / "test", "-test.list", "^(Test|Fuzz|Example)", cwd=ROOT / package)
        return [f"{package} {name}" for name in names.split()]

    # One command compiles what the packages share, or those below would each do so.
    output_of("go", "build", "-race", "./...")
    dirs = output_of("go", "list", "-race", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}", "./...").splitlines()
    with ThreadPoolExecutor(CORES) as pool:
        tests = sum(pool.map(tests_of, [os.path.relpath(Path(d).resolve(), ROOT) for d in dirs]), [])
    lines = (ROOT / ".ci/longest-tests.txt").read_text().splitlines()
    seconds = {test: float(took) for took, _, test in (line.partition(" ") for line in lines)}
    # Of the rest, those of the whole product take several times as long as those of its parts.
    tests.sort(key=lambda test: (-seconds.get(test, 0), test.startswith("internal/")))
    (folder / "list").write_text("".join(test + "\n" for test in tests))
    (folder / "taken").mkdir()
    print(f"{len(tests)} tests in {len(dirs)} packages")
    return bool(tests)


def run_one(folder, test, turn):
    package, name = test.split()
    began, took, lines = time.monotonic(), None, []
    try:
        with subprocess.Popen([folder / package / "test", "-test.paniconexit0", "-test.timeout=20m", f"-test.run=^{name}$"], cwd=ROOT / package,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace") as child:
            for line in child.stdout:
                lines.append(line)
                # The detector now sleeps for a second, to catch goroutines that outlive the test. The next test needn't wait.
                if line == "PASS\n" and took is None:
                    took = time.monotonic() - began
                    turn.release()
    finally:
        if took is None:
            took = time.monotonic() - began
            turn.release()
    with open(ROOT / "bin/ci/race-times.txt", "a") as times:
        times.write(f"{took:.1f} {test}\n")
    if child.returncode:
        print(f"{''.join(lines)}FAIL {test}: status {child.returncode}\n", end="", flush=True)
    return child.returncode == 0


def run(folder):
    turn, runs = threading.Semaphore(AT_ONCE), []
    with ThreadPoolExecutor(8 * AT_ONCE) as pool:
        for number, test in enumerate((folder / "list").read_text().splitlines()):
            turn.acquire()
            try:
                (folder / "taken" / str(number)).touch(exist_ok=False)
            except FileExistsError:
                turn.release()
            else:
                runs.append(pool.submit(run_one, folder, test, turn))
    passed = sum(r.result() for r in runs)
    if runs:
        print(f"race: {passed} passed, {len(runs) - passed} failed")
    return passed == len(runs)


sys.exit(not {"build": build, "run": run}[sys.argv[1]](Path(sys.argv[2])))
