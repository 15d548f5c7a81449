# The packaged units never restarted a crashed node or relay

A model found this, in the part `ops`.

**How it showed.** A crash ends with status 2, which both units listed as not to be restarted. The status was compared with the units: systemd itself was not run.

**Cause.** The units took 2 for a wrong flag. Go's runtime uses it for panics too.

**Fix.** The units restart after any failure, with no limit on how often. Making crashes end by a signal would have risked core files, which hold keys.

**Cost.** A wrong flag is logged every 2 s until it is corrected. Installed units must be replaced.

**Test.** `TestTheUnitsRestartAfterACrash`.
