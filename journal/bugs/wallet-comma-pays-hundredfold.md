# An amount typed as `1,50` paid 150

A model found this, in the part `wallet`.

**How it showed.** A member typed `1,50`, key by key, and 150 was paid. `1.000` paid 1, and a limit of `50,00` became 5,000.

**Cause.** The fields had `type="number"`, and Chromium drops the keys that it doesn't expect. The tests filled them with whole numbers.

**Fix.** They are text fields. One function takes digits of any script, and refuses anything else with the cause. Reading separators by the browser's locale was rejected: a phone's language needn't be its owner's habit, and a wrong guess pays a thousand times too much.

**Cost.** `1,000` must be typed as `1000`.

**Test.** In `web/test/paying.test.ts`, "refuses an amount that could be misread".
