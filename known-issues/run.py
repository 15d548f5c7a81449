#!/usr/bin/env python3
"""Runs the scripts that expected-failures.txt lists, or those whose path holds one of the given words.

Each shows an open bug on the real programs. This fails if one no longer does, or can't run.
"""
import os
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
LIMIT_S = 400
# Some of the bugs are races, and one run that shows a bug is proof of it.
ATTEMPTS = 3


def listed():
    lines = (HERE / "expected-failures.txt").read_text().splitlines()
    return [line.split() for line in lines if line and not line.startswith("#")]


def build(folder):
    """Builds the programs, and returns the environment that names them."""
    subprocess.run(["go", "build", "-o", f"{folder}/", "./cmd/..."], cwd=HERE.parent, check=True)
    return {**os.environ, "BIN": folder, "SRC": str(HERE.parent), "PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1"}


def attempt(command, env):
    """Returns what one run of a script has shown, and its output."""
    with tempfile.TemporaryFile("w+", errors="replace") as file:
        child = subprocess.Popen([sys.executable, HERE / command[0], *command[1:]], env=env, stdin=subprocess.DEVNULL,
                                 stdout=file, stderr=file, start_new_session=True)
        try:
            status = child.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGTERM)
            status = None
        file.seek(0)
        output = file.read().strip()
    if status == 1 and "\nTraceback" in "\n" + output and "\nexpected" not in output:
        status = None  # Python exits with 1 for an error in the script too
    return {0: "NO LONGER FAILS", 1: "fails as expected"}.get(status, "COULD NOT RUN"), output


def fails_as_expected(command, env):
    depends_on_timing = command[0] == "?"
    command = command[depends_on_timing:]
    for _ in range(1 if depends_on_timing else ATTEMPTS):
        result, output = attempt(command, env)
        if expected := result == "fails as expected":
            output = output.rpartition("\n")[2][:200]
            break
    print(f"{result}: {' '.join(command)}: {output}", flush=True)
    return expected or depends_on_timing


def main():
    commands = [c for c in listed() if len(sys.argv) == 1 or any(word in " ".join(c) for word in sys.argv[1:])]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        env = build(folder)
        results = list(pool.map(lambda command: fails_as_expected(command, env), commands))
    print(f"{sum(results)} of {len(results)} known issues show as expected, or depend on timing")
    return int(not all(results))


sys.exit(main())
