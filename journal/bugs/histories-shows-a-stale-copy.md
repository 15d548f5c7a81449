# `histories` showed the device's stale copy as a history

A model found this, in the part `operator`.

**How it showed.** An admin who had slept through five payments was shown a recovered history without them, and a report by which giving it up cost nothing.

**Cause.** The error of catching up was dropped. A history that was fetched could be as stale, since a voter gives its pages without a majority.

**Fix.** The replica is used only once it has caught up. Pages come only from voters that have just given an outline, which takes a fresh read. Otherwise the side has a `problem`, and no file: a file marked as stale would still invite a choice by its rows.

**Cost.** A history that has lost its majority isn't shown, even if one of its voters runs.

**Test.** `TestAStaleCopyIsNotShownAsAHistory`.
